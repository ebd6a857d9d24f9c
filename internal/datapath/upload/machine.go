package upload

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type phase uint8

const (
	phaseStaged  phase = iota // No chunk lacks a quorum, and no ID has been sent.
	phaseStaging              // The targets receive the chunks.
	phaseStoring              // The candidates store the video under its ID.
	phaseDurable              // The pending slots finish in the background.
	phaseFailed               // The parked targets keep their chunks for a successor.
)

// machine is the state of one transfer. It does no I/O and reads no clock: its methods take events, and takeActions
// returns what the caller must do about them. replace.go has its decisions.
type machine struct {
	clusterMap *clustermap.Map // Every slot of final.acknowledged has answered under this version of the group.
	group      uint32
	ownRegion  int
	targets    clustermap.SlotSet
	phase      phase
	candidates [clustermap.RegionCount][clustermap.CandidateCount]candidate
	failures   peer.Failures
	actions    actions
	// receivers holds the node of every attempt, under any version of the group.
	receivers []clustermap.NodeIndex

	// active holds the targets that stage chunks: they have failed no step, and have not answered their seal.
	active clustermap.SlotSet
	// parked holds the targets that only keep their chunks.
	parked clustermap.SlotSet
	// skipped holds the late slots that nothing waits for. A target is dropped if it still lacks a chunk when the next starts.
	skipped       clustermap.SlotSet
	appends       []*chunkProgress   // The chunks that an active target lacks.
	hasFirstChunk clustermap.SlotSet // The targets that have acknowledged chunk 0.
	// sentChunkCount counts the chunks that were sent to at least one target.
	sentChunkCount int
	renewedAt      time.Time

	storing
}

// storing is the part of a machine that is valid from phaseStoring on.
type storing struct {
	body  bodyState
	final stepProgress // The seals, or the copies of a whole video, and their replacements.
	// original holds the pending slots that are no replacements, and unsealed those of them that still lack a chunk.
	original, unsealed clustermap.SlotSet
	// obsolete holds the pending slots that were called under an earlier version of the group.
	obsolete  clustermap.SlotSet
	versionAt time.Time // The start of the attempts under the current version.
	routes    []route   // Those of a whole video.
	// sources holds the nodes that have stored the video, under any version of the group.
	sources []clustermap.NodeIndex
}

// bodyState describes a body that has been read completely.
type bodyState struct {
	endedAt   time.Time
	isWhole   bool // It travels with its ID, and was not staged.
	canReplay bool // The gateway has every chunk.
}

// candidate is the state of one slot.
type candidate struct {
	node         clustermap.NodeIndex // The receiver of the latest attempt.
	attemptCount uint8
	responsiveAt time.Time
}

type chunkProgress struct {
	stepProgress
	index     int
	sent      chunk
	hasQuorum bool
}

// actions is the output of a machine.
type actions struct {
	seal    clustermap.SlotSet
	replace clustermap.SlotSet     // These get the whole video, or fetch it from one of sources.
	renew   clustermap.SlotSet     // The leases of these are due.
	check   clustermap.SlotSet     // The stalled disks of these may have recovered.
	free    clustermap.SlotSet     // These may free their chunks.
	stalled []clustermap.NodeIndex // Later operations should avoid these.
	dropped []outcome              // The targets that have failed.
	// quorumCount counts the chunks that have reached a quorum, and finished holds those that no target lacks any more.
	quorumCount int
	finished    []*chunkProgress
	hasEnded    bool // phaseStoring has ended.
}

func (machine *machine) isDurable(slots clustermap.SlotSet) bool {
	return machine.clusterMap.AreReplicasDurable(machine.group, slots)
}

func (machine *machine) getCandidate(slot int) *candidate {
	width := machine.clusterMap.GetWidth(machine.group)
	return &machine.candidates[slot/width][slot%width]
}

func (machine *machine) getHolder(slot int) clustermap.NodeIndex {
	return machine.clusterMap.Groups[machine.group].Slots[slot].Node
}

func (machine *machine) countAttempts(slots clustermap.SlotSet) {
	for slot := range slots.All() {
		attempted := machine.getCandidate(slot)
		attempted.node = machine.getHolder(slot)
		attempted.attemptCount++
		machine.receivers = append(machine.receivers, attempted.node)
	}
}

// needsPolls reports whether the caller must call handlePoll every pollInterval.
func (machine *machine) needsPolls() bool {
	return machine.phase == phaseStoring || machine.active|machine.parked|machine.final.pending != 0
}

func (machine *machine) startStaging(now time.Time) {
	machine.phase = phaseStaging
	machine.active = machine.targets
	machine.renewedAt = now
	machine.countAttempts(machine.targets)
}

func (machine *machine) dropSkippedTargets() {
	for slot := range machine.skipped.All() {
		machine.dropTarget(outcome{slot, wire.StatusStalled})
	}
}

// startChunk returns the slots to which the caller sends the chunk.
func (machine *machine) startChunk(progress *chunkProgress, now time.Time) clustermap.SlotSet {
	progress.stepProgress = stepProgress{pending: machine.active, startedAt: now}
	machine.appends = append(machine.appends, progress)
	if machine.active != 0 {
		machine.sentChunkCount = progress.index + 1
	}
	return machine.active
}

func (machine *machine) handleAppendOutcome(progress *chunkProgress, received outcome, now time.Time) {
	progress.recordOutcome(received, now)
	if received.status != wire.StatusOK {
		machine.dropTarget(received)
	} else if progress.index == 0 {
		machine.hasFirstChunk = progress.acknowledged
	}
}

// handleLostChunks takes a target's answer that it lacks the chunks that it acknowledged, as after a restart. Later
// than phaseStaging, its seal may have taken them.
func (machine *machine) handleLostChunks(slot int) {
	if machine.phase == phaseStaging {
		machine.dropTarget(outcome{slot, wire.StatusLeaseExpired})
	}
}

// dropTarget ends the staging on a target that has failed. The transfer fails if that was the last one, or if too many
// candidates have disks that refuse writes.
func (machine *machine) dropTarget(failure outcome) {
	if !machine.active.Has(failure.slot) {
		return
	}
	machine.recordStatus(failure)
	machine.actions.dropped = append(machine.actions.dropped, failure)
	if machine.phase == phaseStaging && (machine.active.Count() == 1 || !machine.isDurable(machine.getWritableSlots())) {
		machine.parkTargets()
		return
	}
	machine.freeChunks(clustermap.SlotSet(0).With(failure.slot))
}

// recordStatus keeps a permanent status over a later failure: a fetch without a source would hide a full disk.
func (machine *machine) recordStatus(received outcome) {
	node := machine.getCandidate(received.slot).node
	if received.status == wire.StatusOK || !isPermanent(machine.failures[node]) {
		machine.failures.SetStatus(node, received.status)
	}
}

// handleDiskCheck makes a candidate whose stall has ended writable again. From phaseStoring on, a stall is final, which
// keeps a refusal timely.
func (machine *machine) handleDiskCheck(received outcome) {
	if received.status == wire.StatusOK && machine.phase < phaseStoring {
		forgetStall(machine.failures, machine.getHolder(received.slot))
	}
}

func forgetStall(failures peer.Failures, node clustermap.NodeIndex) {
	if failures[node] == wire.StatusDiskStalled {
		delete(failures, node)
	}
}

// parkTargets ends the transfer with a failure before phaseStoring.
func (machine *machine) parkTargets() {
	machine.phase = phaseFailed
	machine.parked |= machine.active
	machine.active = 0
}

func (machine *machine) freeChunks(slots clustermap.SlotSet) {
	machine.actions.free |= slots & (machine.active | machine.parked)
	machine.active &^= slots
	machine.parked &^= slots
}

// finishStaging follows the quorum of the last chunk.
func (machine *machine) finishStaging() {
	if machine.phase == phaseStaging {
		machine.phase = phaseStaged
	}
}

// startStoring seals each active target once that has every chunk. The caller sends a whole video itself, on routes.
func (machine *machine) startStoring(body bodyState, routes []route, now time.Time) {
	original := machine.active
	if body.isWhole {
		original = machine.targets
		machine.countAttempts(original)
	}
	machine.phase = phaseStoring
	machine.storing = storing{
		body: body, final: stepProgress{pending: original, startedAt: now}, original: original, unsealed: machine.active,
		versionAt: now, routes: routes,
	}
}

// handleFinalOutcome takes the answer to a seal, to a whole video or to a replacement.
func (machine *machine) handleFinalOutcome(received outcome, now time.Time) {
	slot := received.slot
	if !machine.final.pending.Has(slot) {
		return
	}
	// A holder checks the group's version after it has stored the video.
	isStored := received.status == wire.StatusOK || received.status == wire.StatusStale
	switch {
	case isStored:
		machine.sources = append(machine.sources, machine.getCandidate(slot).node)
	case received.status == wire.StatusDiskFull && !machine.body.canReplay && machine.active.Has(slot):
		machine.parked = machine.parked.With(slot)
	default:
		machine.dropTarget(received)
	}
	machine.recordStatus(received)
	if machine.obsolete.Has(slot) {
		received.status = wire.StatusStale
		machine.getCandidate(slot).attemptCount = 0
		machine.versionAt = now
	}
	machine.final.recordOutcome(received, now)
	if isStored {
		machine.final.restartGracePeriod(now)
	}
	machine.active = machine.active.Without(slot)
	machine.original = machine.original.Without(slot)
	machine.obsolete = machine.obsolete.Without(slot)
	if machine.phase == phaseStoring && machine.isDurable(machine.final.acknowledged) {
		machine.phase = phaseDurable
		machine.actions.hasEnded = true
	}
	if machine.phase == phaseDurable {
		machine.freeChunks(machine.parked)
	}
}

// handleNewVersion discards the acknowledgements, because those under two versions of a group could count one copy
// twice. A write in progress continues, and its holder then only has to confirm its replica.
func (machine *machine) handleNewVersion(clusterMap *clustermap.Map, now time.Time) {
	machine.clusterMap = clusterMap
	machine.final.acknowledged = 0
	machine.obsolete = machine.final.pending &^ machine.unsealed
	machine.versionAt = now
	machine.routes = nil
	for slot := range (clusterMap.GetCandidateSlots(machine.group) &^ machine.active).All() {
		machine.getCandidate(slot).attemptCount = 0
	}
}

// failStoring ends phaseStoring, unless that has ended.
func (machine *machine) failStoring() {
	if machine.phase == phaseStoring {
		machine.phase = phaseFailed
		machine.actions.hasEnded = true
		machine.final.pending = 0
		machine.unsealed = 0
		machine.freeChunks(machine.active)
	}
}

// takeActions follows each event.
func (machine *machine) takeActions(now time.Time) actions {
	incomplete := machine.advanceChunks()
	for slot := range (machine.unsealed &^ incomplete).All() {
		node := machine.getCandidate(slot).node
		if node != machine.getHolder(slot) { // The former holder still becomes a source.
			machine.obsolete = machine.obsolete.With(slot)
		}
		if machine.active.Has(slot) {
			machine.actions.seal = machine.actions.seal.With(slot)
		} else {
			machine.handleFinalOutcome(outcome{slot, machine.failures[node]}, now)
		}
	}
	machine.unsealed &= incomplete
	machine.skipped &= incomplete | machine.final.pending
	taken := machine.actions
	machine.actions = actions{}
	return taken
}

// advanceChunks returns the active targets that lack a chunk.
func (machine *machine) advanceChunks() (incomplete clustermap.SlotSet) {
	machine.appends = slices.DeleteFunc(machine.appends, func(progress *chunkProgress) bool {
		progress.pending &= machine.active
		incomplete |= progress.pending
		if !progress.hasQuorum && (progress.pending&^machine.skipped == 0 || machine.isDurable(progress.acknowledged)) {
			progress.hasQuorum = true
			machine.actions.quorumCount++
		}
		if progress.pending == 0 {
			machine.actions.finished = append(machine.actions.finished, progress)
		}
		return progress.pending == 0
	})
	return incomplete
}
