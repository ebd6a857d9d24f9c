package liveness

import (
	"testing"
	"time"
)

func TestRestartLoopOfControllerDelaysMarkDownOnce(t *testing.T) {
	const deadNode, failingOverNode = 4, 12
	s := newSimulation(newMap(10, 1), time.Second)
	for range 6 {
		s.incarnations[1]++
		s.run(GracePeriod-2*step, deadNode, failingOverNode)
		s.run(step, deadNode)
	}
	s.checkDownNodes(t, deadNode)
}
