package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
)

func TestRebuiltVolumeDoesNotBlockCopiedCluster(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.getDisk(cluster.getHolder(1)).FailVolume(0)
		time.Sleep(time.Minute)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.startCopies(cluster.listNodes())
		time.Sleep(time.Minute)
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(0), subject))
		cluster.createHotVideo()
	})
}

func TestMoveEndsOnlyOnceNewHolderHasSavedItsState(t *testing.T) {
	for name, isPreviousDown := range map[string]bool{"drained": false, "marked down": true} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.createHotVideo()
				previous := cluster.getHolder(3)
				for _, member := range cluster.listNodes() {
					member.refusesValues.Store(member != previous)
				}
				if isPreviousDown {
					cluster.crashNodes(previous)
					cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(previous)}))
				} else {
					cluster.drainNodes(previous)
				}
				time.Sleep(5 * time.Minute)
				if len(cluster.listMovingSlots()) == 0 {
					cluster.t.Error("the move has ended while the new holder's state is unsaved")
				}
				for _, member := range cluster.listNodes() {
					member.refusesValues.Store(false)
				}
				time.Sleep(5 * time.Minute)
				if slots := cluster.listMovingSlots(); len(slots) > 0 {
					cluster.t.Errorf("slots=%v are still moving after the save", slots)
				}
			})
		})
	}
}
