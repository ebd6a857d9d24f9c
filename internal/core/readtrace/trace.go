// Package readtrace records where the time of a read went. It reads no clock: callers pass a monotonic time, which
// must have the same origin in all calls on one Trace.
package readtrace

import "time"

// Phase is what a read waits for. The values are on the wire, so only append.
type Phase uint8

// The phases of a read.
const (
	PhaseQueue     Phase = iota // For a core, before the request is handled.
	PhaseAdmission              // For the admission controller's grant.
	PhaseLookup                 // For the lookup of deletions.
	PhasePeer                   // For other nodes and the network, as far as no nested Trace explains it.
	PhaseDisk
	PhaseDecode // Includes verification.
	PhaseSend   // For the client to take the bytes.
	PhaseCount
)

// String returns the phase's name in Server-Timing and in logs.
func (phase Phase) String() string {
	return [PhaseCount]string{"queue", "admission", "lookup", "peer", "disk", "decode", "send"}[phase]
}

// Source is where the bytes of a read came from, in order of cost. The values are on the wire, so only append.
type Source uint8

// The sources of a read.
const (
	SourceCache Source = iota // The gateway's own memory.
	SourceReplica
	SourceRebuild
	SourceCount
)

// String returns the source's name in Server-Timing, metrics and logs.
func (source Source) String() string {
	return [SourceCount]string{"cache", "replica", "rebuild"}[min(source, SourceRebuild)]
}

// Trace is a value in every read and flight. Its phases add up to the time from the first EnterPhase to EndPhase.
// The zero value is ready, and a nil Trace ignores every call. Only the exported fields are sent to peers.
type Trace struct {
	Durations [PhaseCount]time.Duration
	// SlowestNode is a clustermap.NodeIndex. It is valid only if SlowestLatency is positive.
	SlowestNode    int32
	SlowestLatency time.Duration
	Source         Source

	phase     Phase
	isInPhase bool
	enteredAt time.Duration
}

// EnterPhase ends the current phase, if there is one, and starts phase at now.
func (trace *Trace) EnterPhase(phase Phase, now time.Duration) {
	if trace == nil {
		return
	}
	trace.EndPhase(now)
	trace.phase, trace.isInPhase, trace.enteredAt = phase, true, now
}

// EndPhase adds the current phase, if there is one, to Durations.
func (trace *Trace) EndPhase(now time.Duration) {
	if trace == nil || !trace.isInPhase {
		return
	}
	trace.AddDuration(trace.phase, now-trace.enteredAt)
	trace.isInPhase = false
}

// AddDuration adds a wait that was measured elsewhere, such as the queue time. A negative duration counts as 0.
func (trace *Trace) AddDuration(phase Phase, duration time.Duration) {
	if trace != nil {
		trace.Durations[phase] += max(duration, 0)
	}
}

// RecordReply records that a call to node took latency. Pass calls that failed or were canceled too.
func (trace *Trace) RecordReply(node int32, latency time.Duration) {
	if trace != nil && latency > trace.SlowestLatency {
		trace.SlowestNode, trace.SlowestLatency = node, latency
	}
}

// RecordSource records that some bytes came from source. A Trace keeps its most expensive source.
func (trace *Trace) RecordSource(source Source) {
	if trace != nil {
		trace.Source = min(max(trace.Source, source), SourceRebuild)
	}
}

// AddNested moves the phases of a flight or of a peer out of PhasePeer, as far as that covers them, and takes over
// its source and its slowest node. End the wait with EndPhase or EnterPhase first.
//
// A peer's latency includes that of its own calls, so the node that nested names replaces the peer if it accounts for
// at least half of the peer's latency.
func (trace *Trace) AddNested(nested *Trace) {
	if trace == nil || nested == nil {
		return
	}
	for phase, duration := range nested.Durations {
		moved := min(max(duration, 0), trace.Durations[PhasePeer])
		trace.Durations[PhasePeer] -= moved
		trace.Durations[phase] += moved
	}
	trace.RecordSource(nested.Source)
	if nested.SlowestLatency > 0 && nested.SlowestLatency >= trace.SlowestLatency/2 {
		trace.SlowestNode, trace.SlowestLatency = nested.SlowestNode, nested.SlowestLatency
	}
}

// GetTotal returns the sum of the ended phases.
func (trace *Trace) GetTotal() (total time.Duration) {
	if trace == nil {
		return 0
	}
	for _, duration := range trace.Durations {
		total += duration
	}
	return total
}
