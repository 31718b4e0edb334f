package ffmpeg

import (
	"context"
	"encoding/binary"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/source"
)

// headScan reads the first packet of each extent. Of an encrypted file it reads unauthenticated hints, and
// authenticates those that are malformed, and all that have parameter sets before it reports a change.
type headScan struct {
	search  *parameterSearch
	extents []container.Extent
	// file records the failures of authenticated reads.
	file                        *reader.UnreadRecorder
	sparseSource, checkedSource *io.SectionReader
	// heads holds one element for each extent that has been scanned.
	heads []packetHead
}

type packetHead struct {
	// packets is empty if the packet is damaged or unread, and otherwise has one element.
	packets []inheritance.Packet
	// isHint means that packets is not authenticated, and isUnread that its chunk is missing or damaged.
	isHint, isUnread bool
}

func newHeadScan(
	ctx context.Context, search *parameterSearch, file source.File, sparseSource *io.SectionReader, extents []container.Extent,
) *headScan {
	recorder := &reader.UnreadRecorder{File: file}
	return &headScan{
		search: search, extents: extents, file: recorder,
		sparseSource: sparseSource, checkedSource: source.NewReader(source.LimitReadAhead(ctx, 0), recorder),
	}
}

// readHead returns no packet if the one at extent is damaged.
func (s *parameterSearch) readHead(content *io.SectionReader, extent container.Extent) ([]inheritance.Packet, error) {
	search := s.withReader(container.NewSparseReader(content))
	excerpt, err := s.Data.GetIndex().FindExtentStart(search.reader, s.video.Index, extent)
	if err != nil || len(excerpt.Samples) == 0 {
		return nil, reader.IgnoreDamage(err)
	}
	sample := excerpt.Samples[0]
	sample.Size = min(sample.Size, container.PacketPrefixBytes)
	prefix, err := excerpt.ReadPayload(search.reader, sample)
	if err != nil || len(prefix) < h264.LengthSize || int64(binary.BigEndian.Uint32(prefix)) > excerpt.Samples[0].Size {
		return nil, reader.IgnoreDamage(err)
	}
	return search.summarizeSamples(excerpt, container.PacketPrefixBytes)
}

// scanExtents calls betweenReads before each batch but the first, and before each authentication. It stops if that fails.
func (h *headScan) scanExtents(maxBatchSize int, betweenReads func() error) error {
	for len(h.heads) < len(h.extents) {
		batch := h.extents[len(h.heads):]
		batch = batch[:min(len(batch), max(len(h.heads), headBatchSize), maxBatchSize)]
		if len(h.heads) > 0 {
			if err := betweenReads(); err != nil {
				return err
			}
		}
		heads := make([]packetHead, len(batch))
		var group errgroup.Group
		for index, extent := range batch {
			group.Go(func() (err error) {
				heads[index].isHint = h.file.IsEncrypted()
				heads[index].packets, err = h.search.readHead(h.sparseSource, extent)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, head := range heads {
			if err := h.addHead(head, betweenReads); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *headScan) addHead(head packetHead, betweenReads func() error) (err error) {
	switch count := len(h.heads); {
	case !head.isHint || len(head.packets) > 0 && (head.packets[0].HasSlice() || !head.packets[0].IsKeyframe):
	case count > 0 && h.heads[count-1].isUnread:
		head = packetHead{isUnread: true} // Each attempt would read the whole damaged chunk.
	default:
		if err = betweenReads(); err == nil {
			head, err = h.authenticateHead(count)
		}
	}
	if err == nil {
		h.heads = append(h.heads, head)
	}
	return err
}

func (h *headScan) authenticateHead(index int) (packetHead, error) {
	packets, err := h.search.readHead(h.checkedSource, h.extents[index])
	return packetHead{packets: packets, isUnread: len(packets) == 0 && h.file.GetFirstError() != nil}, err
}

func (h *headScan) listPackets() (packets []inheritance.Packet) {
	for _, head := range h.heads {
		packets = append(packets, head.packets...)
	}
	return packets
}

// findChanges returns the changes among the scanned heads that known lacks.
func (h *headScan) findChanges(known inheritance.Table) (_ inheritance.Table, err error) {
	if len(h.search.FindChanges(known, h.listPackets())) == 0 {
		return nil, nil
	}
	for index, head := range h.heads {
		if head.isHint && head.packets[0].HasOtherSets(nil) {
			if h.heads[index], err = h.authenticateHead(index); err != nil {
				return nil, err
			}
		}
	}
	return h.search.FindChanges(known, h.listPackets()), nil
}

// countReadHeads returns the number of heads before the first unread one.
func (h *headScan) countReadHeads() int {
	if index := slices.IndexFunc(h.heads, func(head packetHead) bool { return head.isUnread }); index >= 0 {
		return index
	}
	return len(h.heads)
}
