package simulation

import (
	"testing"
	"time"
)

// A primary that takes no part in the move lacks the video, and cannot store it.
func TestDrainEndsDespiteFullPrimary(t *testing.T) {
	for name, slots := range map[string]struct{ drained, full int }{
		"primary of the same region":        {drained: 0, full: 1},
		"third candidate of another region": {drained: 2, full: 7},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				previous, full := cluster.getHolder(slots.drained), cluster.getHolder(slots.full)
				unwritable := []*node{full}
				if full.region != previous.region {
					unwritable = cluster.listRegionNodes(full.region)
				}
				cluster.failSteps(func(current step) bool { return isWrite(current, unwritable...) })
				subject := cluster.createHotVideo()
				cluster.failSteps(func(current step) bool { return isWrite(current, full) })
				time.Sleep(30 * time.Second)
				cluster.requireRecords(previous, subject, replicaRecord)
				cluster.drainNodes(previous)
				time.Sleep(time.Minute)
				if moving := cluster.listMovingSlots(); len(moving) > 0 {
					t.Errorf("movingSlots=%v, expected none", moving)
				}
				cluster.requireRecords(cluster.getHolder(slots.drained), subject, replicaRecord)
				cluster.finishScenario()
			})
		})
	}
}

func TestDrainOfThirdCandidateEndsDespiteFullRegion(t *testing.T) { checkDrainWithFullRegion(t, 2) }

func TestDrainOfPrimaryEndsDespiteFullRegion(t *testing.T) { checkDrainWithFullRegion(t, 0) }

// Each of the two drops counts on the other's slot.
func TestDrainOfTwoThirdCandidatesEndsDespiteFullRegion(t *testing.T) {
	checkDrainWithFullRegion(t, 2, 5)
}

// checkDrainWithFullRegion drains the holders of slots while the video is durable only with its third candidates.
func checkDrainWithFullRegion(t *testing.T, slots ...int) {
	simulateScenario(t, func(cluster *cluster) {
		previous, full := cluster.getHolders(slots...), cluster.listRegionNodes(2)
		cluster.failSteps(func(current step) bool { return isWrite(current, full...) })
		subject := cluster.createHotVideo()
		cluster.requireRecords(previous[0], subject, replicaRecord)
		cluster.drainNodes(previous...)
		time.Sleep(time.Minute)
		if moving := cluster.listMovingSlots(); len(moving) > 0 {
			t.Errorf("movingSlots=%v, expected none", moving)
		}
		for _, holder := range cluster.getHolders(0, 1, 2, 3, 4, 5) {
			cluster.requireRecords(holder, subject, replicaRecord)
		}
	})
}
