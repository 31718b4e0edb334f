package ffmpeg

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// maxDurationChange is the largest difference between two probes' durations that is no defect.
const maxDurationChange = 100 * time.Millisecond

// review compares the stored probe of an earlier release with a current one.
type review struct {
	runner                          *process.Runner
	stored, current                 *titleReader
	storedManifest, currentManifest *segment.Manifest
	currentPages                    container.Pages
	// encodeFirstTrack encodes the whole track from the current probe, and discards it.
	encodeFirstTrack func(context.Context) error
}

// defectChecks return the result of newDefect if segments made from the stored probe are wrong. They are indexed by the
// last probe revision that they apply to. The last ones run first, and each runs only if those before it found nothing,
// so both probes have the same streams after compareStreams.
var defectChecks = [segment.ProbeRevision][]func(*review, context.Context) error{
	0: {
		(*review).checkAudio,
		(*review).checkMatroskaSubtitles,
		(*review).compareVideo,
		(*review).checkLastGOPs,
		(*review).checkHEVCSeeks,
		(*review).checkZeroRuns,
		(*review).checkKeyframes,
	},
	1: {
		(*review).checkDecoderSettings,
		(*review).checkAudioFrames,
	},
	2: {
		(*review).checkProvisionalProbe,
		(*review).comparePassages,
		(*review).compareStreams,
		(*review).compareTracks,
		(*review).compareCopiedTracks,
		(*review).compareScans,
		(*review).compareStreamBounds,
		(*review).compareInheritedSets,
		(*review).checkOutliers,
		(*review).checkReorderedPauses,
		(*review).checkLongCues,
		(*review).checkLongCaptions,
		(*review).checkPictureFormats,
		(*review).checkOrientationChanges,
		(*review).checkMPEG4Seeks,
		(*review).checkAVISeeks,
		(*review).checkSampleRates,
	},
}

func newDefect(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", segment.ErrSuperseded, fmt.Sprintf(format, arguments...))
}

// Review implements encoder.Reviewer.
func (e *Encoder) Review(ctx context.Context, job encoder.Job) (encoder.Probe, error) {
	recorder := &reader.UnreadRecorder{File: job.File}
	job.File = recorder
	result, err := e.reviewProbe(process.MarkConfidential(ctx, job.File.IsEncrypted()), job)
	return result, cmp.Or(recorder.GetFirstError(), err) // A failed read can also be the cause of a difference.
}

func (e *Encoder) reviewProbe(ctx context.Context, job encoder.Job) (encoder.Probe, error) {
	stored, err := openTitle(ctx, job, e.logger)
	if err != nil {
		return encoder.Probe{}, err
	}
	result, err := e.newReviewProber(job.Manifest, stored.Data).Probe(ctx, job.Title, job.File)
	if problem.GetCode(err) == problem.UnsupportedMedia {
		return result, newDefect("%v", err)
	} else if err != nil {
		return result, err
	}
	r := &review{
		runner: e.runner, stored: stored, storedManifest: job.Manifest, currentManifest: result.Manifest,
		currentPages: result.IndexPages,
	}
	r.keepEncodedAudio()
	job.Manifest = result.Manifest
	job.LoadIndexPage = result.LoadIndexPage
	if r.current, err = openTitle(ctx, job, e.logger); err != nil {
		return result, err
	}
	job.Track, job.Segments, job.Threads = job.Manifest.Tracks[0].Track, segment.Range{End: job.Manifest.SegmentCount()}, 1
	r.encodeFirstTrack = func(ctx context.Context) error {
		return e.encodeJob(ctx, job, func(uint32, []byte) error { return nil })
	}
	for _, checks := range slices.Backward(defectChecks[r.storedManifest.GetProbeRevision():]) {
		for _, check := range checks {
			if err := check(r, ctx); err != nil {
				return result, err
			}
		}
	}
	r.keepStoredFormat()
	if result.HasStaleSidecars, err = r.keepStoredSidecars((*container.Pages)(&result.IndexPages)); err == nil {
		result.Manifest.EncoderData, err = json.Marshal(r.current.Data)
	}
	return result, err
}

// newReviewProber returns an encoder whose probe repeats the decisions that the settings of an earlier worker have made.
func (e *Encoder) newReviewProber(manifest *segment.Manifest, data reader.TitleData) *Encoder {
	prober := *e
	if prober.copyLimits.AudioBitsPerSecond = math.MaxInt32; len(manifest.Original.Tracks) > 0 {
		prober.copyLimits.VideoBitsPerSecond = math.MaxInt32
		prober.copyLimits.KeepsFixedTimescale = data.Remux.Video.Timescale == 0
	}
	prober.storedVideo = data.Description.Video
	return &prober
}

// keepEncodedAudio keeps each audio track encoded whose stored segments are.
func (r *review) keepEncodedAudio() {
	for _, stored := range r.storedManifest.Tracks {
		if track := r.currentManifest.FindTrack(stored.Track); track != nil && track.CopiesPackets && !stored.CopiesPackets {
			stored.Language, stored.Label, stored.Roles, stored.IsDefault = track.Language, track.Label, track.Roles, track.IsDefault
			*track = stored
		}
	}
}

func (r *review) compareStreams(context.Context) error {
	stored, current := r.stored.Data.Description, r.current.Data.Description
	isSameStream := func(a, b *media.Stream) bool { return a.Index == b.Index && a.ProgramID == b.ProgramID }
	if !slices.EqualFunc(stored.ListMediaStreams(), current.ListMediaStreams(), isSameStream) ||
		!slices.EqualFunc(stored.Subtitles, current.Subtitles, isSameStream) || (stored.Video == nil) != (current.Video == nil) {
		return newDefect("other streams of the source are played now")
	}
	if stored.Origin != current.Origin {
		return newDefect("media time 0 is at timestamp %s, not %s", current.Origin, stored.Origin)
	}
	return nil
}

func (r *review) compareTracks(context.Context) error {
	stored, current := r.storedManifest, r.currentManifest
	if (stored.Duration-current.Duration).Abs() > maxDurationChange || stored.SegmentCount() != current.SegmentCount() {
		return newDefect("the duration is %s, not %s", current.Duration, stored.Duration)
	}
	for _, storedTrack := range stored.Tracks {
		track := current.FindTrack(storedTrack.Track)
		if storedTrack.Track.Kind() != segment.KindSubtitles && (track == nil || track.CopiesPackets != storedTrack.CopiesPackets ||
			track.Width != storedTrack.Width || track.Height != storedTrack.Height || track.FrameRate != storedTrack.FrameRate ||
			track.Phase != storedTrack.Phase) {
			return newDefect("track %s has another size or frame rate now, or no longer exists", storedTrack.Track)
		}
	}
	return nil
}

// keepStoredFormat copies what the stored segments depend on, such as the use of B-frames, to the current manifest.
func (r *review) keepStoredFormat() {
	r.currentManifest.Duration = r.storedManifest.Duration
	// Otherwise the stored segments lack the keyframes at which aligned renditions are cut.
	r.currentManifest.Original.HasAlignedRenditions = r.storedManifest.Original.HasAlignedRenditions
	for _, storedTrack := range r.storedManifest.Tracks {
		if track := r.currentManifest.FindTrack(storedTrack.Track); track != nil {
			track.Codec, track.InitSegment = storedTrack.Codec, storedTrack.InitSegment
		}
	}
}

// keepStoredSidecars gives the current probe, which has pages, the sidecar tracks of the stored one if their cues differ.
// The files or the parser can have changed, and all segments of a track must come from the same cues.
func (r *review) keepStoredSidecars(pages *container.Pages) (isStale bool, err error) {
	var storedCues [][]byte
	for _, number := range r.stored.Data.SidecarPages {
		page, err := r.stored.LoadPage(number)
		if err != nil {
			return false, err
		}
		storedCues = append(storedCues, page)
	}
	current, hasSameCues := &r.current.Data, func(cues []byte, number uint32) bool { return bytes.Equal(cues, (*pages)[number]) }
	if slices.EqualFunc(storedCues, current.SidecarPages, hasSameCues) {
		return false, nil
	}
	storedTracks, tracks := r.storedManifest.Tracks, r.currentManifest.Tracks
	r.currentManifest.Tracks = slices.Concat(
		tracks[:len(tracks)-len(current.SidecarPages)], storedTracks[len(storedTracks)-len(storedCues):])
	current.SidecarPages = nil
	for _, cues := range storedCues {
		current.SidecarPages = append(current.SidecarPages, pages.AddPages(cues))
	}
	return true, nil
}
