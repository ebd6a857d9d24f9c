package knownbug

import (
	"errors"
	"testing"
)

type recorder struct{ hasFailed bool }

func (r *recorder) Helper()               {}
func (r *recorder) Errorf(string, ...any) { r.hasFailed = true }
func (r *recorder) Logf(string, ...any)   {}

func TestOnlyAnAbsentDeterministicFailureFails(t *testing.T) {
	violation := errors.New("broken promise")
	for _, testCase := range []struct {
		name              string
		expect            func(T, error)
		violation         error
		isFailureExpected bool
	}{
		{"failure occurs", ExpectFailure, violation, false},
		{"failure is absent", ExpectFailure, nil, true},
		{"race occurs", ExpectRace, violation, false},
		{"race is absent", ExpectRace, nil, false},
	} {
		var result recorder
		testCase.expect(&result, testCase.violation)
		if result.hasFailed != testCase.isFailureExpected {
			t.Errorf("%s: hasFailed=%t, expected %t", testCase.name, result.hasFailed, testCase.isFailureExpected)
		}
	}
}
