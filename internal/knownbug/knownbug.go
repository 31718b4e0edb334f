// Package knownbug marks the test of an open bug as expected to fail. docs/known-issues.md lists these tests.
//
// A test checks its set-up as usual, so that a failed set-up fails it, and passes only the symptom of its bug to this package.
package knownbug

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

// Report ends the test of a bug that depends on timing. It skips the test if symptom is not nil, and passes it otherwise.
func Report(t Test, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Log("the known bug did not show in this run")
		return
	}
	t.Skipf("expected failure: %v", symptom)
}
