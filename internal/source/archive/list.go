package archive

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// A page ends early, with a cursor, once it has passed this many entries that are not titles.
const (
	maxSkippedFiles      = 20_000
	maxLocalDirectories  = 5_000
	maxRemoteDirectories = 100
)

var errPageFull = errors.New("the page is full")

// pageWalk is the part of a depth-first walk that fills one page.
type pageWalk struct {
	store, manifests objectstore.Store
	limit            int
	names            []string
	// lastPath leads from the root to the last entry visited. It becomes the cursor.
	lastPath                             []objectstore.Entry
	remainingFiles, remainingDirectories int
}

// List implements source.Catalog. Its cost follows limit, not the number of
// titles. A page before the last can have fewer than limit names.
func (c *Catalog) List(ctx context.Context, cursor string, limit int) (names []string, nextCursor string, err error) {
	resumePath, ok := decodeCursor(cursor)
	if !ok {
		return nil, "", problem.Errorf(problem.TitleNotFound, "cursor %.80q is malformed", cursor)
	}
	walk := pageWalk{
		store: c.store, manifests: c.manifests, limit: max(limit, 1),
		remainingFiles: maxSkippedFiles, remainingDirectories: maxLocalDirectories,
	}
	if c.store.IsRemote() {
		walk.remainingDirectories = maxRemoteDirectories
	}
	if err = walk.visitDirectory(ctx, "", nil, resumePath); errors.Is(err, errPageFull) {
		return walk.names, encodeCursor(walk.lastPath), nil
	}
	return walk.names, "", err
}

// visitDirectory visits what follows resumePath within directory, which parents lead to.
func (w *pageWalk) visitDirectory(ctx context.Context, directory string, parents, resumePath []objectstore.Entry) error {
	parents = slices.Clip(parents) // Each append copies.
	var after objectstore.Entry
	if len(resumePath) > 0 {
		after = resumePath[0]
	}
	if after.IsDirectory() {
		if err := w.visitSubdirectory(ctx, joinEntryName(directory, after), append(parents, after), resumePath[1:]); err != nil {
			return err
		}
	}
	for entry, err := range w.store.ListDirectory(ctx, directory, after) {
		if err != nil {
			return err
		}
		if err := w.visitEntry(ctx, directory, append(parents, entry)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// visitEntry visits the last element of entryPath, which is in directory.
func (w *pageWalk) visitEntry(ctx context.Context, directory string, entryPath []objectstore.Entry) error {
	entry := entryPath[len(entryPath)-1]
	name := joinEntryName(directory, entry)
	titleName, err := w.findTitleName(ctx, name, entry)
	if err != nil {
		return err
	}
	isTitle := titleName != ""
	if (isTitle && len(w.names) == w.limit) || w.remainingFiles == 0 || w.remainingDirectories == 0 {
		return errPageFull
	}
	w.lastPath = entryPath
	switch {
	case isTitle:
		if w.names = append(w.names, titleName); entry.IsDirectory() {
			w.remainingDirectories--
		}
	case entry.IsDirectory() && !slices.Contains(w.names, name+sealed.ManifestExtension):
		w.remainingDirectories--
		return w.visitSubdirectory(ctx, name, entryPath, nil)
	default:
		w.remainingFiles--
	}
	return nil
}

// findTitleName returns "" unless entry, whose path is name, stands for a title.
// A title with a separate manifest is listed at its chunk directory, even if the source has a manifest too.
func (w *pageWalk) findTitleName(ctx context.Context, name string, entry objectstore.Entry) (string, error) {
	manifestName := name + sealed.ManifestExtension
	switch {
	case entry.IsDirectory() && w.manifests != nil && isVisiblePath(manifestName):
		if isStored, err := isManifestStored(ctx, w.manifests, manifestName); !isStored {
			return "", err
		}
		return manifestName, nil
	case entry.IsDirectory() || !isListedTitle(name, entry.Size):
		return "", nil
	case w.manifests == nil || !sealed.IsManifestName(name):
		return name, nil
	}
	if isStored, err := isManifestStored(ctx, w.manifests, name); !isStored {
		return name, err
	}
	for _, err := range w.store.ListDirectory(ctx, strings.TrimSuffix(name, sealed.ManifestExtension), objectstore.Entry{}) {
		return "", err
	}
	return name, nil
}

// isManifestStored reads a byte, because Stat takes two requests for a missing object in S3.
func isManifestStored(ctx context.Context, store objectstore.Store, name string) (bool, error) {
	switch _, _, err := store.ReadHead(ctx, name, 1); {
	case err == nil, problem.GetCode(err) == problem.SourceArchived:
		return true, nil
	case problem.GetCode(err) == problem.TitleNotFound:
		return false, nil
	default:
		return false, err
	}
}

// visitSubdirectory is visitDirectory, unless directory is hidden or holds the chunks of a title.
func (w *pageWalk) visitSubdirectory(ctx context.Context, directory string, parents, resumePath []objectstore.Entry) error {
	if !isVisiblePath(directory) {
		return nil
	}
	if isStored, err := isManifestStored(ctx, w.store, directory+sealed.ManifestExtension); isStored || err != nil {
		return err
	}
	return w.visitDirectory(ctx, directory, parents, resumePath)
}

// joinEntryName does not clean the path, so that isVisiblePath sees elements such as "..".
func joinEntryName(directory string, entry objectstore.Entry) string {
	return strings.TrimPrefix(directory+"/"+strings.TrimSuffix(entry.Name, "/"), "/")
}

// encodeCursor returns "POSITION:NAME" for each entry, in URL-safe base64. The
// "/" that ends the name of each directory separates the entries.
func encodeCursor(entryPath []objectstore.Entry) string {
	var text []byte
	for _, entry := range entryPath {
		text = fmt.Appendf(text, "%s:%s", url.QueryEscape(entry.Position), entry.Name)
	}
	return base64.RawURLEncoding.EncodeToString(text)
}

func decodeCursor(cursor string) (entryPath []objectstore.Entry, ok bool) {
	text, err := base64.RawURLEncoding.DecodeString(cursor)
	for element := range strings.SplitAfterSeq(string(text), "/") {
		if element == "" {
			break
		}
		escaped, name, _ := strings.Cut(element, ":")
		position, err := url.QueryUnescape(escaped)
		if err != nil || name == "" {
			return nil, false
		}
		entryPath = append(entryPath, objectstore.Entry{Name: name, Position: position})
	}
	return entryPath, err == nil
}
