package main

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// writeChunkedTitle writes a title, and then deletes the chunks that seal wrote for the replaced manifest, because
// the old keys open them. It returns the old chunks that it kept. Those that the replaced manifest does not list
// can belong to a renamed title or to a run in progress.
func (o *sealOptions) writeChunkedTitle(
	ctx context.Context, writer sealed.Writer, replaced objectstore.Object, plaintext io.Reader, inputName string,
) (keptNames []string, err error) {
	writtenNames, err := sealed.ListWrittenChunks(ctx, writer.Store, replaced.Name)
	if err != nil {
		return nil, err
	}
	if replaced.Revision == "" {
		if err := checkNoTitleHidden(ctx, writer.Store, replaced.Name, append([]string{inputName}, writtenNames...)); err != nil {
			return nil, fmt.Errorf("OUTPUT: %w", err)
		}
	}
	listedNames, err := o.listReplacedChunks(ctx, writer.Store, replaced)
	if err != nil {
		return nil, err
	}
	if len(listedNames) > 1 && slices.Contains(listedNames, inputName) {
		return nil, fmt.Errorf("INPUT is only one of the %d chunks of OUTPUT: pass the manifest as INPUT", len(listedNames))
	}
	if err := writer.WriteChunkedTitle(ctx, replaced, plaintext, o.chunkBytes); err != nil {
		return nil, err
	}
	var obsoleteNames []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(writtenNames, listedNames)))) {
		_, isWritten := slices.BinarySearch(writtenNames, name)
		if _, isListed := slices.BinarySearch(listedNames, name); isWritten && isListed && !o.shouldKeepChunks {
			obsoleteNames = append(obsoleteNames, name)
		} else {
			keptNames = append(keptNames, name)
		}
	}
	if err := sealed.DeleteChunks(ctx, writer.Store, obsoleteNames); err != nil {
		return nil, fmt.Errorf("the title is sealed, but its old chunks were not all deleted: %w", err)
	}
	return keptNames, nil
}

// checkNoTitleHidden fails if the chunk directory of a new manifest, which nodes do not list, has a title other than ownNames.
func checkNoTitleHidden(ctx context.Context, store objectstore.Store, manifestName string, ownNames []string) error {
	for directories := []string{strings.TrimSuffix(manifestName, sealed.ManifestExtension)}; len(directories) > 0; {
		directory := directories[0]
		directories = directories[1:]
		for entry, err := range store.ListDirectory(ctx, directory, objectstore.Entry{}) {
			switch name := path.Join(directory, entry.Name); {
			case problem.GetCode(err) == problem.TitleNotFound:
			case err != nil:
				return err
			case entry.IsDirectory():
				directories = append(directories, name)
			case archive.IsListedFile(name, entry.Size) && !slices.Contains(ownNames, name):
				return fmt.Errorf("%s would hide the title %q from lists, searches and jobs: choose another name", manifestName, name)
			}
		}
	}
	return nil
}

// listReplacedChunks returns the sorted chunk names of the manifest replaced, or none if --identity does not open it.
func (o *sealOptions) listReplacedChunks(
	ctx context.Context, store objectstore.Store, replaced objectstore.Object,
) ([]string, error) {
	identities, err := o.loadIdentities()
	if err != nil || len(identities) == 0 || replaced.Revision == "" {
		return nil, err
	}
	manifest, err := sealed.ReadManifestFile(ctx, store, replaced.Name)
	if err := objectstore.CheckRevision(replaced, manifest.StoredObject, err); err != nil {
		return nil, err
	}
	title, err := manifest.OpenTitle(ctx, store, identities, nil)
	if problem.GetCode(err).IsPermanent() {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.Sorted(slices.Values(title.ListChunkObjects())), nil
}

// describeKeptChunks takes sorted names. It abbreviates those that differ only from their last number on.
func describeKeptChunks(names []string) string {
	var patterns []string
	for _, name := range names {
		stem := strings.TrimSuffix(name, path.Ext(name))
		patterns = append(patterns, strconv.Quote(strings.TrimRight(stem, "0123456789")+"*"))
	}
	return strings.Join(slices.Compact(patterns), ", ")
}
