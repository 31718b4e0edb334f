package titles

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/credential/keycheck"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/mounts"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// The mount log has a mountRecord for each mount in the records of any title of one scope. While all
// of those are mounted, a missing title needs no listing of the store, which any client could request.

// maxMountLogLength bounds the log. A full one proves nothing.
const maxMountLogLength = 1024

var errMountLogFull = errors.New("the mount log is full")

// mountLog holds the first records of the log, as they were after resetCount restores of the store.
type mountLog struct {
	resetCount uint64
	records    []mountRecord
}

func (m *mountMemory) getLogTitle() segment.TitleRef {
	return segment.NewTitleRef(keycheck.LogTitleID, "mounts-"+m.scope, fmt.Sprint("json-", mountRecordFormat), 0)
}

// watchMountLog keeps the log subscribed, so that a retention policy does not purge it.
func (r *Resolver) watchMountLog() {
	if r.mounts != nil {
		ref := r.mounts.getLogTitle()
		context.AfterFunc(r.lifetime, r.config.View.AcquireTitle(ref.ID, ref.TitleVersion).Release)
	}
}

// loadMountLog calls the store only for records that are new.
func (r *Resolver) loadMountLog(ctx context.Context) ([]mountRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	ref, loaded := r.mounts.getLogTitle(), mountLog{resetCount: r.config.View.GetResetCount()}
	title := r.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	if err := title.WaitUntilSynchronized(ctx); err != nil {
		return nil, err
	}
	if cached := r.mounts.log.Load(); cached != nil && cached.resetCount == loaded.resetCount {
		loaded.records = slices.Clip(cached.records)
	}
	for index := uint32(len(loaded.records)); title.IsReady(segment.TrackMounts, index); index++ {
		object, err := title.Fetch(ctx, ref.Key(segment.TrackMounts, index), func() error { return model.ErrNotFound })
		if err != nil {
			return nil, err
		}
		record, err := decodeMountRecord(object.Data)
		if err != nil {
			return nil, err
		}
		loaded.records = append(loaded.records, record)
		r.mounts.log.Store(new(loaded))
	}
	if len(loaded.records) >= maxMountLogLength {
		return nil, errMountLogFull
	}
	return loaded.records, nil
}

// listLoggedMounts returns the mounts that any title's records can make this host expect.
func (r *Resolver) listLoggedMounts(ctx context.Context) (mounts []source.Mount, _ error) {
	records, err := r.loadMountLog(ctx)
	for _, record := range records {
		for _, mount := range r.mounts.selectMounts(record) {
			if !slices.Contains(mounts, mount) {
				mounts = append(mounts, mount)
			}
		}
	}
	return mounts, err
}

// LoadMountPoints lets the catalog recognize the empty mount point of a disk that was unmounted before this process started.
func (r *Resolver) LoadMountPoints(ctx context.Context) error {
	if r.mounts == nil {
		return nil
	}
	logged, err := r.listLoggedMounts(ctx)
	if err != nil && !errors.Is(err, errMountLogFull) && !errors.Is(err, storeview.ErrPurged) {
		return problem.Errorf(problem.Busy, "read the recorded mounts from the store: %w", err)
	}
	mounts.AddKnownPoints(logged)
	return nil
}

// logMounts succeeds once the log has all of mounts, or proves nothing.
func (r *Resolver) logMounts(ctx context.Context, mounts []source.Mount) error {
	records, err := r.loadMountLog(ctx)
	if errors.Is(err, errMountLogFull) || errors.Is(err, storeview.ErrPurged) {
		return nil
	}
	for err == nil {
		missing := slices.DeleteFunc(slices.Clone(mounts), func(mount source.Mount) bool {
			isLogged := func(record mountRecord) bool { return slices.Contains(r.mounts.selectMounts(record), mount) }
			return slices.ContainsFunc(records, isLogged)
		})
		if len(missing) == 0 {
			return nil
		}
		key := r.mounts.getLogTitle().Key(segment.TrackMounts, uint32(len(records)))
		var winner mountRecord
		if err = r.publishMountRecord(ctx, key, missing); err == nil {
			winner, err = r.readMountRecord(ctx, key)
		}
		records = append(slices.Clip(records), winner)
	}
	return err
}

func (r *Resolver) publishMountRecord(ctx context.Context, key segment.Key, mounts []source.Mount) error {
	data, err := json.Marshal(mountRecord{Format: mountRecordFormat, Host: r.mounts.host, Scope: r.mounts.scope, Mounts: mounts})
	if err == nil {
		_, _, err = r.config.Store.PublishContent(ctx, key, storeclient.Content{Data: data})
	}
	return err
}

func (r *Resolver) readMountRecord(ctx context.Context, key segment.Key) (mountRecord, error) {
	object, err := r.config.Store.Get(ctx, key)
	if err != nil {
		return mountRecord{}, err
	}
	return decodeMountRecord(object.Data)
}

func decodeMountRecord(data []byte) (record mountRecord, _ error) {
	if err := json.Unmarshal(data, &record); err != nil || record.Format != mountRecordFormat {
		return record, fmt.Errorf("a mount record is not JSON of format %d", mountRecordFormat)
	}
	return record, nil
}
