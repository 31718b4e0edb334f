package ffmpeg

import (
	"cmp"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// reprobeSource returns a new probe of title, and the result of comparing it with the first.
func (title *testTitle) reprobeSource(t *testing.T) (encoder.Probe, error) {
	probe, err := title.encoder.AdoptSettings(title.Manifest).Probe(t.Context(), segment.TitleRef{}, title.file)
	require.NoError(t, err)
	err = title.encoder.CompareOutput(t.Context(), title.newJob(segment.TrackManifest, 0, 1), &probe)
	return probe, cmp.Or(err, encoder.CompareFields(title.Manifest, probe.Manifest.OmitAddedCopies(title.Manifest)))
}

func TestOutputDoesNotDependOnTheSettingsOfTheSecondProbe(t *testing.T) {
	t.Parallel()
	data := generateFile(t, "mp4", "-f lavfi -i testsrc2=s=64x48:d=3 -f lavfi -i anoisesrc=d=3:seed=1 "+
		"-map 0 -map 1 -map 1 -b:a:0 16k -b:a:1 96k")
	allLimits := []remux.Limits{
		{}, {VideoBitsPerSecond: 1, AudioBitsPerSecond: 50_000}, {VideoBitsPerSecond: 1e9, AudioBitsPerSecond: 1e9},
	}
	for index, limits := range allLimits {
		title := newTestTitle(t, data)
		title.encoder.copyLimits, title.encoder.usesBFrames = limits, index%2 == 0
		var err error
		title.Probe, err = title.encoder.Probe(t.Context(), segment.TitleRef{}, title.file)
		require.NoError(t, err)
		title.encoder.copyLimits, title.encoder.usesBFrames = allLimits[(index+2)%len(allLimits)], index%2 == 1
		probe, err := title.reprobeSource(t)
		require.NoError(t, err, limits)
		require.Equal(t, index != 1, probe.Manifest.FindTrack(segment.TrackOriginal) != nil, "either probe has allowed it")
		title.editTitleData(t, func(data *reader.TitleData) { data.Description.Audio[1].DecoderDelay++ })
		_, err = title.reprobeSource(t)
		require.ErrorIs(t, err, segment.ErrSuperseded)
	}
}

func TestLaterProbeKeepsTheStoredSubtitleFiles(t *testing.T) {
	t.Parallel()
	newSidecar := func(suffix, text string) source.Sidecar {
		return source.Sidecar{Name: "film" + suffix, Suffix: suffix, Data: []byte("1\n00:00:00,000 --> 00:00:01,000\n" + text)}
	}
	stored := newSidecar(".en.srt", "stored")
	data := generateFile(t, "mkv", "-f lavfi -i color=s=64x48:d=1")
	for index, sidecars := range [][]source.Sidecar{
		{stored}, nil, {newSidecar(".en.srt", "other")}, {newSidecar(".fr.srt", "stored")}, {newSidecar(".de.srt", "added"), stored},
	} {
		title := probeTitle(t, data, stored)
		title.file.sidecars = sidecars
		var err error
		title.Probe, err = title.reprobeSource(t)
		require.NoError(t, err)
		require.Equal(t, index > 0, title.HasStaleSubtitles)
		require.Contains(t, title.encodeCues(t, 0), "stored")
	}
}

func TestOnlyStoredSegmentsWithAnUnfinishedAuditNeedAnIndexPass(t *testing.T) {
	t.Parallel()
	const (
		heads    = `"Format":"mov","Video":{"AwaitsAudit":true}}`
		packets  = `"Format":"matroska","Video":{"HasInBandSets":true}}`
		captions = `"Subtitles":[{"Codec":"eia_608"}]}`
		cues     = `},"Matroska":{"Tracks":{"1":{"Subtitles":{"AwaitsLongCues":true}}}}`
	)
	video, subtitles := segment.TrackOriginal, segment.NewTrack(segment.KindSubtitles, 0)
	for _, test := range []struct {
		// fields follows the start of the description in the encoder data that c36299b has stored.
		fields       string
		storedTracks []segment.Track
		expected     bool
	}{
		{heads, []segment.Track{video}, true},
		{heads, []segment.Track{video, trackPacketAudit}, true},
		{heads, []segment.Track{video, trackAudit}, false},
		{heads, []segment.Track{firstAudioTrack, subtitles}, false},
		{`},"Passages":[{"Data":{"Description":{` + heads + `}}]`, []segment.Track{segment.Track360p}, true},
		{`"Format":"mpegts","Video":{"AwaitsAudit":true,"HasInBandSets":true}}`, []segment.Track{segment.Track360p}, false},
		{packets, []segment.Track{video, trackAudit}, true},
		{packets, []segment.Track{video, trackPacketAudit}, false},
		{captions, []segment.Track{subtitles}, true},
		{captions, []segment.Track{video}, false},
		{cues, []segment.Track{subtitles}, true},
		{cues, []segment.Track{subtitles, trackAudit}, false},
	} {
		encoded := json.RawMessage(fmt.Sprintf(`{"Format":2,"Description":{%s}`, test.fields))
		job := encoder.Job{Manifest: &segment.Manifest{EncoderData: encoded}}
		probe := encoder.Probe{Manifest: &segment.Manifest{EncoderData: encoded}}
		var keys []segment.Key
		for _, track := range test.storedTracks {
			keys = append(keys, job.Title.Key(track, 0), job.Title.Key(trackAudit, 7)) // The second is a lease.
		}
		require.NoError(t, (&Encoder{}).InspectOutdatedVersion(t.Context(), job, keys, &probe))
		require.Equal(t, test.expected, probe.Manifest.NeedsIndex, "%s with %v", test.fields, test.storedTracks)
	}
}
