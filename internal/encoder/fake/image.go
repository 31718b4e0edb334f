package fake

import (
	"bytes"
	"context"
	"image"
	"image/jpeg"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
)

// encodeImage emits a progress bar for the image's time, at the cost of a job's start and pre-roll.
func (e Encoder) encodeImage(ctx context.Context, number int, job encoder.Job, emit func(index uint32, data []byte) error) error {
	instant, track := segment.GetImageTime(job.Segments.Start), job.Manifest.FindTrack(job.Track)
	factor := startupFactor + prerollFactor*(instant%getKeyframeInterval(e.Settings.FakeGOPs, number)).Seconds()
	var file bytes.Buffer
	err := consumeCPU(ctx, scaleCost(e.Settings, number, job.Track, job.Segments.Start, factor), job.Suspension, func() error {
		picture := image.NewGray(image.Rect(0, 0, track.Width, track.Height))
		for offset := range picture.Pix {
			if float64(offset%track.Width)/float64(track.Width) < float64(instant)/float64(job.Manifest.Duration) {
				picture.Pix[offset] = 255
			}
		}
		return jpeg.Encode(&file, picture, nil)
	})
	if err != nil {
		return err
	}
	return emit(job.Segments.Start, file.Bytes())
}
