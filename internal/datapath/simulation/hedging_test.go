package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios bound the simulated time of the first cold read after a silent failure.

// maxLocalRoundTrip includes the simulated jitter of both directions.
const maxLocalRoundTrip = localRoundTrip * 5 / 4

func requireReadWithin(cluster *cluster, gateway *node, subject *video, limit time.Duration) {
	cluster.t.Helper()
	startedAt := time.Now()
	cluster.requireSuccess(cluster.readVideo(gateway, subject))
	if latency := time.Since(startedAt); latency > limit {
		cluster.t.Errorf("latency=%v, expected at most %v", latency, limit)
	}
}

func TestColdReadDoesNotWaitForPausedHolder(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold := cluster.createColdVideo()
		defer cluster.pauseNode(cluster.getHolder(2))()
		requireReadWithin(cluster, cluster.getHolder(0), cold, unresponsiveTimeout)
	})
}

// The rotation of resolvers reaches the third candidate in one of these periods.
func TestColdReadAvoidsPausedArbiterInEveryPeriod(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const cycle, rotationPeriod = 32 * time.Second, 64 * time.Millisecond
		cold := cluster.createColdVideo()
		for index := range cluster.listRegionNodes(0) {
			time.Sleep(time.Until(time.Now().Truncate(cycle).Add(cycle + time.Duration(index)*rotationPeriod)))
			resume := cluster.pauseNode(cluster.getHolder(2))
			requireReadWithin(cluster, cluster.getHolder(0), cold, 250*time.Millisecond)
			resume()
		}
	})
}

// Every node but the gateway is paused once, so one of them is the resolver whose turn it is.
func TestColdReadDoesNotWaitForPausedResolver(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const cycle = 32 * time.Second // A multiple of the rotation's.
		const maxFailoverDelay = 203 * time.Millisecond
		cold, gateway := cluster.createColdVideo(), cluster.getHolder(0)
		for _, paused := range cluster.selectNodes(func(member *node) bool { return member.region == 0 && member != gateway }) {
			time.Sleep(time.Until(time.Now().Truncate(cycle).Add(cycle)))
			resume := cluster.pauseNode(paused)
			var rebuildStartedAt atomic.Pointer[time.Time]
			cluster.setInterceptor(func(current step) error {
				if isRequest(current, wire.ReadShards) {
					rebuildStartedAt.CompareAndSwap(nil, new(time.Now()))
				}
				return nil
			})
			startedAt := time.Now()
			requireReadWithin(cluster, gateway, cold, maxFailoverDelay+maxCrossRegionRoundTrip)
			if delay := rebuildStartedAt.Load().Sub(startedAt); delay > maxFailoverDelay {
				cluster.t.Errorf("the rebuild started after delay=%v, expected at most %v", delay, maxFailoverDelay)
			}
			resume()
		}
	})
}

func TestColdReadFailsOverFromIsolatedRegion(t *testing.T) {
	for _, region := range []int{1, 2} {
		t.Run(fmt.Sprint(region), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.width, settings.machinesPerRegion = 5, 7 // At width 3 the local fragments suffice.
			runSimulation(t, settings, func(cluster *cluster) {
				cold := cluster.createColdVideo()
				defer cluster.isolateRegion(region)()
				requireReadWithin(cluster, cluster.getHolder(0), cold, 500*time.Millisecond)
			})
		})
	}
}
