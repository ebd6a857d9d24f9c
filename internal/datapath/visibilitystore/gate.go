package visibilitystore

import (
	"sync"
	"time"
)

// lostVoteDelay exceeds requestTimeout, so after it no phase counts a vote that was given before it.
const lostVoteDelay = requestTimeout + time.Second

// voteGate keeps a candidate that may have lost a vote from voting again, until it has pulled the outcome of every phase that
// may have counted that vote. The group's version can be unchanged by such a loss, so nothing else stops those phases.
type voteGate struct {
	mutex sync.Mutex
	// opensAt is the earliest start of a round that opens a group. It is zero if no vote can be lost.
	opensAt     time.Time
	openGroups  map[uint32]bool
	awaitsRound bool
}

// HandleLostVotes must be called when this node learns that votes in its name may be missing from its records.
func (store *Store) HandleLostVotes() {
	gate := &store.gate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.opensAt, gate.openGroups, gate.awaitsRound = time.Now().Add(lostVoteDelay), map[uint32]bool{}, true
}

// RecordRound takes the groups whose records a round that began at startedAt has pulled from a read quorum of other nodes.
func (store *Store) RecordRound(startedAt time.Time, groups []uint32) {
	gate := &store.gate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.opensAt.IsZero() || startedAt.Before(gate.opensAt) { // Guard: PullAfterLossAwaitsTimeout.
		return
	}
	gate.awaitsRound = false
	for _, group := range groups {
		gate.openGroups[group] = true
	}
}

// AwaitsRound reports whether no round has ended that could let this node vote again.
func (store *Store) AwaitsRound() bool {
	store.gate.mutex.Lock()
	defer store.gate.mutex.Unlock()
	return store.gate.awaitsRound
}

// isGateOpen reports whether no lost vote keeps this node from voting in group. It requests the round that would open the group.
func (store *Store) isGateOpen(group uint32) bool {
	gate := &store.gate
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.opensAt.IsZero() || gate.openGroups[group] {
		return true
	}
	if !time.Now().Before(gate.opensAt) {
		store.RequestSync()
	}
	return false
}
