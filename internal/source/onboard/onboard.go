// Package onboard writes the manifests of all chunked titles in an archive, from listings and small range reads.
package onboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	// parallelChunks is the number of chunks of one title that are read at a time.
	parallelChunks = 4
	// A title's smallest GCM chunk is read, to check the key, if it has at most 1/keyCheckDivisor of the title's bytes.
	keyCheckDivisor = 200
)

// Outcome is what happened to one title.
type Outcome int

// The outcomes.
const (
	Written Outcome = iota
	// WrittenUnchecked means that checking the title's AES key would have read too much of it.
	WrittenUnchecked
	// Skipped means that the title already had a manifest.
	Skipped
	Failed
	OutcomeCount
)

// Config configures Run.
type Config struct {
	Archive objectstore.Store
	// Writer stores the manifest of directory NAME as NAME.playhead.
	Writer sealed.Writer
	// ChunkPattern is a path.Match pattern. A directory with files that match it is a title.
	ChunkPattern string
	// GetKeys returns the keys of the title in directory. It is called concurrently.
	GetKeys        func(ctx context.Context, directory string) (Keys, error)
	AssociatedData Template
	// AssumesComplete accepts titles whose chunks do not show that the first and the last are present.
	AssumesComplete bool
	// ChecksAllKeys reads one GCM chunk of each title, whatever its size.
	ChecksAllKeys bool
	ShouldReplace bool
	// Parallelism is the number of directories in progress, at least 1.
	Parallelism int
	// OnTitle is called concurrently. err is set if outcome is Failed.
	OnTitle func(directory string, outcome Outcome, err error)
}

type walk struct {
	Config
	visits errgroup.Group
}

// Run visits the whole archive. A title that fails does not stop it.
func Run(ctx context.Context, config Config) error {
	if _, err := path.Match(config.ChunkPattern, ""); err != nil {
		return fmt.Errorf("chunk pattern %q: %w", config.ChunkPattern, err)
	}
	w := &walk{Config: config}
	w.visits.SetLimit(config.Parallelism - 1)
	w.visitDirectory(ctx, "")
	return cmp.Or(w.visits.Wait(), ctx.Err())
}

func (w *walk) visitDirectory(ctx context.Context, directory string) {
	if err := w.onboardDirectory(ctx, directory); err != nil && ctx.Err() == nil {
		w.OnTitle(directory, Failed, err)
	}
}

func (w *walk) onboardDirectory(ctx context.Context, directory string) error {
	if directory != "" && !w.ShouldReplace {
		if _, err := w.Writer.Store.Stat(ctx, directory+sealed.ManifestExtension); err == nil {
			w.OnTitle(directory, Skipped, nil)
			return nil
		} else if problem.GetCode(err) != problem.TitleNotFound {
			return err
		}
	}
	sizeByName, subdirectories, err := w.listDirectory(ctx, directory)
	if err != nil {
		return err
	} else if len(sizeByName) > 0 && directory != "" {
		return w.writeManifest(ctx, directory, sizeByName)
	}
	for _, subdirectory := range subdirectories {
		visit := func() error {
			w.visitDirectory(ctx, subdirectory)
			return ctx.Err()
		}
		if !w.visits.TryGo(visit) && visit() != nil {
			break
		}
	}
	return nil
}

func (w *walk) listDirectory(ctx context.Context, directory string) (sizes map[string]int64, subdirectories []string, _ error) {
	sizes = map[string]int64{}
	for entry, err := range w.Archive.ListDirectory(ctx, directory, objectstore.Entry{}) {
		switch isChunk, _ := path.Match(w.ChunkPattern, entry.Name); {
		case err != nil:
			return nil, nil, err
		case strings.HasPrefix(entry.Name, ".") || strings.Trim(entry.Name, "/") == "":
		case entry.IsDirectory():
			subdirectories = append(subdirectories, path.Join(directory, entry.Name))
		case isChunk && !sealed.IsManifestName(entry.Name):
			sizes[entry.Name] = entry.Size
		}
	}
	return sizes, subdirectories, nil
}

func (w *walk) writeManifest(ctx context.Context, directory string, sizeByName map[string]int64) error {
	names := slices.Collect(maps.Keys(sizeByName))
	if err := sealed.SortChunkNames(names); err != nil {
		return err
	}
	keys, err := w.GetKeys(ctx, directory)
	if err != nil {
		return err
	}
	chunks := make([]*sealed.Chunk, len(names))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for index, name := range names {
		group.Go(func() error {
			object := objectstore.Object{Name: path.Join(directory, name), Size: sizeByName[name]}
			chunk, err := sealed.OutlineChunk(groupContext, w.Archive, object, keys.Identities)
			if err != nil {
				return err
			}
			if chunk.Name, chunks[index] = path.Join(path.Base(directory), name), chunk; chunk.Cipher == sealed.CipherGCM {
				chunk.AssociatedData = w.AssociatedData.expand(directory, name, index)
				chunk.Key, err = keys.selectAESKey(index, len(names))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	outcome, err := w.checkChunks(ctx, directory, chunks)
	if err == nil {
		err = w.Writer.WriteManifest(ctx, directory+sealed.ManifestExtension, chunks)
	}
	if err == nil {
		w.OnTitle(directory, outcome, nil)
	}
	return err
}

func (w *walk) checkChunks(ctx context.Context, directory string, chunks []*sealed.Chunk) (Outcome, error) {
	var titleBytes int64
	for _, chunk := range chunks {
		if titleBytes += chunk.Size; chunk.Cipher != chunks[0].Cipher {
			return Failed, errors.New("only some of the chunks are age files")
		}
	}
	if err := sealed.CheckChunkEnds(chunks); err != nil && !w.AssumesComplete {
		return Failed, fmt.Errorf("%w: if the title is complete, pass --assume-complete", err)
	}
	switch smallest := slices.MinFunc(chunks, func(a, b *sealed.Chunk) int { return cmp.Compare(a.Size, b.Size) }); {
	case smallest.Cipher == sealed.CipherAge:
		return Written, nil // Each header has authenticated its key.
	case smallest.Size > titleBytes/keyCheckDivisor && !w.ChecksAllKeys:
		return WrittenUnchecked, nil
	default:
		return Written, smallest.AuthenticateObject(ctx, w.Archive, objectstore.Object{Name: path.Join(directory, "..", smallest.Name)})
	}
}
