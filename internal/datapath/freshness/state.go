// Package freshness decides whether a node may have missed the deletion of a video.
//
// Invariant: a node that may have missed a deletion serves a video only on newer evidence. That evidence is a
// lookup, in which a read quorum of the video's candidates reports no tombstone.
//
//   - A gap is a deletion log that is too short, a suspend or a gap marker. It starts a new generation, which makes
//     all data of earlier generations stale. A group's records are stale until a later tombstone round.
//   - A node is behind from a pause, an isolation, a refusal by all its sources or a gap in its log, until it has
//     its backlog and its history. Whatever it sends meanwhile is stale.
//   - A node is late once it has been behind and connected for LateDelay. Every read then needs a recent lookup.
//
// A visibility record can hide a video without deleting it (records.go). While the highest record that a node knows hides
// the video, the node has no evidence for it, and each lookup renews a refusal instead.
//
// State is the state machine, which does no I/O and reads no clock. Tracker shares one State among goroutines.
// spec/deletion checks these rules, and journal/fail-closed-lookups.md and journal/hidden-reads.md give their reasons.
package freshness

import (
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	// FirstGeneration is the generation of a process that has had no gap.
	FirstGeneration = cache.StaleGeneration + 1

	// IsolationDelay is the silence of all other regions after which lookups ask only this one. It is below
	// BehindDelay by more than the interval between pulls, so a gateway knows of its isolation before the holders of
	// its region mark their responses stale.
	IsolationDelay = 1500 * time.Millisecond
	// flapDuration is the time after an isolation in which a short silence resumes it. With the second between two
	// calls of Advance, it is below the 5 s for which a node that has reconnected may serve a deleted video.
	flapDuration = 3500 * time.Millisecond
	// BehindDelay is the longest pause or isolation that leaves a node up to date.
	BehindDelay = 3 * time.Second
	// LateDelay is how long a connected node may be behind before its reads need lookups.
	LateDelay = 2 * time.Second
	// LookupValidity is how long after its sending a lookup permits any read. It is below the deletion deadline of 5 s.
	LookupValidity = 4 * time.Second
)

// State is what one node knows about the deletions that it may have missed.
type State struct {
	generation cache.Generation
	observedAt time.Time // The latest instant at which the process is known to have run.
	isolatedAt time.Time // When the current isolation was detected, or zero.
	silentAt   time.Time // The latest instant at which the other regions had been silent for IsolationDelay.
	behindAt   time.Time // The latest instant at which the node may have missed deletions. Zero unless it is behind.
	lateAt     time.Time // When the node becomes late. Zero unless it has been behind and connected.
	refusedAt  time.Time // When a source first refused a pull since another region last answered one, or zero.
	// roundGenerations has, by group, the generation in which its latest complete tombstone round began.
	roundGenerations map[uint32]cache.Generation
	evidence         evidenceTable
	records          recordTable
}

// NewState returns the state of a process that starts at now. A start is no gap, because its cache is empty.
func NewState(now time.Time) *State {
	return &State{generation: FirstGeneration, observedAt: now, roundGenerations: map[uint32]cache.Generation{}}
}

// Advance takes the time, at least once a second and at GetLateTime. isolatedDuration is the time since any other
// region last answered if none of them answers pings, and otherwise zero.
func (state *State) Advance(now time.Time, isolatedDuration time.Duration) {
	state.detectPause(now)
	if isolatedDuration > IsolationDelay {
		state.silentAt = now
	}
	if isolatedDuration == 0 || !state.WasRecentlyIsolated(now) {
		state.isolatedAt = time.Time{}
	} else if !state.IsIsolated() {
		state.isolatedAt = now
	}
	if isolatedDuration > BehindDelay {
		state.behindAt = now
	}
	if !state.behindAt.IsZero() && !state.IsIsolated() && state.lateAt.IsZero() {
		state.lateAt = now.Add(LateDelay)
	}
	state.evidence.expireEntries(now)
	state.records.unpinned.expireEntries(now)
}

func (state *State) detectPause(now time.Time) {
	if now.Sub(state.observedAt) > BehindDelay {
		state.behindAt = now
	}
	state.observedAt = now
}

// RecordGap makes all data stale, including that of running fetches, lookups and tombstone rounds.
func (state *State) RecordGap() {
	state.generation++
	state.evidence = evidenceTable{}
}

// RecordBacklog makes the node behind, because other nodes have logged deletions that it lacks.
func (state *State) RecordBacklog(now time.Time) { state.behindAt = now }

// RecordRefusal takes a round of pulls with a refusal and no answer from another region.
func (state *State) RecordRefusal(now time.Time) {
	if state.refusedAt.IsZero() {
		state.refusedAt = now
	}
}

// RecordAdmission takes a round of pulls that another region has answered. It ends no backlog.
func (state *State) RecordAdmission() { state.refusedAt = time.Time{} }

// RecordCatchUp takes a confirmation that began at startedAt, after which the node also had its history. A slow one
// ends no backlog, because the announcements since startedAt may still be queued behind it.
func (state *State) RecordCatchUp(now, startedAt time.Time) {
	state.detectPause(now)
	if !startedAt.Before(state.behindAt) && now.Sub(startedAt) <= BehindDelay {
		state.behindAt = time.Time{}
		state.lateAt = time.Time{}
	}
}

// RecordTombstoneRound takes the groups whose tombstones a round that began in generation has pulled from a read quorum.
func (state *State) RecordTombstoneRound(generation cache.Generation, groups []uint32) {
	for _, group := range groups {
		state.roundGenerations[group] = generation
	}
}

// RecordLookup takes a lookup that found no tombstone, after the MergeRecord of its answer. It is evidence unless it was
// sent before the latest gap, or the video is hidden. The lookup may have missed a record that is not durable yet.
func (state *State) RecordLookup(id videoid.ID, evidence Evidence) (isAccepted bool) {
	if record := state.records.getEntry(id); record.hiddenErr != nil { // Guard: EvidenceOutranksHiding.
		record.lookupSentAt = evidence.SentAt
		state.records.setEntry(id, record)
		return false
	}
	if evidence.Generation != state.generation {
		return false
	}
	state.evidence.addEntry(id, evidence)
	return true
}

// RecordDeletion discards the evidence for a video, which must not outlast the deletion's entry in the log.
func (state *State) RecordDeletion(id videoid.ID) { state.evidence.removeEntry(id) }

// GetGeneration returns the generation of a fetch, a lookup or a tombstone round that begins now.
func (state *State) GetGeneration() cache.Generation { return state.generation }

// GetRecordGeneration returns the generation of this node's records of a group. It does not tell whether the node has
// synchronized the group since its start, without which it serves none of them.
func (state *State) GetRecordGeneration(group uint32) cache.Generation {
	return max(state.roundGenerations[group], FirstGeneration)
}

// IsBehind is true from the first instant after a pause, even before Advance has run.
func (state *State) IsBehind(now time.Time) bool {
	return !state.behindAt.IsZero() || now.Sub(state.observedAt) > BehindDelay
}

// IsIsolated reports whether a lookup that is sent now has ScopeRegion.
func (state *State) IsIsolated() bool { return !state.isolatedAt.IsZero() }

// WasRecentlyIsolated reports whether an isolation would begin without IsolationDelay. The region may not have caught
// up since its last one, so on a flapping link every read of a stale replica would wait that long.
func (state *State) WasRecentlyIsolated(now time.Time) bool {
	return now.Sub(state.silentAt) < flapDuration
}

// IsLate reports whether every read needs a lookup within LookupValidity.
func (state *State) IsLate() bool {
	return !state.lateAt.IsZero() && !state.observedAt.Before(state.lateAt)
}

// IsRefused reports whether the other regions refuse this node's calls, and it is late or they have done so for LateDelay.
func (state *State) IsRefused() bool {
	return !state.refusedAt.IsZero() && (state.IsLate() || state.observedAt.Sub(state.refusedAt) >= LateDelay)
}

// GetLateTime returns when the node becomes late unless it catches up, or the zero time.
func (state *State) GetLateTime() time.Time { return state.lateAt }

// GetMinServedGeneration returns the lowest generation of the data that a read may use without evidence.
func (state *State) GetMinServedGeneration() cache.Generation {
	if state.IsLate() {
		return math.MaxUint32
	}
	return state.generation
}

// ApplyEvidence returns the generation of a video's data once its lookup, if there is one, has cleared the stale mark.
func (state *State) ApplyEvidence(id videoid.ID, generation cache.Generation) cache.Generation {
	if generation != state.generation && state.evidence.getEntry(id).Scope == ScopeQuorum {
		return state.generation
	}
	return generation
}

// PermitsRead reports whether a read that arrived at arrivedAt may use data of generation without another lookup.
func (state *State) PermitsRead(id videoid.ID, generation cache.Generation, arrivedAt time.Time) bool {
	if state.IsHidden(id) {
		return false
	}
	if state.ApplyEvidence(id, generation) >= state.GetMinServedGeneration() {
		return true
	}
	evidence := state.evidence.getEntry(id)
	isFromCurrentIsolation := state.IsIsolated() && !evidence.SentAt.Before(state.isolatedAt)
	if evidence.Scope == ScopeRegion {
		return isFromCurrentIsolation
	}
	if evidence.Scope == ScopePartialRegion && !isFromCurrentIsolation {
		return false
	}
	return arrivedAt.Sub(evidence.SentAt) <= LookupValidity
}
