package ffmpeg

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

func TestReviewFindsWrongAudioAndSubtitles(t *testing.T) {
	t.Parallel()
	embedCue := func(timing string) []byte {
		cues := writeTemporaryFile(t, "a.vtt", []byte("WEBVTT\n\n"+timing+"\ntext\n"))
		return generateFile(t, "mkv", "-f lavfi -i sine=d=20 -i %s -c copy", cues)
	}
	for expected, data := range map[string][]byte{
		"":                  embedCue("00:01.000 --> 00:09.000"),
		"settings as text":  embedCue("00:01.000 --> 00:09.000 line:0"),
		"lasts 18s":         embedCue("00:01.000 --> 00:19.000"),
		"were dropped":      generateChannelChange(t, "anull", "pan=5.1|FL=c0"),
		"laced PCM":         buildLacedPCM(),
		"mixed differently": generateFile(t, "mkv", "%s -c:a pcm_s16le", formatToneInput(0, 3, "3.0")),
	} {
		title := probeTitle(t, data)
		title.Manifest.EncoderData = regexp.MustCompile(`,"Gains":.*?\]\]`).ReplaceAll(title.Manifest.EncoderData, nil)
		_, err := title.reviewOldestProbe(t)
		if expected == "" {
			require.NoError(t, err)
			continue
		}
		require.ErrorIs(t, err, segment.ErrSuperseded)
		require.ErrorContains(t, err, expected)
	}
}

func TestReviewOfASegmentFindsDroppedAudio(t *testing.T) {
	t.Parallel()
	title := probeTitle(t, generateChannelChange(t, "anull", "pan=5.1|FL=c0"))
	stored, err := title.encodeRun(t, firstAudioTrack, 0, 3)
	require.NoError(t, err)
	reviewSegment := func(index uint32, probeRevision int) error {
		return title.encoder.ReviewSegment(t.Context(), title.newJob(firstAudioTrack, index, index+1), stored[index], probeRevision)
	}
	require.ErrorIs(t, reviewSegment(1, 1), segment.ErrSuperseded)
	require.NoError(t, reviewSegment(2, 1))
	require.NoError(t, reviewSegment(1, firstRepairingRevision))
}

func TestReviewFindsSilenceOfAStillImageBesideAMissingChunk(t *testing.T) {
	t.Parallel()
	probeLecture := func(audio string) *testTitle {
		return probeTitle(t, generateFile(t, "mkv",
			"-f lavfi -i color=s=64x48:r=1:d=1 -f lavfi -i %s=r=16000:d=200 -c:v libx264 -c:a pcm_s16le", audio))
	}
	title, silent := probeLecture("sine"), probeLecture("anullsrc")
	size := title.file.Size()
	// The only frame, at which the search for the audio starts, is near the end.
	gaps := []source.Range{{Start: size * 45 / 100, End: size * 55 / 100}, {Start: size * 9 / 10, End: size}}
	for _, index := range []uint32{1, 35, 70} {
		stored, err := silent.encodeRun(t, firstAudioTrack, index, index+1)
		require.NoError(t, err)
		job := title.newJob(firstAudioTrack, index, index+1)
		job.File = gappedFile{title.file, gaps}
		err = title.encoder.ReviewSegment(t.Context(), job, stored[0], firstRepairingRevision)
		require.ErrorIs(t, err, segment.ErrSuperseded, "segment %d", index)
	}
}

func TestReviewOfASegmentFindsAlteredText(t *testing.T) {
	t.Parallel()
	cues := writeTemporaryFile(t, "a.srt", []byte("1\n00:00:00,500 --> 00:00:01,500\nAssume <i>x</i> and y.\n"))
	title := probeTitle(t, generateFile(t, "mkv", "-f lavfi -i sine=d=4 -i %s -c copy", cues))
	job := title.newJob(segment.NewTrack(segment.KindSubtitles, 0), 0, 1)
	segments, err := title.encodeRun(t, job.Track, 0, 1)
	require.NoError(t, err)
	reviewSegment := func(removed string) error {
		stored := regexp.MustCompile(removed).ReplaceAll(segments[0], nil)
		return title.encoder.ReviewSegment(t.Context(), job, stored, firstRepairingRevision)
	}
	require.NoError(t, reviewSegment("</?i>"))
	require.ErrorIs(t, reviewSegment(" and y"), segment.ErrSuperseded)
}

func TestReviewFindsWrongStreamBounds(t *testing.T) {
	t.Parallel()
	for cause, testCase := range map[string]struct {
		data       []byte
		editStream func(*media.Stream)
	}{
		"was cut off": {signal{extension: "mp4"}.generateSource(t), func(stream *media.Stream) { stream.End /= 2 }},
		"landed at other times": {
			generateFile(t, "wav", "-f lavfi -i sine=d=4 -c:a adpcm_ms"), func(stream *media.Stream) { stream.HasUnreliableSeeks = false },
		},
	} {
		title := probeTitle(t, testCase.data)
		title.Manifest.RevisionLag = segment.ProbeRevision - firstRepairingRevision
		title.editTitleData(t, func(data *reader.TitleData) { testCase.editStream(&data.Description.Audio[0].Stream) })
		_, err := title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
		require.ErrorIs(t, err, segment.ErrSuperseded)
		require.ErrorContains(t, err, cause)
	}
}

func TestReviewKeepsTitlesThatResembleWrongOnes(t *testing.T) {
	t.Parallel()
	edited := signal{extension: "mp4"}.generateSource(t)
	for ordinal, end := range []float64{4, 4.3} {
		edited = rewriteTrack(t, edited, ordinal, hideSeconds(interval{end, signalSeconds}))
	}
	for name, data := range map[string][]byte{
		"longer audio edit": edited,
		"ZMBV":              generateFile(t, "avi", "-f lavfi -i testsrc2=s=64x48:d=4 -pix_fmt pal8 -c:v zmbv"),
		"G.726":             generateFile(t, "wav", "-f lavfi -i sine=d=4:r=8000 -c:a g726"),
	} {
		title := probeTitle(t, data)
		title.Manifest.RevisionLag = segment.ProbeRevision - firstRepairingRevision
		title.editTitleData(t, func(data *reader.TitleData) {
			for _, stream := range data.Description.ListMediaStreams() {
				stream.IsCut, stream.HasUnreliableSeeks = false, false
			}
		})
		_, err := title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
		assert.NoError(t, err, name)
	}
}

func TestReviewOfAProvisionalProbeFindsFieldsThatOlderWorkersIgnore(t *testing.T) {
	t.Parallel()
	for codec, expected := range map[string]error{"pcm_s16le": nil, "adpcm_ms": segment.ErrSuperseded} {
		title := probeTitle(t, generateFile(t, "wav", "-f lavfi -i sine=d=4 -c:a %s", codec))
		title.Manifest.IsProvisional, title.Manifest.RevisionLag = true, 1
		_, err := title.encoder.Review(t.Context(), title.newJob(segment.TrackManifest, 1, 2))
		require.ErrorIs(t, err, expected, codec)
	}
}
