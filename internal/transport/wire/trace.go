package wire

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/readtrace"
)

// encodedTrace is an array of integers: Source, SlowestNode, SlowestLatency, and then Durations. A receiver ignores
// the phases that it does not know.
type encodedTrace readtrace.Trace

const (
	firstPhaseIndex   = 3
	traceElementCount = firstPhaseIndex + int(readtrace.PhaseCount)
)

func appendTrace(encoded []byte, trace *readtrace.Trace) []byte {
	if trace == nil {
		return msgp.AppendNil(encoded)
	}
	encoded = msgp.AppendArrayHeader(encoded, uint32(traceElementCount))
	encoded = msgp.AppendInt(encoded, int(trace.Source))
	encoded = msgp.AppendInt32(encoded, trace.SlowestNode)
	encoded = msgp.AppendDuration(encoded, trace.SlowestLatency)
	for _, duration := range trace.Durations {
		encoded = msgp.AppendDuration(encoded, duration)
	}
	return encoded
}

// MarshalMsg implements msgp.Marshaler.
func (trace *encodedTrace) MarshalMsg(encoded []byte) ([]byte, error) {
	return appendTrace(encoded, (*readtrace.Trace)(trace)), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (trace *encodedTrace) UnmarshalMsg(encoded []byte) ([]byte, error) {
	var elements [traceElementCount]int64
	elementCount, encoded, err := msgp.ReadArrayHeaderBytes(encoded)
	for index := 0; err == nil && index < int(elementCount); index++ {
		var element int64
		element, encoded, err = msgp.ReadInt64Bytes(encoded)
		if index < len(elements) {
			elements[index] = element
		}
	}
	*trace = encodedTrace{
		Source: readtrace.Source(elements[0]), SlowestNode: int32(elements[1]), SlowestLatency: time.Duration(elements[2]),
	}
	for phase, nanoseconds := range elements[firstPhaseIndex:] {
		trace.Durations[phase] = time.Duration(nanoseconds)
	}
	return encoded, err
}

// Msgsize implements msgp.Sizer.
func (*encodedTrace) Msgsize() int { return msgp.ArrayHeaderSize + traceElementCount*msgp.Int64Size }
