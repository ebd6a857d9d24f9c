package deletion

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/transport/peer"
)

// After a cut between all regions, every source is behind. A durable tombstone outlasts the loss of a region plus two
// machines, so any two regions have it, unless they lack over maxMissingLogCount logs. A node and its source each judge
// their own region by their senders in it, whose logs they have just pulled. The senders need not be holders, and have the
// deletions only by the flood. So a log counts only from when both its node and the one that pulls it have run without a pause.

const maxMissingLogCount = 2

// regionalLogs has, for each sender in a node's own region, the time from which the node has pulled its whole log.
type regionalLogs struct {
	completeSince []time.Time
	pulledAt      time.Time
}

// countMissingLogs returns how many logs do not reach back to since. Unknown logs exceed maxMissingLogCount.
func countMissingLogs(completeSince []time.Time, since time.Time) (missingCount int) {
	if len(completeSince) == 0 {
		return maxMissingLogCount + 1
	}
	for _, start := range completeSince {
		if start.After(since) {
			missingCount++
		}
	}
	return missingCount
}

// detectPause follows a wait that should have ended by deadline.
func (state *confirmer) detectPause(deadline time.Time) {
	if time.Since(deadline) > pullInterval {
		state.resumedAt = time.Now()
	}
}

// recordRegionalLogs follows a pull from all senders that began at startedAt, and returns regionalLogs.completeSince.
func (state *confirmer) recordRegionalLogs(view peer.View, startedAt time.Time) []time.Time {
	logs := regionalLogs{pulledAt: startedAt}
	for _, sender := range state.senders {
		if view.Nodes[sender].Region != view.Region {
			continue
		}
		cursor := state.cursors[sender]
		if cursor.pulledAt.Before(startedAt) {
			state.silentAt[sender] = time.Now()
		}
		startTimes := []time.Time{cursor.completeSince, state.silentAt[sender], state.resumedAt}
		logs.completeSince = append(logs.completeSince, slices.MaxFunc(startTimes, time.Time.Compare))
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.regionalLogs = logs
	return logs.completeSince
}

// listUptimeMillis returns wire.PulledDeletions.RegionalUptimeMillis.
func (logs regionalLogs) listUptimeMillis() (uptimeMillis []int64) {
	if time.Since(logs.pulledAt) > maxConfirmationAge {
		return nil
	}
	for _, start := range logs.completeSince {
		uptimeMillis = append(uptimeMillis, time.Since(start).Milliseconds())
	}
	return uptimeMillis
}

func getStartTime(uptimeMillis int64) time.Time {
	return time.Now().Add(-time.Duration(uptimeMillis) * time.Millisecond)
}
