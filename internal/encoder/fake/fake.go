// Package fake is the encoder for load tests. It serves synthetic titles, burns
// as much CPU as a real encode would, and writes segments that identify themselves.
package fake

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// Encoder implements encoder.Encoder for the titles of Catalog.
type Encoder struct {
	Settings profile.Settings
}

// Probe implements encoder.Encoder.
func (e Encoder) Probe(_ context.Context, title segment.TitleRef, _ source.File) (encoder.Probe, error) {
	manifest, err := Catalog{GOPs: e.Settings.FakeGOPs}.Describe(title.ID)
	return encoder.Probe{Manifest: manifest}, err
}

// Encode implements encoder.Encoder. It uses one thread whatever job.Threads is.
func (e Encoder) Encode(ctx context.Context, job encoder.Job, emit func(index uint32, data []byte) error) error {
	number, err := ParseTitleID(job.Title.ID)
	if err != nil {
		return err
	}
	for isContinuation := false; !job.Segments.IsEmpty(); isContinuation = true {
		var body []byte
		index := job.Segments.Start
		step := Step{Track: job.Track, Index: index, Part: job.Part, IsContinuation: isContinuation}
		err := consumeCPU(ctx, ComputeStepCost(e.Settings, number, step), job.Suspension, func() (err error) {
			body, err = e.buildSegment(number, job.Track, index, job.Part)
			return err
		})
		if err != nil {
			return fmt.Errorf("encode segment %d of %s: %w", index, job.Title.ID, err)
		}
		if err := emit(index, body); err != nil {
			return err
		}
		job.Advance()
	}
	return nil
}

// JoinParts implements encoder.Encoder. Like a real joined segment, the result depends on the attempt of every part.
func (e Encoder) JoinParts(job encoder.Job, parts [][]byte) ([]byte, error) {
	number, err := ParseTitleID(job.Title.ID)
	if err != nil {
		return nil, err
	}
	joined := NewHeader(number, job.Track, job.Segments.Start, 0)
	var end uint8
	for partIndex, part := range parts {
		header, err := ParseHeader(part)
		if err != nil {
			return nil, err
		}
		if part[len(part)-2] != end || header != NewHeader(number, job.Track, joined.Index, header.Attempt) {
			return nil, fmt.Errorf("part %d does not continue segment %d at unit %d", partIndex, joined.Index, end)
		}
		end, joined.Attempt = part[len(part)-1], joined.Attempt^header.Attempt
	}
	if end != segment.PartUnits {
		return nil, fmt.Errorf("the parts of segment %d end at unit %d, expected %d", joined.Index, end, segment.PartUnits)
	}
	return BuildBody(joined, e.computeSize(job.Track, joined))
}

// Remux implements encoder.Encoder.
func (e Encoder) Remux(_ context.Context, job encoder.Job) ([]byte, error) {
	number, err := ParseTitleID(job.Title.ID)
	if err != nil {
		return nil, err
	}
	header := NewHeader(number, job.Track, job.Segments.Start, 0)
	return BuildBody(header, e.computeSize(segment.Track720p, header))
}

// Close implements encoder.Encoder.
func (Encoder) Close() error { return nil }

// buildSegment returns a segment, or a part: a shorter segment followed by the part's start and end.
func (e Encoder) buildSegment(number int, track segment.Track, index uint32, part segment.Part) ([]byte, error) {
	header := NewHeader(number, track, index, 0)
	if !e.Settings.FakeDeterministic {
		header.Attempt = rand.Uint64N(1 << 53)
	}
	if part.IsWhole() {
		return BuildBody(header, e.computeSize(track, header))
	}
	start, end := part.Select(0, int64(e.computeSize(track, header)))
	body, err := BuildBody(header, int(end-start))
	return append(body, part.Start, part.End), err
}

func (e Encoder) computeSize(track segment.Track, header Header) int {
	return cmp.Or(e.Settings.FakeSegmentBytes,
		int(float64(segment.Renditions[track.Ordinal()].BitsPerSecond)*header.DurationSeconds/8))
}
