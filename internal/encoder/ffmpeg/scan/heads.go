package scan

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// journal/inherited-parameter-sets.md has the measurements behind these values.
const (
	// maxSetPacketBytes covers a packet that holds only parameter sets.
	maxSetPacketBytes = 256
	// A scan reads headBatchSize heads at a time, so that a held seek waits for few round trips.
	headBatchSize = 256
)

// sparseFile reads through a result of source.File.NewSparseReader.
type sparseFile struct {
	source.File
	reader io.ReaderAt
}

func (f sparseFile) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	return f.reader.ReadAt(buffer, offset)
}

// listHeadExtents returns the first maxCount indexed keyframes, and the small packets before them.
func (s *scanner) listHeadExtents(maxCount int) (extents []container.Extent, err error) {
	var first, count int
	if s.Data.Matroska == nil {
		track := s.mp4Index[s.video.Index]
		first, count = int(track.HeaderPage)+1, len(track.PageStarts)
	} else if page := s.Data.Matroska.CuePage; page != nil {
		first, count = int(*page), 1
	}
	pages := make(container.Pages, first+count)
	var group errgroup.Group
	group.SetLimit(headBatchSize)
	for number := first; number < len(pages); number++ {
		group.Go(func() (err error) {
			pages[number], err = s.LoadPage(uint32(number))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	previous := container.Extent{StartsWithKeyframe: true}
	for extent := range s.index.ListExtents(pages, &s.video.Stream, s.reader.Size()) {
		if extent.StartsWithKeyframe && !previous.StartsWithKeyframe && previous.Bytes <= maxSetPacketBytes {
			extents = append(extents, previous)
		}
		if previous = extent; extent.StartsWithKeyframe {
			extents, maxCount = append(extents, extent), maxCount-1
		}
		if maxCount == 0 {
			break
		}
	}
	return extents, nil
}

// packetHead is the start of the first packet of an extent.
type packetHead struct {
	inheritance.Packet
	// unreadErr is set if its chunk is missing or damaged. A malformed packet has no units.
	unreadErr error
}

func (s *scanner) readHead(content *io.SectionReader, extent container.Extent) (head packetHead, _ error) {
	head.Time, head.IsKeyframe = extent.Start+tickMargin, extent.StartsWithKeyframe
	packets := container.NewSparseReader(content)
	excerpt, err := s.index.FindExtentStart(packets, s.video.Index, extent)
	if err == nil && len(excerpt.Samples) > 0 {
		var headers []byte
		sample := excerpt.Samples[0]
		payload := source.Range{Start: sample.Offset + int64(excerpt.PayloadOffset), End: sample.Offset + sample.Size}
		headers, err = s.appendHeaders(nil, packets, payload, sample.IsKeyframe, true)
		head.Packet = s.stream.SummarizePacket(headers, excerpt.Timescale.ConvertToDuration(sample.PTS)+tickMargin, sample.IsKeyframe)
	}
	if problem.GetCode(err) == problem.SourceDamaged && extent.Offset+extent.Bytes <= content.Size() {
		head.unreadErr = err
	}
	return head, reader.IgnoreDamage(err)
}

// headScan reads unauthenticated heads of an encrypted file. It authenticates those that are malformed or have new sets.
type headScan struct {
	*scanner
	sparse, checked *io.SectionReader
	// authenticSets holds the configured parameter sets, and those of authenticated heads.
	authenticSets [][]byte
	// unreadErr is that of the latest head.
	unreadErr error
}

func (h *headScan) readHeads(extents []container.Extent) ([]packetHead, error) {
	heads := make([]packetHead, len(extents))
	var group errgroup.Group
	for index, extent := range extents {
		group.Go(func() (err error) {
			heads[index], err = h.readHead(h.sparse, extent)
			return err
		})
	}
	err := group.Wait()
	for index := 0; index < len(heads) && err == nil && h.content.file.IsEncrypted(); index++ {
		switch head := &heads[index]; {
		case head.unreadErr != nil || (head.HasSlice() || !head.IsKeyframe) && !head.HasOtherSets(h.authenticSets):
		case !head.HasSlice() && h.unreadErr != nil:
			head.Units, head.unreadErr = nil, h.unreadErr // Each attempt would read the whole damaged chunk.
		default:
			*head, err = h.readHead(h.checked, extents[index])
			h.authenticSets = slices.CompactFunc(append(h.authenticSets, head.ListSets()...), bytes.Equal)
		}
		h.unreadErr = heads[index].unreadErr
	}
	return heads, err
}

// scanHeads emits the records of the keyframes among extents. It reads them from sparse, and continues past damage.
func (s *scanner) scanHeads(
	ctx context.Context, writer *recordWriter, isAtStart bool, extents []container.Extent, sparse *io.SectionReader,
) error {
	scan := &headScan{
		scanner: s, sparse: sparse, checked: source.NewReader(source.LimitReadAhead(ctx, 0), s.content.file),
		authenticSets: slices.Clone(s.stream.ConfiguredSets),
	}
	// The timestamps of a track with several edits are no media times, so it has one record.
	first, end, isEdited := 0, len(extents), s.Data.EditedVideo != nil
	for index, extent := range extents {
		if instant := extent.Start - writer.origin; isEdited {
			break
		} else if extent.StartsWithKeyframe && instant <= writer.start && !isAtStart {
			first = index // An edit list can hide keyframes before the start, which a scan from there includes.
		} else if extent.StartsWithKeyframe && instant >= writer.end {
			end = index + 1
			break
		}
	}
	var log inheritance.Log
	var unreadErr error
	for batch := range slices.Chunk(extents[first:end], headBatchSize) {
		heads, err := scan.readHeads(batch)
		for index := 0; index < len(heads) && err == nil; index++ {
			head, instant := heads[index], batch[index].Start-writer.origin
			log.AddPacket(head.Packet)
			// A record with damage has only keyframes that could not be read.
			isDue := index == len(heads)-1 || len(log.GOPs) > headBatchSize || (head.unreadErr == nil) != (unreadErr == nil)
			if head.IsKeyframe && isDue && !isEdited && instant > writer.start && instant < writer.passageEnd {
				found := findings{GOPs: log.GOPs, IsLastPartial: true, ConfiguredSets: s.stream.ConfiguredSets}
				err = writer.writeRecord(instant, found, unreadErr)
				log.GOPs, unreadErr = log.GOPs[len(log.GOPs)-1:], nil
			}
			unreadErr = cmp.Or(unreadErr, head.unreadErr)
		}
		if err != nil {
			return err
		}
	}
	return writer.writeRecord(writer.passageEnd, findings{GOPs: log.GOPs, ConfiguredSets: s.stream.ConfiguredSets}, unreadErr)
}

// InspectStart replaces ScanAll and Facts.Complete for a source that a probe only samples. It reads the first keyframe.
func (t Title) InspectStart(ctx context.Context, file source.File) error {
	// Some encoders replace the parameter sets of the container in their first packet, which the next keyframes show.
	const keyframeCount = 3
	s := newScanner(t, OpenContent(ctx, file))
	if s.stream == nil {
		return nil
	} else if s.video.AwaitsAudit = true; !isVideoIndexed(t.Data) {
		return nil
	}
	extents, err := s.listHeadExtents(keyframeCount)
	var packets []inheritance.Packet
	for _, extent := range extents {
		head, err := s.readHead(source.NewReader(source.LimitReadAhead(ctx, 0), file), extent)
		if packets = append(packets, head.Packet); err != nil {
			return err
		} else if !packets[0].HasOtherSets(s.stream.ConfiguredSets) {
			break
		}
	}
	s.video.HasInBandSets = hasSets(packets)
	_, setErr := setInheritedSets(t.Data, s.stream, packets)
	return cmp.Or(err, setErr)
}
