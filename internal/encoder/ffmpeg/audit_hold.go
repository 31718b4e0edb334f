package ffmpeg

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// maxHeldScanBytes is the size of the largest source whose seeks wait for the audit of every packet.
const maxHeldScanBytes = 128 << 20

// seekHold makes a seek wait for the audit of the packets before it, if the video has parameter sets in its packets, but
// the keyframe at the seek has none. Other seeks do not wait: see journal/bugs/inherited-parameter-sets.md.
type seekHold struct {
	// waitForAudit takes a media time. It is nil for a job that stores nothing.
	waitForAudit func(instant time.Duration) error
	// requestPacketAudit is waitForAudit for the audit of every packet. It only starts that of a source over maxHeldScanBytes.
	requestPacketAudit func(instant time.Duration) error
	// hasReadDependentKeyframe is set by the view that watchKeyframes returns.
	hasReadDependentKeyframe atomic.Bool
	// seekTime is the media time at which the latest input of the video starts.
	seekTime atomic.Int64
}

func newSeekHold(ctx context.Context, job encoder.Job) *seekHold {
	hold, wholeFile := &seekHold{}, job.File
	if job.Audit == nil || job.Track.Kind() != segment.KindVideo {
		return hold
	} else if file, isPassage := wholeFile.(*reader.PassageFile); isPassage {
		wholeFile = file.File
	}
	hold.waitForAudit = func(instant time.Duration) error { return job.Audit.WaitForAudit(ctx, instant) }
	if job.PacketAudit != nil {
		hold.requestPacketAudit = func(instant time.Duration) error {
			if job.PacketAudit.StartAudit(); wholeFile.Size() > maxHeldScanBytes {
				return nil
			}
			return job.PacketAudit.WaitForAudit(ctx, instant)
		}
	}
	return hold
}

// needsPacketAudit reports whether a keyframe of video without parameter sets justifies a read of every packet.
func needsPacketAudit(video *media.Video) bool {
	return video != nil && video.MayHideSetChange() && !video.HasAllInheritedSets
}

// watchKeyframes returns a view of content that sets hasReadDependentKeyframe, if that is a transport stream.
func (h *seekHold) watchKeyframes(content *io.SectionReader, description *media.Description) *io.SectionReader {
	video := description.Video
	if h.waitForAudit == nil || video == nil || !video.AwaitsAudit || description.Format != media.FormatMPEGTS {
		return content
	}
	stream := inheritance.NewByteStream(video.Codec)
	return mpeg.WatchPacketHeads(content, video.ID, func(head []byte) {
		if packet := stream.SummarizeByteStream(head); packet.IsKeyframe && packet.NeedsEarlierSets() {
			h.hasReadDependentKeyframe.Store(true)
		}
	})
}

// holdOutput precedes each output that ffmpeg has decoded from the view of watchKeyframes.
func (h *seekHold) holdOutput() error {
	if !h.hasReadDependentKeyframe.Load() {
		return nil
	}
	return h.holdSeek(time.Duration(h.seekTime.Load()))
}

func (h *seekHold) holdSeek(instant time.Duration) error {
	if h.waitForAudit == nil || instant <= 0 {
		return nil
	}
	return h.waitForAudit(instant)
}

// holdUnindexedSeek precedes each encode of the video from the timestamp start on.
func (r *titleReader) holdUnindexedSeek(start time.Duration) error {
	video, instant := r.Data.Description.Video, start-r.Data.Description.Origin
	r.hold.seekTime.Store(int64(instant))
	if r.Data.GetIndex().HasStream(video.Index) || !video.AwaitsAudit || !video.HasInBandSets {
		return nil
	}
	return r.hold.holdSeek(instant)
}

// holdIndexedSeek precedes the use of a keyframe, which has the media time instant and lies at offset of the source.
func (r *titleReader) holdIndexedSeek(readKeyframe func() ([]byte, error), offset int64, instant time.Duration) error {
	video, unread := r.Data.Description.Video, r.Data.UnreadRanges
	followsUnreadRange := len(unread) > 0 && unread[0].Start < offset && video.MayHideSetChange()
	if !video.HasInBandSets || !video.AwaitsAudit && !needsPacketAudit(video) && !followsUnreadRange {
		return nil
	}
	switch payload, err := readKeyframe(); {
	case err != nil || !inheritance.NewByteStream(video.Codec).SummarizePacket(payload, instant, true).NeedsEarlierSets():
		return reader.IgnoreDamage(err) // The decoder reports it.
	case followsUnreadRange:
		return problem.Errorf(problem.SourceDamaged, "the keyframe at %s takes its parameter sets from earlier packets, "+
			"but the chunk at offset %d is missing or damaged", instant.Round(time.Millisecond), unread[0].Start)
	default:
		return r.holdDependentKeyframe(instant)
	}
}

// holdDependentKeyframe is holdIndexedSeek for a keyframe that lacks its parameter sets.
func (r *titleReader) holdDependentKeyframe(instant time.Duration) error {
	video := r.Data.Description.Video
	isFirstKeyframe := instant <= video.Start-r.Data.Description.Origin+media.TimestampPrecision
	if needsPacketAudit(video) && !isFirstKeyframe && r.hold.requestPacketAudit != nil {
		// The audit of the keyframes decides whether a chunk that cannot be read fails the seek.
		if err := r.hold.requestPacketAudit(instant); err != nil && problem.GetCode(err) != problem.SourceArchived {
			return err
		}
	}
	if !video.AwaitsAudit {
		return nil
	}
	return r.hold.holdSeek(instant)
}

// auditAfterDecodingError returns the error of an audit that explains a damaged HEVC frame by inherited parameter sets.
func (r *titleReader) auditAfterDecodingError() error {
	video, instant := r.Data.Description.Video, time.Duration(r.hold.seekTime.Load())
	if video.HasAllInheritedSets || instant <= 0 {
		return nil
	}
	if video.AwaitsAudit {
		if err := reader.IgnoreDamage(r.hold.holdSeek(instant)); err != nil {
			return err
		}
	}
	if r.hold.requestPacketAudit == nil {
		return nil
	}
	if err := r.hold.requestPacketAudit(instant); problem.GetCode(err) != problem.SourceArchived {
		return reader.IgnoreDamage(err)
	}
	return nil
}
