package replica

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/model"
)

// logFetch is the progress of copying the log.
type logFetch struct {
	// cursor is the end of the last slice.
	cursor raftlog.Position
	// source has been asked for the next slice, which has been due since waitTick, and sets reply.
	source   model.NodeID
	waitTick int
	reply    *pollReply
	// request is the latest one. Its answer is accepted also after a timeout, or from an earlier source.
	request *consensuspb.Poll
}

// isAnsweredBy is false for the repeated answer to an earlier request, which would start a second chain of requests.
func (f *logFetch) isAnsweredBy(reply *pollReply) bool {
	previous := reply.GetSlice().GetPrevious()
	switch {
	case f.request == nil || reply.GetSlice() == nil:
		return false
	case previous == nil:
		return reply.from == f.source
	default:
		return decodePosition(previous) == decodePosition(f.request.GetFetchAfter()) ||
			previous.GetIndex() == f.request.GetCommitIndex()
	}
}

// hasMissingEntries reports whether the replier is reachable and has a newer log or commit index.
func (c *recovery) hasMissingEntries(reply *pollReply) bool {
	metadata := c.Storage.Log.GetMetadata()
	return c.isRecent(reply) && (reply.getLast().Compare(metadata.Last) > 0 || reply.GetCommitIndex() > metadata.Commit)
}

func (c *recovery) copyLog() {
	if reply := c.fetch.reply; reply != nil {
		c.fetch = logFetch{}
		c.appendSlice(reply)
		return
	}
	if source := c.fetch.source; source != 0 {
		if c.isSilent(source) {
			c.timeoutCount++
		} else if c.measureWait(source, c.fetch.waitTick) < requestTimeoutTicks && !c.peers[source].isDisconnected {
			return
		}
		c.fetch.source = 0
	}
	metadata := c.Storage.Log.GetMetadata()
	source := c.selectSource(func(reply *pollReply) bool {
		return c.hasMissingEntries(reply) && reply.GetCompactedIndex() <= metadata.Commit
	})
	if source == nil {
		c.isLagging = c.startSnapshot() && c.isLagging
		return
	}
	c.fetch.source, c.fetch.waitTick = source.from, c.tick
	poll := c.newPoll()
	poll.GetPoll().FetchAfter = encodePosition(cmp.Or(c.fetch.cursor, metadata.Last))
	c.fetch.request = poll.GetPoll()
	c.sendMessage(source.from, poll)
}

// appendSlice merges a slice into the log. A conflicting local entry is replaced
// only by a committed entry or by one from a more up-to-date log. In both cases
// the local entry can never be committed.
func (c *recovery) appendSlice(reply *pollReply) {
	log, slice := c.Storage.Log, reply.GetSlice()
	cursor := decodePosition(slice.GetPrevious())
	if c.isLagging = false; slice.GetPrevious() == nil || !log.Contains(cursor) || c.isForeign(reply.clusterID) {
		return
	}
	isNewerLog := reply.getLast().Compare(log.GetMetadata().Last) > 0
	var missing []*raftpb.Entry
	for _, encoded := range slice.GetEntries() {
		entry, err := raftlog.DecodeEntry(encoded)
		if err != nil {
			c.err = fmt.Errorf("decode a log entry from store node %d: %w", reply.from, err)
			return
		}
		if !isNewerLog && entry.GetIndex() > reply.GetCommitIndex() {
			break
		}
		cursor = raftlog.GetPosition(entry)
		if len(missing) > 0 || !log.Contains(cursor) {
			missing = append(missing, entry)
		}
	}
	c.fetch.cursor, c.isLagging = cursor, cursor.Index < reply.GetCommitIndex()
	c.writer.appendEntries(missing)
	hardState := &c.writer.next.HardState
	hardState.Term = max(hardState.Term, reply.GetTerm())
	hardState.Commit = max(hardState.Commit, min(reply.GetCommitIndex(), cursor.Index))
}
