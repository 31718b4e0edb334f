package ffmpeg

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

func TestCopiedAudioAndItsReplacementsStartWithTheirGOPs(t *testing.T) {
	t.Parallel()
	data := signal{extension: "mp4", options: irregularGOPOptions, sampleRate: 44100}.generateSource(t)
	title := probeWithLimits(t, data, remux.Limits{VideoBitsPerSecond: 8e6, AudioBitsPerSecond: 1e6})
	track := firstAudioTrack.ToCopied()
	require.Equal(t, track, title.Manifest.Original.PairedAudio)
	require.True(t, title.Manifest.FindTrack(firstAudioTrack).CopiesPackets)
	require.Nil(t, title.Manifest.FindTrack(firstAudioTrack).Starts, "the audio of the renditions stays on the grid")
	starts := title.Manifest.FindTrack(segment.TrackOriginal).Starts
	for index, copied := range title.remuxTrack(t, track)[1:] {
		encoded, err := title.encodeRun(t, track, uint32(index), uint32(index+1))
		require.NoError(t, err)
		samples, err := fragment.ParseSamples(copied)
		require.NoError(t, err)
		replacement, err := fragment.ParseSamples(encoded[0])
		require.NoError(t, err)
		require.InDelta(t, starts.Get(uint32(index)).Seconds()+1024.0/44100, float64(samples[0].DecodeTime)/44100, 1024.0/44100+0.001)
		require.Equal(t, samples[0].DecodeTime, replacement[0].DecodeTime)
		if index+1 < int(starts.Len()) {
			require.Len(t, replacement, len(samples))
		}
	}
}

func TestStoredVersionKeepsTheGridOfItsCopiedAudio(t *testing.T) {
	t.Parallel()
	data := generateFilm(t, "mp4", "-g 100")
	for _, keepsGrid := range []bool{false, true} {
		limits := remux.Limits{VideoBitsPerSecond: 8e6}
		if keepsGrid {
			limits.Stored = &segment.Manifest{}
		}
		title := probeWithLimits(t, data, limits)
		title.encoder.copyLimits.Stored = nil
		probe, err := title.reprobeSource(t)
		require.NoError(t, err)
		require.Equal(t, title.Manifest.Original, probe.Manifest.Original)
		timeline := probe.Manifest.GetTimeline(probe.Manifest.FindTrack(firstAudioTrack.ToCopied()))
		require.Equal(t, keepsGrid, timeline.GetStart(1) == 2*time.Second)
	}
}
