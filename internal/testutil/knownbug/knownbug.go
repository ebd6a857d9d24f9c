// Package knownbug marks the tests of open bugs and of inherent limits as expected failures.
//
// Such a test fails as usual if its setup breaks. It passes the result of its one check of the
// promise to this package. docs/known-issues.md names it, or docs/guarantees.md for an inherent limit.
package knownbug

// T is the part of testing.TB that this package uses.
type T interface {
	Helper()
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
}

// ExpectFailure fails the test if violation is nil, because the bug is then fixed or no longer triggered.
func ExpectFailure(t T, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("the expected failure did not occur: make this a regression test, " +
			"and remove its entry from docs/known-issues.md or docs/guarantees.md")
		return
	}
	t.Logf("expected failure: %v", violation)
}

// ExpectRace is ExpectFailure for a bug that only some runs trigger, so a nil violation passes too.
// It is for tests of real processes. A test of the simulation must arrange the race, and use ExpectFailure.
func ExpectRace(t T, violation error) {
	t.Helper()
	if violation == nil {
		t.Logf("the race did not occur in this run")
		return
	}
	ExpectFailure(t, violation)
}
