// Package visibilityhistory derives the states that a video may have from its clients' blocks, unblocks, deletes, restores
// and purges. The history checker and the simulation both judge responses with it. It shares no code with the servers.
//
// Block and Unblock set one field, and Delete and Restore another. A request may take effect at any time after its start,
// until the acknowledgement of an opposite request that has started after its end. That request supersedes it.
package visibilityhistory

import (
	"math"
	"slices"
	"time"
)

// Never is later than every event.
const Never = time.Duration(math.MaxInt64)

// Operation is the kind of a request.
type Operation string

// The operations. Delete has a retention, and Purge has none.
const (
	Block   Operation = "block"
	Unblock Operation = "unblock"
	Delete  Operation = "delete"
	Restore Operation = "restore"
	Purge   Operation = "purge"
)

// GetOpposite returns the operation that undoes operation, or "" for Purge.
func (operation Operation) GetOpposite() Operation {
	return map[Operation]Operation{Block: Unblock, Unblock: Block, Delete: Restore, Restore: Delete}[operation]
}

// Request is one request for the video. All times are on one clock.
type Request struct {
	Operation Operation
	// End is the time of the response. Without one, it is when the client of a request with a precondition gave up, and
	// Never for any other request, which a paused node may still run.
	Start, End     time.Duration
	IsAcknowledged bool
	// EarliestExpiry is the time before which the retention of a Delete cannot end.
	EarliestExpiry time.Duration
}

// History has the requests for one video, in any order.
type History []Request

// Window describes an observation that ends at End, and must reflect the requests that were acknowledged before SettledAt.
type Window struct{ SettledAt, End time.Duration }

// HasStarted reports whether a request with operation has started by end.
func (history History) HasStarted(operation Operation, end time.Duration) bool {
	return slices.ContainsFunc(history, func(request Request) bool { return request.Operation == operation && request.Start <= end })
}

// IsAcknowledged reports whether a request with operation was acknowledged before end.
func (history History) IsAcknowledged(operation Operation, end time.Duration) bool {
	return history.isAcknowledgedBetween(operation, math.MinInt64, end)
}

func (history History) isAcknowledgedBetween(operation Operation, start, end time.Duration) bool {
	return slices.ContainsFunc(history, func(request Request) bool {
		return request.Operation == operation && request.IsAcknowledged && start < request.Start && request.End < end
	})
}

func (history History) isSuperseded(request Request, settledAt time.Duration) bool {
	return history.isAcknowledgedBetween(request.Operation.GetOpposite(), request.End, settledAt)
}

// MayShow reports whether an observation may find the field of operation as operation sets it. A new video is neither
// blocked nor deleted.
func (history History) MayShow(operation Operation, window Window) bool {
	if (operation == Unblock || operation == Restore) && !history.IsAcknowledged(operation.GetOpposite(), window.SettledAt) {
		return true
	}
	return slices.ContainsFunc(history, func(request Request) bool {
		return request.Operation == operation && request.Start <= window.End && !history.isSuperseded(request, window.SettledAt)
	})
}

// MayBeVisible reports whether an observation may find the video neither blocked nor deleted with a retention.
func (history History) MayBeVisible(window Window) bool {
	return history.MayShow(Unblock, window) && history.MayShow(Restore, window)
}

// MayBeErased reports whether the video may have a tombstone at end. A restore that is acknowledged later than end
// also counts, because it proves that the deletions which it supersedes have never expired.
func (history History) MayBeErased(end time.Duration) bool {
	return history.HasStarted(Purge, end) || slices.ContainsFunc(history, func(request Request) bool {
		return request.Operation == Delete && request.EarliestExpiry <= end && !history.isSuperseded(request, Never)
	})
}
