package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestStoredTimelineCoversEveryPositionOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		track := TrackInfo{Track: TrackOriginal}
		var starts []time.Duration
		var end time.Duration
		for _, microseconds := range rapid.SliceOfN(rapid.IntRange(1, 12_000_000), 1, 20).Draw(t, "durations") {
			starts = append(starts, end)
			end += time.Duration(microseconds) * time.Microsecond
		}
		track.Starts = NewStartTimes(starts...)
		encoded, err := EncodeManifest(&Manifest{
			Duration: end, Tracks: []TrackInfo{{Track: Track720p}},
			Original: Original{Tracks: []TrackInfo{track}, HasAlignedRenditions: true},
		})
		require.NoError(t, err)
		manifest, err := DecodeManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, track.Starts, manifest.FindTrack(Track720p.ToAligned()).Starts)
		require.Nil(t, manifest.FindTrack(Track360p.ToAligned()))

		position := time.Duration(rapid.Int64Range(0, int64(end)-1).Draw(t, "position"))
		for _, name := range []Track{TrackOriginal, Track720p} {
			timeline := manifest.GetTimeline(manifest.FindTrack(name))
			index := timeline.FindIndex(position)
			require.LessOrEqual(t, timeline.GetStart(index), position)
			require.Greater(t, timeline.GetStart(index+1), position)
			require.Equal(t, timeline.CountSegments()-1, timeline.FindIndex(end))
		}
	})
}

func TestNamesOfCopiedAndAlignedTracks(t *testing.T) {
	for name, expected := range map[string]Track{
		"original": TrackOriginal, "original-audio-3": NewTrack(KindAudio, 3).ToCopied(), "1080p-aligned": Track1080p.ToAligned(),
	} {
		track, err := ParseTrack(name)
		require.NoError(t, err)
		require.Equal(t, expected, track)
		require.Equal(t, name, track.String())
	}
	for _, name := range []string{"audio-131", "original-aligned", "original-subtitles-0", "original-720p", "original-audio-131"} {
		_, err := ParseTrack(name)
		require.Error(t, err, name)
	}
	require.False(t, NewTrack(KindSubtitles, 200).IsCopied())
}
