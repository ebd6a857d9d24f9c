package upload

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	_ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

var testStart = time.Unix(1e9, 0)

func newStoringMachine(clusterMap *clustermap.Map) *machine {
	created := &machine{clusterMap: clusterMap, targets: primaries}
	created.startStoring(bodyState{endedAt: testStart, isWhole: true, canReplay: true}, nil, testStart)
	return created
}

func newConditions(elapsed time.Duration) conditions {
	return conditions{
		now: testStart.Add(elapsed), responsive: allCandidates,
		getSendIdleDuration: func(int) time.Duration { return elapsed },
	}
}

func (machine *machine) answerSlots(slots clustermap.SlotSet, status wire.Status, now time.Time) {
	for slot := range slots.All() {
		machine.handleFinalOutcome(outcome{slot, status}, now)
	}
}

func TestRefusalDeadlineNeedsFaultsInTwoRegions(t *testing.T) {
	for stalled, expectedPhase := range map[clustermap.SlotSet]phase{0b011_000_000: phaseStoring, 0b011_001_000: phaseFailed} {
		subject := newStoringMachine(placementtest.CreateMap(t, 3, 3))
		subject.answerSlots(primaries&^stalled, wire.StatusOK, testStart)
		subject.answerSlots(stalled, wire.StatusDiskStalled, testStart)
		subject.handlePoll(newConditions(maxRefusalDelay))
		if subject.phase != expectedPhase {
			t.Errorf("stalled=%09b: phase=%d expectedPhase=%d", stalled, subject.phase, expectedPhase)
		}
	}
}

// outstandingCall is an append if progress is set, and otherwise stores the video.
type outstandingCall struct {
	slot, version int
	progress      *chunkProgress
}

// machineRun plays the driver and the holders of a machine, and checks its actions.
type machineRun struct {
	*machine
	t       *rapid.T
	elapsed time.Duration
	version int
	calls   []outstandingCall
	// stored holds the slots that have acknowledged the video under version.
	stored                                 clustermap.SlotSet
	stagedCounts                           [9]int
	chunkCount, quorumCount, finishedCount int
	endCount                               int
}

func (run *machineRun) getNow() time.Time { return testStart.Add(run.elapsed) }

func (run *machineRun) startCalls(slots clustermap.SlotSet, progress *chunkProgress) {
	for slot := range slots.All() {
		if progress == nil && slices.ContainsFunc(run.calls, func(call outstandingCall) bool { return call.slot == slot && call.progress == nil }) {
			run.t.Fatalf("slot=%d has two calls that store the video", slot)
		}
		run.calls = append(run.calls, outstandingCall{slot, run.version, progress})
	}
}

func (run *machineRun) performActions() {
	due := run.takeActions(run.getNow())
	for slot := range due.seal.All() {
		if run.stagedCounts[slot] != run.chunkCount {
			run.t.Fatalf("slot=%d is sealed with stagedCount=%d of chunkCount=%d", slot, run.stagedCounts[slot], run.chunkCount)
		}
	}
	run.startCalls(due.seal, nil)
	run.startCalls(due.replace, nil)
	run.quorumCount += due.quorumCount
	run.finishedCount += len(due.finished)
	if due.hasEnded {
		run.endCount++
	}
	if run.phase == phaseDurable && !run.isDurable(run.stored) {
		run.t.Fatalf("stored=%09b counts as durable", run.stored)
	}
}

func (run *machineRun) applyRandomEvent() {
	defer run.performActions()
	switch kind := rapid.IntRange(0, 15).Draw(run.t, "kind"); {
	case kind == 15 && run.phase == phaseStoring && run.version < 3:
		run.version++
		run.stored = 0
		run.handleNewVersion(run.clusterMap, run.getNow())
	case kind >= 12 || len(run.calls) == 0:
		run.elapsed += time.Duration(rapid.IntRange(1, 20).Draw(run.t, "pollCount")) * pollInterval
		current := newConditions(run.elapsed)
		current.responsive &^= rapid.SampledFrom([]clustermap.SlotSet{0, 0b000_001_000, 0b111_000_000}).Draw(run.t, "silent")
		run.handlePoll(current)
	default:
		run.answerCall(rapid.IntRange(0, len(run.calls)-1).Draw(run.t, "call"), kind < 10)
	}
}

func (run *machineRun) answerCall(position int, isSuccess bool) {
	call, status := run.calls[position], wire.StatusOK
	run.calls = slices.Delete(run.calls, position, position+1)
	switch {
	case !isSuccess:
		failures := []wire.Status{wire.StatusUnreachable, wire.StatusDiskFull, wire.StatusDiskStalled, wire.StatusStale}
		status = rapid.SampledFrom(failures).Draw(run.t, "status")
	case call.progress != nil:
		run.stagedCounts[call.slot]++
	case call.version == run.version:
		run.stored = run.stored.With(call.slot)
	}
	if call.progress != nil {
		run.handleAppendOutcome(call.progress, outcome{call.slot, status}, run.getNow())
	} else {
		run.handleFinalOutcome(outcome{call.slot, status}, run.getNow())
	}
}

func (run *machineRun) runUntil(isDone func() bool) {
	for !isDone() {
		if run.elapsed > time.Hour || !run.needsPolls() {
			run.t.Fatalf("the machine makes no progress: %+v", run.machine)
		}
		run.applyRandomEvent()
	}
}

func TestMachineAcknowledgesOnlyDurableVideos(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 3)
	rapid.Check(t, func(t *rapid.T) {
		run := &machineRun{machine: &machine{clusterMap: clusterMap, targets: primaries}, t: t}
		chunkCount := rapid.IntRange(0, 3).Draw(t, "chunkCount")
		if chunkCount > 0 {
			run.startStaging(testStart)
		}
		for run.chunkCount < chunkCount {
			progress := &chunkProgress{index: run.chunkCount}
			run.chunkCount++
			run.dropSkippedTargets()
			run.startCalls(run.startChunk(progress, run.getNow()), progress)
			run.applyRandomEvent()
		}
		run.runUntil(func() bool { return run.quorumCount == chunkCount })
		run.finishStaging()
		expectedEndCount := 0
		if run.phase != phaseFailed {
			expectedEndCount = 1
			run.startStoring(bodyState{endedAt: run.getNow(), isWhole: chunkCount == 0}, nil, run.getNow())
			run.startCalls(run.original&^run.unsealed, nil)
			run.performActions()
		}
		run.runUntil(func() bool { return run.phase == phaseFailed || !run.needsPolls() })
		if run.endCount != expectedEndCount || run.finishedCount != chunkCount {
			t.Fatalf("endCount=%d finishedCount=%d chunkCount=%d", run.endCount, run.finishedCount, chunkCount)
		}
	})
}

func TestSealOfFormerHolderDoesNotCount(t *testing.T) {
	before := placementtest.CreateMap(t, 3, 3)
	after := before.Clone()
	slots := after.Groups[0].Slots
	slots[0], slots[2] = slots[2], slots[0]
	subject := &machine{clusterMap: before, targets: primaries}
	subject.startStaging(testStart)
	subject.finishStaging()
	subject.handleNewVersion(after, testStart)
	subject.startStoring(bodyState{endedAt: testStart}, nil, testStart)
	subject.answerSlots(subject.takeActions(testStart).seal, wire.StatusOK, testStart)
	if expected := clustermap.SlotSet(primaries).Without(0); subject.final.acknowledged != expected {
		t.Errorf("acknowledged=%09b expected=%09b", subject.final.acknowledged, expected)
	}
}
