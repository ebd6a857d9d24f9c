package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestReplicaStaysUntilNewHolderHasOne(t *testing.T) {
	for name, disableNodes := range map[string]func(*cluster, ...*node){
		"stopped": (*cluster).crashNodes,
		"cannot store": func(cluster *cluster, targets ...*node) {
			cluster.failSteps(func(current step) bool { return isWrite(current, targets...) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, previous := cluster.createHotVideo(), cluster.getHolder(0)
				disableNodes(cluster, cluster.selectNodes(func(member *node) bool { return len(cluster.currentMap.GetNodeGroups(member.index)) == 0 })...)
				cluster.drainNodes(previous)
				time.Sleep(30 * time.Second)
				cluster.requireRecords(previous, subject, replicaRecord)
				cluster.finishScenario()
			})
		})
	}
}

func TestReplicaStaysWhileItStandsInForPrimaryOfAnotherRegion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		stopped := cluster.getHolders(6, 7, 8)
		cluster.crashNodes(stopped...)
		subject := cluster.createHotVideo()
		cluster.startNodes(stopped[0])
		time.Sleep(time.Minute)
		replicaCount := len(cluster.selectNodes(func(member *node) bool { return readRecords(member, subject) == replicaRecord }))
		if replicaCount < 6 {
			cluster.fail(subject, "replicaCount=%d, expected at least the 6 of its upload", replicaCount)
		}
		cluster.finishScenario()
	})
}

// Each acknowledgement arrives after the lease under which it was requested.
func TestDrainEndsDespiteSlowHolder(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createHotVideo()
		slow := cluster.getHolder(7)
		cluster.delaySteps(12*time.Second, func(current step) bool { return isRequest(current, wire.Restore, slow) })
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(time.Minute)
		if slots := cluster.listMovingSlots(); len(slots) > 0 {
			t.Errorf("movingSlots=%v, expected none", slots)
		}
		cluster.finishScenario()
	})
}

func TestDrainEndsWhileDemotionIsPaused(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createPromotedVideo()
		cluster.withLock(func() {
			next := cluster.currentMap.Clone()
			next.Epoch, next.IsDemotionPaused = next.Epoch+1, true
			cluster.publishMapLocked(next)
		})
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(30 * time.Second)
		if slots := cluster.listMovingSlots(); len(slots) > 0 {
			t.Errorf("movingSlots=%v, expected none", slots)
		}
		for slot := range cluster.getMap().GetPrimarySlots(0).All() {
			cluster.requireRecords(cluster.getHolder(slot), subject, replicaRecord|markerRecord|1<<slot)
		}
	})
}

// The previous holder has installed the new map, and its group table has not followed yet.
func TestHandoffIgnoresCleanStateOfFormerSlot(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, previous := cluster.createColdVideo(), cluster.getHolder(2)
		cluster.failSteps(func(current step) bool {
			return current.write != nil || current.method == methodFetchMap && current.process.node == previous
		})
		cluster.drainNodes(previous)
		running := cluster.getProcess(previous)
		running.maps.current.Store(cluster.getMap())
		running.dataPath.HandleRecovery(previous.name)
		time.Sleep(10 * time.Second)
		if len(cluster.listMovingSlots()) != 1 {
			cluster.fail(subject, "the move has ended, although nothing was handed off")
		}
	})
}

// The new holder is replaced during the handoff, and loses the slot in a map that neither node gets.
func TestReplacedNodeOnOldMapJustifiesNoDrop(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const secondBatchCount = 10
		ids := cluster.storeLibraries(nil, coldLibrary{videoCount: replicate.MaxBatchCount + secondBatchCount, sizeBytes: 30})[0]
		cluster.startNodes(cluster.listNodes()...)
		previous, firstBatchEnds := cluster.getHolder(2), make(chan struct{})
		cluster.setInterceptor(func(current step) error {
			if isWrite(current, previous) && current.write.Keys[0].Kind == blobstore.KindCommitMarker {
				close(firstBatchEnds)
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		cluster.drainNodes(previous)
		<-firstBatchEnds
		replaced, movingMap := cluster.getHolder(2), cluster.getMap()
		cluster.failSteps(func(current step) bool {
			return current.method == methodFetchMap && (current.process.node == previous || current.process.node == replaced)
		})
		cluster.wipeNodes(replaced)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(replaced)}))
		cluster.withLock(func() { replaced.storedMap = movingMap }) // As if it had fetched it from previous.
		time.Sleep(3 * controllerInterval)                          // Every other node has the newer map.
		cluster.startNodes(replaced)
		time.Sleep(15 * time.Second)
		if fragmentCount := cluster.countFragments(previous, ids); fragmentCount != secondBatchCount {
			t.Errorf("fragmentCount=%d on the previous holder, expected %d", fragmentCount, secondBatchCount)
		}
	})
}

// The previous holder's disk freezes between the check of the lease and the drop, and the new holder is then lost.
func TestStatusCountsNoRecordOfOverdueDrop(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		previous := cluster.getHolder(2)
		cluster.delaySteps(time.Minute, func(current step) bool { return isWrite(current, previous) })
		cluster.drainNodes(previous)
		time.Sleep(20 * time.Second)
		cluster.wipeNodes(cluster.getHolders(2, 5)...)
		cluster.requireCounts(cluster.getSpareNode(2), 1, 1)
	})
}

// At 4 MiB a second, the limiter's burst and the batch in flight are under half a second's bytes.
func TestHandoffKeepsRateLimit(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const fragmentBytes = 64 << 10
		ids := cluster.storeLibraries(nil, coldLibrary{videoCount: 200, sizeBytes: 3 * fragmentBytes})[0]
		cluster.startNodes(cluster.listNodes()...)
		cluster.drainNodes(cluster.getHolder(0))
		cluster.waitForFragments(cluster.getHolder(0), ids, 1, time.Minute)
		if receivedBytes := fragmentBytes * cluster.countFragments(cluster.getHolder(0), ids); receivedBytes > 4<<20 {
			t.Errorf("receivedBytes=%d at once, expected at most a second's", receivedBytes)
		}
		cluster.waitForFragments(cluster.getHolder(0), ids, len(ids), 10*time.Second)
	})
}
