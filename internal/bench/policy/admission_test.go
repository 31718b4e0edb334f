package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
)

func createSession(viewerIndex int, startSeconds, endSeconds float64, titleNumber int, positionSeconds float64) []trace.Line {
	viewerID := float64(viewerIndex)
	return []trace.Line{
		{AtSeconds: &startSeconds, Viewer: &viewerID, Title: fake.FormatTitleID(titleNumber), PositionSeconds: &positionSeconds},
		{AtSeconds: &endSeconds, Viewer: &viewerID, End: trace.EndClose},
	}
}

func buildTrace(t *testing.T, lines []trace.Line) *trace.Trace {
	trace.SortLines(lines)
	built, err := trace.Build(lines)
	require.NoError(t, err)
	return built
}
