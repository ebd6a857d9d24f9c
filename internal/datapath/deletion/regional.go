package deletion

import (
	"time"

	"github.com/coralreel/coralreel/internal/transport/peer"
)

// After a cut between all regions, every source is behind. A durable tombstone outlasts the loss of a region plus two
// machines, so any two regions have it, unless they lack over maxMissingLogCount logs. A node and its source each judge
// their own region by their senders in it, whose logs they have just pulled.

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

// recordRegionalLogs follows a pull from all senders that began at startedAt, and returns regionalLogs.completeSince.
func (state *confirmer) recordRegionalLogs(view peer.View, startedAt time.Time) []time.Time {
	logs := regionalLogs{pulledAt: startedAt}
	for _, sender := range state.senders {
		if view.Nodes[sender].Region != view.Region {
			continue
		}
		completeSince := time.Now()
		if cursor := state.cursors[sender]; !cursor.pulledAt.Before(startedAt) {
			completeSince = cursor.completeSince
		}
		logs.completeSince = append(logs.completeSince, completeSince)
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
