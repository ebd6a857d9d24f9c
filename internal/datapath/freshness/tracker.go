package freshness

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// ErrPullsRefused reports a node whose calls no other region admits.
var ErrPullsRefused = errors.New("the other regions refuse this node, because they do not find it at its address " +
	"in the cluster map, so writes fail through it, and reads may")

// Tracker is a State that is safe for concurrent use. Its methods are those of State.
type Tracker struct {
	// Copies of the state's values, for the paths that take no lock.
	generation, minServedGeneration atomic.Uint32
	_                               [56]byte // Keeps the writes of mutex out of the cache line that every hit reads.

	mutex sync.RWMutex
	state *State
}

// NewTracker returns the Tracker of a process that starts now.
func NewTracker() *Tracker {
	tracker := &Tracker{state: NewState(time.Now())}
	tracker.UpdateState(func(*State) {})
	return tracker
}

// UpdateState runs update under the lock.
func (tracker *Tracker) UpdateState(update func(state *State)) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	update(tracker.state)
	tracker.minServedGeneration.Store(uint32(tracker.state.GetMinServedGeneration()))
	tracker.generation.Store(uint32(tracker.state.GetGeneration()))
}

// GetGeneration must be called before the work begins whose result gets that generation.
func (tracker *Tracker) GetGeneration() cache.Generation {
	return cache.Generation(tracker.generation.Load())
}

// NeedsEvidence reports whether a read of data of generation depends on PermitsRead. It is all that a cache hit costs:
// one atomic load and one comparison.
func (tracker *Tracker) NeedsEvidence(generation cache.Generation) bool {
	return uint32(generation) < tracker.minServedGeneration.Load()
}

// PermitsRead is State.PermitsRead.
func (tracker *Tracker) PermitsRead(id videoid.ID, generation cache.Generation, arrivedAt time.Time) bool {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.PermitsRead(id, generation, arrivedAt)
}

// IsHidden is State.IsHidden. No cache hit calls it, because the cache has at most stale data of a hidden video.
func (tracker *Tracker) IsHidden(id videoid.ID) bool {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.IsHidden(id)
}

// CheckRefusal is State.CheckRefusal.
func (tracker *Tracker) CheckRefusal(id videoid.ID, arrivedAt time.Time) error {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.CheckRefusal(id, arrivedAt)
}

// ApplyEvidence is State.ApplyEvidence.
func (tracker *Tracker) ApplyEvidence(id videoid.ID, generation cache.Generation) cache.Generation {
	if generation == tracker.GetGeneration() {
		return generation
	}
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.ApplyEvidence(id, generation)
}

// GetRecordGeneration is State.GetRecordGeneration.
func (tracker *Tracker) GetRecordGeneration(group uint32) cache.Generation {
	if tracker.GetGeneration() == FirstGeneration {
		return FirstGeneration
	}
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.GetRecordGeneration(group)
}

// AreRecordsCurrent reports whether a group has had a tombstone round since the latest gap, if there was one.
func (tracker *Tracker) AreRecordsCurrent(group uint32) bool {
	return tracker.GetRecordGeneration(group) == tracker.GetGeneration()
}

// IsBehind is State.IsBehind.
func (tracker *Tracker) IsBehind() bool {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.IsBehind(time.Now())
}

// IsIsolated is State.IsIsolated.
func (tracker *Tracker) IsIsolated() bool {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	return tracker.state.IsIsolated()
}

// CheckAdmission returns ErrPullsRefused while State.IsRefused.
func (tracker *Tracker) CheckAdmission() error {
	tracker.mutex.RLock()
	defer tracker.mutex.RUnlock()
	if tracker.state.IsRefused() {
		return ErrPullsRefused
	}
	return nil
}

// GetReceivedGeneration returns the generation of the data in the response to a request that was sent in sentGeneration.
func GetReceivedGeneration(freshness wire.Freshness, sentGeneration cache.Generation) cache.Generation {
	if freshness == wire.FreshnessCurrent || freshness == wire.FreshnessVisible {
		return sentGeneration
	}
	return cache.StaleGeneration
}
