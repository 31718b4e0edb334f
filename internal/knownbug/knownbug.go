// Package knownbug marks the test of an open bug as expected to fail. docs/known-issues.md lists these tests.
//
// A test checks its set-up as usual, so that a failed set-up fails it, and passes only the symptom of its bug to this package.
package knownbug

import (
	"cmp"
	"fmt"
)

// Test is the part of *testing.T that reports a result.
type Test interface {
	Helper()
	Skipf(format string, arguments ...any)
	Fatal(arguments ...any)
	Log(arguments ...any)
}

// Expect ends the test of a deterministic bug. It skips the test if symptom is not nil, and fails it otherwise.
func Expect(t Test, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatal("the known bug did not show: make this a regression test, and delete its row from docs/known-issues.md")
		return
	}
	Report(t, symptom)
}

// ExpectExcess is Expect for a quantity that exceeds its promised value. It fails the test above upperBound,
// which is the figure at which the bug is known, so that it cannot become worse unnoticed.
func ExpectExcess[Value cmp.Ordered](t Test, quantity string, measured, promised, upperBound Value) {
	t.Helper()
	if measured > promised {
		ReportExcess(t, quantity, measured, promised, upperBound)
	} else {
		Expect(t, nil)
	}
}

// ReportExcess is ExpectExcess for a bug so rare that an unrelated change can hide it.
func ReportExcess[Value cmp.Ordered](t Test, quantity string, measured, promised, upperBound Value) {
	t.Helper()
	switch {
	case measured > upperBound:
		t.Fatal(fmt.Sprintf("the known bug has become worse: %s is %v, expected at most %v", quantity, measured, upperBound))
	case measured > promised:
		Report(t, fmt.Errorf("%s is %v, expected at most %v", quantity, measured, promised))
	default:
		Report(t, nil)
	}
}

// Report ends the test of a bug that depends on timing. It skips the test if symptom is not nil, and passes it otherwise.
func Report(t Test, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Log("the known bug did not show in this run")
		return
	}
	t.Skipf("expected failure: %v", symptom)
}
