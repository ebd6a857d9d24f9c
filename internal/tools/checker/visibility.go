package checker

import (
	"net/http"
	"slices"

	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

// getChange returns what operation does to a video's visibility, or "".
func (operation Operation) getChange() visibilityhistory.Operation {
	return map[Operation]visibilityhistory.Operation{
		OperationBlock: visibilityhistory.Block, OperationUnblock: visibilityhistory.Unblock, OperationRetain: visibilityhistory.Delete,
		OperationRestore: visibilityhistory.Restore, OperationDelete: visibilityhistory.Purge,
	}[operation]
}

// describeChange converts an event that changes a video's visibility. The nodes of a local cluster share one clock.
func (header Header) describeChange(event Event) visibilityhistory.Request {
	request := visibilityhistory.Request{
		Operation: event.Operation.getChange(), Start: event.Start, End: event.End, IsAcknowledged: event.Status == http.StatusNoContent,
		EarliestExpiry: event.Start + header.Retention - clockTolerance,
	}
	if event.Status == 0 && !event.HasPrecondition {
		request.End = never
	}
	return request
}

// getWindow returns which requests event must reflect. A node that was disconnected within deleteTimeout need reflect
// none, because a record of visibility erases no bytes, and its region may have no candidate with the latest one.
func (c *checker) getWindow(event Event) visibilityhistory.Window {
	window := visibilityhistory.Window{SettledAt: event.Start - deleteTimeout, End: event.End}
	if slices.ContainsFunc(c.timeline.disconnected[event.Node], func(outage interval) bool {
		return outage.start <= window.End && window.SettledAt <= outage.end
	}) {
		window.SettledAt = 0
	}
	return window
}

// mayBeGone reports whether event, a read or a listing, may find video deleted in either way.
func (c *checker) mayBeGone(video *videoHistory, event Event) bool {
	return video.changes.MayBeErased(event.End) || video.changes.MayShow(visibilityhistory.Delete, c.getWindow(event))
}

func (c *checker) mayBeBlocked(video *videoHistory, event Event) bool {
	return video.changes.MayShow(visibilityhistory.Block, c.getWindow(event))
}

// checkRefusal requires a cause for each 404, 410, 412 and 451.
func (c *checker) checkRefusal(video *videoHistory, event Event) {
	change := event.Operation.getChange()
	switch isGone := event.Status == http.StatusGone; {
	case isGone && change != "" && !video.changes.MayBeErased(event.End) && video.changes.IsAcknowledged(visibilityhistory.Restore, never):
		c.addViolation(RuleTwoWinners, event, "a restore was acknowledged, and the retention of no other delete had ended")
	case isGone && change != "" && !video.changes.MayBeErased(event.End):
		c.addViolation(RuleNotFound, event, "no purge had started, and no retention had ended")
	case event.Status == http.StatusNotFound, isGone && !c.mayBeGone(video, event):
		c.addViolation(RuleNotFound, event, "acknowledged at %v, and not deleted", video.upload.End)
	case event.Status == http.StatusUnavailableForLegalReasons && (change != "" || !c.mayBeBlocked(video, event)):
		c.addViolation(RuleNotFound, event, "acknowledged at %v, and not blocked", video.upload.End)
	case event.Status == http.StatusPreconditionFailed && (!event.HasPrecondition || !video.changes.HasStarted(change.GetOpposite(), event.End)):
		c.addViolation(RuleInvalidFailure, event, "no opposite request had started")
	}
}

// checkErasureIsFinal checks a block, an unblock or a restore that was acknowledged.
func (c *checker) checkErasureIsFinal(video *videoHistory, event Event) {
	if c.record.Retention > 0 && video.deletedAt < event.Start { // Without a retention, a purge counts candidates that are catching up.
		c.addViolation(RuleResurrected, event, "purged at %v", video.deletedAt)
	}
	// A failed purge may leave a tombstone on one candidate, which gives 410 to some requests only.
	for _, earlier := range video.requests {
		if earlier.Status == http.StatusGone && earlier.Operation.getChange() != "" && earlier.End < event.Start && earlier.End < video.deleteStartedAt {
			c.addViolation(RuleTwoWinners, event, "the retention had ended by %v", earlier.End)
			return
		}
	}
}
