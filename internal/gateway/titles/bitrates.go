package titles

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// Playlists wait for the first maxBitrateWait of the store's list of a version. One that fails is repeated after bitrateTimeout.
	maxBitrateWait, bitrateTimeout = 200 * time.Millisecond, 10 * time.Second
	maxBitrateRecords              = 100_000
)

// bitrateRecord holds the result of one list of a version. isListed is closed when that has ended.
type bitrateRecord struct {
	isListed  chan struct{}
	startedAt time.Time
	bitrates  atomic.Pointer[map[segment.Track]segment.Bitrate]
}

// AddMeasuredBitrates returns manifest, that of title, with segment.TrackInfo.Measured for each audio or video
// track whose segments are all stored. It returns manifest itself if the store does not list them in time.
func (r *Resolver) AddMeasuredBitrates(
	ctx context.Context, title segment.TitleRef, manifest *segment.Manifest,
) *segment.Manifest {
	readiness := r.config.View.AcquireTitle(title.ID, title.TitleVersion)
	defer readiness.Release()
	// The index of the key is the number of complete tracks, so that each further one causes a new list.
	key := sourcestate.ObjectKey{Key: title.Key(manifest.Tracks[0].Track, 0), ResetCount: r.config.View.GetResetCount()}
	for _, info := range manifest.Tracks {
		if info.Codec != "" && readiness.FindNextMissing([]segment.Track{info.Track}, 0) >= manifest.SegmentCount() {
			key.Index++
		}
	}
	if key.Index == 0 {
		return manifest
	}
	record, isNew := r.bitrates.SetIfAbsent(key, &bitrateRecord{isListed: make(chan struct{}), startedAt: time.Now()})
	if isNew {
		go r.listBitrates(key, title, manifest, record)
	}
	ctx, cancel := context.WithDeadline(ctx, record.startedAt.Add(maxBitrateWait))
	defer cancel()
	select {
	case <-ctx.Done():
	case <-record.isListed:
	}
	bitrates := record.bitrates.Load()
	if bitrates == nil {
		return manifest
	}
	measured := *manifest
	measured.Tracks = slices.Clone(manifest.Tracks)
	for offset, info := range measured.Tracks {
		measured.Tracks[offset].Measured = (*bitrates)[info.Track]
	}
	return &measured
}

func (r *Resolver) listBitrates(
	key sourcestate.ObjectKey, title segment.TitleRef, manifest *segment.Manifest, record *bitrateRecord,
) {
	defer close(record.isListed)
	ctx, cancel := context.WithTimeout(r.lifetime, bitrateTimeout)
	defer cancel()
	entries, err := r.config.Store.ListCompleteEntries(ctx, title.ID, title.TitleVersion)
	if err != nil {
		time.AfterFunc(bitrateTimeout, func() { r.bitrates.Invalidate(key) })
		return
	}
	sizes := map[segment.Key]int{}
	for _, entry := range entries {
		sizes[entry.Key] = entry.Size
	}
	bitrates := map[segment.Track]segment.Bitrate{}
	for _, info := range manifest.Tracks {
		getSize := func(index uint32) int { return sizes[title.Key(info.Track, index)] }
		bitrates[info.Track] = playlist.MeasureBitrate(manifest, &info, getSize)
	}
	record.bitrates.Store(&bitrates)
}
