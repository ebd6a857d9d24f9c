package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// callTimeout bounds a call that needs at most one disk operation per video.
const callTimeout = 5 * time.Second

// summaryRound holds the inventory digests that the peers returned in one round.
type summaryRound struct {
	view    peer.View
	takenAt time.Time
	groups  []uint32
	answers map[uint32][]answer // By group, local nodes first.
	// isStale holds the groups whose slot list a peer knows to have changed since view.
	isStale       map[uint32]bool
	isComplete    bool          // Every responsive peer answered.
	medianLatency time.Duration // Of the peers that answered.
}

type answer struct {
	node    clustermap.NodeIndex
	summary wire.Summary
}

// collectSummaries collects summaries with one call per peer.
func (repairer *Repairer) collectSummaries(ctx context.Context, view peer.View, groups []uint32) *summaryRound {
	result := &summaryRound{view: view, takenAt: time.Now(), groups: groups, answers: map[uint32][]answer{}, isStale: map[uint32]bool{}}
	groupsByNode := map[clustermap.NodeIndex][]uint32{}
	for _, group := range result.groups {
		slots := repairer.chooseSlotsToAsk(view, group)
		if slot, isHolder := view.FindSlot(group, view.Self); isHolder && view.Groups[group].Slots[slot].Previous != clustermap.NoNode {
			slots = slots.With(slot) // The previous holder's answer tells whether to wait for its handoff.
		}
		for _, node := range view.GetHolders(group, slots) {
			groupsByNode[node] = append(groupsByNode[node], group)
		}
	}
	var latencies []time.Duration // Ascending.
	view = view.TrackEpochs()
	for node, response := range peer.FetchSummaryResponses(ctx, view, groupsByNode, result.takenAt, peer.Options{Timeout: callTimeout}) {
		repairer.Local.CheckOwnSequence(response.CallerSequence)
		summaries := response.Summaries
		latencies = append(latencies, time.Since(result.takenAt))
		result.medianLatency = latencies[len(latencies)/2]
		for index, group := range groupsByNode[node] {
			// The candidates of an outdated map may have handed their tombstones off.
			// Without a newer map, IsStale only reports a fenced drop, and that node counts as silent.
			if summaries[index].IsStale {
				result.isStale[group] = view.HasSeenNewerMap() || repairer.Network.GetView().Epoch > view.Epoch
				continue
			}
			position := len(result.answers[group])
			if view.Nodes[node].Region == view.Region {
				position = 0
			}
			result.answers[group] = slices.Insert(result.answers[group], position, answer{node: node, summary: summaries[index]})
		}
		delete(groupsByNode, node)
	}
	result.isComplete = !slices.ContainsFunc(slices.Collect(maps.Keys(groupsByNode)), view.IsResponsive)
	return result
}

// chooseSlotsToAsk keeps routine comparisons inside the region, except among the candidates.
func (repairer *Repairer) chooseSlotsToAsk(view peer.View, group uint32) clustermap.SlotSet {
	localCandidates := view.GetRegionCandidates(group, view.Region)
	switch {
	case view.HoldsSlotIn(group, view.GetOwnerSlot(group, view.Region)):
		// The tombstone of a refused delete may survive only on a holder that is not a candidate.
		return view.GetCandidateSlots(group) | view.GetRegionSlots(group, view.Region)
	case !repairer.Local.Groups.IsReady(group) || !repairer.Freshness.AreRecordsCurrent(group) || view.HoldsSlotIn(group, localCandidates):
		return view.GetCandidateSlots(group)
	case !view.HoldsSlotIn(group, view.GetAllSlots(group)) && !repairer.hasLiveRecords(group):
		return 0
	case view.GetResponsiveSlots(group, localCandidates) == 0:
		return view.GetCandidateSlots(group)
	}
	return localCandidates
}

// hasLiveRecords reports whether a tombstone could delete anything of the group on this node.
func (repairer *Repairer) hasLiveRecords(group uint32) bool {
	summary := repairer.Local.SummarizeGroup(group, time.Now())
	return summary.Fragments.Count+summary.CommitMarkers.Count+summary.HotCount > 0
}

// pullRecords pulls the pins and the visibility records of the nodes in pulled, and removes each node for which that fails. A quorum of the
// remaining nodes has then given this node every acknowledged one, as well as every tombstone.
func (repairer *Repairer) pullRecords(ctx context.Context, round *summaryRound, group uint32, pulled map[clustermap.NodeIndex]wire.Summary) {
	sources := round.answers[group]
	errs := make([]error, len(sources))
	var pulls sync.WaitGroup
	for index, source := range sources {
		if _, isPulled := pulled[source.node]; isPulled {
			pulls.Go(func() {
				errs[index] = repairer.Pins.PullRecords(ctx, round.view, group, source.node, source.summary.Pins)
				if errs[index] == nil {
					errs[index] = repairer.Visibility.PullRecords(ctx, round.view, group, source.node, source.summary)
				}
			})
		}
		// Local nodes come first and one at a time, so most records are sent once. Remote ones then share one round trip.
		if round.view.Nodes[source.node].Region == round.view.Region {
			pulls.Wait()
		}
	}
	pulls.Wait()
	for index, source := range sources {
		if errs[index] != nil {
			delete(pulled, source.node)
		}
	}
}
