package ffmpeg

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// keyframeTimeTolerance exceeds the difference between the times that an encode, a remux and a scan give to one keyframe.
	keyframeTimeTolerance = 2 * time.Millisecond
	// maxKeyframeHeadBytes covers the units before the first slice of a keyframe.
	maxKeyframeHeadBytes = 256 << 10
	// unknownOffset is seek.offset if ffmpeg finds the keyframe.
	unknownOffset = math.MaxInt64
)

// seek is the start of decoding at a keyframe of H.264 or HEVC that takes parameter sets from earlier bytes.
type seek struct {
	// instant is a media time, and offset refers to titleReader.Source.
	instant time.Duration
	offset  int64
	// isOpenGOP explains that an H.264 keyframe has no parameter sets: muxers repeat them only before IDR pictures.
	isOpenGOP bool
}

// assumeKnownSets tells the gate that the bytes before start hold no parameter sets but those in r.Data.
func (r *titleReader) assumeKnownSets(start seek) {
	video := r.Data.Description.Video
	// A source that has parameter sets in some keyframes is more likely to have them between keyframes too.
	isSuspect := video.HasInBandSets && !start.isOpenGOP || len(video.InheritedSets) > 0 ||
		container.InferPacketFormat(r.Data.Description).LengthSize == 0
	current := assumption{
		ScanNeed: r.buildSeekNeed(encoder.ScanKeyframes, start.instant), subject: "the parameter sets of the video",
		isScanRestarted: !r.Data.GetIndex().HasStream(video.Index),
	}
	if gap := r.probeGap; gap != nil && gap.offset < start.offset && (gap.isComplete || isSuspect) {
		if start.offset != unknownOffset || r.isPassage {
			r.gate.startCheck(func() error { return newUnreadChunkError(current.subject, gap.describeCause()) })
			return
		}
		current.Kind = encoder.ScanPackets // Only a scan can tell whether the keyframe follows the gap.
	} else if !video.AwaitsAudit {
		return
	}
	switch packetNeed := r.buildSeekNeed(encoder.ScanPackets, start.instant); {
	case current.Kind == encoder.ScanPackets, isSuspect && start.offset == unknownOffset: // The scan reads every packet anyway.
	case isSuspect && start.offset <= 2*container.ReadBudgetBytes:
		current.ScanNeed = packetNeed
	case isSuspect:
		r.gate.startScan(packetNeed, true)
	case video.HasInBandSets:
		current.toleratesDamage = r.hasOnlyOpenGOPs
	default:
		current.toleratesDamage = func(encoder.ScanRecord) bool { return true }
	}
	r.gate.addAssumption(current)
	r.latestSeek.Store(&start)
}

// buildSeekNeed returns the scan of all that precedes the keyframe at the media time instant.
func (r *titleReader) buildSeekNeed(kind encoder.ScanKind, instant time.Duration) encoder.ScanNeed {
	if r.Data.EditedVideo != nil {
		return encoder.ScanNeed{Kind: kind, Until: math.MaxInt64} // Edits play the samples in any order.
	} else if r.isFirstKeyframe(instant) {
		return encoder.ScanNeed{}
	}
	return encoder.ScanNeed{Kind: kind, Until: max(instant-2*keyframeTimeTolerance, time.Nanosecond)}
}

func (r *titleReader) isFirstKeyframe(instant time.Duration) bool {
	video := r.Data.Description.Video
	start := video.Start
	if track, isMP4 := r.Data.MP4[video.Index]; isMP4 && len(track.PageStarts) > 0 {
		start = track.Timescale.ConvertToDuration(track.PageStarts[0] + track.Shift) // An edit list can hide the first GOPs.
	}
	return instant <= start-r.Data.Description.Origin+keyframeTimeTolerance
}

// assumeNoSetsBetweenKeyframes follows packets that do not fit the parameter sets of the latest seek.
func (r *titleReader) assumeNoSetsBetweenKeyframes() {
	if start := r.latestSeek.Load(); start != nil {
		need := r.buildSeekNeed(encoder.ScanPackets, start.instant)
		r.gate.addAssumption(assumption{ScanNeed: need, subject: "an undecodable frame", isFallback: true})
	}
}

// hasOnlyOpenGOPs reports whether the index shows that no other encode starts in the range of record.
// A keyframe that is presented after the next packet is open, and so continues its encode.
func (r *titleReader) hasOnlyOpenGOPs(record encoder.ScanRecord) bool {
	start, end := r.Data.Description.Origin+record.Start, r.Data.Description.Origin+record.End
	excerpt, err := r.findVideoExcerpt(container.NewReader(r.OpenSource()), start+keyframeTimeTolerance, end-keyframeTimeTolerance)
	if err != nil {
		return false
	}
	for index, sample := range excerpt.Samples[:len(excerpt.Samples)-1] {
		if sample.IsKeyframe && excerpt.Samples[index+1].PTS > sample.PTS {
			return false
		}
	}
	return true
}

// reportEmptyHeads advances the scanned range by the GOPs from the keyframe at the media time start up to that at end.
// The job has read their packets, and has found no parameter set.
func (r *titleReader) reportEmptyHeads(start, end time.Duration) {
	if r.gate == nil || r.isPassage || r.Data.EditedVideo != nil || !r.Data.Description.Video.AwaitsAudit ||
		end <= max(start, 2*keyframeTimeTolerance) {
		return
	}
	r.gate.job.Scans.AddScanRecord(encoder.ScanRecord{
		Kind: encoder.ScanKeyframes, Start: r.buildSeekNeed(encoder.ScanKeyframes, start).Until, End: end - keyframeTimeTolerance,
	})
}

// tryInputs implements transcode.Job.TryInputs.
func (r *titleReader) tryInputs(ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error) error {
	if timeRange.Kind != segment.KindVideo {
		return r.TryInputs(ctx, timeRange, attempt)
	}
	instant := timeRange.Start - r.Data.Description.Origin
	r.inputStart.Store(int64(instant))
	return r.TryInputs(ctx, timeRange, func(in input.Input) error {
		if in.Command.Source != nil && in.MayStartLate && r.mayInheritUnknownSets() && r.Data.Description.Format != media.FormatMPEGTS {
			r.gate.startCheck(func() error { return r.checkFirstKeyframe(ctx, in, instant) })
		}
		err := attempt(in)
		isDamaged := errors.Is(err, transcode.ErrDamagedFrame)
		if isDamaged {
			r.assumeNoSetsBetweenKeyframes()
		}
		if isDamaged || reader.IsDecodingFailure(err) {
			return cmp.Or(r.gate.decidePublication(ctx), err) // Other parameter sets can explain err.
		}
		return err
	})
}

// mayInheritUnknownSets reports whether the keyframe at a seek needs to be examined.
func (r *titleReader) mayInheritUnknownSets() bool {
	video := r.Data.Description.Video
	return r.gate != nil && video != nil && inheritance.NewByteStream(video.Codec) != nil && (video.AwaitsAudit || r.probeGap != nil)
}

// checkFirstKeyframe calls assumeKnownSets unless the first keyframe of in, in which ffmpeg seeks, has its own parameter sets.
func (r *titleReader) checkFirstKeyframe(ctx context.Context, in input.Input, instant time.Duration) error {
	command, stream := in.Command, inheritance.NewByteStream(in.PacketFormat.Codec)
	command.Arguments = slices.Concat(command.Arguments, []string{"-c", "copy", "-frames:v", "1", "-f", "rawvideo", "pipe:1"})
	var head []byte
	err := r.Runner.Run(ctx, command, func(output io.Reader) (err error) {
		head, err = io.ReadAll(io.LimitReader(output, maxKeyframeHeadBytes))
		return err
	})
	packet := stream.SummarizeByteStream(head)
	if in.PacketFormat.LengthSize == h264.LengthSize {
		packet = stream.SummarizePacket(head, instant, true)
	}
	if !packet.HasSlice() || packet.NeedsEarlierSets() {
		r.assumeKnownSets(seek{instant: instant, offset: unknownOffset})
	}
	return reader.IgnoreDamage(err)
}

// watchTransportKeyframes returns a view of content that calls assumeKnownSets for each keyframe that needs it.
func (r *titleReader) watchTransportKeyframes(content *io.SectionReader) *io.SectionReader {
	if r.Data.Description.Format != media.FormatMPEGTS || !r.mayInheritUnknownSets() {
		return content
	}
	video := r.Data.Description.Video
	stream := inheritance.NewByteStream(video.Codec)
	return mpeg.WatchPacketHeads(content, video.ID, func(head []byte) {
		if packet := stream.SummarizeByteStream(head); packet.IsKeyframe && packet.NeedsEarlierSets() {
			r.assumeKnownSets(seek{instant: time.Duration(r.inputStart.Load()), offset: unknownOffset})
		}
	})
}

// probeGap is the first range that the probe could not read.
type probeGap struct {
	// offset refers to titleReader.Source.
	offset int64
	// isComplete means that the probe has read all that it could.
	isComplete bool
	// describeCause returns the error of a read of the range, which names its chunk.
	describeCause func() string
}

// findProbeGap returns the first of the unread ranges of title that lies within ranges of file, or nil.
func findProbeGap(ctx context.Context, file source.File, title *reader.TitleData, ranges container.Passage) *probeGap {
	var first *source.Range
	for _, unread := range title.UnreadRanges {
		isWithin := ranges[0].Start < unread.End && unread.End <= ranges[len(ranges)-1].End
		if isWithin && (first == nil || unread.Start < first.Start) {
			first = &unread
		}
	}
	if first == nil {
		return nil
	}
	gap := &probeGap{isComplete: title.IsComplete, describeCause: func() string {
		_, err := file.ReadAt(source.LimitReadAhead(ctx, 0), make([]byte, first.Length()), first.Start)
		return cmp.Or(err, errors.New("a chunk was missing or damaged")).Error()
	}}
	for _, current := range ranges {
		gap.offset += max(min(current.End, first.Start)-current.Start, 0)
	}
	return gap
}
