package reserve

import (
	"bytes"
	"cmp"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A demotion frees space only once nearly all holders have their fragments. Holders that admit fragments
// in order of arrival fill their last space with parts of different stripes, and none completes. So the
// last part of the reserve is granted in an order on which all nodes agree without messages.

const (
	// minCandidateAge tells a retry from the concurrent attempt of a second coordinator.
	minCandidateAge = time.Second
	// maxCandidateAge exceeds the interval between two attempts to demote a video. An older candidate was deleted or demoted.
	maxCandidateAge = time.Minute
)

// Arbiter selects the videos whose fragments may use the last part of the reserve.
type Arbiter struct {
	mutex     sync.Mutex
	candidate videoid.ID // the smallest video refused since the last grant
	refusedAt time.Time  // zero without a candidate
}

// RequestGrant records that a fragment of id lacks space. It reports true for a retry of the candidate:
// the other waiting videos have been attempted since its refusal, and none of them was smaller.
func (arbiter *Arbiter) RequestGrant(id videoid.ID, now time.Time) (isGranted bool) {
	arbiter.mutex.Lock()
	defer arbiter.mutex.Unlock()
	order := cmp.Or(cmp.Compare(id.GetSizeBytes(), arbiter.candidate.GetSizeBytes()), bytes.Compare(id[:], arbiter.candidate[:]))
	switch age := now.Sub(arbiter.refusedAt); {
	case order < 0 || age > maxCandidateAge:
		arbiter.candidate, arbiter.refusedAt = id, now
	case order == 0 && age >= minCandidateAge:
		arbiter.refusedAt = time.Time{}
		return true
	}
	return false
}
