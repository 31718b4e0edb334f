package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/dimora/playhead/internal/source/sealed"
)

// writeChunkedTitle writes a title, and then deletes the chunks of earlier runs, because the old keys open them.
// isResealed means that plaintext comes from the title itself. It returns the replaced chunks that it kept.
func (o sealOptions) writeChunkedTitle(
	ctx context.Context, writer sealed.Writer, name string, plaintext io.Reader, isResealed bool,
) (keptNames []string, err error) {
	obsoleteNames, err := sealed.ListWrittenChunks(ctx, writer.Store, name)
	if err != nil {
		return nil, err
	}
	if isResealed {
		title, err := o.openChunkedTitle(ctx, writer, name)
		if err != nil {
			return nil, err
		}
		keptNames = slices.DeleteFunc(title.ListChunkObjects(), func(name string) bool {
			_, isObsolete := slices.BinarySearch(obsoleteNames, name)
			return isObsolete
		})
	}
	if err := writer.WriteChunkedTitle(ctx, name, plaintext, o.chunkBytes); err != nil {
		return nil, err
	}
	if !o.shouldReplace || o.shouldKeepChunks {
		return append(keptNames, obsoleteNames...), nil
	}
	if err := sealed.DeleteChunks(context.WithoutCancel(ctx), writer.Store, obsoleteNames); err != nil {
		return nil, fmt.Errorf("the title is sealed, but its old chunks were not all deleted: %w", err)
	}
	return keptNames, nil
}

func (o sealOptions) openChunkedTitle(ctx context.Context, writer sealed.Writer, name string) (*sealed.ChunkedTitle, error) {
	identities, err := sealed.LoadIdentities(o.identityFiles)
	if err != nil {
		return nil, err
	}
	manifest, err := sealed.ReadManifestFile(ctx, writer.Store, name)
	if err != nil {
		return nil, err
	}
	return manifest.OpenTitle(ctx, writer.Store, identities, nil)
}

func isSameLocation(first, second string) bool {
	firstInfo, _ := os.Stat(first)
	secondInfo, _ := os.Stat(second)
	return first == second || os.SameFile(firstInfo, secondInfo)
}
