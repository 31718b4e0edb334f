package consensus

import (
	"context"

	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/wait"
)

// EraseLog returns once no file of the log holds the entries through logIndex, which the
// index has applied. A node that lacks them then needs a snapshot. Calls must not overlap.
func (n *Node) EraseLog(ctx context.Context, logIndex uint64) error {
	flushingDriver := n.driver.Load()
	if err := n.GetIndex().FlushThrough(ctx, logIndex); err != nil {
		return err
	}
	for {
		log, err := callReplica(ctx, n, func(r *replica.Replica, respond func(*raftlog.Log)) {
			if flushingDriver.replica != r { // The index that was flushed may have been discarded.
				respond(nil)
				return
			}
			r.CompactLog(logIndex, func(isCompacted bool) {
				if isCompacted {
					respond(r.Storage.Log)
				} else {
					respond(nil)
				}
			})
		})
		switch {
		case err != nil:
			return err
		case log != nil:
			return log.EraseCompactedEntries(ctx)
		case n.driver.Load() != flushingDriver:
			return ErrStopped
		}
		if err := wait.Sleep(ctx, replica.TickInterval); err != nil {
			return err
		}
	}
}
