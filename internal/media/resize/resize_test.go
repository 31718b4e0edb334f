package resize

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func requireInstructions(t testing.TB) {
	if !hasInstructions {
		t.Skip("the processor lacks AVX-512")
	}
}

func newPlane(size Size) (samples []byte, getRow func(int) []byte) {
	samples = make([]byte, size.Width*size.Height)
	return samples, func(index int) []byte { return samples[index*size.Width:][:size.Width:size.Width] }
}

// filterAndTranspose is the scalar form of a vertical pass. Its result has the columns as rows.
func filterAndTranspose(samples []byte, size Size, outputHeight int, siting float64) (result []byte) {
	filters, _ := buildFilters(size.Height, outputHeight, siting)
	for column := range size.Width {
		for _, current := range filters {
			sum := weightSum / 2
			for tap, weight := range current.weights {
				sum += int(weight) * int(samples[min(max(current.start+tap, 0), size.Height-1)*size.Width+column])
			}
			result = append(result, byte(min(max(sum/weightSum, 0), 255)))
		}
	}
	return result
}

func TestVectorCodeMatchesScalarCode(t *testing.T) {
	requireInstructions(t)
	rapid.Check(t, func(t *rapid.T) {
		output := Size{rapid.IntRange(minWidth, 150).Draw(t, "width"), rapid.IntRange(1, 20).Draw(t, "height")}
		source := Size{
			rapid.IntRange(output.Width, maxRatio*output.Width).Draw(t, "source width"),
			rapid.IntRange(output.Height, maxRatio*output.Height).Draw(t, "source height"),
		}
		siting, isExtreme := rapid.SampledFrom([]float64{0.25, 0.5}).Draw(t, "siting"), rapid.Bool().Draw(t, "extreme samples")
		samples, getSourceRow := newPlane(source)
		random := rand.New(rand.NewPCG(1, 1))
		for index := range samples {
			if samples[index] = byte(random.Uint32()); isExtreme {
				samples[index] = samples[index] % 2 * 255
			}
		}
		actual, getOutputRow := newPlane(output)
		require.True(t, IsSupported(Size{2 * source.Width, 2 * source.Height}, Size{2 * output.Width, 2 * output.Height}))
		New(source, output, siting).ResizePlane(getOutputRow, getSourceRow)
		columns := filterAndTranspose(samples, source, output.Height, 0.5)
		require.Equal(t, filterAndTranspose(columns, Size{output.Height, source.Width}, output.Width, siting), actual)
	})
}

func BenchmarkResizePlane(b *testing.B) {
	requireInstructions(b)
	for _, output := range []Size{{1280, 720}, {640, 360}} {
		b.Run(fmt.Sprint(output.Height, "p"), func(b *testing.B) {
			source := Size{1920, 1080}
			_, getSourceRow := newPlane(source)
			_, getOutputRow := newPlane(output)
			for resizer := New(source, output, 0.5); b.Loop(); {
				resizer.ResizePlane(getOutputRow, getSourceRow)
			}
		})
	}
}
