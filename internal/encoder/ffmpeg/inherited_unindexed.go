package ffmpeg

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/inheritance"
)

const (
	// A probe of a large source without an index reads up to the second keyframe, or maxSampledPictureCount pictures.
	maxSampledPictureCount = 320
	// picturesPerReport is the interval at which scanUnindexedSets reports its progress.
	picturesPerReport = 256
)

var errSampleComplete = errors.New("the sample of packets is complete")

// probeUnindexedSets is scanInheritedSets for video in which only ffmpeg can seek.
func (p *titleProbe) probeUnindexedSets(ctx context.Context) (err error) {
	scanner, video := p.newScanner(), p.data.Description.Video
	switch {
	case !scanner.CanScanParameterSets():
		return nil
	case p.readsEveryPacket || scanner.IsSmall():
		scanner.Orientations = probe.NewOrientationScan(video)
		video.HasUnindexedInheritedSets, err = scanUnindexedSets(ctx, scanner, func(time.Duration) error { return nil })
		if err == nil && !p.data.HasRepeatedTimestamps() {
			video.InheritedOrientations, err = scanner.FindInheritedOrientations(ctx)
		}
		if _, hasExited := errors.AsType[*process.ExitError](err); hasExited {
			return nil // The encodes report any damage.
		} else if reader.IsDamage(err) && !p.data.Description.IsMPEG() {
			return p.sampleUnindexedSets(ctx) // An unreadable chunk has ended the scan.
		}
		return err
	case p.data.Description.Format == media.FormatMPEGTS:
		video.AwaitsAudit = true // Each job examines the keyframes that it reads.
		return nil
	default:
		return p.sampleUnindexedSets(ctx)
	}
}

func (p *titleProbe) newScanner() probe.Scanner {
	return probe.Scanner{Runner: p.runner, Source: p.source, Description: p.data.Description}
}

// sampleUnindexedSets sets AwaitsAudit. It omits HasInBandSets, for which every seek would wait for the audit,
// if the second keyframe has parameter sets of its own.
func (p *titleProbe) sampleUnindexedSets(ctx context.Context) error {
	var pictureCount int
	var hasInBandSets, repeatsSets bool
	err := p.newScanner().ScanParameterSets(ctx, func(_ *inheritance.Stream, packet inheritance.Packet, startsPicture bool) error {
		if hasInBandSets = hasInBandSets || packet.HasOtherSets(nil); startsPicture {
			pictureCount++
		}
		if isLaterKeyframe := packet.IsKeyframe && pictureCount > 1; isLaterKeyframe || pictureCount >= maxSampledPictureCount {
			repeatsSets = isLaterKeyframe && !packet.NeedsEarlierSets()
			return errSampleComplete
		}
		return nil
	})
	video := p.data.Description.Video
	video.AwaitsAudit, video.HasInBandSets = true, hasInBandSets && !repeatsSets
	if errors.Is(err, errSampleComplete) {
		return nil
	}
	return reader.IgnoreDamage(err)
}

// scanUnindexedSets reports whether a keyframe inherits other parameter sets than the first ones. It calls
// reportProgress with a media time up to which none does, and stops if that fails.
func scanUnindexedSets(
	ctx context.Context, scanner probe.Scanner, reportProgress func(auditedUntil time.Duration) error,
) (hasChange bool, err error) {
	var stream *inheritance.Stream
	var packets []inheritance.Packet
	var pictureCount, checkedCount int
	checkPackets := func() bool {
		checkedCount, hasChange = pictureCount, stream != nil && len(stream.FindChanges(nil, packets)) > 0
		return hasChange
	}
	err = scanner.ScanParameterSets(ctx, func(current *inheritance.Stream, packet inheritance.Packet, startsPicture bool) error {
		if stream = current; len(packets) == 0 ||
			!packet.IsRedundantAfter(packets[len(packets)-1]) && !packet.RepeatsKeyframe(packets[len(packets)-1]) {
			packet.Time = time.Duration(len(packets))
			packets = append(packets, packet)
		}
		if !startsPicture {
			return nil
		} else if pictureCount++; pictureCount%picturesPerReport != 0 {
			return nil
		} else if isCheckDue(pictureCount, checkedCount) && checkPackets() {
			return errSampleComplete
		}
		// The copy has no timestamps, and a picture can be a field.
		return reportProgress(time.Duration(checkedCount) * scanner.Description.Video.SourceFrameDuration / 2)
	})
	if hasChange || checkPackets() {
		return true, nil
	}
	return false, err
}
