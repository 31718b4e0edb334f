package index

import (
	"encoding/binary"
	"time"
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
	input := decoder{remaining: encoded}
	for len(input.remaining) > 0 {
		commands = append(commands, input.readCommand())
	}
	if err := input.finish("command list"); err != nil {
		return nil, err
	}
	return commands, nil
}

func (d *decoder) readCommand() Command {
	switch d.readByte() {
	case tagCommit:
		return Commit{
			Key: d.readKey(), Digest: d.readDigest(), Size: int(d.readUint32()), IsSealed: d.readBool(), Upload: d.readUpload(),
		}
	case tagReplacePlacement:
		return ReplacePlacement{Key: d.readKey(), ExpectedRevision: d.readUint32(), Upload: d.readUpload()}
	case tagAbortUploads:
		return AbortUploads{BeforeIndex: d.readUvarint()}
	case tagRetireTitle:
		return RetireTitle{Title: d.readTitle()}
	case tagTouchTitle:
		return TouchTitle{Title: d.readTitle(), TitleID: d.readString(), WatchedAt: d.readTime()}
	case tagStartIncarnation:
		return StartIncarnation{Process: d.readProcess(), PreviousIncarnation: d.readUvarint()}
	case tagAddMember:
		return AddMember{Process: d.readProcess()}
	default:
		d.fail()
		return nil
	}
}

func (d *decoder) readTime() time.Time { return time.Unix(int64(d.readUvarint()), 0) }

func appendTime(buffer []byte, value time.Time) []byte {
	return binary.AppendUvarint(buffer, uint64(value.Unix()))
}

func (d *decoder) readUpload() Upload {
	upload := Upload{ID: UploadID(d.readFixed64()), DataShardCount: d.readByte()}
	upload.Receipts = make([]Receipt, d.readAtMost(uint64(len(d.remaining))))
	for offset := range upload.Receipts {
		upload.Receipts[offset] = Receipt{Holder: d.readHolder(), WriteIndex: d.readUvarint()}
	}
	return upload
}

func (u Upload) appendTo(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(u.ID)), u.DataShardCount)
	buffer = binary.AppendUvarint(buffer, uint64(len(u.Receipts)))
	for _, receipt := range u.Receipts {
		buffer = binary.AppendUvarint(receipt.appendTo(buffer), receipt.WriteIndex)
	}
	return buffer
}

func (c Commit) appendTo(buffer []byte) []byte {
	buffer = append(c.Key.AppendTo(append(buffer, tagCommit)), c.Digest[:]...)
	return c.Upload.appendTo(appendBool(binary.AppendUvarint(buffer, uint64(uint32(c.Size))), c.IsSealed))
}

func (c ReplacePlacement) appendTo(buffer []byte) []byte {
	buffer = c.Key.AppendTo(append(buffer, tagReplacePlacement))
	return c.Upload.appendTo(binary.AppendUvarint(buffer, uint64(c.ExpectedRevision)))
}

func (c AbortUploads) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, tagAbortUploads), c.BeforeIndex)
}

func (c RetireTitle) appendTo(buffer []byte) []byte {
	return c.Title.AppendTo(append(buffer, tagRetireTitle))
}

func (c TouchTitle) appendTo(buffer []byte) []byte {
	return appendTime(appendString(c.Title.AppendTo(append(buffer, tagTouchTitle)), c.TitleID), c.WatchedAt)
}

func (c StartIncarnation) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(appendProcess(append(buffer, tagStartIncarnation), c.Process), c.PreviousIncarnation)
}

func (c AddMember) appendTo(buffer []byte) []byte {
	return appendProcess(append(buffer, tagAddMember), c.Process)
}

func appendProcess(buffer []byte, process Process) []byte {
	return appendString(binary.AppendUvarint(append(buffer, byte(process.Node)), process.Nonce), process.Address)
}

func (d *decoder) readProcess() Process {
	return Process{Node: NodeID(d.readByte()), Nonce: d.readUvarint(), Address: d.readString()}
}
