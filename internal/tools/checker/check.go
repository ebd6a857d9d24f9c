package checker

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/tools/checker/visibilityhistory"
)

const (
	// deleteTimeout is how long a connected node may ignore an acknowledged delete, or any other change of visibility.
	deleteTimeout = 5 * time.Second
	// clockTolerance covers the rounding of a deletion's time, and adjustments of the wall clock during a retention.
	clockTolerance = time.Second
)

// Rule names what a violation breaks.
type Rule string

// The rules. docs/guarantees.md maps them to the promises.
const (
	RuleWrongBytes     Rule = "wrong_bytes"     // A body or its length, range or ETag differs from the upload.
	RuleLost           Rule = "lost"            // An audit could not read an acknowledged video, or none tried after the last fault.
	RuleNotFound       Rule = "not_found"       // An acknowledged video got 404, or 410 or 451 while it was neither deleted nor blocked.
	RuleUnreadable     Rule = "unreadable"      // A read failed on a fully repaired cluster, as in a faulty tier move.
	RuleResurrected    Rule = "resurrected"     // A deleted or blocked video was served, or a deleted one listed, after its deadline.
	RuleTwoWinners     Rule = "two_winners"     // A restore and the end of the retention that it has undone both succeeded.
	RuleUnlisted       Rule = "unlisted"        // A complete listing lacks an acknowledged video.
	RuleIsolatedWrite  Rule = "isolated_write"  // An isolated region acknowledged an upload, a delete or a change of visibility.
	RuleNotRepaired    Rule = "not_repaired"    // degraded_videos did not return to 0.
	RuleFalseVerdict   Rule = "false_verdict"   // The status was safer than the placement of a video.
	RuleRemovedHealthy Rule = "removed_healthy" // A removed node passed its health check.
	RuleInvalidFailure Rule = "invalid_failure" // A failure other than 503 with Retry-After, or 504 for an upload.
)

// Violation is an event that breaks a rule.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
	Event  Event  `json:"event"`
}

func (violation Violation) String() string {
	event := violation.Event
	return fmt.Sprintf("%s: %s: operation=%s video=%d node=%s start=%v end=%v status=%d error=%q", violation.Rule, violation.Detail,
		event.Operation, event.Video, event.Node, event.Start.Round(time.Millisecond), event.End.Round(time.Millisecond), event.Status,
		event.Error)
}

// Report is the verdict on a record.
type Report struct {
	// Outcomes counts the events by operation and HTTP status; 0 is no response, or a step of the schedule.
	Outcomes      map[Operation]map[int]int `json:"outcomes"`
	Faults        map[string]int            `json:"faults"` // The injected faults, by name.
	VerifiedBytes int64                     `json:"verified_bytes"`
	LongestRepair time.Duration             `json:"longest_repair_ns"`
	Violations    []Violation               `json:"violations"`
}

// videoHistory is what happened to one acknowledged video.
type videoHistory struct {
	upload          Event
	deleteStartedAt time.Duration // Of the first delete, whatever its outcome; else never.
	deletedAt       time.Duration // Of the first acknowledgement of a delete; else never.
	requests        []Event
	changes         visibilityhistory.History
}

type checker struct {
	Report
	record   Record
	timeline timeline
	videos   map[int]*videoHistory
}

// Check validates a record against every rule.
func Check(record Record) Report {
	c := &checker{
		Report: Report{Outcomes: map[Operation]map[int]int{}, Faults: map[string]int{}},
		record: record, timeline: buildTimeline(record), videos: groupByVideo(record),
	}
	for _, event := range record.Events {
		c.checkEvent(event)
	}
	for _, index := range slices.Sorted(maps.Keys(c.videos)) {
		c.checkVideo(c.videos[index])
	}
	slices.SortStableFunc(c.Violations, func(left, right Violation) int { return cmp.Compare(left.Event.Start, right.Event.Start) })
	return c.Report
}

func groupByVideo(record Record) map[int]*videoHistory {
	videos := map[int]*videoHistory{}
	for _, event := range record.Events {
		if event.Operation == OperationUpload && event.ID != "" {
			videos[event.Video] = &videoHistory{upload: event, deleteStartedAt: never, deletedAt: never}
		}
	}
	for _, event := range record.Events {
		video := videos[event.Video]
		if video == nil || event.Operation == OperationUpload {
			continue
		}
		video.requests = append(video.requests, event)
		if event.Operation.getChange() != "" {
			video.changes = append(video.changes, record.describeChange(event))
		}
		if event.Operation == OperationDelete {
			video.deleteStartedAt = min(video.deleteStartedAt, event.Start)
			if event.Status == http.StatusNoContent {
				video.deletedAt = min(video.deletedAt, event.End)
			}
		}
	}
	return videos
}

func (c *checker) addViolation(rule Rule, event Event, format string, arguments ...any) {
	event.Listed = nil
	c.Violations = append(c.Violations, Violation{Rule: rule, Detail: fmt.Sprintf(format, arguments...), Event: event})
}

// checkEvent applies the rules that need no video's history.
func (c *checker) checkEvent(event Event) {
	if c.Outcomes[event.Operation] == nil {
		c.Outcomes[event.Operation] = map[int]int{}
	}
	c.Outcomes[event.Operation][event.Status]++
	if name := getFaultName(event, c.timeline.regions); name != "" {
		c.Faults[name]++
	}
	isOfVideo := c.videos[event.Video] != nil && (event.isRefused() || event.Status == http.StatusNotFound || event.Status == http.StatusPreconditionFailed)
	isUnavailable := event.Status == http.StatusServiceUnavailable && event.HasRetryAfter
	hasUnknownOutcome := event.Operation == OperationUpload && event.Status == http.StatusGatewayTimeout
	if event.Status >= http.StatusMultipleChoices && !isOfVideo && !isUnavailable && !hasUnknownOutcome {
		c.addViolation(RuleInvalidFailure, event, "expected success, or 503 with Retry-After")
	}
	switch event.Operation {
	case OperationRepair:
		if c.LongestRepair = max(c.LongestRepair, event.End-event.Start); event.Error != "" {
			c.addViolation(RuleNotRepaired, event, "the cluster did not reach its target layout")
		}
	case OperationVerdict:
		c.addViolation(RuleFalseVerdict, event, "the status is safer than the records")
	case OperationHealth:
		if event.Status == http.StatusOK {
			c.addViolation(RuleRemovedHealthy, event, "the node was removed over %v before", deleteTimeout)
		}
	case OperationList:
		c.checkList(event)
	default:
		if region := c.timeline.regions[event.Node]; c.isAcknowledgedWrite(event) && c.timeline.isIsolatedThroughout(region, event) {
			c.addViolation(RuleIsolatedWrite, event, "region=%s could reach no second region", region)
		}
	}
}

// isAcknowledgedWrite leaves out the deletes that a node may have answered from an existing tombstone.
func (c *checker) isAcknowledgedWrite(event Event) bool {
	video := c.videos[event.Video]
	switch {
	case video == nil:
		return false
	case event.Operation == OperationUpload:
		return event.ID != ""
	case event.Status != http.StatusNoContent:
		return false
	case event.Operation == OperationDelete:
		return video.deleteStartedAt == event.Start && !video.changes.HasStarted(visibilityhistory.Delete, event.End)
	case event.Operation == OperationRetain:
		return !video.changes.MayBeErased(event.End)
	default:
		return event.Operation.getChange() != ""
	}
}

func (c *checker) checkList(event Event) {
	if event.Status != http.StatusOK || event.Error != "" {
		if event.IsAudit {
			c.addViolation(RuleUnlisted, event, "no listing succeeded")
		}
		return
	}
	isListed := make(map[int]bool, len(event.Listed))
	for _, index := range event.Listed {
		isListed[index] = true
	}
	for _, index := range slices.Sorted(maps.Keys(c.videos)) {
		video := c.videos[index]
		event.Video = index
		if !isListed[index] && video.upload.End < event.Start && !c.mayBeGone(video, event) {
			c.addViolation(RuleUnlisted, event, "acknowledged at %v", video.upload.End)
		}
		if isListed[index] && c.isAfterDeleteDeadline(video, event) {
			c.addViolation(RuleResurrected, event, "deleted at %v", video.deletedAt)
		} else if isListed[index] && !video.changes.MayShow(visibilityhistory.Restore, c.getWindow(event)) {
			c.addViolation(RuleResurrected, event, "deleted with a retention over %v before", deleteTimeout)
		}
	}
}

func (c *checker) isAfterDeleteDeadline(video *videoHistory, event Event) bool {
	return video.deletedAt != never && event.Start > c.timeline.getDeleteDeadline(event.Node, video.deletedAt)
}

func (c *checker) checkVideo(video *videoHistory) {
	content := GenerateContent(c.record.Seed, video.upload.Video, video.upload.SizeBytes)
	var lastFaultAt time.Duration
	if count := len(c.timeline.impaired); count > 0 {
		lastFaultAt = c.timeline.impaired[count-1].end
	}
	expectedETag, hasFinalAudit := "", false
	for _, event := range video.requests {
		isRead := event.Operation == OperationGet || event.Operation == OperationHead
		isServed := event.Status == http.StatusOK || event.Status == http.StatusPartialContent
		c.checkRefusal(video, event)
		if slices.Contains([]Operation{OperationBlock, OperationUnblock, OperationRestore}, event.Operation) && event.Status == http.StatusNoContent {
			c.checkErasureIsFinal(video, event)
		}
		if !isRead {
			continue
		}
		hasFinalAudit = hasFinalAudit || event.IsAudit && event.Start >= lastFaultAt
		if isServed {
			expectedETag = cmp.Or(expectedETag, event.ETag)
			c.checkResponse(event, content, expectedETag)
		}
		switch hasFailed := !event.isRefused() && (!isServed || event.Error != ""); {
		case isServed && c.isAfterDeleteDeadline(video, event):
			c.addViolation(RuleResurrected, event, "deleted at %v", video.deletedAt)
		case isServed && !video.changes.MayBeVisible(c.getWindow(event)):
			c.addViolation(RuleResurrected, event, "blocked, or deleted with a retention, over %v before", deleteTimeout)
		case isServed && (c.mayBeGone(video, event) || c.mayBeBlocked(video, event)): // Either may abort a read.
		case hasFailed && event.IsAudit:
			c.addViolation(RuleLost, event, "acknowledged at %v", video.upload.End)
		case hasFailed && !c.timeline.isImpairedDuring(event) && !c.timeline.isAtRemovedNode(event):
			c.addViolation(RuleUnreadable, event, "no fault was active")
		}
	}
	if !hasFinalAudit {
		c.addViolation(RuleLost, video.upload, "no audit read the video after the last fault")
	}
}

// checkResponse compares the headers, and every byte that arrived, with the upload.
func (c *checker) checkResponse(event Event, content []byte, expectedETag string) {
	expected, expectedStatus, expectedRange := content, http.StatusOK, ""
	if event.RangeBytes > 0 {
		if event.RangeOffset < 0 || event.RangeOffset > len(content) || event.RangeBytes > len(content)-event.RangeOffset {
			c.addViolation(RuleWrongBytes, event, "the range exceeds size_bytes=%d", len(content))
			return
		}
		expected, expectedStatus = content[event.RangeOffset:][:event.RangeBytes], http.StatusPartialContent
		expectedRange = fmt.Sprintf("bytes %d-%d/%d", event.RangeOffset, event.RangeOffset+event.RangeBytes-1, len(content))
	}
	switch {
	case event.Status != expectedStatus || event.ContentLength != len(expected) || event.ContentRange != expectedRange:
		c.addViolation(RuleWrongBytes, event, "content_length=%d content_range=%q, expected %d and %q with status=%d",
			event.ContentLength, event.ContentRange, len(expected), expectedRange, expectedStatus)
	case event.ETag != expectedETag || !strings.HasPrefix(event.ETag, `"`):
		c.addViolation(RuleWrongBytes, event, "etag=%s, expected the strong ETag %s", event.ETag, expectedETag)
	case event.Operation == OperationHead:
	case event.ReceivedBytes < 0 || event.ReceivedBytes > len(expected) || event.ReceivedBytes < len(expected) && event.Error == "":
		c.addViolation(RuleWrongBytes, event, "received_bytes=%d, expected %d", event.ReceivedBytes, len(expected))
	case event.Digest != computeDigest(expected[:event.ReceivedBytes]):
		c.addViolation(RuleWrongBytes, event, "digest=%s, expected %s", event.Digest, computeDigest(expected[:event.ReceivedBytes]))
	default:
		c.VerifiedBytes += int64(event.ReceivedBytes)
	}
}
