package model

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model/codec"
)

// MaxTableBytes bounds the allocation for a Pack that arrives in a request. No command can hold a larger TableSize.
const MaxTableBytes = 1 << 20

// KeptPackMessage is logged for each complete pack that the index forgets without deleting it.
const KeptPackMessage = "keeping an uncommitted pack until its title is purged"

// PackName identifies an immutable object of the cold tier. A pack holds objects of one title version.
type PackName struct {
	Title segment.TitleVersion
	// ID is random, and never 0.
	ID uint64
}

// Pack describes a pack. It starts with a table of the entries that it holds, and TableDigest authenticates that table.
type Pack struct {
	PackName
	Size, TableSize int
	TableDigest     segment.Digest
}

// NewEntry returns the entry of key in the pack. Its revision exceeds that of every placement.
func (p *Pack) NewEntry(key segment.Key) Entry {
	return Entry{Key: key, Revision: math.MaxUint32, Pack: p}
}

// AppendTo appends the binary encoding of the name.
func (n PackName) AppendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(n.Title.AppendTo(buffer), n.ID)
}

// FormatPath returns the name of the pack below the store's directory in the cold tier.
func (n PackName) FormatPath() string {
	return fmt.Sprintf("%s/%016x.pack", FormatPackDirectory(n.Title), n.ID)
}

// FormatPackDirectory returns the directory of the packs of title, below the store's directory in the cold tier.
func FormatPackDirectory(title segment.TitleVersion) string {
	return fmt.Sprintf("%03x/%016x-%s", title.TitleHash>>52, title.TitleHash, title.Version)
}

// ReadPackName reverses PackName.AppendTo.
func ReadPackName(input *codec.Decoder) PackName {
	return PackName{Title: input.ReadTitle(), ID: input.ReadFixed64()}
}

// AppendValue appends the binary encoding of the pack without its name.
func (p *Pack) AppendValue(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(p.Size)), uint64(p.TableSize))
	return append(buffer, p.TableDigest[:]...)
}

// ReadPackValue reverses Pack.AppendValue.
func ReadPackValue(input *codec.Decoder, name PackName) Pack {
	return Pack{
		PackName: name, Size: int(input.ReadUint32()), TableSize: int(input.ReadAtMost(MaxTableBytes)), TableDigest: input.ReadDigest(),
	}
}

// ColdTierState is the part of State that describes the cold tier.
type ColdTierState struct {
	// ID is random, and names the marker object of the tier. It is 0 if the store has none.
	ID uint64
	// EntryCount is part of State.EntryCount. PackCount and PackBytes include the packs that have been merged, and their lists.
	PackCount, EntryCount, PackBytes uint64
	// PendingCount is the number of packs that await their commit or their deletion.
	PendingCount uint64
	// ForgetIndex is the log index at which the index last forgot an aborted pack, or started an epoch.
	ForgetIndex uint64
}

// IsEmpty reports whether the store needs nothing in the tier.
func (s ColdTierState) IsEmpty() bool { return s.PackCount == 0 && s.PendingCount == 0 }

func (s ColdTierState) appendTo(buffer []byte) []byte {
	for _, field := range [...]uint64{s.ID, s.PackCount, s.EntryCount, s.PackBytes, s.PendingCount, s.ForgetIndex} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// readColdTierState returns the zero value for the formats before 6, whose state ends earlier.
func readColdTierState(input *codec.Decoder) ColdTierState {
	if input.Len() == 0 {
		return ColdTierState{}
	}
	return ColdTierState{
		ID: input.ReadUvarint(), PackCount: input.ReadUvarint(), EntryCount: input.ReadUvarint(),
		PackBytes: input.ReadUvarint(), PendingCount: input.ReadUvarint(), ForgetIndex: input.ReadUvarint(),
	}
}
