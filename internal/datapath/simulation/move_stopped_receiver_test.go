package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const peerFreeBytes = 1 << 40

// simulateStoppedReceiver runs scenario once the new holder of an unfinished move of slot 0 is marked down, and has the last replica of subject.
func simulateStoppedReceiver(t *testing.T, startMove func(*cluster, *node), previousFreeBytes int64,
	scenario func(cluster *cluster, subject *video, previous, receiver *node),
) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = settings.width + 2
	runSimulation(t, settings, func(cluster *cluster) {
		previous, replaced := cluster.getHolder(0), cluster.getHolders(1, 3, 4, 6, 7)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Summarize) })
		startMove(cluster, previous)
		time.Sleep(5 * time.Second)
		receiver := cluster.getHolder(0)
		subject, err := cluster.uploadVideo(cluster.getSpareNode(1), 2, smallVideoBytes)
		cluster.requireSuccess(err)
		time.Sleep(time.Minute)
		cluster.requireRecords(receiver, subject, replicaRecord)
		cluster.crashNodes(receiver)
		cluster.wipeNodes(replaced...)
		cluster.setInterceptor(nil)
		cluster.startNodes(replaced...)
		freeBytes := map[clustermap.NodeIndex]int64{previous.index: previousFreeBytes, replaced[0].index: peerFreeBytes}
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(receiver), FreeBytes: freeBytes}))
		time.Sleep(5 * time.Minute)
		scenario(cluster, subject, previous, receiver)
	})
}

func crashAndMarkDown(cluster *cluster, target *node) {
	cluster.crashNodes(target)
	cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(target)}))
}

func TestReassignedMoveKeepsStoppedReceiverWithLastReplica(t *testing.T) {
	for name, startMove := range map[string]func(*cluster, *node){
		"draining previous holder": drainNode,
		"down previous holder":     crashAndMarkDown,
		"removed previous holder": func(cluster *cluster, previous *node) {
			cluster.crashNodes(previous)
			cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(previous)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateStoppedReceiver(t, startMove, peerFreeBytes, func(cluster *cluster, subject *video, _, receiver *node) {
				cluster.expectReceiverRetained(subject, receiver)
			})
		})
	}
}

// expectReceiverRetained checks that listings and a removal take the stopped receiver into account, and then starts it.
func (cluster *cluster) expectReceiverRetained(subject *video, receiver *node) {
	cluster.t.Helper()
	gateway := cluster.getSpareNode(1)
	cluster.expectListedOrRefused(gateway, subject)
	if cluster.checkRemoval(gateway, receiver) == nil {
		cluster.t.Errorf("the removal of node=%s, which has the last replica, was accepted", receiver.name)
	}
	cluster.startNodes(receiver)
	time.Sleep(10 * time.Minute)
	cluster.expectListedOrRefused(gateway, subject)
}

func drainNode(cluster *cluster, target *node) { cluster.drainNodes(target) }

func TestListingCoversStoppedReceiverAfterPreviousHolderReturns(t *testing.T) {
	simulateStoppedReceiver(t, crashAndMarkDown, peerFreeBytes, func(cluster *cluster, subject *video, previous, receiver *node) {
		cluster.startNodes(previous)
		time.Sleep(10 * time.Minute)
		cluster.expectReceiverRetained(subject, receiver)
	})
}

func TestListingCoversStoppedReceiverOfFullPreviousHolder(t *testing.T) {
	simulateStoppedReceiver(t, drainNode, 0, func(cluster *cluster, subject *video, _, receiver *node) {
		cluster.expectReceiverRetained(subject, receiver)
	})
}

func TestListingCoversStoppedReceiverAfterLossOfDrainingHolder(t *testing.T) {
	simulateStoppedReceiver(t, drainNode, peerFreeBytes, func(cluster *cluster, subject *video, previous, receiver *node) {
		crashAndMarkDown(cluster, previous)
		time.Sleep(time.Minute)
		if slot := cluster.getMap().Groups[0].Slots[0]; slot != (clustermap.Slot{Node: previous.index, Previous: receiver.index}) {
			t.Errorf("slot=%+v, expected it to list node=%s and node=%s", slot, previous.name, receiver.name)
		}
		cluster.expectReceiverRetained(subject, receiver)
	})
}

func TestSlotIsRepairedWithinFaultBudgetAfterItsReceiverIsMarkedDown(t *testing.T) {
	for name, startMove := range map[string]func(*cluster, *node){"full draining holder": drainNode, "down previous holder": crashAndMarkDown} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.machinesPerRegion = settings.width + 2
			runSimulation(t, settings, func(cluster *cluster) {
				subject := cluster.createHotVideo()
				cluster.createColdVideo()
				previous := cluster.getHolder(0)
				cluster.failSteps(func(current step) bool { return isRequest(current, wire.Summarize) })
				startMove(cluster, previous)
				time.Sleep(5 * time.Second)
				_, err := cluster.uploadVideo(cluster.getSpareNode(1), 2, smallVideoBytes)
				cluster.requireSuccess(err)
				crashAndMarkDown(cluster, cluster.getHolder(0))
				cluster.failSteps(func(current step) bool {
					return isWrite(current, previous) && current.write.Operation == memorystore.OperationPut
				})
				time.Sleep(time.Minute)
				if movingSlots := cluster.listMovingSlots(); len(movingSlots) > 0 || cluster.getHolder(0) == previous {
					t.Errorf("movingSlots=%v holder=%s, expected a finished move from node=%s", movingSlots, cluster.getHolder(0).name, previous.name)
				}
				cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord)
				cluster.requireCounts(cluster.getSpareNode(1), 0, 0)
			})
		})
	}
}

func TestDrainEndsAfterItsReceiverIsMarkedDown(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = settings.width + 2
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.createHotVideo()
		cluster.createColdVideo()
		drained := cluster.getHolder(0)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Summarize) })
		cluster.drainNodes(drained)
		crashAndMarkDown(cluster, cluster.getHolder(0))
		cluster.setInterceptor(nil)
		time.Sleep(5 * time.Minute)
		if movingSlots := cluster.listMovingSlots(); len(movingSlots) > 0 || cluster.getHolder(0) == drained {
			t.Errorf("movingSlots=%v holder=%s after the drain of node=%s", movingSlots, cluster.getHolder(0).name, drained.name)
		}
		cluster.requireCounts(cluster.getSpareNode(1), 0, 0)
	})
}

// A draining node on a full file system ends no move itself. This one completes no comparison of inventories.
func TestOtherCandidatesEndReversedMoveOfDrainingNode(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion = settings.width + 2
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.createHotVideo()
		drained := cluster.getHolder(0)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Summarize) })
		cluster.drainNodes(drained)
		receiver := cluster.getHolder(0)
		crashAndMarkDown(cluster, receiver)
		cluster.failSteps(func(current step) bool { return isResponse(current, wire.Summarize, drained) })
		time.Sleep(5 * time.Minute)
		if holder := cluster.getHolder(0); holder == drained || holder == receiver {
			t.Errorf("holder=%s, expected a third node", holder.name)
		}
	})
}
