package upload

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxAttemptCount bounds the attempts to store one video on one slot.
const maxAttemptCount = 3

// chooseTargets returns the slots to write among the usable candidates: two per region if that is
// durable, else all of them, which is 3+3 with a region unreachable, else none.
func chooseTargets(clusterMap *clustermap.Map, group uint32, usable clustermap.SlotSet) clustermap.SlotSet {
	var targets clustermap.SlotSet
	for slot := range usable.All() {
		if (targets & clusterMap.GetRegionSlots(slot/clusterMap.Width)).Count() < clustermap.PrimaryCount {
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

// isPermanent reports whether another attempt on the same node would end with the same status.
func isPermanent(status wire.Status) bool {
	return status == wire.StatusDiskFull || status == wire.StatusDiskFailed || status == wire.StatusDiskStalled || status == wire.StatusDeleted
}

// replicaProgress tracks the attempts to store one complete video, under one version of its group.
type replicaProgress struct {
	clusterMap *clustermap.Map
	group      uint32

	stored, pending clustermap.SlotSet
	// original holds the pending slots that received the upload itself, and so should finish together.
	original      clustermap.SlotSet
	attemptCounts map[int]int
	firstStoredAt [clustermap.RegionCount]time.Time
}

func newReplicaProgress(clusterMap *clustermap.Map, group uint32, original clustermap.SlotSet) *replicaProgress {
	progress := &replicaProgress{clusterMap: clusterMap, group: group, original: original, attemptCounts: map[int]int{}}
	progress.recordAttempts(original)
	return progress
}

func (progress *replicaProgress) recordAttempts(slots clustermap.SlotSet) {
	progress.pending |= slots
	for slot := range slots.All() {
		progress.attemptCounts[slot]++
	}
}

func (progress *replicaProgress) recordOutcome(received outcome, now time.Time) {
	progress.pending, progress.original = progress.pending.Without(received.slot), progress.original.Without(received.slot)
	if isPermanent(received.status) {
		progress.attemptCounts[received.slot] = maxAttemptCount
	}
	if received.status != wire.StatusOK {
		return
	}
	progress.stored = progress.stored.With(received.slot)
	if storedAt := &progress.firstStoredAt[received.slot/progress.clusterMap.Width]; storedAt.IsZero() {
		*storedAt = now
	}
}

func (progress *replicaProgress) isDurable(slots clustermap.SlotSet) bool {
	return progress.clusterMap.AreReplicasDurable(progress.group, slots)
}

// getLaggingSlots returns the original targets that are peer.LagTimeout behind another of their region.
// Those share a link, so a full link makes none of them lag.
func (progress *replicaProgress) getLaggingSlots(now time.Time) (lagging clustermap.SlotSet) {
	for region, storedAt := range progress.firstStoredAt {
		if !storedAt.IsZero() && now.Sub(storedAt) >= peer.LagTimeout {
			lagging |= progress.original & progress.clusterMap.GetRegionSlots(region)
		}
	}
	return lagging
}

// getIdleSlots returns the candidates that lack the video, are not pending, and had fewer attempts than attemptLimit.
func (progress *replicaProgress) getIdleSlots(attemptLimit int) (idle clustermap.SlotSet) {
	for slot := range (progress.clusterMap.GetCandidateSlots() &^ progress.stored &^ progress.pending).All() {
		if progress.attemptCounts[slot] < attemptLimit {
			idle = idle.With(slot)
		}
	}
	return idle
}

// isExhausted reports whether the video cannot become durable even if every remaining attempt succeeds.
func (progress *replicaProgress) isExhausted() bool {
	return !progress.isDurable(progress.stored | progress.pending | progress.getIdleSlots(maxAttemptCount))
}

// isBlocked reports whether the slots that are worth waiting for are too few to make the video durable.
// An original target is worth it until it lags or its call fails, and a replacement while it is responsive.
func (progress *replicaProgress) isBlocked(responsive clustermap.SlotSet, now time.Time) bool {
	return !progress.isDurable(progress.stored | progress.original&^progress.getLaggingSlots(now) | progress.pending&^progress.original&responsive)
}

// chooseReplacements returns the further slots to write, if the pending ones that are responsive and do
// not lag cannot make the video durable. It prefers the slots with the fewest attempts.
func (progress *replicaProgress) chooseReplacements(responsive clustermap.SlotSet, now time.Time) clustermap.SlotSet {
	expected := progress.stored | progress.pending&responsive&^progress.getLaggingSlots(now)
	if progress.isDurable(expected) {
		return 0
	}
	for attemptLimit := 1; attemptLimit <= maxAttemptCount; attemptLimit++ {
		if targets := chooseTargets(progress.clusterMap, progress.group, expected|progress.getIdleSlots(attemptLimit)&responsive); targets != 0 {
			return targets &^ expected
		}
	}
	return 0
}
