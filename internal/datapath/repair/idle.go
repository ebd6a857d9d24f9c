package repair

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxSkippedRoundCount bounds the time for which a settled node relies on its peers to report what it has missed.
const maxSkippedRoundCount = 5

// idleState lets a node skip its periodic rounds while its inventories do not change. A write that it misses
// changes those of its peers, which then request a round of it. Only runSync uses the state.
type idleState struct {
	own          []wire.Summary // After the latest round, for each of its groups.
	isUnchanged  bool           // own was the same after the round before.
	isSettled    bool           // Also, every responsive peer answered, and none had more records.
	skippedCount int
}

func (repairer *Repairer) summarizeOwnGroups(groups []uint32, now time.Time) []wire.Summary {
	summaries := make([]wire.Summary, len(groups))
	for index, group := range groups {
		summaries[index] = repairer.Local.SummarizeGroup(group, now)
		summaries[index].DiskSequence = 0
	}
	return summaries
}

// recordRound updates state. Once after each change, when no write is in flight, it notifies the peers that are behind.
func (repairer *Repairer) recordRound(state *idleState, round *summaryRound) {
	view, own := round.view, repairer.summarizeOwnGroups(round.groups, round.takenAt)
	next := idleState{own: own, isUnchanged: slices.Equal(own, state.own)}
	next.isSettled = next.isUnchanged && round.isComplete
	isNotified := map[clustermap.NodeIndex]bool{}
	for index, group := range round.groups {
		for _, answer := range round.answers[group] {
			next.isSettled = next.isSettled && !isBehind(view.Map, group, view.Self, own[index], answer.summary)
			if next.isUnchanged && !state.isUnchanged && !isNotified[answer.node] &&
				isBehind(view.Map, group, answer.node, answer.summary, own[index]) {
				isNotified[answer.node] = true
				repairer.Network.RequestSync(view.Nodes[answer.node].Name)
			}
		}
	}
	*state = next
}

// skipRound reports whether a periodic round is unnecessary, and counts it if so.
func (repairer *Repairer) skipRound(state *idleState) bool {
	state.skippedCount++
	return state.isSettled && state.skippedCount <= maxSkippedRoundCount && repairer.countUnreadyGroups() == 0 && !repairer.Visibility.AwaitsRound() &&
		slices.Equal(state.own, repairer.summarizeOwnGroups(repairer.listGroups(repairer.Network.GetView()), time.Now()))
}

// isBehind reports whether node, by its summary, may lack records of its slot that other calls for.
func isBehind(clusterMap *clustermap.Map, group uint32, node clustermap.NodeIndex, summary, other wire.Summary) bool {
	slot, isHolder := clusterMap.FindSlot(group, node)
	lacksFlags := summary.Tombstones.Count < other.Tombstones.Count || summary.CommitMarkers.Count < other.CommitMarkers.Count ||
		mayLackRecords(summary.Pins, other.Pins) || mayLackRecords(summary.Visibility, other.Visibility)
	return isHolder && (needsComparison(summary.Fragments, other.CommitMarkers) ||
		clusterMap.GetCandidateSlots(group).Has(slot) && lacksFlags || clusterMap.GetPrimarySlots(group).Has(slot) && summary.Hot.Count < other.Hot.Count)
}

// mayLackRecords compares the digests of two tables whose records change.
func mayLackRecords(own, other wire.Digest) bool { return own.Count <= other.Count && own != other }
