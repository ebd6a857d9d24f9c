package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// Nodes that wait for a shared core stay congested if the waiting makes them send more. See journal/lasting-congestion.md.
func TestStarvedIdleNodesSendNoMoreRequests(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const periodCount, period, pauseDuration = 30, time.Second, 700 * time.Millisecond
		countRequests := func(action func()) int {
			return len(cluster.recordSteps(func(current step) bool { return current.write == nil && !current.isResponse }, action))
		}
		time.Sleep(time.Minute)
		idleCount := countRequests(func() { time.Sleep(periodCount * period) })
		starvedCount := countRequests(func() {
			var schedules sync.WaitGroup
			for index, target := range cluster.nodes {
				schedules.Go(func() {
					time.Sleep(period * time.Duration(index) / time.Duration(len(cluster.nodes)))
					for range periodCount {
						resume := cluster.pauseNode(target)
						time.Sleep(pauseDuration)
						resume()
						time.Sleep(period - pauseDuration)
					}
				})
			}
			schedules.Wait()
		})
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
