package index

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// The values are part of the log format.
const (
	tagCommit byte = iota + 1
	tagReplacePlacement
	tagAbortUploads
	tagRetireTitle
	tagTouchTitle
	tagStartIncarnation
	tagAddMember
	tagDeclareLost
	tagSetDraining
	tagCompleteRepair
	tagRemoveMember
	tagSetRetention
	tagSuspendDrain
	tagSetColdTier
	tagBeginPack
	tagCommitPack
	tagAbortPack
	tagForgetPack
	tagEndSeries
	tagStartSeries
	tagStartEpoch
	// tagConditionalCommit and Commit.AbsentKey precede the fields of tagCommit.
	tagConditionalCommit
	tagReleaseID
	// tagObservedDraining and SetDraining.ObservedIndex precede the fields of tagSetDraining.
	tagObservedDraining
)

const (
	// tagSeriesCommit and Commit.Series precede tagCommit or tagConditionalCommit.
	tagSeriesCommit byte = 0x40 + iota
	tagMergePacks
)

// AppendCommands appends the binary encoding of commands. Encodings concatenate.
func AppendCommands(buffer []byte, commands ...Command) []byte {
	for _, command := range commands {
		buffer = command.appendTo(buffer)
	}
	return buffer
}

// DecodeCommands reverses AppendCommands. The result does not alias encoded.
func DecodeCommands(encoded []byte) ([]Command, error) {
	var commands []Command
	input := codec.NewDecoder(encoded)
	for input.Len() > 0 {
		commands = append(commands, readCommand(input))
	}
	if err := input.Finish("command list"); err != nil {
		return nil, err
	}
	return commands, nil
}

func readCommand(input *codec.Decoder) Command {
	switch tag := input.ReadUint8(); tag {
	case tagCommit, tagConditionalCommit, tagSeriesCommit:
		return readCommit(input, tag)
	case tagReplacePlacement:
		return ReplacePlacement{Key: input.ReadKey(), ExpectedRevision: input.ReadUint32(), Upload: model.ReadUpload(input)}
	case tagAbortUploads:
		return AbortUploads{BeforeIndex: input.ReadUvarint()}
	case tagRetireTitle:
		return RetireTitle{Title: input.ReadTitle()}
	case tagTouchTitle:
		return TouchTitle{Title: input.ReadTitle(), TitleID: input.ReadString(), WatchedAt: readTime(input)}
	case tagStartIncarnation:
		return StartIncarnation{Process: readProcess(input), PreviousIncarnation: input.ReadUvarint()}
	case tagAddMember:
		return AddMember{Process: readProcess(input)}
	case tagDeclareLost:
		return DeclareLost{Node: model.NodeID(input.ReadUint8()), Incarnation: input.ReadUvarint()}
	case tagSetDraining:
		return readSetDraining(input, 0)
	case tagObservedDraining:
		return readSetDraining(input, input.ReadUvarint())
	case tagCompleteRepair:
		return CompleteRepair{MembershipIndex: input.ReadUvarint()}
	case tagRemoveMember:
		return RemoveMember{Node: model.NodeID(input.ReadUint8())}
	case tagReleaseID:
		return ReleaseID{Node: model.NodeID(input.ReadUint8()), Generation: input.ReadUvarint()}
	case tagSetRetention:
		return readRetention(input)
	case tagSuspendDrain:
		return SuspendDrain{IsSuspended: input.ReadAtMost(1) == 1}
	case tagSetColdTier:
		return SetColdTier{ID: input.ReadUvarint(), PreviousID: input.ReadUvarint()}
	case tagBeginPack:
		return readBeginPack(input)
	case tagCommitPack:
		return CommitPack{PackRecord: readPackRecord(input, model.ReadPackName(input)), TierID: input.ReadUvarint()}
	case tagMergePacks:
		return readMergePacks(input)
	case tagAbortPack:
		return AbortPack{PackName: model.ReadPackName(input), Node: model.NodeID(input.ReadUint8())}
	case tagForgetPack:
		return ForgetPack{PackName: model.ReadPackName(input)}
	case tagEndSeries:
		return EndSeries{}
	case tagStartSeries:
		return StartSeries{Nonce: input.ReadUvarint()}
	case tagStartEpoch:
		return readStartEpoch(input)
	default:
		input.Fail()
		return nil
	}
}

func readCommit(input *codec.Decoder, tag byte) Commit {
	var series *segment.Series
	if tag == tagSeriesCommit {
		series, tag = new(segment.Series(input.ReadUint32())), input.ReadUint8()
	}
	var absentKey *segment.Key
	if tag == tagConditionalCommit {
		absentKey = new(input.ReadKey())
	} else if tag != tagCommit {
		input.Fail()
	}
	entry := model.Entry{Key: input.ReadKey(), Digest: input.ReadDigest(), Size: int(input.ReadUint32())}
	entry.ReadAttributes(input)
	return Commit{
		Key: entry.Key, Digest: entry.Digest, Size: entry.Size, IsSealed: entry.IsSealed, Provenance: entry.Provenance,
		Value: entry.Value, Upload: model.ReadUpload(input), AbsentKey: absentKey, Series: series,
	}
}

func readTime(input *codec.Decoder) time.Time { return time.Unix(int64(input.ReadUvarint()), 0) }

func appendTime(buffer []byte, value time.Time) []byte {
	return binary.AppendUvarint(buffer, uint64(value.Unix()))
}

func (c Commit) appendTo(buffer []byte) []byte {
	if c.Series != nil {
		buffer = binary.AppendUvarint(append(buffer, tagSeriesCommit), uint64(*c.Series))
	}
	if c.AbsentKey == nil {
		buffer = append(buffer, tagCommit)
	} else {
		buffer = c.AbsentKey.AppendTo(append(buffer, tagConditionalCommit))
	}
	buffer = append(c.Key.AppendTo(buffer), c.Digest[:]...)
	buffer = binary.AppendUvarint(buffer, uint64(uint32(c.Size)))
	return c.Upload.AppendTo(c.newEntry().AppendAttributes(buffer))
}

func (c ReplacePlacement) appendTo(buffer []byte) []byte {
	buffer = c.Key.AppendTo(append(buffer, tagReplacePlacement))
	return c.Upload.AppendTo(binary.AppendUvarint(buffer, uint64(c.ExpectedRevision)))
}

func (c AbortUploads) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, tagAbortUploads), c.BeforeIndex)
}

func (c RetireTitle) appendTo(buffer []byte) []byte {
	return c.Title.AppendTo(append(buffer, tagRetireTitle))
}

func (c TouchTitle) appendTo(buffer []byte) []byte {
	return appendTime(codec.AppendString(c.Title.AppendTo(append(buffer, tagTouchTitle)), c.TitleID), c.WatchedAt)
}

func (c StartIncarnation) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(appendProcess(append(buffer, tagStartIncarnation), c.Process), c.PreviousIncarnation)
}

func (c AddMember) appendTo(buffer []byte) []byte {
	return appendProcess(append(buffer, tagAddMember), c.Process)
}

func (c DeclareLost) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, tagDeclareLost, byte(c.Node)), c.Incarnation)
}

func readSetDraining(input *codec.Decoder, observedIndex uint64) SetDraining {
	return SetDraining{
		Nodes: model.NodeSet(input.ReadAtMost(math.MaxUint16)), IsDraining: input.ReadAtMost(1) == 1, ObservedIndex: observedIndex,
	}
}

func (c SetDraining) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, tagObservedDraining), c.ObservedIndex)
	return appendBool(binary.AppendUvarint(buffer, uint64(c.Nodes)), c.IsDraining)
}

func (c SuspendDrain) appendTo(buffer []byte) []byte {
	return appendBool(append(buffer, tagSuspendDrain), c.IsSuspended)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func (c CompleteRepair) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, tagCompleteRepair), c.MembershipIndex)
}

func (c RemoveMember) appendTo(buffer []byte) []byte {
	return append(buffer, tagRemoveMember, byte(c.Node))
}

func appendProcess(buffer []byte, process Process) []byte {
	return codec.AppendString(binary.AppendUvarint(append(buffer, byte(process.Node)), process.Nonce), process.Address)
}

func readProcess(input *codec.Decoder) Process {
	return Process{Node: model.NodeID(input.ReadUint8()), Nonce: input.ReadUvarint(), Address: input.ReadString()}
}
