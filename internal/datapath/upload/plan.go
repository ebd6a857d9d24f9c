package upload

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// chooseTargets returns the slots to write among the usable candidates: two per region if that is
// durable, else all of them, which is 3+3 with a region unreachable, else none.
func chooseTargets(clusterMap *clustermap.Map, group uint32, usable clustermap.SlotSet) clustermap.SlotSet {
	var targets clustermap.SlotSet
	for slot := range usable.All() {
		if (targets & clusterMap.GetRegionSlots(group, clusterMap.GetSlotRegion(group, slot))).Count() < clustermap.PrimaryCount {
			targets = targets.With(slot)
		}
	}
	for _, choice := range []clustermap.SlotSet{targets, usable} {
		if clusterMap.AreReplicasDurable(group, choice) {
			return choice
		}
	}
	return 0
}

// route is one call of a step: to slot, which passes it on to forwarded.
type route struct {
	slot      int
	forwarded clustermap.SlotSet
}

// planRoutes addresses each target of ownRegion directly, and each other region through one forwarder.
// The preferred targets rotate as forwarders by chunkIndex, because one connection carries only one
// congestion window per round trip.
func planRoutes(clusterMap *clustermap.Map, group uint32, ownRegion int, targets, preferred clustermap.SlotSet, chunkIndex int) []route {
	routes := make([]route, 0, targets.Count())
	for region := range clustermap.RegionCount {
		regional := targets & clusterMap.GetRegionSlots(group, region)
		if region == ownRegion || regional == 0 {
			for slot := range regional.All() {
				routes = append(routes, route{slot: slot})
			}
			continue
		}
		forwarders := slices.AppendSeq(make([]int, 0, clustermap.CandidateCount), cmp.Or(regional&preferred, regional).All())
		forwarder := forwarders[chunkIndex%len(forwarders)]
		routes = append(routes, route{slot: forwarder, forwarded: regional.Without(forwarder)})
	}
	return routes
}

// chooseSource returns a source in the region of receiver, else the last one, else NoNode.
func chooseSource(clusterMap *clustermap.Map, sources []clustermap.NodeIndex, receiver clustermap.NodeIndex) clustermap.NodeIndex {
	chosen := clustermap.NoNode
	for _, chosen = range sources {
		if clusterMap.Nodes[chosen].Region == clusterMap.Nodes[receiver].Region {
			break
		}
	}
	return chosen
}

// isPermanent reports whether another attempt on the same node would end with the same status. A stall counts until
// handleDiskCheck finds that it has ended.
func isPermanent(status wire.Status) bool {
	return status == wire.StatusDiskFull || status == wire.StatusDiskFailed || status == wire.StatusDiskStalled || status == wire.StatusDeleted
}

// stepProgress tracks one step on several slots.
type stepProgress struct {
	pending, acknowledged clustermap.SlotSet
	startedAt             time.Time
	lateAt                time.Time // A grace period after the latest acknowledgement, or zero before the first.
}

func (progress *stepProgress) recordOutcome(received outcome, now time.Time) {
	progress.pending = progress.pending.Without(received.slot)
	if received.status == wire.StatusOK {
		progress.acknowledged = progress.acknowledged.With(received.slot)
		progress.restartGracePeriod(now)
	}
}

// restartGracePeriod gives the pending slots as long again as the step has taken, like peer.GetGracePeriod.
func (progress *stepProgress) restartGracePeriod(now time.Time) {
	progress.lateAt = progress.getGraceEnd(now)
}

func (progress *stepProgress) getGraceEnd(start time.Time) time.Time {
	return start.Add(max(peer.LagTimeout, start.Sub(progress.startedAt)))
}

func (progress *stepProgress) getLateSlots(now time.Time) clustermap.SlotSet {
	if progress.lateAt.IsZero() || now.Before(progress.lateAt) {
		return 0
	}
	return progress.pending
}
