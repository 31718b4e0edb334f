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

const (
	// minSuspectedChunks is the number of numbered files of ciphertext at which a directory counts as a title.
	minSuspectedChunks = 2
	maxRekeyPasses     = 4
)

// Errors which mean that a Rekeyer was given only one of the two locations of an archive.
var (
	ErrChunksNotFound = errors.New("the source holds the chunks of none of the manifests: " +
		"pass the cluster's source as LOCATION, and its tree of manifests as --manifests")
	ErrManifestNotFound = errors.New("it seems to hold chunks, but has no manifest: " +
		"pass the cluster's --manifests, or --manifests LOCATION if it has none")
)

var errListedChunk = errors.New("only an old key opens it as a title, but a manifest lists it as a chunk: " +
	"do not seal it in place, but to another name if it is needed as a title, and then pass --exclude")

// rekeyWalk is the state of one pass of Rekeyer.Run.
type rekeyWalk struct {
	Rekeyer
	slots chan struct{}
	// outlyingChunks holds the names of chunks outside the chunk directory of their manifest.
	// Such a manifest is in a directory above them, so it has been read before they are listed.
	// A chunk of a Writer is represented by its directory.
	outlyingChunks          sync.Map
	isRepeated              bool
	hasRewritten, hasFailed atomic.Bool
}

// manifestTree is a store during a rekeyWalk.
type manifestTree struct {
	store     objectstore.Store
	traversal *objectstore.Traversal
	// hasChunks means that the source holds the first chunk of some manifest.
	hasManifests, hasChunks atomic.Bool
}

// Run visits both stores. A file that fails does not stop it. If it succeeds and OnFile has received no error, no object
// that a node can open needs a retired key. A title can move during a pass, so one that rewrites is followed by another.
func (r Rekeyer) Run(ctx context.Context) error {
	for passIndex := range maxRekeyPasses {
		walk := &rekeyWalk{Rekeyer: r, slots: make(chan struct{}, r.Parallelism), isRepeated: passIndex > 0}
		if err := walk.visitStores(ctx); err != nil || walk.hasFailed.Load() || !walk.hasRewritten.Load() {
			return err
		}
	}
	return fmt.Errorf("each of %d passes found manifests under an old key: stop the process that writes them", maxRekeyPasses)
}

func (w *rekeyWalk) visitStores(ctx context.Context) (err error) {
	if w.Manifests != nil {
		err = w.visitStore(ctx, w.Manifests, func(string, []string) {})
	}
	return cmp.Or(err, w.visitStore(ctx, w.Source, func(directory string, names []string) { w.checkFiles(ctx, directory, names) }))
}

// visitStore rewrites the manifests of each directory, and then calls visitFiles with the names of its other files.
func (w *rekeyWalk) visitStore(
	ctx context.Context, store objectstore.Store, visitFiles func(directory string, names []string),
) error {
	traversal, err := objectstore.NewTraversal(store, w.ExcludedPatterns)
	if err != nil {
		return err
	}
	traversal.RefusesEmptyDirectories = true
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
		default:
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
		if directory := path.Dir(chunkName); directory != getChunkDirectory(name) && IsWrittenChunk(chunkName) {
			w.outlyingChunks.Store(directory, nil)
		} else if directory != getChunkDirectory(name) {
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
	_, hasOutlyingChunks := w.outlyingChunks.Load(directory)
	hasUnownedChunks := w.SuspectsOtherManifests && !hasOutlyingChunks && slices.ContainsFunc(names, IsWrittenChunk)
	if names = slices.DeleteFunc(names, IsWrittenChunk); len(names) == 0 && !hasUnownedChunks {
		return
	}
	isChunk, err := w.findListedChunks(ctx, directory)
	if err != nil {
		w.reportFile(ctx, directory+"/", false, fmt.Errorf("its manifest is needed to tell chunks from titles: %w", err))
		return
	}
	isOutlyingChunk := func(name string) bool {
		_, isStored := w.outlyingChunks.Load(name)
		return isStored
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return isChunk[name] || isOutlyingChunk(name) && !w.IsListedName(name)
	})
	var suspectedCount atomic.Int64
	w.visitConcurrently(ctx, names, func(name string) {
		switch isCiphertext, err := w.checkAgeFile(ctx, name); {
		case errors.Is(err, ErrNeedsReseal) && isOutlyingChunk(name):
			w.reportFile(ctx, name, false, errListedChunk)
		case errors.Is(err, ErrNeedsReseal) && w.SuspectsOtherManifests:
			w.reportFile(ctx, name, false, fmt.Errorf("%w. If the cluster has --manifests, pass that first: "+
				"the file may be a chunk, which must not be sealed in place", err))
		case !errors.Is(err, ErrNotEncrypted):
			w.reportFile(ctx, name, false, err)
		case isCiphertext && !isOutlyingChunk(name) && strings.ContainsAny(path.Base(name), "0123456789"):
			suspectedCount.Add(1)
		}
	})
	hasUnownedChunks = hasUnownedChunks || w.SuspectsOtherManifests && suspectedCount.Load() >= minSuspectedChunks
	if hasUnownedChunks && directory != "" && len(isChunk) == 0 {
		w.reportFile(ctx, directory+"/", false, ErrManifestNotFound)
	}
}

// IsWrittenChunk reports whether name is that of a chunk of Writer.WriteChunkedTitle.
func IsWrittenChunk(name string) bool { return writtenChunkPattern.MatchString(path.Base(name)) }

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
	if err != nil {
		w.hasFailed.Store(true)
	} else if isRewritten {
		w.hasRewritten.Store(true)
	}
	if ctx.Err() == nil && (!w.isRepeated || isRewritten || err != nil) {
		w.OnFile(name, isRewritten, err)
	}
}
