// Package fake is the encoder for load tests. It serves synthetic titles, burns
// as much CPU as a real encode would, and writes segments that identify themselves.
package fake

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// Encoder implements encoder.Encoder for the titles of Catalog.
type Encoder struct {
	Settings encoder.Settings
}

// Probe implements encoder.Encoder.
func (Encoder) Probe(_ context.Context, title segment.TitleRef, _ source.File) (encoder.Probe, error) {
	manifest, err := Catalog{}.Describe(title.ID)
	return encoder.Probe{Manifest: manifest}, err
}

// Encode implements encoder.Encoder. It uses one thread whatever job.Threads is.
func (e Encoder) Encode(ctx context.Context, job encoder.Job, emit func(index uint32, data []byte) error) error {
	number, err := ParseTitleID(job.Title.ID)
	if err != nil {
		return err
	}
	for index := job.Segments.Start; index < job.Segments.End; index++ {
		var body []byte
		err := consumeCPU(ctx, ComputeCost(e.Settings, number, job.Track, index), job.Suspension, func() (err error) {
			body, err = e.buildSegment(number, job.Track, index)
			return err
		})
		if err != nil {
			return fmt.Errorf("encode segment %d of %s: %w", index, job.Title.ID, err)
		}
		if err := emit(index, body); err != nil {
			return err
		}
	}
	return nil
}

// Close implements encoder.Encoder.
func (Encoder) Close() error { return nil }

func (e Encoder) buildSegment(number int, track segment.Track, index uint32) ([]byte, error) {
	header := NewHeader(number, track, index, 0)
	if !e.Settings.FakeDeterministic {
		header.Attempt = rand.Uint64N(1 << 53)
	}
	size := e.Settings.FakeSegmentBytes
	if size == 0 {
		size = int(float64(segment.Renditions[track.Ordinal()].BitsPerSecond) * header.DurationSeconds / 8)
	}
	return BuildBody(header, size)
}
