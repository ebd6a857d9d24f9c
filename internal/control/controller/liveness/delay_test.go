package liveness

import (
	"testing"
	"time"
)

func TestObservedSilenceCountsTowardNewRepairDelay(t *testing.T) {
	s := newSimulation(newMap(10, 1), time.Minute)
	s.run(50*time.Second, 3)
	s.SetRepairDelay(time.Hour)
	s.run(5*time.Minute, 3)
	s.checkDownNodes(t)
	s.SetRepairDelay(2 * time.Minute)
	s.run(step, 3, 4)
	s.checkDownNodes(t, 3)
}
