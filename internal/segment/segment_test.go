package segment

import (
	"bytes"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestIndexSetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set IndexSet
		expected := map[uint32]bool{}
		for range rapid.IntRange(0, 20).Draw(t, "range_count") {
			start := rapid.Uint32Range(0, 60).Draw(t, "start")
			added := Range{Start: start, End: start + rapid.Uint32Range(0, 6).Draw(t, "length")}
			set.AddRange(added)
			for index := added.Start; index < added.End; index++ {
				expected[index] = true
			}
		}
		for index := range uint32(70) {
			missing := index
			for expected[missing] {
				missing++
			}
			require.Equal(t, missing, set.FindMissing(index))
			require.Equal(t, expected[index], set.Contains(index))
		}
	})
}

func TestKeyEncodingRoundTripsAndSortsByIndex(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.Make[Key]().Draw(t, "key")
		decoded, err := DecodeKey(key.AppendTo(nil))
		require.NoError(t, err)
		require.Equal(t, key, decoded)
		other := key.Title.Key(key.Track, rapid.Uint32().Draw(t, "other_index"))
		require.Equal(t, key.Index < other.Index, bytes.Compare(key.AppendTo(nil), other.AppendTo(nil)) < 0)
	})
	_, err := DecodeKey(make([]byte, KeySize-1))
	require.ErrorContains(t, err, "21 bytes")
}

// Stored keys are derived from these values, so a change would orphan every stored segment.
func TestTitleVersionIsStable(t *testing.T) {
	title := NewTitleRef("film.mp4", "revision", "ffmpeg-1", 0)
	require.Equal(t, "795c08678c3eacc2/9a50c341d41da5e1", title.String())
	require.NotEqual(t, title.Version, NewTitleRef("film.mp4", "revision", "ffmpeg-1", 1).Version)
	require.NotEqual(t, title.Version, NewTitleRef("film.mp4", "replaced", "ffmpeg-1", 0).Version)
}

func TestTitleID(t *testing.T) {
	for _, name := range []string{"synthetic-7", "a/b c.mkv", "~2F", `l'été "finale" [50%] & più?.mp4`, "\xff.avi"} {
		id := EncodeTitleID(name)
		require.Equal(t, id, url.QueryEscape(id))
		decoded, err := DecodeTitleID(id)
		require.NoError(t, err)
		require.Equal(t, name, decoded)
	}
	for _, id := range []string{"", "..", "..~2Fa", "~2Fa", "a~2F", "~61", "a~2fb", "a~", "a~00", "a%20b", "a/b"} {
		_, err := DecodeTitleID(id)
		require.Error(t, err, id)
	}
}

func FuzzDecodeTitleID(f *testing.F) {
	f.Add("a~2Fb.mp4")
	f.Add("..~2Fa")
	f.Fuzz(func(t *testing.T, id string) {
		if name, err := DecodeTitleID(id); err == nil {
			require.True(t, filepath.IsLocal(name))
			require.Equal(t, id, EncodeTitleID(name))
		}
	})
}

func FuzzParseTrack(f *testing.F) {
	for _, name := range []string{"720p", "audio-3", "subtitles-255", "metadata-0", "audio-03"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if track, err := ParseTrack(name); err == nil {
			require.Equal(t, name, track.String())
			require.NotEqual(t, KindMetadata, track.Kind())
		}
	})
}

func TestTimeline(t *testing.T) {
	require.EqualValues(t, 2, CountSegments(4*time.Second))
	require.EqualValues(t, 3, CountSegments(4*time.Second+1))
	require.EqualValues(t, 306, ToIndex(612400*time.Millisecond))
	film := FrameRate{Frames: 24000, Seconds: 1001}
	require.EqualValues(t, 48, film.FirstFrame(1))
	require.EqualValues(t, 48000, film.FirstFrame(1001))
}

func TestManifestEncoding(t *testing.T) {
	manifest := &Manifest{Duration: time.Minute, Tracks: []TrackInfo{{Track: Track720p, InitSegment: []byte{1, 2}}}}
	encoded, err := EncodeManifest(manifest)
	require.NoError(t, err)
	decoded, err := DecodeManifest(encoded)
	require.NoError(t, err)
	require.Equal(t, manifest, decoded)
	_, err = DecodeManifest([]byte(`{"format": 3}`))
	require.ErrorContains(t, err, "format 3")
}
