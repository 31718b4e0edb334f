package ffmpeg

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/mediatest"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// reviewOldestProbe reviews the title as if its manifest had probe revision 0.
func (title *testTitle) reviewOldestProbe(t *testing.T) (encoder.Probe, error) {
	title.Manifest.RevisionLag = segment.ProbeRevision
	return title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
}

func TestReviewFindsVideoDefects(t *testing.T) {
	t.Parallel()
	for cause, generateSource := range map[string]func(*testing.T) []byte{
		"one frame early":  commonTimingCases["mp4_nonstandard_rate"].generateRewrittenSource,
		"is no keyframe":   commonTimingCases["mp4_wrong_sync_samples"].generateRewrittenSource,
		"repeated a frame": commonTimingCases["mp4_short_open_gops"].generateRewrittenSource,
		"decoding order":   commonTimingCases["mxf_b_frames"].generateRewrittenSource,
		"share a packet":   commonTimingCases["vob_many_frames_per_packet"].generateRewrittenSource,
		"open-GOP HEVC":    generateOpenGOPHEVC,
		"x264 build":       generateOldX264Source,
		"aspect ratio":     func(t *testing.T) []byte { return generateAspectChange(t, "ts", mpeg2Options) },
		"picture format":   func(t *testing.T) []byte { return generateAspectChange(t, "mkv", h264Options) },
		"crop":             func(t *testing.T) []byte { return generateCroppedSquare(t, "", "--cropping 0:0,24,0,24") },
		"scan type": func(t *testing.T) []byte {
			path := writeTemporaryFile(t, "small.ts", generateLateInterlacing(t, "ts"))
			return generateFile(t, "ts", "-i %s -c copy -muxrate 50M", path)
		},
		"needs is damaged": func(t *testing.T) []byte { return generateDamagedSource(t, "flv", h264Options, clearMiddleRange) },
		"zero-filled": func(t *testing.T) []byte {
			return generateDamagedSource(t, "mp4", h264Options+"-movflags faststart", clearSecondHalf)
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			title := probeTitle(t, generateSource(t))
			if cause == "repeated a frame" && title.encoder.runner.IsFFmpeg6OrLater() {
				t.Skip("only ffmpeg 5 is known to drop these frames")
			}
			_, err := title.reviewOldestProbe(t)
			require.ErrorIs(t, err, segment.ErrSuperseded)
			require.ErrorContains(t, err, cause)
		})
	}
}

func TestReviewFindsChangedTracks(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mp4"}.generateSource(t)
	for cause, editProbe := range map[string]func(*testTitle){
		"duration":   func(title *testTitle) { title.Manifest.Duration /= 2 },
		"frame rate": func(title *testTitle) { title.Manifest.Tracks[0].FrameRate.Frames = 1 },
		"other streams": func(title *testTitle) {
			title.editTitleData(t, func(data *reader.TitleData) { data.Description.Audio = nil })
		},
	} {
		title := probeTitle(t, data)
		editProbe(title)
		_, err := title.reviewOldestProbe(t)
		require.ErrorIs(t, err, segment.ErrSuperseded)
		require.ErrorContains(t, err, cause)
	}
}

func TestReviewKeepsTheTracksOfACorrectTitle(t *testing.T) {
	t.Parallel()
	for name, data := range map[string][]byte{
		"mp4": commonTimingCases["mp4"].generateSource(t), "open GOP": commonTimingCases["mkv_60fps_open_gop"].generateSource(t),
		"webm":      commonTimingCases["webm_without_cues"].generateSource(t),
		"large mp4": generateLargeSource(t, "mp4", "", 100), "large ts": generateLargeSource(t, "ts", "", 100),
	} {
		title := probeTitle(t, data, source.Sidecar{Suffix: ".en.srt", Data: []byte(subRipFile)})
		stored, subtitleTrack := title.Manifest, segment.NewTrack(segment.KindSubtitles, 0)
		storedCues, err := title.encodeRun(t, subtitleTrack, 0, 2)
		require.NoError(t, err)
		title.encoder.usesBFrames, title.file.sidecars = true, nil
		title.Probe, err = title.reviewOldestProbe(t)
		require.NoError(t, err, name)
		require.Equal(t, stored.Tracks, title.Manifest.Tracks)
		cues, err := title.encodeRun(t, subtitleTrack, 0, 2)
		require.NoError(t, err)
		require.Equal(t, storedCues, cues)
	}
}

func TestReviewFindsTheResultsOfAFailedScan(t *testing.T) {
	t.Parallel()
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 12, Start: 5, End: 12}
	for name, testCase := range map[string]struct {
		data      []byte
		editVideo func(*media.Video)
	}{
		"missing chunk":  {splice.Generate(t, "a.mp4"), func(video *media.Video) { video.InheritedSets = nil }},
		"unindexed sets": {splice.Generate(t, "a.flv"), func(video *media.Video) { video.HasUnindexedInheritedSets = false }},
		"timestamp order": {commonTimingCases["mxf_b_frames"].generateRewrittenSource(t), func(video *media.Video) {
			video.HasUnorderedTimestamps, video.DecoderDelay = false, 0
		}},
	} {
		title := probeTitle(t, testCase.data)
		title.Manifest.RevisionLag = segment.ProbeRevision - firstRepairingRevision
		_, err := title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
		require.NoError(t, err, name)
		title.editTitleData(t, func(data *reader.TitleData) { testCase.editVideo(data.Description.Video) })
		_, err = title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
		require.ErrorIs(t, err, segment.ErrSuperseded, name)
	}
}
