// Package testsupport has the assertions that the tests of several packages share.
package testsupport

import "time"

const pollInterval = time.Millisecond

// T is the part of testing.TB that rapid.T implements too.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireSuccess ends the test unless err is nil.
func RequireSuccess(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// WaitUntil polls isSatisfied, which must be cheap, and ends the test after timeout.
func WaitUntil(t T, timeout time.Duration, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%v while waiting until %s", timeout, description)
		}
	}
}
