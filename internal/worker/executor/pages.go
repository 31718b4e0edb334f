package executor

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// pagePublishLimit is the number of bundles of one probe published at a time.
	pagePublishLimit = 128
	// A page that is not ready within pageTimeout of its first read is rebuilt, because its publisher may have failed.
	pageTimeout                          = 700 * time.Millisecond
	minPageRetryDelay, maxPageRetryDelay = 5 * time.Millisecond, 40 * time.Millisecond
)

func hashPages(pages [][]byte) uint64 {
	hash := xxhash.New()
	for _, page := range pages {
		_, _ = fmt.Fprintln(hash, len(page))
		_, _ = hash.Write(page)
	}
	return hash.Sum64()
}

// pageDigestBytes is the size of an element of segment.Manifest.PageDigests.
const pageDigestBytes = 8

// findPageDigest fails for the manifest of an earlier release.
func findPageDigest(manifest *segment.Manifest, number uint32) (digest uint64, isKnown bool) {
	if offset := int(number) * pageDigestBytes; offset+pageDigestBytes <= len(manifest.PageDigests) {
		return binary.BigEndian.Uint64(manifest.PageDigests[offset:]), true
	}
	return 0, false
}

func (e *Executor) newPageKey(title segment.TitleVersion, manifest *segment.Manifest, number uint32) cacheKey {
	key := manifest.GetIndexPageKey(title, number)
	if digest, isKnown := findPageDigest(manifest, number); isKnown {
		return cacheKey{key, digest}
	}
	return e.newEpochKey(key)
}

// publishProbe publishes the manifest of a first probe together with its pages, so that a viewer waits
// for one commit. A later one follows its pages, because they cannot be rebuilt from the source alone.
func (e *Executor) publishProbe(ctx context.Context, task Task, probe encoder.Probe) error {
	task.prefersFewRequests = source.PrefersFewRequests(ctx)
	manifest := probe.Manifest
	if manifest.Index == 0 {
		manifest.PagesHash = hashPages(probe.IndexPages)
	}
	for _, page := range probe.IndexPages {
		manifest.PageDigests = binary.BigEndian.AppendUint64(manifest.PageDigests, xxhash.Sum64(page))
	}
	objects := packPages(task.Title.TitleVersion, manifest, probe.IndexPages)
	encodedManifest, err := segment.EncodeManifest(manifest)
	if err != nil {
		return err
	}
	size := len(encodedManifest) + e.cachePages(task, manifest, probe.IndexPages)
	return e.enqueuePublish(ctx, task, task.Segments.Start, size, func(ctx context.Context) error {
		return e.repeatAfterRestore(func(epoch uint64) error {
			task := task
			task.pagesEpoch = &epoch
			var pages errgroup.Group
			pages.Go(func() error { return e.publishPages(ctx, task, objects) })
			if manifest.Index > 0 && pages.Wait() != nil {
				return pages.Wait()
			}
			_, isWinner, err := e.commitObject(ctx, task, task.Title.GetManifestKey(task.Segments.Start), encodedManifest)
			if err := cmp.Or(err, pages.Wait()); err != nil || !isWinner || task.indexRecord == nil {
				return err
			}
			return e.publishObject(ctx, task, segment.TrackIndexRecord, 0, task.indexRecord)
		})
	})
}

func (e *Executor) cachePages(task Task, manifest *segment.Manifest, pages [][]byte) (totalBytes int) {
	for number, page := range pages {
		e.indexPages.Set(e.newPageKey(task.Title.TitleVersion, manifest, uint32(number)), page)
		totalBytes += len(page)
	}
	return totalBytes
}

func (e *Executor) publishPages(ctx context.Context, task Task, objects map[segment.Key][]byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pagePublishLimit)
	for key, data := range objects {
		group.Go(func() error {
			_, _, err := e.commitObject(ctx, task, key, data)
			return err
		})
	}
	return group.Wait()
}

// newPageLoader returns encoder.Job.LoadIndexPage for a manifest of the task's title.
func (e *Executor) newPageLoader(task Task, manifest *segment.Manifest) func(context.Context, uint32) ([]byte, error) {
	return func(ctx context.Context, number uint32) ([]byte, error) {
		page, err := monitorRead(task.monitor, func() ([]byte, error) {
			return e.loadPage(ctx, task.Title.TitleVersion, manifest, number, task.file.IsEncrypted())
		})
		if manifest.PagesHash != 0 && errors.Is(err, model.ErrNotFound) {
			return e.rebuildPage(ctx, task, manifest, number)
		} else if errors.Is(err, model.ErrDestroyed) {
			return e.substitutePage(ctx, task, manifest, number, err)
		}
		return page, err
	}
}

// substitutePage takes the page number from a new probe, or fails with storeErr.
// The version stays, because a restore can bring its object back.
func (e *Executor) substitutePage(
	ctx context.Context, task Task, manifest *segment.Manifest, number uint32, storeErr error,
) ([]byte, error) {
	probe, err := e.config.Encoder.Probe(ctx, task.Title, task.getEncoderFile())
	if e.cacheEqualPages(task, manifest, probe.IndexPages, number) {
		return probe.IndexPages[number], nil
	}
	return nil, cmp.Or(err, storeErr)
}

// cacheEqualPages caches those of pages that have the digests in manifest, and reports whether the page number is among them.
func (e *Executor) cacheEqualPages(task Task, manifest *segment.Manifest, pages [][]byte, number uint32) (isFound bool) {
	for other, page := range pages {
		if digest, isKnown := findPageDigest(manifest, uint32(other)); isKnown && xxhash.Sum64(page) == digest {
			e.indexPages.Set(e.newPageKey(task.Title.TitleVersion, manifest, uint32(other)), page)
			isFound = isFound || uint32(other) == number
		}
	}
	return isFound
}

// loadPage waits up to pageTimeout for a page that can still be in transit.
func (e *Executor) loadPage(
	ctx context.Context, title segment.TitleVersion, manifest *segment.Manifest, number uint32, isSealed bool,
) ([]byte, error) {
	load := func(ctx context.Context, _ cacheKey) ([]byte, error) {
		deadline, backoff := time.Now().Add(pageTimeout), wait.NewBackoff(minPageRetryDelay, maxPageRetryDelay)
		for ; ; _ = backoff.Sleep(context.WithoutCancel(ctx)) {
			page, err := e.readPage(ctx, title, manifest, number, isSealed)
			if digest, isKnown := findPageDigest(manifest, number); err == nil && isKnown && xxhash.Sum64(page) != digest {
				return nil, fmt.Errorf("%w: index page %d belongs to another probe than the manifest", segment.ErrSuperseded, number)
			}
			if manifest.PagesHash == 0 || !errors.Is(err, model.ErrNotFound) || time.Now().After(deadline) {
				return page, err
			}
		}
	}
	return e.indexPages.Get(ctx, e.newPageKey(title, manifest, number), otter.LoaderFunc[cacheKey, []byte](load))
}

// rebuildPage repeats the probe of manifest, and publishes all of its pages in the background.
func (e *Executor) rebuildPage(ctx context.Context, task Task, manifest *segment.Manifest, number uint32) ([]byte, error) {
	probe, err := e.config.Encoder.Probe(ctx, task.Title, task.getEncoderFile())
	switch {
	case err != nil:
		return nil, err
	case hashPages(probe.IndexPages) == manifest.PagesHash:
	case e.cacheEqualPages(task, manifest, probe.IndexPages, number): // A subtitle file can have changed another page.
		return probe.IndexPages[number], nil
	case probe.IsIncomplete && !manifest.HasUnreadRanges():
		return nil, errUnconfirmedOutput
	default:
		return nil, fmt.Errorf("%w: index page %d is missing, and a new probe yields other pages", segment.ErrSuperseded, number)
	}
	e.cachePages(task, manifest, probe.IndexPages)
	task.Tier, task.IsDue, task.OnEncoded = demand.Background, false, func(uint32, []byte) {}
	task.OnPublished = func(uint32, error) {} // After a failure, the next worker that lacks the page rebuilds it.
	err = e.enqueuePublish(ctx, task, 0, 0, func(ctx context.Context) error {
		return e.publishPages(ctx, task, repackPages(task.Title.TitleVersion, manifest, probe.IndexPages))
	})
	return probe.IndexPages[number], err
}

// startIndexPrefetch reads the manifest and the pages of task from the store while its source is being opened. That
// is limited to names that imply encryption, because the caches must hold no unsealed object of an encrypted title.
func (e *Executor) startIndexPrefetch(ctx context.Context, task Task, name string) {
	title := task.Title.TitleVersion
	lister, isLister := e.config.Encoder.(encoder.PageLister)
	if !isLister || task.Track == segment.TrackManifest || !sealed.IsEncryptedName(name) {
		return
	} else if _, isCached := e.manifests.GetIfPresent(e.newEpochKey(title.Key(segment.TrackManifest, 0))); isCached {
		return
	}
	go func() {
		manifest, err := e.loadManifest(ctx, title, name, true)
		if err != nil {
			return // The task repeats the read.
		}
		for _, number := range lister.ListIndexPages(encoder.Job{Manifest: manifest, Track: task.Track, Segments: task.Segments}) {
			go func() { _, _ = e.loadPage(ctx, title, manifest, number, true) }()
		}
	}()
}
