package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Directed scenarios use one group of width 3, so slot 3*region+position is a candidate, and each
// region has two spare nodes. Only the test starts demotions.

const smallVideoBytes = 1000

func getScenarioSettings() settings {
	return settings{seed: 1, width: 3, machinesPerRegion: 5, nodesPerMachine: 1, groupCount: 1, halfLife: longHalfLife}
}

func simulateScenario(t *testing.T, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	runSimulation(t, getScenarioSettings(), scenario)
}

// getHolders returns the current holders of slots of the only group.
func (cluster *cluster) getHolders(slots ...int) (holders []*node) {
	cluster.withLock(func() {
		for _, slot := range slots {
			holders = append(holders, cluster.nodes[cluster.currentMap.Groups[0].Slots[slot].Node])
		}
	})
	return holders
}

func (cluster *cluster) getHolder(slot int) *node { return cluster.getHolders(slot)[0] }

// getSpareNode returns a node of the region that has no slot.
func (cluster *cluster) getSpareNode(region int) *node {
	return cluster.selectNodes(func(candidate *node) bool {
		return candidate.region == region && len(cluster.currentMap.GetNodeGroups(candidate.index)) == 0
	})[0]
}

func (cluster *cluster) getRecords(member *node, subject *video) recordSet {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return readRecords(member, subject)
}

func (cluster *cluster) requireSuccess(err error) {
	cluster.t.Helper()
	if err != nil {
		cluster.t.Fatal(err)
	}
}

func (cluster *cluster) requireRecords(member *node, subject *video, expected recordSet) {
	if actual := cluster.getRecords(member, subject); actual != expected {
		cluster.fail(subject, "node=%s has records=%v, expected %v", member.name, actual, expected)
	}
}

func (cluster *cluster) createHotVideo() *video {
	cluster.t.Helper()
	uploaded, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, smallVideoBytes)
	cluster.requireSuccess(err)
	return uploaded
}

func (cluster *cluster) createColdVideo() *video {
	cluster.t.Helper()
	created := cluster.createHotVideo()
	cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), created))
	return created
}

// createPromotedVideo returns a committed video with replicas in every region.
func (cluster *cluster) createPromotedVideo() *video {
	cluster.t.Helper()
	created := cluster.createColdVideo()
	cluster.requireSuccess(cluster.pinVideo(cluster.getSpareNode(0), created, time.Hour, 0, 1, 2))
	return created
}

func listNames(nodes ...*node) (names []string) {
	for _, member := range nodes {
		names = append(names, member.name)
	}
	return names
}

func (cluster *cluster) drainNodes(targets ...*node) {
	cluster.t.Helper()
	cluster.requireSuccess(cluster.changeMap(placement.Change{Drain: listNames(targets...)}))
}

// moveSlotBack reverses a move in progress, by marking the slot's new node down.
func (cluster *cluster) moveSlotBack(slot int, original *node) {
	cluster.t.Helper()
	cluster.requireSuccess(cluster.changeMap(placement.Change{MarkUp: listNames(original), MarkDown: listNames(cluster.getHolder(slot))}))
	if actual := cluster.getHolder(slot); actual != original {
		cluster.t.Fatalf("slot=%d is on node=%s, expected %s", slot, actual.name, original.name)
	}
}

func (cluster *cluster) listMovingSlots() (slots []int) {
	for slot, holders := range cluster.getMap().Groups[0].Slots {
		if holders.Previous != clustermap.NoNode {
			slots = append(slots, slot)
		}
	}
	return slots
}

// isRequest reports whether a step is the arrival of a request at one of targets, or without targets anywhere.
func isRequest[Request, Response any](current step, method wire.Method[Request, Response], targets ...*node) bool {
	return current.method == uint8(method) && !current.isResponse && (len(targets) == 0 || slices.Contains(targets, current.process.node))
}

func isResponse[Request, Response any](current step, method wire.Method[Request, Response], caller *node) bool {
	return current.method == uint8(method) && current.isResponse && current.process.node == caller
}

// failSteps fails the selected steps, until the next interceptor is set.
func (cluster *cluster) failSteps(isSelected func(step) bool) {
	cluster.setInterceptor(func(current step) error {
		if isSelected(current) {
			return errInjected
		}
		return nil
	})
}

// delaySteps delays the selected steps, until the next interceptor is set.
func (cluster *cluster) delaySteps(delay time.Duration, isSelected func(step) bool) {
	cluster.setInterceptor(func(current step) error {
		if isSelected(current) {
			time.Sleep(delay)
		}
		return nil
	})
}

// finishScenario ends the injected faults, and expects the target layout and correct reads.
func (cluster *cluster) finishScenario() {
	cluster.setInterceptor(nil)
	cluster.restoreNodes()
	cluster.waitForConvergence(0)
	cluster.resetFaultBudget()
	cluster.checkReads(cluster.listNodes()[0])
}
