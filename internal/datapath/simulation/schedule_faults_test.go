package simulation

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// trigger injects a fault into the process that reaches a certain protocol step.
type trigger struct {
	remainingCount atomic.Int64
	inject         func(*process)
}

// stepFault fails or delays one kind of step on about half of the nodes.
type stepFault struct {
	method     uint8 // Zero for writes.
	isResponse bool
	nodeMask   uint64
	delay      time.Duration // Zero fails the step.
	endsAt     time.Time
}

func (schedule *schedule) stopController(random *rand.Rand) {
	schedule.countEvent("stopped controller")
	schedule.withLock(func() { schedule.isControllerDown = true })
	sleepDuringFault(random)
	schedule.withLock(func() { schedule.isControllerDown = false })
}

func (schedule *schedule) crashMachine(random *rand.Rand) {
	targets := schedule.listMachineNodes(schedule.chooseNode(random).machine)
	chooseElement(random, []func(...*node){schedule.crashNodes, schedule.powerOffNodes})(targets...)
	sleepDuringFault(random)
	schedule.startNodes(targets...)
}

// powerOffRegions stops one region, two or all three.
func (schedule *schedule) powerOffRegions(random *rand.Rand) {
	regions := chooseElement(random, []int{0b001, 0b010, 0b100, 0b001, 0b010, 0b100, 0b011, 0b110, 0b111})
	targets := schedule.selectNodes(func(candidate *node) bool { return regions&(1<<candidate.region) != 0 })
	schedule.countEvent("stopped region")
	schedule.powerOffNodes(targets...)
	sleepDuringFault(random)
	schedule.startNodes(targets...)
}

func (schedule *schedule) injectPause(random *rand.Rand) {
	defer schedule.pauseNode(schedule.chooseNode(random))()
	sleepDuringFault(random)
}

func (schedule *schedule) injectCut(random *rand.Rand) {
	if region := random.IntN(clustermap.RegionCount); random.IntN(2) == 0 {
		defer schedule.isolateRegion(region)()
	} else {
		defer schedule.cutLinks(region, (region+1)%clustermap.RegionCount)()
	}
	sleepDuringFault(random)
}

// injectMessageFaults loses and stalls messages, and stalls writes. The fault lasts until the last stall ends.
func (schedule *schedule) injectMessageFaults(random *rand.Rand) {
	schedule.countEvent("message faults")
	schedule.addMessageFaults(1, chooseElement(random, []float64{0, 0.02, 0.2}), chooseElement(random, []float64{0.02, 0.2}))
	sleepDuringFault(random)
	schedule.addMessageFaults(0, 0, 0)
	time.Sleep(maxStall)
	schedule.addMessageFaults(-1, 0, 0)
}

// isProtocolStep reports whether a step belongs to an upload, a delete, a tier move, a repair or a handoff.
func isProtocolStep(current step) bool {
	return current.write != nil || slices.Contains([]uint8{
		uint8(wire.WriteReplica), uint8(wire.Restore), uint8(wire.PutFragments), uint8(wire.PutCommitMarkers), uint8(wire.PutTombstones),
		uint8(wire.Inspect), uint8(wire.Encode), uint8(wire.Commit), uint8(wire.Release), uint8(wire.Pin),
		uint8(wire.PrepareVisibility), uint8(wire.AcceptVisibility),
	}, current.method)
}

func (schedule *schedule) injectFaults(current step) error {
	var triggers []*trigger
	var stepFaults []*stepFault
	var diskFaults []*diskFault
	schedule.withLock(func() { triggers, stepFaults, diskFaults = schedule.triggers, schedule.stepFaults, schedule.diskFaults })
	for _, fault := range diskFaults {
		if err := fault.injectAtStep(current); err != nil {
			return err
		}
	}
	for _, armed := range triggers {
		if isProtocolStep(current) && armed.remainingCount.Add(-1) == 0 {
			schedule.countEvent("fault at a step")
			armed.inject(current.process)
		}
	}
	for _, fault := range stepFaults {
		if current.method != fault.method || current.isResponse != fault.isResponse ||
			fault.nodeMask&(1<<(current.process.index%64)) == 0 || time.Now().After(fault.endsAt) {
			continue
		}
		if fault.delay == 0 {
			schedule.countEvent("failed step")
			return errInjected
		}
		time.Sleep(fault.delay)
	}
	return nil
}

// failStepsOfRandomKind stands for full or slow disks, and for faults that happen to hit one method.
func (schedule *schedule) failStepsOfRandomKind(random *rand.Rand) {
	duration := drawDuration(random, maxFaultDuration)
	fault := &stepFault{nodeMask: random.Uint64(), endsAt: time.Now().Add(duration), delay: chooseElement(random, []time.Duration{0, drawDuration(random, maxStall)})}
	fault.method = chooseElement(random, []uint8{
		0, 0, 0, methodFetchMap, uint8(wire.WriteReplica), uint8(wire.Restore), uint8(wire.PutFragments), uint8(wire.PutTombstones),
		uint8(wire.Inspect), uint8(wire.Commit), uint8(wire.Release), uint8(wire.ListRecords), uint8(wire.Announce),
	})
	fault.isResponse = random.IntN(2) == 0 && fault.method != 0 && fault.method != methodFetchMap
	schedule.withLock(func() { schedule.stepFaults = append(schedule.stepFaults, fault) })
	schedule.addMessageFaults(1, 0, 0)
	time.Sleep(duration + 2*fault.delay)
	schedule.addMessageFaults(-1, 0, 0)
}

// injectAtStep crashes or pauses the process that reaches a random step, or moves its slots.
func (schedule *schedule) injectAtStep(random *rand.Rand) {
	recoveries, kind := make(chan func(), 1), random.IntN(4)
	armed := &trigger{inject: func(victim *process) {
		switch names := []string{victim.name}; kind {
		case 0:
			recoveries <- schedule.pauseNode(victim.node)
		case 1:
			resume := schedule.pauseNode(victim.node)
			_ = schedule.changeMap(placement.Change{MarkDown: names})
			recoveries <- func() { resume(); _ = schedule.changeMap(placement.Change{MarkUp: names}) }
		default:
			schedule.crashNodes(victim.node)
			recoveries <- func() { schedule.startNodes(victim.node) }
		}
	}}
	armed.remainingCount.Store(1 + random.Int64N(100))
	schedule.withLock(func() { schedule.triggers = append(schedule.triggers, armed) })
	time.Sleep(drawDuration(random, 3*time.Second))
	if armed.remainingCount.Swap(-1) <= 0 {
		sleepDuringFault(random)
		(<-recoveries)()
	}
}

// damageMachine destroys records on one of at most two machines per run.
func (schedule *schedule) damageMachine(random *rand.Rand) {
	target, isAllowed := schedule.chooseNode(random), false
	schedule.withLock(func() {
		if isAllowed = len(schedule.damagedMachines) < 2; isAllowed {
			schedule.damagedMachines = append(schedule.damagedMachines, target.machine)
		}
	})
	if !isAllowed {
		return
	}
	targets := schedule.listMachineNodes(target.machine)
	switch random.IntN(4) {
	case 0:
		schedule.wipeNodes(targets...)
	case 1:
		restore := schedule.snapshotDisk(target)
		time.Sleep(drawDuration(random, maxFaultDuration))
		restore()
	case 2:
		schedule.failVolumes(target)
	default:
		var videos []*video
		schedule.withLock(func() { videos = slices.Clone(schedule.videos) })
		for _, subject := range videos {
			schedule.corruptRecords(target, subject, recordSet(random.Uint64()|random.Uint64()))
		}
	}
	sleepDuringFault(random)
	schedule.startNodes(targets...)
}

// destroyRegion wipes at most one region per run. Its nodes are replaced, or the region is rebuilt on new ones.
func (schedule *schedule) destroyRegion(random *rand.Rand) {
	region, isAllowed := random.IntN(clustermap.RegionCount), false
	schedule.withLock(func() {
		if isAllowed = schedule.damagedRegion < 0; isAllowed {
			schedule.damagedRegion = region
		}
	})
	if !isAllowed {
		return
	}
	schedule.countEvent("replaced region")
	schedule.wipeNodes(schedule.listRegionNodes(region)...)
	if current := schedule.getMap(); random.IntN(3) == 0 {
		change := placement.Change{RebuildRegion: current.Regions[region]}
		for index := range schedule.machinesPerRegion {
			change.Add = append(change.Add, describeNode(change.RebuildRegion, 1000+index, 1000+index))
		}
		if schedule.changeMap(change) == nil {
			schedule.countEvent("rebuilt region")
		}
	}
	sleepDuringFault(random)
	schedule.startNodes(schedule.listRegionNodes(region)...)
}
