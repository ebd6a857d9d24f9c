package wire

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/readtrace"
)

func TestTraceSurvivesEncodingAndALaterPhase(t *testing.T) {
	expected := readtrace.Trace{SlowestNode: 7, SlowestLatency: 90, Source: readtrace.SourceRebuild}
	expected.Durations[readtrace.PhaseQueue] = 3
	expected.Durations[readtrace.PhaseCount-1] = 1 << 40
	encoded := appendTrace(nil, &expected)
	withLaterPhase := append(append([]byte{encoded[0] + 1}, encoded[1:]...), 5)
	for _, input := range [][]byte{encoded, withLaterPhase} {
		var actual encodedTrace
		rest, err := actual.UnmarshalMsg(input)
		if err != nil || len(rest) > 0 || readtrace.Trace(actual) != expected {
			t.Errorf("input=%x: actual=%+v rest=%x err=%v", input, actual, rest, err)
		}
		if _, err := actual.UnmarshalMsg(input[:len(input)-1]); err == nil {
			t.Errorf("input=%x was accepted without its last byte", input)
		}
	}
}
