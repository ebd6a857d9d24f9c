package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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

// The new third candidate has space, but only the primaries' replicas count for a drop.
func TestDrainOfThirdCandidateEndsDespiteFullRegion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		previous, full := cluster.getHolder(2), cluster.listRegionNodes(2)
		cluster.failSteps(func(current step) bool { return isWrite(current, full...) })
		cluster.requireRecords(previous, cluster.createHotVideo(), replicaRecord)
		cluster.drainNodes(previous)
		time.Sleep(time.Minute)
		var violation error
		if moving := cluster.listMovingSlots(); len(moving) > 0 {
			violation = fmt.Errorf("movingSlots=%v, expected none", moving)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
