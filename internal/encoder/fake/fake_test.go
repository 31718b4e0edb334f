package fake

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/segment"
)

func encodeSegment(ctx context.Context, settings profile.Settings, suspension *encoder.Suspension) (body []byte, err error) {
	job := encoder.Job{
		Title: segment.TitleRef{ID: "synthetic-7"}, Track: segment.Track720p,
		Segments: segment.Range{Start: 5, End: 6}, Suspension: suspension,
	}
	err = Encoder{Settings: settings}.Encode(ctx, job, func(_ uint32, data []byte) error {
		body = data
		return nil
	})
	return body, err
}

func TestEncodeConsumesItsCostInThreadTime(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	settings := profile.Settings{FakeCost: 30 * time.Millisecond}
	start, _ := readThreadCPUTime()
	body, err := encodeSegment(t.Context(), settings, nil)
	end, _ := readThreadCPUTime()
	require.NoError(t, err)
	require.GreaterOrEqual(t, end-start, ComputeCost(settings, 7, segment.Track720p, 5))
	require.Len(t, body, 750_000)
	header, err := ParseHeader(body)
	require.NoError(t, err)
	require.Equal(t, Header{"synthetic-7", "720p", 5, 10, 2, header.Attempt}, header)
}

func TestEncodesDifferUnlessDeterministic(t *testing.T) {
	for _, isDeterministic := range []bool{false, true} {
		settings := profile.Settings{FakeSegmentBytes: 4096, FakeDeterministic: isDeterministic}
		first, _ := encodeSegment(t.Context(), settings, nil)
		second, _ := encodeSegment(t.Context(), settings, nil)
		require.Len(t, first, 4096)
		require.Equal(t, isDeterministic, string(first[2048:]) == string(second[2048:]))
	}
}

func TestSuspendedEncodeEndsOnlyAfterResuming(t *testing.T) {
	settings := profile.Settings{FakeCost: 10 * time.Millisecond, FakeSegmentBytes: 4096}
	var suspension encoder.Suspension
	suspension.SetSuspended(true)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := encodeSegment(ctx, settings, &suspension)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	time.AfterFunc(20*time.Millisecond, func() { suspension.SetSuspended(false) })
	_, err = encodeSegment(t.Context(), settings, &suspension)
	require.NoError(t, err)
}

func TestCostDistribution(t *testing.T) {
	const sampleCount = 40_000
	var quartileCounts [4]int
	slowCount := 0
	for sample := range sampleCount {
		cost := ComputeCost(profile.Settings{FakeCost: time.Second}, sample/200, segment.Track720p, uint32(sample%200))
		quartileCounts[(cost-800*time.Millisecond)/(100*time.Millisecond)]++
		if ComputeCost(profile.Settings{FakeCost: time.Second, FakeSlowRatio: 0.1}, sample, segment.Track720p, 0) >= 2*time.Second {
			slowCount++
		}
	}
	for _, count := range quartileCounts {
		require.InEpsilon(t, sampleCount/4, count, 0.05)
	}
	require.InEpsilon(t, sampleCount/10, slowCount, 0.05)
}

func TestCatalog(t *testing.T) {
	names, cursor, err := Catalog{}.List(t.Context(), "synthetic-2999996", 2)
	require.NoError(t, err)
	require.Equal(t, []string{"synthetic-2999997", "synthetic-2999998"}, names)
	names, cursor, err = Catalog{}.List(t.Context(), cursor, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"synthetic-2999999"}, names)
	require.Empty(t, cursor)
	require.Equal(t, 9119*time.Second, ComputeTitleDuration(1))
	for _, name := range []string{"synthetic-3000000", "synthetic-07", "synthetic--1", "7"} {
		_, err := Catalog{}.GetRevision(t.Context(), name)
		require.Equal(t, problem.TitleNotFound, problem.GetCode(err), name)
	}
}
