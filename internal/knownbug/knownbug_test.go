package knownbug_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
)

type resultRecorder struct{ result string }

func (*resultRecorder) Helper()                {}
func (r *resultRecorder) Skipf(string, ...any) { r.result = "skipped" }
func (r *resultRecorder) Fatal(...any)         { r.result = "failed" }
func (r *resultRecorder) Log(...any)           { r.result = "passed" }

func TestOnlyADeterministicBugThatDoesNotShowFailsItsTest(t *testing.T) {
	symptom := errors.New("wrong frames")
	for index, test := range []struct {
		endTest  func(knownbug.Test, error)
		symptom  error
		expected string
	}{
		{knownbug.Expect, symptom, "skipped"},
		{knownbug.Expect, nil, "failed"},
		{knownbug.Report, symptom, "skipped"},
		{knownbug.Report, nil, "passed"},
	} {
		var recorder resultRecorder
		test.endTest(&recorder, test.symptom)
		require.Equal(t, test.expected, recorder.result, "case %d", index)
	}
}

func TestAnExcessIsExpectedOnlyUpToItsUpperBound(t *testing.T) {
	for lateCount, expected := range []string{"failed", "skipped", "skipped", "failed"} {
		var recorder resultRecorder
		knownbug.ExpectExcess(&recorder, "the late count", lateCount, 0, 2)
		require.Equal(t, expected, recorder.result, "late count %d", lateCount)
	}
}
