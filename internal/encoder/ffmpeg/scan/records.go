package scan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

const (
	// A scan of every packet emits a record at the first keyframe after recordBytes, or after recordPacketCount packets.
	recordBytes, recordPacketCount = 16 << 20, 4096
	// maxFrontierStep bounds how far the damaged timestamp of one keyframe can move the end of a record.
	maxFrontierStep = 10 * time.Second
)

// recordWriter emits the consecutive records of one passage.
type recordWriter struct {
	kind         encoder.ScanKind
	passageIndex int
	// origin is the timestamp of media time 0. The other times are media times.
	origin time.Duration
	// The next record has the Start start. The scan stops after end, and the last record ends at passageEnd.
	start, end, passageEnd time.Duration
	emit                   func(encoder.ScanRecord) error
}

// writeRecord emits the record up to the media time end. It returns errScanEnded if no other is needed.
func (w *recordWriter) writeRecord(end time.Duration, found findings, damage error) error {
	record := encoder.ScanRecord{Kind: w.kind, Start: w.start, End: max(end, w.start)}
	if damage != nil {
		record.Damage = damage.Error()
	}
	if !hasSets(found.GOPs) {
		found.GOPs, found.ConfiguredSets = nil, nil
	}
	if found.GOPs != nil || found.Blocks.LongCues != nil || found.Blocks.DisplacedStreams != nil || len(found.Captions) > 0 {
		var buffer bytes.Buffer
		found.Format, found.PassageIndex = findingsFormat, w.passageIndex
		if err := gob.NewEncoder(&buffer).Encode(found); err != nil {
			return err
		}
		record.Findings = buffer.Bytes()
	}
	if w.start = record.End; record.End >= w.end {
		return cmp.Or(w.emit(record), errScanEnded)
	}
	return w.emit(record)
}

// EmitRecords implements encoder.Scanner.
func EmitRecords(
	ctx context.Context, runner *process.Runner, job encoder.Job, kind encoder.ScanKind, start, end time.Duration,
	emit func(encoder.ScanRecord) error,
) error {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return err
	}
	ctx = source.MarkSingleUse(ctx)
	sparseView := cmp.Or(job.File.NewSparseReader(ctx), source.NewReader(source.LimitReadAhead(ctx, 0), job.File))
	passages, sparseJob := data.Passages, job
	if sparseJob.File = (sparseFile{job.File, sparseView}); passages == nil {
		passages = []reader.Passage{{Data: data}}
	}
	for index, passage := range passages {
		writer := &recordWriter{
			kind: kind, passageIndex: index, origin: passage.Data.Description.Origin,
			start: max(start, passage.Start), end: end, passageEnd: job.Manifest.Duration, emit: emit,
		}
		if index+1 < len(passages) {
			writer.passageEnd = passages[index+1].Start
		}
		if writer.start >= min(end, writer.passageEnd) {
			continue
		}
		own, sparse := job, sparseJob
		if data.Passages != nil {
			own, sparse = passage.BuildJob(job), passage.BuildJob(sparseJob)
		}
		s := newScanner(Title{
			Data: &passage.Data, Runner: runner, LoadPage: func(page uint32) ([]byte, error) { return own.LoadIndexPage(ctx, page) },
		}, OpenContent(ctx, own.File))
		if err := ignoreEnd(s.scanRange(ctx, writer, writer.start == passage.Start, sparse.File)); err != nil {
			return err
		}
	}
	return nil
}

// scanRange emits the records of one passage. sparse is its file, with unauthenticated reads.
func (s *scanner) scanRange(ctx context.Context, writer *recordWriter, isAtStart bool, sparse source.File) error {
	if s.stream == nil && (writer.kind == encoder.ScanKeyframes || !s.isIndexed()) {
		return writer.writeRecord(writer.passageEnd, findings{}, nil)
	} else if writer.kind == encoder.ScanKeyframes && isVideoIndexed(s.Data) {
		if extents, err := s.listHeadExtents(math.MaxInt); err != nil {
			return err
		} else if len(extents) > 0 {
			return s.scanHeads(ctx, writer, isAtStart, extents, source.NewReader(ctx, sparse))
		}
	}
	start := writer.origin + writer.start
	if isAtStart || s.Data.EditedVideo != nil || !s.isIndexed() && !s.Data.Description.IsMPEG() {
		start = sourceStart
	}
	v := s.addRecordVisitor(writer, start == sourceStart)
	switch err := s.scanPackets(ctx, start); {
	case reader.IsDamage(err):
		// ffmpeg stops at an unreadable chunk. A job that waits would answer a wrapped decoding failure with another input.
		v.damage = problem.Errorf(problem.SourceDamaged, "the video cannot be searched for parameter sets: %s", err.Error())
	case err != nil || writer.start >= writer.end:
		return err
	}
	return v.writeRecord(writer.passageEnd, false)
}

// recordVisitor divides the packets of a scan into records.
type recordVisitor struct {
	*scanner
	writer   *recordWriter
	sets     *setVisitor
	blocks   *matroska.Survey
	captions captionVisitor
	// knowsConfiguration means that the ConfiguredSets of the stream are those of the title.
	knowsConfiguration bool
	damage             error
	// The current record has packetCount packets of the first stream from startOffset on. The latest had the Time previousTime.
	packetCount  int
	startOffset  int64
	previousTime time.Duration
	// gapCount gaps of the content lie in earlier records.
	gapCount int
}

func (s *scanner) addRecordVisitor(writer *recordWriter, isAtStart bool) *recordVisitor {
	v := &recordVisitor{
		scanner: s, writer: writer, sets: &setVisitor{}, blocks: s.addBlockVisitor(), captions: s.addCaptionVisitor(),
		knowsConfiguration: isAtStart || s.isIndexed(),
	}
	if s.stream != nil {
		v.sets = s.addSetVisitor()
	}
	firstIndex := int64(s.Data.Description.ListMediaStreams()[0].Index)
	s.visitors = append(s.visitors, func(current *packet) error {
		if !current.IsVideo && (s.video != nil || current.StreamID != firstIndex) || s.Data.EditedVideo != nil {
			return nil // The timestamps of a track with several edits are no media times.
		} else if v.packetCount++; v.packetCount == 1 {
			v.startOffset, v.previousTime = current.Offset, current.Time
			return nil
		}
		end := min(current.Time, v.previousTime+maxFrontierStep) - writer.origin
		v.previousTime = current.Time
		isDue := current.Offset-v.startOffset >= recordBytes || v.packetCount >= recordPacketCount || end >= writer.end ||
			len(s.content.listGaps()) > v.gapCount
		if !isDue || current.IsVideo && !current.IsKeyframe || end <= writer.start || end >= writer.passageEnd {
			return nil
		}
		v.packetCount, v.startOffset = 1, current.Offset
		return v.writeRecord(end, true)
	})
	return v
}

// writeRecord emits the findings since the last record. isAtKeyframe means that the current packet starts the next.
func (v *recordVisitor) writeRecord(end time.Duration, isAtKeyframe bool) error {
	found := findings{GOPs: v.sets.GOPs, IsLastPartial: isAtKeyframe, Captions: maps.Clone(v.captions)}
	if v.stream != nil && v.knowsConfiguration {
		found.ConfiguredSets = v.stream.ConfiguredSets
	}
	if v.blocks != nil {
		found.Blocks = v.blocks.TakeFindings(false)
	}
	// The read-ahead can have met a gap that lies in a later record.
	damage, gaps := v.damage, v.content.listGaps()
	for ; v.gapCount < len(gaps) && (!isAtKeyframe || gaps[v.gapCount].Start < v.current.Offset+v.current.Size); v.gapCount++ {
		damage = cmp.Or(damage, gaps[v.gapCount].Err)
	}
	err := v.writer.writeRecord(end, found, damage)
	v.sets.GOPs = slices.Clone(v.sets.GOPs[max(len(v.sets.GOPs)-1, 0):])
	clear(v.captions)
	return err
}
