package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// starveNodes pauses every node for 700 ms of each second, in turn, until duration has passed.
func (cluster *cluster) starveNodes(duration time.Duration) (waitForEnd func()) {
	endAt := time.Now().Add(duration)
	var schedules sync.WaitGroup
	for index, target := range cluster.nodes {
		schedules.Go(func() {
			time.Sleep(time.Second * time.Duration(index) / time.Duration(len(cluster.nodes)))
			for ; time.Now().Before(endAt); time.Sleep(300 * time.Millisecond) {
				resume := cluster.pauseNode(target)
				time.Sleep(700 * time.Millisecond)
				resume()
			}
		})
	}
	return schedules.Wait
}

// Nodes that wait for a shared core stay congested if the waiting makes them send more. See journal/bugs/reads/lasting-congestion.md.
func TestStarvedIdleNodesSendNoMoreRequests(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const duration = 30 * time.Second
		countRequests := func(action func()) int {
			return len(cluster.recordSteps(func(current step) bool { return current.write == nil && !current.isResponse }, action))
		}
		time.Sleep(time.Minute)
		idleCount := countRequests(func() { time.Sleep(duration) })
		starvedCount := countRequests(cluster.starveNodes(duration))
		if idleCount == 0 {
			t.Fatal("no request was recorded")
		}
		var violation error
		if starvedCount > idleCount*3/2 {
			violation = fmt.Errorf("starvedCount=%d is over 1.5 times idleCount=%d", starvedCount, idleCount)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
