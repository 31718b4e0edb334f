package remux

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// DefaultMaxBitsPerSecond is the usual limit on the peak bit rate of copied video. Each viewer has a limit too.
	DefaultMaxBitsPerSecond = 40_000_000
	// DefaultMaxAudioBitsPerSecond is the usual Limits.AudioBitsPerSecond. It allows AAC at 192 kbit/s.
	DefaultMaxAudioBitsPerSecond = 256_000
	// minSampleRate keeps the frames of an audio track beside encoded video, and so its segment boundaries, within 32 ms.
	minSampleRate = 32_000
	// maxSegmentBytes leaves room for headers within the store's limit on an object.
	maxSegmentBytes = 30 << 20
	// sampleOverheadBytes is the size of a sample's entry in a segment, and fragmentOverheadBytes that of the other headers.
	sampleOverheadBytes   = 16
	fragmentOverheadBytes = 100
	// MaxFullyInspectedBytes is the longest range of a source whose packets the probe all reads. Of a longer one it reads only
	// some near the start and the index, because any other can cost the download of a chunk. BuildSegment checks the rest.
	MaxFullyInspectedBytes = 8 << 20
	// inspectedKeyframeCount includes the first keyframe, which is an IDR frame even if the GOPs are open.
	inspectedKeyframeCount = 3
	inspectedAudioDuration = 500 * time.Millisecond
	// inspectedAACFrameDistance applies to the later frames of a source that is cached.
	inspectedAACFrameDistance = 16
)

// Limits selects the tracks that may be copied.
type Limits struct {
	// VideoBitsPerSecond is the highest peak bit rate of an original. 0 allows none.
	VideoBitsPerSecond int
	// AudioBitsPerSecond is the highest bit rate of audio that is copied beside encoded video.
	AudioBitsPerSecond int
	// Stored, if set, is an earlier manifest of the version. Its tracks keep their keyframes and cuts.
	Stored *segment.Manifest
	// NeedsReplacements excludes the tracks of which no encode can replace a segment: see media.ErrUnreplaceable.
	NeedsReplacements bool

	// refusals is the result of findUnverifiedTracks.
	refusals map[segment.Track]error
}

// checkTrack returns the result of planning track, unless l excludes it.
func (l Limits) checkTrack(track *segment.TrackInfo, planErr error) error {
	if planErr == nil && l.NeedsReplacements && track.NeedsFallback() {
		return newRefusal("a segment of an earlier version could not be copied, and no encode can replace one of %s", track.Codec)
	}
	return cmp.Or(planErr, l.refusals[track.Track])
}

// hasOnlyDecodedCopies reports whether l.Stored copies the packets of an audio track only into segments that a decoder checks.
// A frame that a later release refuses is no evidence against those.
func (l Limits) hasOnlyDecodedCopies(track segment.Track) bool {
	return l.Stored != nil && l.Stored.FindTrack(track) != nil && l.Stored.FindTrack(track).CopiesPackets &&
		l.Stored.FindTrack(track.ToCopied()) == nil
}

// NewPlan decides which tracks of a title are copied. It sets manifest.Original, and
// segment.TrackInfo.CopiesPackets in manifest.Tracks. It fails only if the source cannot be read.
func NewPlan(source *Source, manifest *segment.Manifest, limits Limits) (*Plan, error) {
	encodedTracks := slices.Clone(manifest.Tracks)
	plan, err := planTracks(source, manifest, limits)
	if err == nil {
		limits.refusals, err = plan.findUnverifiedTracks(source, manifest, limits.Stored)
	}
	if err != nil || len(limits.refusals) == 0 {
		return plan, err
	}
	manifest.Tracks = encodedTracks
	return planTracks(source, manifest, limits)
}

// planTracks is NewPlan without a check of every segment.
func planTracks(source *Source, manifest *segment.Manifest, limits Limits) (*Plan, error) {
	original := &manifest.Original
	*original = segment.Original{Refusals: map[segment.Track]string{}}
	plan := &Plan{Audio: map[int]audioPlan{}}
	if video := source.Description.Video; video != nil {
		// After a switch between timescales, hls.js shifts its timeline by the reorder delay, which leaves a gap.
		plan.Video.Timescale = int64(fmp4.NewVideoClock(video.FrameRate, false).Timescale)
	}
	video, err := plan.Video.planTrack(source, manifest.Duration, limits.VideoBitsPerSecond)
	if err = limits.checkTrack(&video, err); err == nil {
		original.Tracks, original.HasOverlaps = []segment.TrackInfo{video}, plan.Video.KeepsDurations
		planSwitching(original, manifest.GetTimeline(&video), source.Description.Video,
			limits.Stored != nil && !limits.Stored.Original.HasAlignedRenditions)
	} else if err := recordRefusal(original, segment.TrackOriginal, err); err != nil {
		return nil, err
	}
	for offset, encoded := range manifest.Tracks {
		if encoded.Track.Kind() != segment.KindAudio || source.Description.Video == nil {
			continue
		}
		track, audio, err := planAudio(source, encoded, manifest.Duration, limits.hasOnlyDecodedCopies(encoded.Track))
		if err = limits.checkTrack(&track, err); err != nil {
			if err := recordRefusal(original, encoded.Track.ToCopied(), err); err != nil {
				return nil, err
			}
			continue
		}
		if plan.Audio[encoded.Track.Ordinal()] = audio; original.Tracks != nil {
			original.Tracks = append(original.Tracks, track)
		}
		// The encoded tracks of a transport stream must not depend on whether it is indexed.
		if track.BitsPerSecond <= limits.AudioBitsPerSecond && track.FrameRate.Frames >= minSampleRate && !track.NeedsFallback() &&
			!source.Description.IsMPEG() {
			track.Track, track.CopiesPackets, track.Phase = encoded.Track, true, audio.Phase
			manifest.Tracks[offset] = track
		}
	}
	if limits.Stored == nil || limits.Stored.Original.PairedAudio != 0 {
		pairAudio(manifest)
	}
	return plan, nil
}

// pairAudio cuts the copied audio of an original at the times of its video, if that includes the default track.
// It leaves the audio of longer GOPs on the grid, because a seek would wait for minutes of it.
func pairAudio(manifest *segment.Manifest) {
	tracks := manifest.Original.Tracks
	paired := slices.IndexFunc(tracks, func(track segment.TrackInfo) bool {
		return track.IsDefault && track.Track.Kind() == segment.KindAudio &&
			track.Track.ToEncoded().Ordinal() <= segment.MaxPairedOrdinal
	})
	if paired < 0 || hasLongSegments(manifest.GetTimeline(&tracks[0])) {
		return
	}
	manifest.Original.PairedAudio = tracks[paired].Track
	for offset := range tracks {
		tracks[offset].Starts = tracks[0].Starts
	}
}

func hasLongSegments(timeline segment.Timeline) bool {
	return timeline.FindLongestDuration() > convertFromVideoTicks(maxAlignedTicks)+maxVideoShortfall
}

// AdoptAddedTracks gives p, the plan of manifest, those parts of a later plan that no track of manifest depends on.
func (p *Plan) AdoptAddedTracks(manifest *segment.Manifest, later *Plan) {
	if len(manifest.Original.Tracks) == 0 {
		p.Video = later.Video
	}
	audio := map[int]audioPlan{}
	maps.Copy(audio, later.Audio)
	for ordinal, plan := range p.Audio {
		if track := segment.NewTrack(segment.KindAudio, uint8(ordinal)); manifest.FindTrack(track).CopiesPackets ||
			manifest.FindTrack(track.ToCopied()) != nil {
			audio[ordinal] = plan
		}
	}
	p.Audio = audio
}

// isRefusal reports whether err comes from the content of the source, as opposed to reading it.
func isRefusal(err error) bool {
	code := problem.GetCode(err)
	return code == problem.UnsupportedMedia || code == problem.SourceDamaged || errors.Is(err, container.ErrUnsupported)
}

// recordRefusal returns cause unless it is a refusal.
func recordRefusal(original *segment.Original, track segment.Track, cause error) error {
	if !isRefusal(cause) {
		return cause
	}
	original.Refusals[track] = cause.Error()
	return nil
}

// planSwitching sets the fields of original that say how players can switch between it and the renditions.
func planSwitching(original *segment.Original, timeline segment.Timeline, video *media.Video, keepsGrid bool) {
	// Firefox applies the rotation of the first init segment to all, and a longer aligned segment would wait for too many encodes.
	original.IsRotated = video.IsFlippedHorizontally || video.IsFlippedVertically
	original.IsStandalone = original.IsRotated || hasLongSegments(timeline)
	original.HasAlignedRenditions = !original.IsStandalone && !keepsGrid && needsAlignment(timeline, video.FrameRate)
}

// needsAlignment reports whether timeline has long segments, and each of them has a frame at the encoded rate.
func needsAlignment(timeline segment.Timeline, rate segment.FrameRate) bool {
	for index := range timeline.CountSegments() {
		if rate.FindFrameFrom(timeline.GetStart(index)) == rate.FindFrameFrom(timeline.GetStart(index+1)) {
			return false
		}
	}
	return timeline.FindLongestDuration() > segment.MaxUnalignedDuration
}

// readCodecConfiguration fails unless the index lists the packets of stream as they are played.
func (s *Source) readCodecConfiguration(stream *media.Stream) ([]byte, error) {
	switch {
	case !s.Index.HasStream(stream.Index):
		return nil, newRefusal("the stream is not one continuous track of MP4, Matroska or indexed MPEG-TS")
	case stream.IsCut:
		return nil, newRefusal("an edit list hides a part of the stream")
	}
	return s.Index.ReadCodecConfiguration(s.LoadPage, stream.Index)
}

// inspectConcurrently overlaps the latency of reads. It returns the error with the lowest index, so that probes agree.
func inspectConcurrently(count int, inspect func(index int) error) error {
	errs := make([]error, count)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { errs[index] = inspect(index) })
	}
	group.Wait()
	return cmp.Or(errs...)
}
