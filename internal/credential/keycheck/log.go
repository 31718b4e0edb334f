package keycheck

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// LogTitleID is not a valid title ID, so no title shares its store keys.
	LogTitleID = "/key-check"
	// logFormat is part of the store keys, and names the version of record.
	logFormat     = "json-1"
	retryInterval = 100 * time.Millisecond
)

// Store is the part of storeclient.Client that the checks use.
type Store interface {
	Get(ctx context.Context, key segment.Key) (storeclient.Object, error)
	Read(ctx context.Context, entry model.Entry) (storeclient.Object, error)
	PublishContent(ctx context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error)
	GetEpoch() uint64
}

// IsLogTitle reports whether the store keeps key records, and not segments, under title.
func IsLogTitle(title segment.TitleVersion) bool {
	return title.TitleHash == segment.HashTitle(LogTitleID)
}

// record states that a key is in use. It holds no secret.
type record struct {
	KeyID string `json:"key_id"`
	// TitleID is a title that the key decrypted, for an identity.
	TitleID string `json:"title_id,omitempty"`
	// IsLost is used only in the log of lost keys, where the last record of a key counts.
	IsLost bool `json:"lost,omitempty"`
	// IsPurged means that all segments under the key were purged.
	IsPurged bool `json:"purged,omitempty"`
}

// recordLog is an append-only list in consecutive write-once objects.
type recordLog struct {
	store Store
	name  string
	// generation counts the purges of the log.
	generation segment.Generation
	records    []record
	// epoch is the store's from before the read of generation and records. A restore can undo both.
	epoch uint64
}

// synchronize calls check for each record that it has not yet seen. If all pass,
// it appends own, unless own is zero or its key is recorded. It retries every
// error but problem.WrongKey until ctx is done.
func (l *recordLog) synchronize(ctx context.Context, own record, check func(record) error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := l.readAndAppend(ctx, own, check)
		if errors.Is(err, model.ErrRetired) {
			l.generation, l.records = l.generation+1, nil
		} else if problem.GetCode(err) == problem.WrongKey {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(retryInterval)), backoff.WithMaxElapsedTime(0))
	return err
}

func (l *recordLog) readAndAppend(ctx context.Context, own record, check func(record) error) error {
	if epoch := l.store.GetEpoch(); epoch != l.epoch {
		l.epoch, l.generation, l.records = epoch, 0, nil
	}
	title := segment.NewTitleRef(LogTitleID, l.name, logFormat, l.generation)
	for {
		key := title.Key(segment.TrackSourceIndex, uint32(len(l.records)))
		object, err := l.store.Get(ctx, key)
		if errors.Is(err, model.ErrNotFound) {
			if own.KeyID == "" || l.isRecorded(own) {
				return nil
			}
			object, err = l.publishRecord(ctx, key, own)
		}
		if err != nil {
			return err
		}
		var next record
		if err := json.Unmarshal(object.Data, &next); err != nil {
			return backoff.Permanent(fmt.Errorf("decode key record %s: %w", key, err))
		}
		if err := check(next); err != nil {
			return err
		}
		l.records = append(l.records, next)
	}
}

func (l *recordLog) isRecorded(own record) bool {
	for _, seen := range slices.Backward(l.records) {
		if seen.KeyID == own.KeyID {
			return seen.IsLost == own.IsLost && seen.IsPurged == own.IsPurged
		}
	}
	return false
}

// publishRecord returns the object that won key, which may be that of another node.
func (l *recordLog) publishRecord(ctx context.Context, key segment.Key, own record) (storeclient.Object, error) {
	data, err := json.Marshal(own)
	if err != nil {
		return storeclient.Object{}, err
	}
	winner, _, err := l.store.PublishContent(ctx, key, storeclient.Content{Data: data, Epoch: &l.epoch})
	if err != nil {
		return storeclient.Object{}, err
	}
	return l.store.Read(ctx, winner)
}
