package sourcestate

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
)

// The mount log has a mountRecord for each mount in the records of any title of one scope. While all
// of those are mounted, a missing title needs no listing of the store, which any client could request.

// maxMountLogLength bounds the log. A full one proves nothing.
const maxMountLogLength = 1024

var errMountLogFull = errors.New("the mount log is full")

// mountLog holds the first records of the log, as they were after ResetCount restores of the store.
type mountLog struct {
	resetCount uint64
	records    []mountRecord
}

func (m *mountMemory) getLogTitle() segment.TitleRef {
	return segment.NewTitleRef(keycheck.LogTitleID, "mounts-"+m.scope, fmt.Sprint("json-", mountRecordFormat), 0)
}

// watchMountLog keeps the log subscribed, so that a retention policy does not purge it.
func (t *Tracker) watchMountLog() {
	if t.mounts != nil {
		ref := t.mounts.getLogTitle()
		context.AfterFunc(t.lifetime, t.config.View.AcquireTitle(ref.ID, ref.TitleVersion).Release)
	}
}

// loadMountLog calls the store only for records that are new.
func (t *Tracker) loadMountLog(ctx context.Context) ([]mountRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	ref, loaded := t.mounts.getLogTitle(), mountLog{resetCount: t.config.View.GetResetCount()}
	title := t.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	if err := title.WaitUntilSynchronized(ctx); err != nil {
		return nil, err
	}
	if cached := t.mounts.log.Load(); cached != nil && cached.resetCount == loaded.resetCount {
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
		t.mounts.log.Store(new(loaded))
	}
	if len(loaded.records) >= maxMountLogLength {
		return nil, errMountLogFull
	}
	return loaded.records, nil
}

// listLoggedMounts returns the mounts that any title's records can make this host expect.
func (t *Tracker) listLoggedMounts(ctx context.Context) (mounts []source.Mount, _ error) {
	records, err := t.loadMountLog(ctx)
	for _, record := range records {
		for _, mount := range t.mounts.selectMounts(record) {
			if !slices.Contains(mounts, mount) {
				mounts = append(mounts, mount)
			}
		}
	}
	return mounts, err
}

// LoadMountPoints lets the catalog recognize the empty mount point of a disk that was unmounted before this process started.
func (t *Tracker) LoadMountPoints(ctx context.Context) error {
	if t.mounts == nil {
		return nil
	}
	logged, err := t.listLoggedMounts(ctx)
	if err != nil && !errors.Is(err, errMountLogFull) && !errors.Is(err, storeview.ErrPurged) {
		return problem.Errorf(problem.Busy, "read the recorded mounts from the store: %w", err)
	}
	mounts.AddKnownPoints(logged)
	return nil
}

// logMounts succeeds once the log has all of mounts, or proves nothing.
func (t *Tracker) logMounts(ctx context.Context, mounts []source.Mount) error {
	records, err := t.loadMountLog(ctx)
	if errors.Is(err, errMountLogFull) || errors.Is(err, storeview.ErrPurged) {
		return nil
	}
	for err == nil {
		missing := slices.DeleteFunc(slices.Clone(mounts), func(mount source.Mount) bool {
			isLogged := func(record mountRecord) bool { return slices.Contains(t.mounts.selectMounts(record), mount) }
			return slices.ContainsFunc(records, isLogged)
		})
		if len(missing) == 0 {
			return nil
		}
		key := t.mounts.getLogTitle().Key(segment.TrackMounts, uint32(len(records)))
		var winner mountRecord
		if err = t.publishMountRecord(ctx, key, missing); err == nil {
			winner, err = t.readMountRecord(ctx, key)
		}
		records = append(slices.Clip(records), winner)
	}
	return err
}

func (t *Tracker) publishMountRecord(ctx context.Context, key segment.Key, mounts []source.Mount) error {
	data, err := json.Marshal(mountRecord{Format: mountRecordFormat, Host: t.mounts.host, Scope: t.mounts.scope, Mounts: mounts})
	if err == nil {
		_, err = t.appendRecord(ctx, key, data)
	}
	return err
}

func (t *Tracker) readMountRecord(ctx context.Context, key segment.Key) (mountRecord, error) {
	object, err := t.config.Store.Get(ctx, key)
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
