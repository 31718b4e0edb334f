package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxConcurrentReads = 64
	// readRetryTimeout lets a backup outlast the restart of a majority.
	readRetryTimeout = time.Minute
	pollInterval     = 50 * time.Millisecond
	// minTermGap makes an added log entry newer than any that the store has written at that log index.
	minTermGap = 1 << 20
)

type creation struct {
	*partWriter
	store      *admin.Client
	index      *index.Index
	onProgress func(string)
	// purgedTitles is the set of the segment.TitleVersion values that were purged before their objects were read.
	purgedTitles sync.Map
}

// Create writes a backup of everything that store has committed before the call. It keeps a copy of the index in os.TempDir.
func Create(ctx context.Context, store *admin.Client, location string, onProgress func(string)) (*Manifest, error) {
	startTime := time.Now().UTC()
	if _, err := store.GetRetentionPolicy(ctx); err != nil { // A store that cannot commit must leave location unused.
		return nil, err
	}
	copiedIndex, removeIndex, err := openTemporaryIndex()
	if err != nil {
		return nil, err
	}
	defer removeIndex()
	objects, err := claimLocation(ctx, location)
	if err != nil {
		return nil, err
	}
	uploads, copyContext := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentParts)
	c := &creation{partWriter: &partWriter{objects: objects, uploads: uploads}, store: store, onProgress: onProgress}
	c.manifest.Time, c.index = startTime, copiedIndex
	for _, step := range []func(context.Context) error{c.downloadIndex, c.copyObjects, c.copyIndex} {
		if err := step(copyContext); err != nil {
			return nil, cmp.Or(ctx.Err(), uploads.Wait(), err) // A cancelled read is no evidence of an unreadable segment.
		}
	}
	return &c.manifest, c.finishBackup(ctx)
}

// downloadIndex starts again after an outage of the store, for readRetryTimeout after the first failure.
func (c *creation) downloadIndex(ctx context.Context) error {
	c.onProgress("copying the index")
	var deadline time.Time
	for backoff := wait.NewBackoff(pollInterval, time.Second); ; {
		err := c.receiveIndex(ctx)
		_, outage := c.store.GetPool().FindWritableNode()
		deadline = cmp.Or(deadline, time.Now().Add(readRetryTimeout))
		if err == nil || outage == nil || time.Now().After(deadline) {
			return err
		} else if c.onProgress(fmt.Sprint("waiting to copy the index again: ", outage)); backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

func (c *creation) receiveIndex(ctx context.Context) error {
	err := c.store.GetPool().CallWritableNode(ctx, func(node storepb.AdminServiceClient) error {
		writer, err := c.index.NewSnapshotWriter(1, nil)
		if err != nil {
			return err
		}
		defer writer.Close()
		stream, err := node.ExportIndex(ctx, &storepb.Empty{})
		if err != nil {
			return err
		}
		err = transport.ReceiveAll(stream, func(record *storepb.BackupRecord) error {
			c.onProgress("copying the index")
			return writer.AppendChunk(index.File{Name: record.FileName, Size: record.FileSize}, record.Data)
		})
		if errors.Is(err, index.ErrCorruptFile) {
			return status.Error(codes.Unavailable, err.Error()) // This selects another node.
		} else if err != nil {
			return err
		}
		return writer.Install()
	})
	if err == nil && c.index.GetState().ClusterID == 0 {
		return errors.New("the store has sent an empty index")
	}
	return err
}

// copyObjects records each object with the placement that it has in the copied index, wherever it is by now.
func (c *creation) copyObjects(ctx context.Context) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	bytesInFlight, state := semaphore.NewWeighted(storepb.MaxObjectBytes), c.index.GetState()
	scannedCount, expectedCount := uint64(0), state.EntryCount-state.ColdTier.EntryCount
	for entry, err := range c.index.ScanEntries(segment.Key{}) {
		if err := cmp.Or(err, bytesInFlight.Acquire(readContext, int64(entry.Size))); err != nil {
			return cmp.Or(reads.Wait(), err)
		}
		if scannedCount++; !entry.HasShards() {
			bytesInFlight.Release(int64(entry.Size))
			continue
		}
		c.onProgress(fmt.Sprintf("copying segment %d of %d", scannedCount, expectedCount))
		for _, holder := range entry.Placement.Holders {
			c.manifest.ShardBytes[holder.Node] += int64(erasure.GetShardSize(entry.Size, int(entry.Placement.DataShardCount)))
		}
		reads.Go(func() error {
			defer bytesInFlight.Release(int64(entry.Size))
			data, err := c.readObject(readContext, entry)
			if errors.Is(err, model.ErrRetired) {
				c.purgedTitles.Store(entry.Key.Title, nil)
				return nil
			} else if err != nil {
				return fmt.Errorf("%w; `playhead verify` finds all unreadable segments", err)
			}
			return c.addRecord(ctx, &storepb.BackupRecord{Entry: entry.AppendTo(nil), Data: data})
		})
	}
	if err := reads.Wait(); err != nil || scannedCount == expectedCount {
		return err
	}
	return fmt.Errorf("the index has %d entries outside the cold tier, expected %d", scannedCount, expectedCount)
}

// readObject follows the recodes and the move of copied. Its reads yield to those of viewers and to publishes.
func (c *creation) readObject(ctx context.Context, copied model.Entry) (data []byte, err error) {
	var deadline time.Time
	for current, backoff := copied, wait.NewBackoff(pollInterval, time.Second); ; {
		complete := current
		if current.Pack != nil {
			complete, data, err = c.store.GetPool().ReadPackedObject(ctx, current, storepb.Priority_REPAIR)
		} else {
			data, err = c.store.GetPool().ReadWithPriority(ctx, current, storepb.Priority_REPAIR)
		}
		if err == nil && complete.Digest == copied.Digest {
			return data, nil
		}
		latest, lookupError := c.store.ConfirmEntry(ctx, copied.Key)
		switch deadline = cmp.Or(deadline, time.Now().Add(readRetryTimeout)); {
		case errors.Is(lookupError, model.ErrRetired):
			return nil, lookupError
		case err == nil || errors.Is(lookupError, model.ErrNotFound):
			return nil, fmt.Errorf("the store has lost the commit of %s during the backup", copied.Key)
		case lookupError == nil && latest.Revision > current.Revision:
			current = latest
		case lookupError == nil && errors.Is(err, model.ErrDestroyed), time.Now().After(deadline), backoff.Sleep(ctx) != nil:
			return nil, err
		}
	}
}

// copyIndex ends the index with a log entry that purges the titles whose objects are missing.
func (c *creation) copyIndex(ctx context.Context) error {
	state := c.index.GetState()
	last := index.LogEntry{Index: state.AppliedIndex + 1, Term: state.AppliedTerm + minTermGap}
	for title := range c.purgedTitles.Range {
		last.Commands = append(last.Commands, index.RetireTitle{Title: title.(segment.TitleVersion)})
	}
	if _, _, err := c.index.Apply([]index.LogEntry{last}); err != nil {
		return err
	}
	state, manifest := c.index.GetState(), &c.manifest
	manifest.ClusterID, manifest.AppliedIndex = state.ClusterID, state.AppliedIndex
	manifest.Members, manifest.LostNodes = state.GetMemberSet(), state.LostNodes
	manifest.EntryCount, manifest.PackedCount = state.EntryCount, state.ColdTier.EntryCount
	checkpoint, err := c.index.OpenCheckpoint()
	if err != nil {
		return err
	}
	return checkpoint.ExportChunks(func(file index.File, data []byte) error {
		manifest.IndexBytes += int64(len(data))
		return cmp.Or(ctx.Err(), c.addRecord(ctx, &storepb.BackupRecord{FileName: file.Name, FileSize: file.Size, Data: data}))
	})
}
