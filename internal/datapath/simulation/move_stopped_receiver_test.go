package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// simulateStoppedReceiver runs scenario once the new holder of an unfinished move of slot 0 is marked down, and has the last replica of subject.
func simulateStoppedReceiver(t *testing.T, startMove func(*cluster, *node), scenario func(cluster *cluster, subject *video, previous, receiver *node)) {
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
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(receiver)}))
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
		"draining previous holder": func(cluster *cluster, previous *node) { cluster.drainNodes(previous) },
		"down previous holder":     crashAndMarkDown,
		"removed previous holder": func(cluster *cluster, previous *node) {
			cluster.crashNodes(previous)
			cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(previous)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateStoppedReceiver(t, startMove, func(cluster *cluster, subject *video, _, receiver *node) {
				gateway := cluster.getSpareNode(1)
				cluster.expectListedOrRefused(gateway, subject)
				if cluster.checkRemoval(gateway, receiver) == nil {
					t.Errorf("the removal of node=%s, which has the last replica, was accepted", receiver.name)
				}
				cluster.startNodes(receiver)
				time.Sleep(10 * time.Minute)
				cluster.expectListedOrRefused(gateway, subject)
			})
		})
	}
}

// A slot lists two holders, and here it has had three: see journal/move-forgot-stopped-receiver.md.
func TestListingCoversStoppedReceiverAfterPreviousHolderReturns(t *testing.T) {
	var violation error
	simulateStoppedReceiver(t, crashAndMarkDown, func(cluster *cluster, subject *video, previous, _ *node) {
		cluster.startNodes(previous)
		time.Sleep(10 * time.Minute)
		if ids, err := cluster.listVideos(cluster.getSpareNode(1), 10); err == nil && !slices.Contains(ids, subject.id) {
			violation = errors.New("a complete listing omits the video of the stopped receiver")
		}
	})
	knownbug.ExpectFailure(t, violation)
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
