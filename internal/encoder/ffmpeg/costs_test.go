package ffmpeg

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

func TestPacketIndexGivesEachSegmentItsPreroll(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{"ts", "mxf"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			data := generateFile(t, extension, "-f lavfi -i testsrc2=s=96x64:r=25:d=12 -c:v mpeg2video -g 125 -sc_threshold 1000000000")
			costs := newTestTitle(t, data).indexSource(t).Manifest.SourceCosts
			require.EqualValues(t, 6, costs.Len())
			for index := range costs.Len() {
				require.Equal(t, segment.GetStart(index)%(5*time.Second), costs.Get(index).Preroll, "segment %d", index)
				require.InEpsilon(t, len(data)/6, costs.Get(index).Bytes, 0.3, "segment %d", index)
			}
		})
	}
}

// The expected values are the CPU times of journal/film-archive.md, over that of the first row.
func TestWorkModelPredictsTheMeasuredFilms(t *testing.T) {
	t.Parallel()
	var referenceWork float64
	for _, film := range []struct {
		codec, pixelFormat, transfer string
		height, frameRate, megabits  int64
		isInterlaced                 bool
		expectedRatio                float64
	}{
		{"h264", "yuvj420p", "", 1080, 30, 5, false, 1},
		{"h264", "yuvj420p", "", 1080, 24, 25, false, 1.29},
		{"hevc", "yuv420p10le", "", 1080, 24, 6, false, 1.15},
		{"hevc", "yuv420p10le", "smpte2084", 2160, 24, 40, false, 4.62},
		{"mpeg2video", "yuv420p", "", 1080, 25, 18, true, 0.85},
		{"mpeg2video", "yuv422p", "", 1080, 25, 50, true, 1.05},
		{"prores", "yuv422p10le", "", 1080, 25, 95, false, 0.98},
		{"vp9", "yuv420p", "", 1080, 30, 3, false, 0.82},
		{"av1", "yuv420p", "", 1080, 30, 3, false, 0.82},
	} {
		rate := segment.FrameRate{Frames: film.frameRate, Seconds: 1}
		video := &media.Video{
			Stream: media.Stream{Codec: film.codec}, Width: int(film.height) * 16 / 9, Height: int(film.height), FrameRate: rate,
			PixelFormat: film.pixelFormat, ColorTransfer: film.transfer, MayBeInterlaced: film.isInterlaced,
		}
		costs := segment.SourceCosts{}.Append(segment.SourceCost{Bytes: film.megabits * segment.TypicalSourceBytes / 5})
		model := segment.WorkModel{Factors: transcode.EstimateCostFactors(video), Costs: costs, MeanBytes: costs.ComputeMeanBytes()}
		work := model.ComputeSegmentWork(segment.Track720p, 0)
		referenceWork = cmp.Or(referenceWork, work)
		require.InEpsilon(t, film.expectedRatio, work/referenceWork, 0.2, "%+v", film)
		t.Logf("%+v: %.2f", film, work/referenceWork)
	}
}
