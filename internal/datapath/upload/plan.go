package upload

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxAttemptCount bounds the attempts to store one video on one slot.
	maxAttemptCount = 2
	// refusalDeadline is the time from which an upload that only one region has acknowledged starts no further attempt.
	refusalDeadline = minWriteTimeout
	// reconnectionTimeout is how long an upload waits for an unresponsive candidate that it needs.
	reconnectionTimeout = time.Second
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

// isPermanent reports whether another attempt on the same node would end with the same status.
func isPermanent(status wire.Status) bool {
	return status == wire.StatusDiskFull || status == wire.StatusDiskFailed || status == wire.StatusDiskStalled || status == wire.StatusDeleted
}

// stepProgress tracks one step on several slots.
type stepProgress struct {
	pending, acknowledged clustermap.SlotSet
	startedAt             time.Time
	lateAt                time.Time // A grace period after the latest acknowledgement, or zero before the first.
}

func (progress *stepProgress) recordOutcome(received outcome) {
	if progress.pending = progress.pending.Without(received.slot); received.status == wire.StatusOK {
		progress.acknowledged = progress.acknowledged.With(received.slot)
		progress.restartGracePeriod()
	}
}

func (progress *stepProgress) restartGracePeriod() {
	progress.lateAt = time.Now().Add(peer.GetGracePeriod(progress.startedAt))
}

func (progress *stepProgress) getLateSlots() clustermap.SlotSet {
	if progress.lateAt.IsZero() || time.Now().Before(progress.lateAt) {
		return 0
	}
	return progress.pending
}

// replicaProgress tracks the attempts to store one complete video, under one version of its group.
type replicaProgress struct {
	clusterMap *clustermap.Map
	group      uint32

	stepProgress
	original      clustermap.SlotSet // The pending slots that are not replacements.
	attemptCounts [clustermap.RegionCount * clustermap.MaxWidth]uint8
	responsiveAt  [clustermap.RegionCount * clustermap.MaxWidth]time.Duration // Since startedAt.
}

func newReplicaProgress(clusterMap *clustermap.Map, group uint32, original clustermap.SlotSet) *replicaProgress {
	progress := &replicaProgress{clusterMap: clusterMap, group: group, stepProgress: stepProgress{startedAt: time.Now()}, original: original}
	progress.recordAttempts(original)
	return progress
}

func (progress *replicaProgress) recordAttempts(slots clustermap.SlotSet) {
	for slot := range slots.All() {
		progress.attemptCounts[slot]++
	}
	if progress.pending |= slots; slots != 0 && progress.acknowledged != 0 {
		progress.restartGracePeriod()
	}
}

func (progress *replicaProgress) recordOutcome(received outcome) {
	progress.stepProgress.recordOutcome(received)
	progress.original = progress.original.Without(received.slot)
	if isPermanent(received.status) {
		progress.attemptCounts[received.slot] = maxAttemptCount
	}
}

func (progress *replicaProgress) isDurable(slots clustermap.SlotSet) bool {
	return progress.clusterMap.AreReplicasDurable(progress.group, slots)
}

// getIdleSlots returns the candidates that lack the video, are not pending, and had fewer attempts than attemptLimit.
func (progress *replicaProgress) getIdleSlots(attemptLimit uint8) (idle clustermap.SlotSet) {
	for slot := range (progress.clusterMap.GetCandidateSlots(progress.group) &^ progress.acknowledged &^ progress.pending).All() {
		if progress.attemptCounts[slot] < attemptLimit {
			idle = idle.With(slot)
		}
	}
	return idle
}

// isOverdue reports whether refusalDeadline has passed, and slots are all in one region.
func (progress *replicaProgress) isOverdue(slots clustermap.SlotSet) bool {
	for region := range clustermap.RegionCount {
		if slots&^progress.clusterMap.GetRegionSlots(progress.group, region) == 0 {
			return time.Since(progress.startedAt) >= refusalDeadline
		}
	}
	return false
}

// canSucceed reports whether the remaining attempts can make the video durable. It must be called regularly. An original
// target counts until its call fails, and any other candidate until it has been unresponsive for reconnectionTimeout.
func (progress *replicaProgress) canSucceed(responsive clustermap.SlotSet) bool {
	elapsed, expected := time.Since(progress.startedAt), progress.acknowledged|progress.original
	for slot := range (progress.pending | progress.getIdleSlots(maxAttemptCount)).All() {
		if responsive.Has(slot) {
			progress.responsiveAt[slot] = elapsed
		}
		if elapsed-progress.responsiveAt[slot] < reconnectionTimeout {
			expected = expected.With(slot)
		}
	}
	return progress.isDurable(expected) && !progress.isOverdue(progress.acknowledged|progress.pending)
}

// chooseReplacements returns the further slots to write, if the pending ones cannot make the video durable. It
// does without these slots, as far as the others suffice: the slow ones, the late ones, and the other candidates of a
// region whose targets are all slow or late, because they share its link.
func (progress *replicaProgress) chooseReplacements(responsive, slow clustermap.SlotSet) clustermap.SlotSet {
	if progress.isOverdue(progress.acknowledged) {
		return 0
	}
	late := progress.getLateSlots()
	var lateRegions clustermap.SlotSet
	for region := range clustermap.RegionCount {
		slots := progress.clusterMap.GetRegionSlots(progress.group, region)
		if slots&progress.acknowledged == 0 && (slots&late != 0 || (slots&slow).Count() >= clustermap.PrimaryCount) {
			lateRegions |= slots
		}
	}
	for _, avoided := range []clustermap.SlotSet{slow | late | lateRegions, slow | late, 0} {
		usable := responsive &^ avoided
		expected := progress.acknowledged | progress.pending&usable
		// The slots with the fewest attempts come first, and a limit of 0 adds none.
		for attemptLimit := range uint8(maxAttemptCount + 1) {
			if targets := chooseTargets(progress.clusterMap, progress.group, expected|progress.getIdleSlots(attemptLimit)&usable); targets != 0 {
				return targets &^ expected
			}
		}
	}
	return 0
}
