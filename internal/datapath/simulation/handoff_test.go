package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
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
		for slot := range cluster.getMap().GetPrimarySlots().All() {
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
		subject, previous, resumes := cluster.createColdVideo(), cluster.getHolder(2), make(chan func(), 1)
		pauseOnce := sync.OnceFunc(func() { resumes <- cluster.pauseNode(previous) })
		cluster.setInterceptor(func(current step) error {
			if isResponse(current, wire.Inspect, previous) {
				pauseOnce()
			}
			return nil
		})
		cluster.drainNodes(previous)
		resume, replaced, movingMap := <-resumes, cluster.getHolder(2), cluster.getMap()
		cluster.failSteps(func(current step) bool {
			return current.method == methodFetchMap && (current.process.node == previous || current.process.node == replaced)
		})
		cluster.wipeNodes(replaced)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(replaced)}))
		cluster.withLock(func() { replaced.storedMap = movingMap }) // As if it had fetched it from previous.
		cluster.startNodes(replaced)
		time.Sleep(time.Second)
		resume()
		time.Sleep(5 * time.Second)
		cluster.requireRecords(previous, subject, markerRecord|1<<2)
		cluster.finishScenario()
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
