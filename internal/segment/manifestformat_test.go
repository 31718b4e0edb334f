package segment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestStartTimesKeepEveryElement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		low := rapid.Int64Range(1, 1<<40).Draw(t, "low")
		high := low + rapid.Int64Range(0, 1<<40).Draw(t, "spread")
		intervals := rapid.SliceOfN(rapid.Int64Range(low, high), 1, 300).Draw(t, "intervals")
		var starts []time.Duration
		var end, longest time.Duration
		for _, microseconds := range intervals {
			interval := time.Duration(microseconds) * time.Microsecond
			starts, end, longest = append(starts, end), end+interval, max(longest, interval)
		}
		decoded, err := decodeStartTimes(NewStartTimes(starts...).encode())
		require.NoError(t, err)
		require.EqualValues(t, len(starts), decoded.Len())
		for index, expected := range starts {
			require.Equal(t, expected, decoded.Get(uint32(index)))
		}
		require.Equal(t, longest, Timeline{Starts: decoded, End: end}.FindLongestDuration())
	})
}

// newFilmManifest describes an indexed title at 23.976 frames a second, whose GOPs have 48 frames plus less than gopSpread.
func newFilmManifest(duration time.Duration, gopSpread int) *Manifest {
	manifest := &Manifest{Duration: duration, Index: IndexedManifestIndex, EncoderData: []byte(`{"Format":2}`)}
	var starts []time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	for frame := 0; frame*1001/24_000 < int(duration.Seconds()); frame += 48 + random.IntN(gopSpread) {
		starts = append(starts, (time.Duration(frame) * 1001 * time.Second / 24_000).Round(time.Microsecond))
	}
	for range manifest.SegmentCount() {
		manifest.SourceCosts = manifest.SourceCosts.Append(SourceCost{Bytes: random.Int64N(TypicalSourceBytes)})
	}
	for page := range uint32(duration / (2 * time.Minute)) {
		manifest.PageBundles = append(manifest.PageBundles, FirstBundleIndex|page)
		manifest.PageDigests = append(manifest.PageDigests, "8 bytes\n"...)
	}
	audio, initSegment := NewTrack(KindAudio, 0), make([]byte, 700)
	for _, track := range []Track{Track360p, Track720p, Track1080p, audio} {
		manifest.Tracks = append(manifest.Tracks, TrackInfo{Track: track, InitSegment: initSegment, Label: "two\nlines"})
	}
	for _, track := range []Track{TrackOriginal, audio.ToCopied()} {
		manifest.Original.Tracks = append(manifest.Original.Tracks,
			TrackInfo{Track: track, InitSegment: initSegment, Starts: NewStartTimes(starts...)})
	}
	return manifest
}

func encodeInFormat(t testing.TB, manifest *Manifest, format int) []byte {
	encoded, err := EncodeManifest(manifest)
	if format == jsonManifestFormat {
		encoded, err = json.Marshal(storedManifest{Format: format, ProbeRevision: ProbeRevision, Manifest: *manifest})
	}
	require.NoError(t, err)
	return encoded
}

func TestBothFormatsGiveOneCompactManifest(t *testing.T) {
	for gopSpread, maxBytes := range map[int]int{1: 22_000, 48: 34_000} {
		manifest := newFilmManifest(3*time.Hour, gopSpread)
		manifest.Original.Tracks = append(manifest.Original.Tracks, TrackInfo{Track: NewTrack(KindAudio, 1).ToCopied()})
		for _, format := range []int{jsonManifestFormat, manifestFormat} {
			encoded := encodeInFormat(t, manifest, format)
			decoded, err := DecodeManifest(encoded)
			require.NoError(t, err)
			clear(encoded)
			require.Equal(t, manifest, decoded)
			require.Same(t, decoded.Original.Tracks[0].Starts, decoded.Original.Tracks[1].Starts)
			require.Less(t, decoded.EstimateBytes(), maxBytes)
		}
		require.Less(t, len(encodeInFormat(t, manifest, manifestFormat)), maxBytes)
	}
}

func TestManifestOfAnEarlierReleaseOpens(t *testing.T) {
	manifest, err := DecodeManifest([]byte(`{"format":1,"probe_revision":4,"duration_ns":5000000000,"tracks":[{"track":256}],` +
		`"source_costs":"AAEAAgAD","original":{"tracks":[{"track":384,"start_intervals_us":[0,2002000,2085417]}]},` +
		`"page_bundles":[2147483649],"encoder_data":{"Format":2}}`))
	require.NoError(t, err)
	require.Equal(t, &Manifest{
		Duration: 5 * time.Second, Tracks: []TrackInfo{{Track: Track360p}}, SourceCosts: SourceCosts{0, 1, 0, 2, 0, 3},
		Original: Original{Tracks: []TrackInfo{
			{Track: TrackOriginal, Starts: NewStartTimes(0, 2002*time.Millisecond, 4087417*time.Microsecond)},
		}},
		PageBundles: []uint32{FirstBundleIndex | 1}, EncoderData: []byte(`{"Format":2}`),
	}, manifest)
}

func TestParsedPartOfAManifestDoesNotGrowWithItsDuration(t *testing.T) {
	countParsedBytes := func(duration time.Duration) int {
		return bytes.IndexByte(encodeInFormat(t, newFilmManifest(duration, 48), manifestFormat), '\n')
	}
	require.InDelta(t, countParsedBytes(30*time.Minute), countParsedBytes(24*time.Hour), 16)
}

func TestTruncatedManifestIsRefused(t *testing.T) {
	encoded := encodeInFormat(t, newFilmManifest(5*time.Minute, 48), manifestFormat)
	for length := bytes.IndexByte(encoded, '\n') - 1; length < len(encoded); length++ {
		_, err := DecodeManifest(encoded[:length])
		require.Error(t, err, "length %d", length)
	}
}

func BenchmarkDecodeManifest(b *testing.B) {
	for _, format := range []int{jsonManifestFormat, manifestFormat} {
		for _, duration := range []time.Duration{30 * time.Minute, 3 * time.Hour} {
			for _, gopSpread := range []int{1, 48} {
				b.Run(fmt.Sprintf("format=%d/%s/spread=%d", format, duration, gopSpread), func(b *testing.B) {
					encoded := encodeInFormat(b, newFilmManifest(duration, gopSpread), format)
					var manifest *Manifest
					for b.Loop() {
						manifest, _ = DecodeManifest(encoded)
					}
					b.ReportMetric(float64(len(encoded)), "stored-B")
					b.ReportMetric(float64(manifest.EstimateBytes()), "retained-B")
				})
			}
		}
	}
}
