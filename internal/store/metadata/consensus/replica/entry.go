package replica

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const batchIDBytes = 16

// batchID precedes the commands in a log entry, and lets the proposer find its
// results. It is zero if nobody waits for them.
type batchID struct {
	nonce, sequence uint64
}

func encodePayload(id batchID, commands ...index.Command) []byte {
	payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.nonce), id.sequence)
	return index.AppendCommands(payload, commands...)
}

// newConfChange returns the change that adds processes both to Raft and to the index.
func newConfChange(processes ...index.Process) *raftpb.ConfChangeV2 {
	confChange := &raftpb.ConfChangeV2{Context: encodePayload(batchID{})}
	for _, process := range processes {
		change := &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(process.Node))}
		confChange.Changes = append(confChange.Changes, change)
		confChange.Context = index.AppendCommands(confChange.Context, index.AddMember{Process: process})
	}
	return confChange
}

// newRemoval returns the change that removes a node both from Raft and from the index.
func newRemoval(id model.NodeID) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(id))}},
		Context: encodePayload(batchID{}, index.RemoveMember{Node: id}),
	}
}

func decodeCommands(entry *raftpb.Entry) (batchID, []index.Command, error) {
	payload := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var confChange raftpb.ConfChangeV2
		if err := proto.Unmarshal(payload, &confChange); err != nil {
			return batchID{}, nil, err
		}
		payload = confChange.GetContext()
	}
	if len(payload) < batchIDBytes { // A new leader appends an empty entry.
		return batchID{}, nil, nil
	}
	commands, err := index.DecodeCommands(payload[batchIDBytes:])
	return batchID{nonce: binary.BigEndian.Uint64(payload), sequence: binary.BigEndian.Uint64(payload[8:])}, commands, err
}

// ReadCommands passes visit the commands of the log entries after afterIndex, through lastIndex.
func ReadCommands(log *raftlog.Log, afterIndex, lastIndex uint64, visit func(index.Command)) error {
	for afterIndex < lastIndex {
		entries, err := log.Entries(afterIndex+1, lastIndex+1, maxApplyBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			_, commands, err := decodeCommands(entry)
			if err != nil {
				return err
			}
			for _, command := range commands {
				visit(command)
			}
		}
		afterIndex += uint64(len(entries))
	}
	return nil
}

// mustMarshal encodes a raftpb message, which has no field that can fail to encode.
func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

func encodePosition(position raftlog.Position) *consensuspb.Position {
	return &consensuspb.Position{Term: position.Term, Index: position.Index}
}

func decodePosition(position *consensuspb.Position) raftlog.Position {
	return raftlog.Position{Term: position.GetTerm(), Index: position.GetIndex()}
}
