package hiding

import "github.com/coralreel/coralreel/spec/statespace"

// Invariant names a property of every reachable state. The empty Invariant names none.
type Invariant string

const (
	// HiddenInTime says that a connected gateway serves no hidden video after the deadline.
	HiddenInTime Invariant = "hidden in time"
	// StaysHidden says that no later fault undoes that, except an isolation in which no candidate of the region answers.
	StaysHidden Invariant = "stays hidden"
	// VisibleInTime says that no gateway refuses a video without a lookup after the deadline of its return.
	VisibleInTime Invariant = "visible in time"
	// NeverErased says that hiding writes no tombstone.
	NeverErased Invariant = "never erased"
)

// FindViolation searches for a state that violates an invariant, and returns that invariant.
func FindViolation(model Model) (violated Invariant, result statespace.Result) {
	result = model.buildSpace().FindState(func(current *state) bool {
		violated = model.checkInvariants(current)
		return violated != ""
	})
	return violated, result
}

func (model Model) checkInvariants(current *state) Invariant {
	isHidden := current.startedBallot.isHidden()
	isServed := isHidden && model.servesVideo(current)
	switch {
	case current.hasTombstone:
		return NeverErased
	case isServed && current.isDeadlineDue && !current.isGatewayIsolated():
		return HiddenInTime
	case isServed && current.isSettled && (!current.isGatewayIsolated() || current.canCandidateServe()):
		return StaysHidden
	case !isHidden && current.isDeadlineDue && model.refusesVideo(current):
		return VisibleInTime
	default:
		return ""
	}
}
