package raftlog

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/store/model"
)

// Update is one atomic write. Its parts take effect in field order.
type Update struct {
	HardState HardState
	// CompactThrough is ignored unless it follows Metadata.Compacted. It is a committed position
	// that the index holds durably. The entries through it are deleted, and so are
	// all others if the log does not contain it.
	CompactThrough Position
	// Entries are consecutive. They replace all entries from their first index on.
	Entries []*raftpb.Entry
	// History is that of the index. It is ignored unless it is longer than Log.GetHistory.
	History model.History
}

// Save writes and syncs update. Calls must not overlap, and an error is final.
func (l *Log) Save(update Update) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	if err := l.compact(batch, update.CompactThrough); err != nil {
		return err
	}
	metadata := l.GetMetadata()
	metadata.HardState = update.HardState
	for _, entry := range update.Entries {
		if err := appendEntry(batch, &metadata, entry); err != nil {
			return err
		}
	}
	spans := l.GetHistory().Spans
	if update.History.AppliedIndex > metadata.HistoryIndex {
		if len(update.History.Spans) != len(spans) || update.History.HasDivergedFrom(l.GetHistory().GetPosition()) {
			if err := batch.Set(spansKey, model.AppendSpans(nil, update.History.Spans...), nil); err != nil {
				return err
			}
		}
		metadata.HistoryIndex, spans = update.History.AppliedIndex, update.History.Spans
	}
	encoded, err := encodeMetadata(metadata)
	if err := errors.Join(err, batch.Set(metadataKey, encoded, nil)); err != nil {
		return err
	}
	if err := batch.Commit(failpoint.ChooseValue(failpoint.UnsyncedLog, pebble.Sync, pebble.NoSync)); err != nil {
		return err
	}
	l.writeEndMarker(metadata.AppendedBytes)
	l.publish(metadata, spans, update.Entries)
	return nil
}

// compact hides the entries from readers before batch deletes them.
func (l *Log) compact(batch *pebble.Batch, through Position) error {
	isContained := l.Contains(through)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if through.Index <= l.metadata.Compacted.Index || l.damage != nil {
		return l.damage
	}
	startKey, endKey := encodeKey(l.metadata.Compacted.Index), encodeKey(through.Index+1)
	l.metadata.Compacted = through
	if !isContained {
		endKey = metadataKey
		l.metadata.Last, l.tail, l.tailBytes = through, nil, 0
		l.metadata.removeAdditions(l.metadata.Commit + 1)
	}
	return batch.DeleteRange(startKey, endKey, nil)
}

func appendEntry(batch *pebble.Batch, metadata *Metadata, entry *raftpb.Entry) error {
	key := encodeKey(entry.GetIndex())
	if entry.GetIndex() <= metadata.Last.Index {
		metadata.removeAdditions(entry.GetIndex())
		if err := batch.DeleteRange(key, encodeKey(metadata.Last.Index+1), nil); err != nil {
			return err
		}
	}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var confChange raftpb.ConfChangeV2
		if err := proto.Unmarshal(entry.GetData(), &confChange); err != nil {
			return err
		}
		for _, change := range confChange.GetChanges() {
			additionIndex := &metadata.AdditionIndexes[change.GetNodeId()]
			*additionIndex = cmp.Or(*additionIndex, entry.GetIndex())
			if change.GetType() == raftpb.ConfChangeRemoveNode {
				// A removal arrives with a commit index that covers the addition, so the index knows the node.
				*additionIndex = 0
			}
		}
	}
	metadata.Last = GetPosition(entry)
	metadata.AppendedBytes += measureEntry(entry)
	encoded, err := proto.Marshal(entry)
	return errors.Join(err, batch.Set(key, encoded, nil))
}

func (l *Log) publish(metadata Metadata, spans []model.Span, entries []*raftpb.Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.metadata, l.spans = metadata, spans
	for _, entry := range entries {
		for last := len(l.tail) - 1; last >= 0 && l.tail[last].GetIndex() >= entry.GetIndex(); last-- {
			l.tailBytes -= measureEntry(l.tail[last])
			l.tail = l.tail[:last]
		}
		l.tail = append(l.tail, entry)
		l.tailBytes += measureEntry(entry)
	}
	for l.tailBytes > failpoint.ChooseValue(failpoint.SmallBuffers, uint64(maxTailBytes), 32<<10) {
		l.tailBytes -= measureEntry(l.tail[0])
		l.tail[0], l.tail = nil, l.tail[1:]
	}
}
