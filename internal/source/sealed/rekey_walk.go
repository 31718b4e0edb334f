package sealed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// minSuspectedChunks is the number of numbered files of ciphertext at which a directory counts as a title.
const minSuspectedChunks = 2

// Errors which mean that a Rekeyer was given only one of the two locations of an archive.
var (
	ErrChunksNotFound = errors.New("the source holds the chunks of none of the manifests: " +
		"pass the cluster's source as LOCATION, and its tree of manifests as --manifests")
	ErrManifestNotFound = errors.New("it seems to hold AES chunks, but has no manifest: " +
		"pass the cluster's --manifests, or --manifests LOCATION if it has none")
)

// rekeyWalk is the state of one Rekeyer.Run.
type rekeyWalk struct {
	Rekeyer
	slots chan struct{}
	// outlyingChunks holds the names of chunks outside the chunk directory of their manifest.
	// Such a manifest is in a directory above them, so it has been read before they are listed.
	outlyingChunks sync.Map
}

// manifestTree is a store during a rekeyWalk.
type manifestTree struct {
	store     objectstore.Store
	traversal *objectstore.Traversal
	// hasChunks means that the source holds the first chunk of some manifest.
	hasManifests, hasChunks atomic.Bool
}

// Run visits both stores. A file that fails does not stop it. If it succeeds and OnFile
// has received no error, no object that a node can open needs a retired key.
func (r Rekeyer) Run(ctx context.Context) (err error) {
	walk := &rekeyWalk{Rekeyer: r, slots: make(chan struct{}, r.Parallelism)}
	if r.Manifests != nil {
		err = walk.visitStore(ctx, r.Manifests, func(string, []string) {})
	}
	return cmp.Or(err, walk.visitStore(ctx, r.Source, func(directory string, names []string) {
		walk.checkFiles(ctx, directory, names)
	}))
}

// visitStore rewrites the manifests of each directory, and then calls visitFiles with the names of its other files.
func (w *rekeyWalk) visitStore(
	ctx context.Context, store objectstore.Store, visitFiles func(directory string, names []string),
) error {
	traversal, err := objectstore.NewTraversal(store, w.ExcludedPatterns)
	if err != nil {
		return err
	}
	tree := &manifestTree{store: store, traversal: traversal}
	err = objectstore.Walk(ctx, w.Parallelism, func(directory string) []string {
		manifestNames, fileNames, subdirectories := w.listDirectory(ctx, tree, directory)
		w.visitConcurrently(ctx, manifestNames, func(name string) { w.visitManifest(ctx, tree, name) })
		visitFiles(directory, fileNames)
		return subdirectories
	})
	if err == nil && tree.hasManifests.Load() && !tree.hasChunks.Load() {
		return ErrChunksNotFound
	}
	return err
}

func (w *rekeyWalk) listDirectory(
	ctx context.Context, tree *manifestTree, directory string,
) (manifestNames, fileNames, subdirectories []string) {
	for entry, err := range tree.traversal.ListDirectory(ctx, directory) {
		switch name := path.Join(directory, entry.Name); {
		case err != nil:
			w.reportFile(ctx, directory+"/", false, err)
		case entry.Err != nil:
			w.reportFile(ctx, name, false, entry.Err)
		case entry.IsDirectory():
			subdirectories = append(subdirectories, name)
		case IsManifestName(name):
			manifestNames = append(manifestNames, name)
		case !writtenChunkPattern.MatchString(entry.Name):
			fileNames = append(fileNames, name)
		}
	}
	return manifestNames, fileNames, subdirectories
}

func (w *rekeyWalk) visitManifest(ctx context.Context, tree *manifestTree, name string) {
	text, isRewritten, err := w.rekeyManifest(ctx, tree.store, name)
	w.reportFile(ctx, name, isRewritten, err)
	chunkNames := listChunkObjects(name, text)
	for _, chunkName := range chunkNames {
		if path.Dir(chunkName) != getChunkDirectory(name) && !writtenChunkPattern.MatchString(path.Base(chunkName)) {
			w.outlyingChunks.Store(chunkName, nil)
		}
	}
	if len(chunkNames) > 0 && !tree.hasChunks.Load() {
		tree.hasManifests.Store(true)
		if _, err := w.Source.Stat(ctx, chunkNames[0]); err == nil {
			tree.hasChunks.Store(true)
		}
	}
}

// checkFiles inspects by content each of the files names in directory that no manifest lists as a chunk.
func (w *rekeyWalk) checkFiles(ctx context.Context, directory string, names []string) {
	if len(names) == 0 {
		return
	}
	isChunk, err := w.findListedChunks(ctx, directory)
	if err != nil {
		w.reportFile(ctx, directory+"/", false, fmt.Errorf("its manifest is needed to tell chunks from titles: %w", err))
		return
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		_, isOutlyingChunk := w.outlyingChunks.Load(name)
		return isOutlyingChunk || isChunk[name]
	})
	var suspectedCount atomic.Int64
	w.visitConcurrently(ctx, names, func(name string) {
		if isCiphertext, err := w.checkAgeFile(ctx, name); !errors.Is(err, ErrNotEncrypted) {
			w.reportFile(ctx, name, false, err)
		} else if isCiphertext && strings.ContainsAny(path.Base(name), "0123456789") {
			suspectedCount.Add(1)
		}
	})
	if w.SuspectsOtherManifests && directory != "" && len(isChunk) == 0 && suspectedCount.Load() >= minSuspectedChunks {
		w.reportFile(ctx, directory+"/", false, ErrManifestNotFound)
	}
}

// findListedChunks returns the object names in the manifests, of either store, whose chunk directory is directory.
func (w *rekeyWalk) findListedChunks(ctx context.Context, directory string) (map[string]bool, error) {
	isChunk, manifestName := map[string]bool{}, directory+ManifestExtension
	for _, store := range []objectstore.Store{w.Manifests, w.Source} {
		if store == nil || directory == "" {
			continue
		}
		file, err := ReadManifestFile(ctx, store, manifestName)
		if problem.GetCode(err) == problem.TitleNotFound {
			continue
		} else if err != nil {
			return nil, err
		}
		text, _, err := file.decrypt(ctx, w.listIdentities())
		if err != nil {
			return nil, err
		}
		for _, name := range listChunkObjects(manifestName, text) {
			isChunk[name] = true
		}
	}
	return isChunk, nil
}

// listChunkObjects returns nothing for an invalid manifest, whose text a rewrite keeps.
func listChunkObjects(manifestName string, text []byte) (names []string) {
	if manifest, err := parseManifest(text); err == nil {
		for _, chunk := range manifest.Chunks {
			names = append(names, resolveChunkName(manifestName, chunk.Name))
		}
	}
	return names
}

func (w *rekeyWalk) visitConcurrently(ctx context.Context, names []string, visit func(name string)) {
	var visits sync.WaitGroup
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		w.slots <- struct{}{}
		visits.Go(func() {
			defer func() { <-w.slots }()
			visit(name)
		})
	}
	visits.Wait()
}

func (w *rekeyWalk) reportFile(ctx context.Context, name string, isRewritten bool, err error) {
	if ctx.Err() == nil {
		w.OnFile(name, isRewritten, err)
	}
}
