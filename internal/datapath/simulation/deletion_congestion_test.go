package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Nodes that wait for a core lose most calls to timeouts, while their peers stay connected. See journal/bugs/reads/lasting-congestion.md.
func TestCongestedNodesBoundDeletionCalls(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const burstDuration, measuredDuration, maxCallsPerSecond = 2 * time.Minute, 2 * time.Minute, 2.0
		callCounts := map[uint8]*atomic.Int64{uint8(wire.DescribeLog): {}, uint8(wire.PullDeletions): {}}
		cluster.failSteps(func(current step) bool {
			callCount := callCounts[current.method]
			return callCount != nil && !current.isResponse && callCount.Add(1)%4 != 0
		})
		waitForEnd := cluster.starveNodes(burstDuration + measuredDuration)
		time.Sleep(burstDuration)
		for _, callCount := range callCounts {
			callCount.Store(0)
		}
		waitForEnd()
		for method, callCount := range callCounts {
			callsPerSecond := float64(callCount.Load()) / float64(len(cluster.nodes)) / measuredDuration.Seconds()
			t.Logf("method=%d callsPerSecond=%.2f", method, callsPerSecond)
			if callsPerSecond == 0 || callsPerSecond > maxCallsPerSecond {
				t.Errorf("method=%d: callsPerSecond=%.2f per node, expected above 0 and at most %v", method, callsPerSecond, maxCallsPerSecond)
			}
		}
	})
}

// The congestion must not spend the call budget of the audits.
func TestDeletionReachesCachesIfHoldersCrashAfterCongestion(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.DescribeLog) })
		cluster.starveNodes(time.Minute)()
		cluster.setInterceptor(nil)
		time.Sleep(deletionDelay)
		for _, member := range cluster.listNodes() {
			cluster.requireSuccess(cluster.readVideo(member, subject))
		}
		cluster.deleteAndCrashHolders(subject)
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
	})
}

func TestOverloadCausesNoGap(t *testing.T) {
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		holders := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8)
		cluster.delaySteps(3*time.Second, func(current step) bool { return isRequest(current, wire.DescribeLog, holders...) })
		cluster.starveNodes(30 * time.Second)()
		cluster.requireCachedOnSpareNodes(subject)
	})
}

// Each pause of a holder is long enough for an audit, and together they spend its auditor's call budget.
func TestDeletionReachesCachesLateIfAuditsHaveSpentTheirBudget(t *testing.T) {
	const maxDelay = 15 * time.Second
	simulateLargeCache(t, func(cluster *cluster, subject *video) {
		for round := range 75 {
			for _, holder := range cluster.getHolders(round%3, 3+round%3, 6+round%3) {
				time.AfterFunc(2500*time.Millisecond, cluster.pauseNode(holder))
			}
			time.Sleep(3 * time.Second)
		}
		cluster.requireCachedOnSpareNodes(subject)
		cluster.deleteAndCrashHolders(subject)
		time.Sleep(maxDelay - time.Second) // deleteAndCrashHolders has taken the first second.
		cluster.requireNoNodeServes(subject)
	})
}
