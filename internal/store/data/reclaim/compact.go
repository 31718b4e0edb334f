package reclaim

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// Each copy is one command in the consensus log, which publishes share.
	maxCopiesPerSecond = 2000
	copyBatchLength    = 128
)

// listWastefulFilesLocked returns the files in which the freed records of shared blocks take an eighth of the space.
func (r *Reclaimer) listWastefulFilesLocked() (files []shardlog.FileID) {
	for id, file := range r.files {
		if file.wasteBytes > 0 && file.wasteBytes >= r.Log.GetExtent(id).AllocatedBytes/8 {
			files = append(files, id)
		}
	}
	return files
}

// compactFiles writes the records of shardlog.FindSparseRecords again, densely. The old ones become index.FreedShards.
func (r *Reclaimer) compactFiles(ctx context.Context) error {
	r.mutex.Lock()
	files := r.listWastefulFilesLocked()
	r.mutex.Unlock()
	limiter := newRecordLimiter()
	for _, id := range files {
		r.mutex.Lock()
		file := r.getFileLocked(id)
		wasteBytes := file.wasteBytes
		r.mutex.Unlock()
		var live []shardlog.Record
		extent := r.Log.GetExtent(id)
		scanError := r.Log.VisitRecords(extent, func(record shardlog.Record) error {
			isReferenced, err := r.isReferenced(record)
			if isReferenced {
				live = append(live, record)
			}
			return cmp.Or(err, limiter.Wait(ctx))
		})
		if err := cmp.Or(r.copyRecords(ctx, shardlog.FindSparseRecords(extent, live)), ctx.Err()); err != nil {
			return err
		} else if !errors.Is(scanError, fs.ErrNotExist) && scanError != nil {
			r.Logger.Warn("could not compact a shard file", "error", scanError)
		}
		r.mutex.Lock()
		file.wasteBytes = max(file.wasteBytes-wasteBytes, 0)
		r.mutex.Unlock()
	}
	return nil
}

// copyRecords appends records again, and commits their new addresses. A record that it cannot copy stays valid.
func (c Config) copyRecords(ctx context.Context, records []shardlog.Record) error {
	limiter := rate.NewLimiter(maxCopiesPerSecond, copyBatchLength)
	for batch := range slices.Chunk(records, copyBatchLength) {
		if limiter.WaitN(ctx, len(batch)) != nil || !c.Consensus.GetStatus().CanWrite ||
			!c.Consensus.GetIndex().GetState().GetActiveNodes().Contains(c.ID) {
			break
		}
		var commands []index.Command
		for _, command := range c.appendCopies(batch) {
			if len(command.Upload.Receipts) > 0 {
				commands = append(commands, command)
			}
		}
		if _, err := c.Consensus.Propose(ctx, commands...); err != nil {
			return err
		}
	}
	return nil
}

// appendCopies returns the command that commits the copy of each of records, or a zero command if it has none.
func (c Config) appendCopies(records []shardlog.Record) []index.ReplacePlacement {
	commands := make([]index.ReplacePlacement, len(records))
	state := c.Consensus.GetIndex().GetState()
	self, _ := state.FindMember(c.ID)
	var appends sync.WaitGroup
	for offset, record := range records {
		entry, _ := c.Consensus.GetIndex().Lookup(record.Key)
		if referenced, _ := shardlog.FindRecord(entry, c.ID); referenced != record {
			continue
		}
		data, err := c.Log.Read(record)
		if err != nil {
			continue // The scrub has it repaired.
		}
		appends.Add(1)
		c.Log.Append(record.ShardID, data, storepb.ComputeChecksum(data), func(address shardlog.Address, err error) {
			defer appends.Done()
			if err != nil {
				return
			}
			commands[offset] = index.ReplacePlacement{Key: record.Key, ExpectedRevision: entry.Revision, Upload: model.Upload{
				ID: entry.Placement.Upload, DataShardCount: entry.Placement.DataShardCount,
				Receipts: []model.Receipt{{
					Holder:     model.Holder{Node: c.ID, Shard: record.Index, Address: uint64(address)},
					WriteIndex: state.AppliedIndex, Nonce: self.GetReceiptNonce(),
				}},
			}}
		})
	}
	appends.Wait()
	return commands
}
