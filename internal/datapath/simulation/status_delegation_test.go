package simulation

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func isComparisonRequest(current step) bool {
	return isRequest(current, wire.DigestBuckets) || isRequest(current, wire.ListRecords) || isRequest(current, wire.Inspect) ||
		isRequest(current, wire.SketchInventories) || isRequest(current, wire.FindVideos)
}

func TestStatusComparesRecordsOnHolderOrOnGateway(t *testing.T) {
	isInspectionResponse := func(current step) bool { return current.isResponse && current.method == uint8(wire.Inspect) }
	for name, isFailing := range map[string]func(current step, gateway *node) bool{
		"the gateway cannot compare": func(current step, gateway *node) bool {
			return isInspectionResponse(current) && current.process.node == gateway
		},
		"the holders cannot compare": func(current step, gateway *node) bool {
			return isInspectionResponse(current) && current.process.node != gateway
		},
		"the delegation fails": func(current step, _ *node) bool { return isRequest(current, wire.CompareGroups) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.storeDemotionBacklog(100)
				gateway := cluster.getSpareNode(0)
				cluster.failSteps(func(current step) bool { return isFailing(current, gateway) })
				cluster.requireCounts(gateway, 0, 0)
			})
		})
	}
}

func TestStatusSurvivesPauseOfDelegate(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const hotCount, coldCount = 100, 500
		cluster.storeDemotionBacklog(hotCount)
		delegate := cluster.getHolder(0)
		pauseDelegate := sync.OnceValue(func() func() { return cluster.pauseNode(delegate) })
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.CompareGroups) {
				pauseDelegate()
			}
			return nil
		})
		cluster.requireCounts(cluster.getSpareNode(0), hotCount+coldCount, 0)
		resume := pauseDelegate()
		resume()
	})
}

func TestStatusCountsUncomparedFragmentsAsMissing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.storeDemotionBacklog(100)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Inspect) })
		actual := cluster.collectStatus(cluster.getSpareNode(0))
		if actual.UnassessedGroups != 0 || actual.AtRiskVideos != 0 || actual.DegradedVideos == 0 {
			t.Errorf("unassessedGroups=%d atRiskVideos=%d degradedVideos=%d, expected only degraded videos",
				actual.UnassessedGroups, actual.AtRiskVideos, actual.DegradedVideos)
		}
		criticalNames := listNames(cluster.getHolders(1, 2, 3, 4, 5, 6, 7, 8)...)
		for _, reported := range actual.Nodes {
			if reported.IsSafeToStop == slices.Contains(criticalNames, reported.Name) {
				t.Errorf("node=%s isSafeToStop=%t criticalNames=%v", reported.Name, reported.IsSafeToStop, criticalNames)
			}
		}
	})
}

// startWithoutRepair starts all nodes with libraries, whose missing fragments stay missing.
func (cluster *cluster) startWithoutRepair(libraries ...coldLibrary) {
	cluster.storeLibraries(nil, libraries...)
	nodes := cluster.listNodes()
	cluster.failSteps(isShardRequest)
	cluster.startNodes(nodes...)
	time.Sleep(time.Second)
	cluster.waitUntilReady()
}

func isShardRequest(current step) bool {
	return isRequest(current, wire.ReadShards) || isRequest(current, wire.SumShards)
}

func TestStatusCountsTwoShortHoldersExactly(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.startWithoutRepair(coldLibrary{videoCount: 90, sizeBytes: 16}, coldLibrary{videoCount: 10, sizeBytes: 16, missingSlots: []int{6}})
		cluster.crashNodes(cluster.getHolder(5))
		cluster.requireCounts(cluster.getSpareNode(0), 100, 10)
		if slices.ContainsFunc(cluster.collectStatus(cluster.getSpareNode(0)).Nodes, func(reported status.Node) bool { return reported.IsSafeToStop }) {
			t.Error("a node is safe to stop, although videos are at risk")
		}
	})
}

func TestStatusStopsInspectingOnceRiskIsProved(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const wholeCount, atRiskCount = 5000, 1000
		cluster.startWithoutRepair(coldLibrary{videoCount: wholeCount, sizeBytes: 16},
			coldLibrary{videoCount: atRiskCount, sizeBytes: 16, missingSlots: []int{5, 6}})
		gateway := cluster.getSpareNode(0)
		cluster.failSteps(func(current step) bool {
			return isShardRequest(current) || isRequest(current, wire.Inspect) && current.requestBytes > 500*videoid.EncodedBytes
		})
		if actual := cluster.collectStatus(gateway); actual.UnassessedGroups != 0 || actual.AtRiskVideos < atRiskCount {
			t.Errorf("unassessedGroups=%d atRiskVideos=%d, expected 0 and at least %d", actual.UnassessedGroups, actual.AtRiskVideos, atRiskCount)
		}
	})
}

// Demotions end between one holder's digests and its inspection.
func TestDemotionDuringStatusCausesNoInspectionOfColdLibrary(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const hotCount = 2 * videoid.BucketCount
		cluster.startWithoutRepair(coldLibrary{videoCount: 3000, sizeBytes: 16})
		gateway, videos := cluster.getSpareNode(0), cluster.createHotVideosConcurrently(hotCount)
		demoteVideos := func() {
			var demotions sync.WaitGroup
			for _, subject := range videos {
				demotions.Go(func() { _ = cluster.demoteVideo(cluster.getSpareNode(1), subject) }) // The status below counts the outcomes.
			}
			demotions.Wait()
		}
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Commit) })
		demoteVideos()
		var hasListed, hasDemoted atomic.Bool
		cluster.failSteps(func(current step) bool {
			if (current.method == uint8(wire.ListRecords) || isReconciliationStep(current)) && current.process.node == gateway {
				hasListed.Store(true)
			}
			if isRequest(current, wire.Inspect) && hasListed.Load() {
				if current.requestBytes > 2*hotCount*videoid.EncodedBytes {
					t.Errorf("an inspection has requestBytes=%d for hotCount=%d", current.requestBytes, hotCount)
				}
				if !hasDemoted.Swap(true) {
					time.Sleep(time.Second)
					demoteVideos()
				}
			}
			return isRequest(current, wire.CompareGroups) || isRequest(current, wire.Commit) && !hasDemoted.Load()
		})
		cluster.requireCounts(gateway, 0, 0)
		if actualCount := cluster.collectStatus(gateway).HotVideos; actualCount != 0 {
			t.Errorf("hotVideos=%d, expected 0", actualCount)
		}
	})
}

func TestStatusAssessesGroupWhoseComparisonTimesOut(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.startWithoutRepair(coldLibrary{videoCount: 200, sizeBytes: 16, missingSlots: []int{5}},
			coldLibrary{videoCount: 200, sizeBytes: 16, missingSlots: []int{6}})
		cluster.requireCounts(cluster.getSpareNode(0), 400, 0)
		cluster.failSteps(func(current step) bool {
			if isComparisonRequest(current) {
				time.Sleep(9 * time.Second) // Each call succeeds within its own timeout.
			}
			return isShardRequest(current)
		})
		var violation error
		if groupCount := cluster.collectStatus(cluster.getSpareNode(0)).UnassessedGroups; groupCount > 0 {
			violation = fmt.Errorf("unassessedGroups=%d, although every node answers", groupCount)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestRemovalNeedsOnlyBoundOfReadability(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.startWithoutRepair(coldLibrary{videoCount: 200, sizeBytes: 16, missingSlots: []int{5}}, coldLibrary{videoCount: 200, sizeBytes: 16})
		cluster.failSteps(func(current step) bool { return isShardRequest(current) || isRequest(current, wire.DigestBuckets) })
		dead := cluster.getHolder(8)
		cluster.crashNodes(dead)
		running := cluster.getProcess(cluster.getSpareNode(0))
		cluster.requireSuccess(status.CheckRemoval(running.ctx, running.dataPath.Network.GetView, listNames(dead)))
	})
}

// The comparison fails 2 s before its timeout of 20 s, which leaves no time for further summaries.
func TestStatusStartsNoSecondAttemptNearItsTimeout(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.storeDemotionBacklog(100)
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.Summarize) || isRequest(current, wire.CompareGroups) {
				time.Sleep(9 * time.Second)
			}
			return isRequest(current, wire.CompareGroups)
		})
		startedAt := time.Now()
		actual := cluster.collectStatus(cluster.getSpareNode(0))
		if elapsed := time.Since(startedAt); elapsed > 21*time.Second || actual.UnassessedGroups+actual.AtRiskVideos != 0 {
			t.Errorf("elapsed=%v unassessedGroups=%d atRiskVideos=%d", elapsed, actual.UnassessedGroups, actual.AtRiskVideos)
		}
	})
}
