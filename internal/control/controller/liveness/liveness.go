// Package liveness decides which nodes the leader marks down or up. It is pure:
// time and observations are inputs.
//
// A node's silence is not the time since its last heartbeat. It is the sum of
// the intervals in which a heartbeat would have been observed, had the node sent
// one. These intervals do not count:
//   - GracePeriod after the detector starts, which is after every election.
//   - GracePeriod after a gap in the observations, as when the leader was paused.
//   - GracePeriod after a controller appears, vanishes or restarts, while its nodes fail over,
//     unless the node has been absent for MaxFailoverPeriod.
//   - A mass failure in the node's region, and GracePeriod after it.
package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const (
	// HeartbeatWindow is how long a heartbeat keeps its node responsive.
	HeartbeatWindow = 3 * time.Second
	// GracePeriod covers the failover of a node to another controller.
	GracePeriod = 5 * time.Second
	// MaxFailoverPeriod covers the failovers of a node while a controller keeps restarting.
	MaxFailoverPeriod = 3 * GracePeriod
	// MaxObservationGap is the longest interval between two observations that is not a pause.
	MaxObservationGap = 3 * time.Second

	// minDelay is the floor of repair.delay. It exceeds the heartbeat interval, so
	// the nodes of one mass failure all fall silent before the first is marked down.
	minDelay = 2 * time.Second
	// A group that lacks two machines waits for repair.delay divided by urgentDelayDivisor, but for a reboot's minUrgentDelay.
	urgentDelayDivisor = 5
	minUrgentDelay     = time.Minute
	// maxUpDelay caps the time for which a node must be responsive to be marked up.
	maxUpDelay = 10 * time.Second

	// A region has a mass failure if its silent machines exceed both of these.
	massFailureMachineCount = 3
	massFailurePercent      = 20
)

// NodeSet is a bit set of node indexes.
type NodeSet []byte

// Has reports whether node is in the set.
func (s NodeSet) Has(node clustermap.NodeIndex) bool {
	return int(node/8) < len(s) && s[node/8]&(1<<(node%8)) != 0
}

// Add inserts node.
func (s *NodeSet) Add(node clustermap.NodeIndex) {
	s.grow(int(node/8) + 1)
	(*s)[node/8] |= 1 << (node % 8)
}

// Merge inserts the nodes of other.
func (s *NodeSet) Merge(other NodeSet) {
	s.grow(len(other))
	for index, bits := range other {
		(*s)[index] |= bits
	}
}

func (s *NodeSet) grow(sizeBytes int) {
	*s = append(*s, make([]byte, max(0, sizeBytes-len(*s)))...)
}

// Observation is the result of one poll of all controllers.
type Observation struct {
	Time time.Time
	// Incarnations has, per controller, a number that changes when it restarts; 0 if it did not answer.
	Incarnations []uint64
	// Responsive holds the nodes from which some controller had a heartbeat within HeartbeatWindow.
	Responsive NodeSet
}

// Verdict is what the leader should do after an Observation.
type Verdict struct {
	MarkDown, MarkUp []string
	// SilentNodes should be serving, but are not responsive.
	SilentNodes []string
	// MassFailureRegions are the regions in which no node is marked down.
	MassFailureRegions []string
}

// Detector accumulates the observations of one leadership term.
type Detector struct {
	downDelay, upDelay time.Duration

	firstTime, lastTime time.Time
	incarnations        []uint64
	graceEndsAt         [clustermap.RegionCount]time.Time // silence counts from then on
	timers              []nodeTimer                       // by node index
}

// nodeTimer has either a presence, or an absence and the part of it that counts as silence.
type nodeTimer struct{ absence, silence, presence time.Duration }

// NewDetector returns a Detector that marks a node down after repairDelay of silence.
func NewDetector(repairDelay time.Duration) *Detector {
	detector := &Detector{}
	detector.SetRepairDelay(repairDelay)
	return detector
}

// SetRepairDelay keeps the timers, so the silence that has been observed counts toward the new delay.
func (d *Detector) SetRepairDelay(repairDelay time.Duration) {
	d.downDelay = max(repairDelay, minDelay)
	// One heartbeat makes a node responsive for HeartbeatWindow, and must not suffice to mark it up.
	d.upDelay = min(d.downDelay, maxUpDelay) + HeartbeatWindow
}

// Observe advances the timers to observation.Time. A verdict repeats until current reflects it.
func (d *Detector) Observe(current *clustermap.Map, observation Observation) Verdict {
	if d.firstTime.IsZero() {
		d.firstTime = observation.Time
	}
	elapsed := observation.Time.Sub(d.lastTime)
	isGap := elapsed > MaxObservationGap
	if isGap {
		elapsed = 0
		for index := range d.timers {
			d.timers[index].absence = 0
		}
	}
	isInterrupted := isGap || !slices.Equal(d.incarnations, observation.Incarnations)
	d.lastTime, d.incarnations = observation.Time, slices.Clone(observation.Incarnations)
	d.timers = append(d.timers, make([]nodeTimer, max(0, len(current.Nodes)-len(d.timers)))...)

	var verdict Verdict
	isMassFailure := findMassFailures(current, observation.Responsive)
	for region, name := range current.Regions {
		if isInterrupted || isMassFailure[region] {
			d.graceEndsAt[region] = observation.Time.Add(GracePeriod)
		}
		if isMassFailure[region] {
			verdict.MassFailureRegions = append(verdict.MassFailureRegions, name)
		}
	}
	if observation.Time.Sub(d.firstTime) < HeartbeatWindow {
		return Verdict{} // After a start of the controllers, the first heartbeats may not have arrived.
	}
	d.advanceTimers(current, observation, elapsed, isMassFailure, &verdict)
	d.markUrgentNodes(current, &verdict)
	return verdict
}

// markUrgentNodes marks the longest silent holder of each group down early, if the others cannot hold a durable stripe. Such
// a group cannot demote, and its cold videos lack a part of their fault budget. The remaining silent holder keeps the whole delay.
func (d *Detector) markUrgentNodes(current *clustermap.Map, verdict *Verdict) {
	urgentDelay := max(d.downDelay/urgentDelayDivisor, minUrgentDelay)
	getSilence := func(node clustermap.NodeIndex) time.Duration {
		if silence := d.timers[node].silence; silence > urgentDelay && current.Nodes[node].State.IsServing() {
			return silence
		}
		return 0
	}
	for index := range current.Nodes {
		node := clustermap.NodeIndex(index)
		isUrgentFor := func(group uint32) bool {
			var present clustermap.SlotSet
			for slot, holders := range current.Groups[group].Slots {
				silence := getSilence(holders.Node)
				if silence == 0 {
					present = present.With(slot)
				} else if cmp.Or(cmp.Compare(silence, getSilence(node)), cmp.Compare(node, holders.Node)) > 0 {
					return false
				}
			}
			return !current.IsStripeDurable(group, present)
		}
		if silence := getSilence(node); silence > 0 && silence <= d.downDelay && slices.ContainsFunc(current.GetNodeGroups(node), isUrgentFor) {
			verdict.MarkDown = append(verdict.MarkDown, current.Nodes[node].Name)
		}
	}
}

func (d *Detector) advanceTimers(current *clustermap.Map, observation Observation, elapsed time.Duration, isMassFailure [clustermap.RegionCount]bool, verdict *Verdict) {
	for index := range current.Nodes {
		node, timer := &current.Nodes[index], &d.timers[index]
		if observation.Responsive.Has(clustermap.NodeIndex(index)) {
			*timer = nodeTimer{presence: timer.presence + elapsed}
			if node.State == clustermap.StateDown && timer.presence > d.upDelay {
				verdict.MarkUp = append(verdict.MarkUp, node.Name)
			}
			continue
		}
		timer.presence = 0
		if !node.State.IsServing() {
			continue
		}
		verdict.SilentNodes = append(verdict.SilentNodes, node.Name)
		if timer.absence += elapsed; isMassFailure[node.Region] {
			*timer = nodeTimer{}
		} else if observation.Time.After(d.graceEndsAt[node.Region]) || timer.absence > MaxFailoverPeriod {
			timer.silence += elapsed
			if timer.silence > d.downDelay {
				verdict.MarkDown = append(verdict.MarkDown, node.Name)
			}
		}
	}
}

// IsDrained reports whether the drain of node has ended, so that its silence is no failure.
func IsDrained(current *clustermap.Map, node clustermap.NodeIndex) bool {
	return (current.Nodes[node].State == clustermap.StateDraining || current.Nodes[node].ResumesDraining) && len(current.GetNodeGroups(node)) == 0
}

// isUnused reports whether node is drained, or has yet to join and holds no slot. It may then be off.
func isUnused(current *clustermap.Map, node clustermap.NodeIndex) bool {
	return current.Nodes[node].IsJoining && len(current.GetNodeGroups(node)) == 0 || IsDrained(current, node)
}

// findMassFailures returns the regions whose silent machines are too many for independent failures.
// Machines that are already down count towards half of a region, so a region is not reassigned one
// machine at a time either. Silent nodes that are drained or have yet to join count for nothing. Two such regions suggest that the leader is cut off, and stop all three.
func findMassFailures(current *clustermap.Map, responsive NodeSet) [clustermap.RegionCount]bool {
	type machineState struct {
		region                     int
		isMember, isSilent, isDown bool
	}
	machines := make([]machineState, len(current.Machines))
	for index, node := range current.Nodes {
		isResponsive := responsive.Has(clustermap.NodeIndex(index))
		if node.State == clustermap.StateRemoved || !isResponsive && isUnused(current, clustermap.NodeIndex(index)) {
			continue
		}
		machine := &machines[node.Machine]
		machine.region, machine.isMember = node.Region, true
		if !isResponsive {
			machine.isSilent = machine.isSilent || node.State.IsServing()
			machine.isDown = machine.isDown || node.State == clustermap.StateDown
		}
	}
	var memberCount, silentCount, downCount [clustermap.RegionCount]int
	for _, machine := range machines {
		if machine.isMember {
			memberCount[machine.region]++
		}
		if machine.isSilent {
			silentCount[machine.region]++
		} else if machine.isDown {
			downCount[machine.region]++
		}
	}
	var isMassFailure [clustermap.RegionCount]bool
	regionCount := 0
	for region, silent := range silentCount {
		isSudden := silent > massFailureMachineCount && silent*100 > memberCount[region]*massFailurePercent
		isMajority := silent > 0 && (silent+downCount[region])*2 > memberCount[region]
		if isSudden || isMajority {
			isMassFailure[region] = true
			regionCount++
		}
	}
	if regionCount > 1 {
		return [clustermap.RegionCount]bool{true, true, true}
	}
	return isMassFailure
}

// IsSampleSufficient reports whether the nodes in observedNodes would reveal a newer map than current:
// they span two regions and are at least a third of the serving nodes. A drained or joining node, which may be off, counts only if it is observed.
func IsSampleSufficient(current *clustermap.Map, observedNodes NodeSet) bool {
	reportingCount, servingCount := 0, 0
	regions := map[int]bool{}
	for index, node := range current.Nodes {
		isObserved := observedNodes.Has(clustermap.NodeIndex(index))
		if node.State.IsServing() && (isObserved || !isUnused(current, clustermap.NodeIndex(index))) {
			servingCount++
		}
		if isObserved {
			reportingCount++
			regions[node.Region] = true
		}
	}
	return len(regions) >= 2 && reportingCount*3 >= servingCount
}
