package upload

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// One rule replaces a target, in every phase: a transfer relies on the timeliest slots that are durable (selectSlots).
// It skips a late target outside that selection, and gives the video to a candidate inside it as soon as there is a
// source. Without such slots it fails, and its upload starts again in another group or is refused.

const (
	// maxAttemptCount bounds the attempts to store one video on one slot, under one version of its group.
	maxAttemptCount = 2
	// refusalDeadline is the time from which an upload that only one region has acknowledged starts no further attempt.
	refusalDeadline = minWriteTimeout
	// reconnectionTimeout is how long an upload waits for an unresponsive candidate that it needs.
	reconnectionTimeout = time.Second
	// renewalInterval lets a staged upload outlast several lost renewals.
	renewalInterval = localstore.UploadLeaseDuration / 5
	// A transfer with fewer than minActiveCount targets needs a successor, because a slow client may outlast the others too.
	minActiveCount = 4
)

// conditions is what the gateway knows about a group's candidates at one time.
type conditions struct {
	now                 time.Time
	responsive, stalled clustermap.SlotSet
	// getSendIdleDuration is peer.View.GetSendIdleDuration for the holder of slot.
	getSendIdleDuration func(slot int) time.Duration
}

func (machine *machine) handlePoll(current conditions) {
	if current.now.Sub(machine.renewedAt) >= renewalInterval {
		machine.actions.renew = machine.active | machine.parked
		machine.renewedAt = current.now
		if machine.phase == phaseStaging {
			machine.actions.check = machine.findSlots(wire.StatusDiskStalled)
		}
	}
	var skippable, lateAfterQuorum clustermap.SlotSet
	for _, progress := range machine.appends {
		late := machine.findLateSlots(&progress.stepProgress, current)
		skippable |= late
		if progress.hasQuorum {
			lateAfterQuorum |= late
		}
	}
	late := skippable | machine.findLateSlots(&machine.final, current)
	if machine.phase == phaseDurable { // Before that, a late slot may be a replacement that fetches a large video.
		skippable = late
	}
	added, avoided := machine.selectSlots(current, late, lateAfterQuorum)
	for slot := range (skippable & avoided &^ machine.skipped).All() {
		machine.skipped = machine.skipped.With(slot)
		machine.actions.stalled = append(machine.actions.stalled, machine.getCandidate(slot).node)
	}
	if machine.phase != phaseStoring {
		return
	}
	if added != 0 && machine.canStartReplacements(current, late) {
		machine.startReplacements(added, current.now)
	}
	if !machine.canSucceed(current) && !machine.awaitsChunkHolder(current) {
		machine.recordUnresponsiveHolders(current)
		machine.failStoring()
	}
}

// selectSlots returns the idle slots that the transfer needs beside those that have the video or receive it, and the
// slots that it does without. As far as the others suffice, those are:
//
//  1. the slow slots, and the targets that are late for a chunk that has its quorum;
//  2. the other late slots, of which links that are all full leave too many to avoid;
//  3. the other candidates of a region whose targets are slow or late, because they share its link.
func (machine *machine) selectSlots(current conditions, late, lateAfterQuorum clustermap.SlotSet) (added, avoided clustermap.SlotSet) {
	busy := machine.active | machine.final.pending
	slow := current.stalled&current.responsive&^busy | machine.skipped
	for _, planned := range machine.routes {
		if !current.responsive.Has(planned.slot) {
			slow |= planned.forwarded
		}
	}
	var lateRegions clustermap.SlotSet
	for region := range clustermap.RegionCount {
		slots := machine.clusterMap.GetRegionSlots(machine.group, region)
		if slots&machine.final.acknowledged == 0 && (slots&late != 0 || (slots&slow).Count() >= clustermap.PrimaryCount) {
			lateRegions |= slots
		}
	}
	maxLimit := uint8(maxAttemptCount)
	if machine.phase < phaseStoring { // Relying on dropped targets too could skip the last one that has the chunks.
		maxLimit = 1
	}
	for _, avoided = range [...]clustermap.SlotSet{slow | late | lateRegions, slow | late, slow | lateAfterQuorum, 0} {
		usable := current.responsive &^ avoided
		expected := machine.final.acknowledged | busy&usable
		// The slots with the fewest attempts come first, and a limit of 0 adds none.
		for attemptLimit := range maxLimit + 1 {
			selected := chooseTargets(machine.clusterMap, machine.group, expected|machine.getIdleSlots(attemptLimit)&usable)
			if selected != 0 {
				return selected &^ expected, avoided
			}
		}
	}
	return 0, 0
}

// findLateSlots returns the pending slots of a step whose grace period has ended. Time on a link does not count: a region
// without an acknowledgement gets its grace period after the latest large request that one of its slots was receiving.
func (machine *machine) findLateSlots(progress *stepProgress, current conditions) clustermap.SlotSet {
	for slot := range progress.getLateSlots(current.now).All() {
		region := machine.clusterMap.GetSlotRegion(machine.group, slot)
		if region == machine.ownRegion || progress.acknowledged&machine.clusterMap.GetRegionSlots(machine.group, region) != 0 {
			continue
		}
		receivedAt := current.now.Add(-current.getSendIdleDuration(slot))
		lateAt := progress.getGraceEnd(receivedAt)
		if receivedAt.After(progress.startedAt) && lateAt.After(progress.lateAt) {
			progress.lateAt = lateAt
		}
	}
	return progress.getLateSlots(current.now)
}

// getWritableSlots returns the candidates that have not refused the upload permanently.
func (machine *machine) getWritableSlots() (writable clustermap.SlotSet) {
	for slot := range machine.clusterMap.GetCandidateSlots(machine.group).All() {
		if !isPermanent(machine.failures[machine.getHolder(slot)]) {
			writable = writable.With(slot)
		}
	}
	return writable
}

// getIdleSlots returns the writable candidates that neither have nor receive the video, and had fewer attempts than attemptLimit.
func (machine *machine) getIdleSlots(attemptLimit uint8) (idle clustermap.SlotSet) {
	for slot := range (machine.getWritableSlots() &^ machine.active &^ machine.final.pending &^ machine.final.acknowledged).All() {
		if machine.getCandidate(slot).attemptCount < attemptLimit {
			idle = idle.With(slot)
		}
	}
	return idle
}

// canStartReplacements lets a staged video wait for a timely target. That is about to become a source, which spares a
// replacement in its region a copy across regions.
func (machine *machine) canStartReplacements(current conditions, late clustermap.SlotSet) bool {
	timely := machine.original & current.responsive &^ machine.skipped &^ late
	awaitsSource := !machine.body.isWhole && (timely != 0 || len(machine.sources) == 0 && machine.final.pending != 0)
	return !awaitsSource && !machine.isOverdue(machine.final.acknowledged, current.now)
}

func (machine *machine) startReplacements(slots clustermap.SlotSet, now time.Time) {
	machine.actions.replace = slots
	machine.final.pending |= slots
	machine.countAttempts(slots)
	if len(machine.sources) > 0 {
		machine.final.restartGracePeriod(now)
	}
}

// isOverdue reports whether refusalDeadline has passed, and slots are all in one region.
func (machine *machine) isOverdue(slots clustermap.SlotSet, now time.Time) bool {
	return machine.isInOneRegion(slots) && now.Sub(machine.versionAt) >= refusalDeadline
}

func (machine *machine) isInOneRegion(slots clustermap.SlotSet) bool {
	for region := range clustermap.RegionCount {
		if slots&^machine.clusterMap.GetRegionSlots(machine.group, region) == 0 {
			return true
		}
	}
	return false
}

// canSucceed reports whether the remaining attempts can make the video durable in time. An original target counts until
// its call fails, and any other candidate until it has been unresponsive for reconnectionTimeout.
func (machine *machine) canSucceed(current conditions) bool {
	final, now := &machine.final, current.now
	expected := final.acknowledged | machine.original
	if expected == 0 && now.Sub(machine.versionAt) >= refusalDeadline && machine.findSlots(wire.StatusNotReady) != 0 {
		return false // Every target has failed, and holders are still catching up.
	}
	for slot := range (final.pending | machine.getIdleSlots(maxAttemptCount)).All() {
		awaited := machine.getCandidate(slot)
		if current.responsive.Has(slot) {
			awaited.responsiveAt = now
		}
		if min(now.Sub(awaited.responsiveAt), now.Sub(machine.versionAt)) < reconnectionTimeout {
			expected = expected.With(slot)
		}
	}
	return machine.isDurable(expected) && !machine.isOverdue(final.acknowledged|final.pending, now) && !machine.isRefusalDue(current)
}

// awaitsChunkHolder reports whether a transfer that cannot succeed must wait for its first seal, while it may still be restarted.
// A target has no readable chunks during its seal, and the gateway has released them.
func (machine *machine) awaitsChunkHolder(current conditions) bool {
	return !machine.body.canReplay && len(machine.sources) == 0 && machine.parked == 0 && machine.original&current.responsive != 0 &&
		current.now.Sub(machine.body.endedAt) < restartTimeout
}

// isRefusalDue reports whether the time for a refusal ends now, while disks stall and more than one region has faults.
// Each further attempt could find another stall, and would take seconds to report it. With fewer faults the upload
// must continue, and a pending slot is probably only slow. So is one that has outlasted the promise without such faults.
func (machine *machine) isRefusalDue(current conditions) bool {
	elapsed := current.now.Sub(machine.body.endedAt)
	if elapsed < maxRefusalDelay-pollInterval || elapsed >= promisedRefusalDelay {
		return false
	}
	stalledDisks := machine.findSlots(wire.StatusDiskStalled)
	faulty := machine.findSlots(wire.StatusStalled) |
		machine.clusterMap.GetCandidateSlots(machine.group)&^(machine.getWritableSlots()&current.responsive)
	return stalledDisks != 0 && !machine.isInOneRegion(faulty&^machine.final.acknowledged)
}

// findSlots returns the candidates whose latest failure has status.
func (machine *machine) findSlots(status wire.Status) (found clustermap.SlotSet) {
	for slot := range machine.clusterMap.GetCandidateSlots(machine.group).All() {
		if machine.failures[machine.getHolder(slot)] == status {
			found = found.With(slot)
		}
	}
	return found
}

func (machine *machine) recordUnresponsiveHolders(current conditions) {
	for slot := range (machine.getWritableSlots() &^ machine.final.acknowledged &^ current.responsive).All() {
		machine.failures.SetStatus(machine.getHolder(slot), wire.StatusUnreachable)
	}
}

// needsSuccessor reports whether a transfer in phaseStaging should move to other targets. Once disk faults have left too
// few targets, the unused candidates may have them too, which only the seal would show.
func (machine *machine) needsSuccessor() bool {
	return machine.active.Count() < minActiveCount || !machine.isDurable(machine.targets&machine.getWritableSlots())
}
