package simulation

import (
	"testing"
	"time"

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
