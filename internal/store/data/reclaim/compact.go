package reclaim

import (
	"context"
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

// copyRecords writes records again, densely, and commits their new addresses. It returns the
// files that may hold unreferenced records as a result. A record that it cannot copy stays valid.
func (c Config) copyRecords(ctx context.Context, records []shardlog.Record) map[shardlog.FileID]bool {
	files := map[shardlog.FileID]bool{}
	limiter := rate.NewLimiter(maxCopiesPerSecond, copyBatchLength)
	for batch := range slices.Chunk(records, copyBatchLength) {
		if limiter.WaitN(ctx, len(batch)) != nil || !c.Consensus.GetStatus().CanWrite ||
			!c.Consensus.GetIndex().GetState().GetActiveNodes().Contains(c.ID) {
			break
		}
		var commands []index.Command
		for offset, command := range c.appendCopies(batch) {
			if len(command.Upload.Receipts) > 0 {
				commands = append(commands, command)
				files[batch[offset].Address.GetFile()], files[shardlog.Address(command.Upload.Receipts[0].Address).GetFile()] = true, true
			}
		}
		if _, err := c.Consensus.Propose(ctx, commands...); err != nil {
			break
		}
	}
	return files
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
