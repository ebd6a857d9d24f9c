package gateway

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/core/readtrace"
)

// maxRequestIDBytes is the part of a client's ID that is echoed and logged.
const maxRequestIDBytes = 128

// readOutcome is the readtrace.Source of a read, or outcomeNone.
type readOutcome uint8

const (
	outcomeNone  = readOutcome(readtrace.SourceCount) // The read has failed.
	outcomeCount = outcomeNone + 1
)

func (outcome readOutcome) String() string {
	if outcome == outcomeNone {
		return "none"
	}
	return readtrace.Source(outcome).String()
}

// tracedContext carries a read's trace to the Backend, in one allocation.
type tracedContext struct {
	context.Context
	trace readtrace.Trace
}

func (traced *tracedContext) Value(key any) any {
	if _, isTrace := key.(readtrace.ContextKey); isTrace {
		return &traced.trace
	}
	return traced.Context.Value(key)
}

// readTiming is where the time of one read went. Its times count from the request's arrival.
type readTiming struct {
	traced        *tracedContext // nil until the read needs more than the cache.
	headerLatency time.Duration
	// The sum and the maximum of the waits for the header and for later chunks. The rest of the time is the client's.
	totalWait, longestWait time.Duration
	err                    error // Of the latest wait.
}

func (timing *readTiming) addWait(duration time.Duration, err error) {
	timing.totalWait += duration
	timing.longestWait = max(timing.longestWait, duration)
	timing.err = err
}

// startTrace returns ctx with the read's trace. A read passes the same ctx in every call, or one that derives from the result.
func (read *videoRead) startTrace(ctx context.Context) context.Context {
	if read.timing.traced == nil {
		read.timing.traced = &tracedContext{Context: ctx}
		if read.request.InterimDelay > 0 {
			read.writer.ScheduleInterim()
		}
	} else if readtrace.GetTrace(ctx) != nil {
		return ctx // It derives from the traced context, and may have a deadline.
	}
	return read.timing.traced
}

func (read *videoRead) getElapsedTime() time.Duration {
	return read.request.QueueTime + time.Since(read.request.ReceivedAt)
}

// endHeaderWait records that the status is known, and err if that is an error.
func (read *videoRead) endHeaderWait(err error) {
	read.timing.headerLatency = read.getElapsedTime()
	read.timing.addWait(read.timing.headerLatency, err)
}

func (read *videoRead) getOutcome() readOutcome {
	switch {
	case read.timing.err != nil:
		return outcomeNone
	case read.timing.traced == nil:
		return readOutcome(readtrace.SourceCache)
	case read.hasMissed:
		return readOutcome(max(read.timing.traced.trace.Source, readtrace.SourceReplica))
	}
	return readOutcome(read.timing.traced.trace.Source)
}

// buildTrace returns the phases of the waits so far. What the Backend has not explained was a wait for its peers.
func (read *videoRead) buildTrace() (trace readtrace.Trace) {
	if read.timing.traced != nil {
		trace = read.timing.traced.trace
	}
	trace.AddDuration(readtrace.PhaseQueue, read.request.QueueTime)
	if read.timing.traced != nil || read.timing.longestWait >= slowReadThreshold {
		trace.AddDuration(readtrace.PhasePeer, read.timing.totalWait-trace.GetTotal())
	}
	return trace
}

func (read *videoRead) hasRequestID() bool {
	return read.request.RequestID != "" || read.request.TraceParent != ""
}

// appendRequestID appends the start of the client's ID. It percent-encodes every byte that could end a header field,
// a quoted string or markup.
func (read *videoRead) appendRequestID(text []byte) []byte {
	id := cmp.Or(read.request.RequestID, read.request.TraceParent)
	for index := range min(len(id), maxRequestIDBytes) {
		switch character := id[index]; {
		case character <= ' ', character > '~', character == '"', character == '\\', character == '<', character == '>':
			text = fmt.Appendf(text, "%%%02X", character)
		default:
			text = append(text, character)
		}
	}
	return text
}

// writeTraceFields answers a request that has an ID with its echo and with Server-Timing.
func (read *videoRead) writeTraceFields() {
	if !read.hasRequestID() {
		return
	}
	scratch := make([]byte, 0, 256)
	read.writer.WriteFieldBytes("X-Request-Id", read.appendRequestID(scratch))
	text := append(append(scratch, "source;desc="...), read.getOutcome().String()...)
	for index, duration := range read.buildTrace().Durations {
		if phase := readtrace.Phase(index); duration > 0 || phase == readtrace.PhaseQueue {
			text = appendTimingMetric(text, phase.String(), duration)
		}
	}
	read.writer.WriteFieldBytes("Server-Timing", appendTimingMetric(text, "total", read.getElapsedTime()))
	read.writer.WriteField("Timing-Allow-Origin", "*")
	read.writer.WriteField("Access-Control-Expose-Headers", "Server-Timing, X-Request-Id")
}

func appendTimingMetric(text []byte, name string, duration time.Duration) []byte {
	text = append(append(append(text, ", "...), name...), ";dur="...)
	return strconv.AppendFloat(text, duration.Seconds()*1000, 'f', 3, 64)
}
