package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// simulateDefaultWidth runs scenario on one group of 27 slots, of which a read needs 15.
func simulateDefaultWidth(t *testing.T, scenario func(*cluster)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 9, 10
	runSimulation(t, settings, scenario)
}

func listSlotRange(first, end int) (slots []int) {
	for slot := first; slot < end; slot++ {
		slots = append(slots, slot)
	}
	return slots
}

// Slots 0 and 1 lack 3 of 100 cold and 2 of 10 hot videos. They get 50 more of each between the summaries and the comparison.
func TestNewVideosDoNotHideMissingOnes(t *testing.T) {
	simulateDefaultWidth(t, func(cluster *cluster) {
		cluster.startWithoutRepair(coldLibrary{videoCount: 97, sizeBytes: 16}, coldLibrary{videoCount: 3, sizeBytes: 16, missingSlots: []int{0, 1}})
		isRepairRequest := func(current step) bool { return isShardRequest(current) || isRequest(current, wire.ReadChunks) }
		gateway, hotVideos := cluster.getSpareNode(0), cluster.createHotVideosConcurrently(10)
		time.Sleep(5 * time.Second)
		var hasAdded atomic.Bool
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.CompareGroups) && !hasAdded.Swap(true) {
				var additions sync.WaitGroup
				for range 50 {
					additions.Go(func() { cluster.createHotVideo() })
					additions.Go(func() { cluster.createColdVideo() })
				}
				additions.Wait()
			}
			return isRepairRequest(current)
		})
		for _, subject := range hotVideos[:2] {
			for _, holder := range cluster.getHolders(0, 1) {
				cluster.loseRecord(holder, subject, localstore.GetReplicaKey(subject.id))
			}
		}
		cluster.requireCounts(gateway, 5, 5)
		cluster.requireCounts(gateway, 5, 5)
		if actual := cluster.collectStatus(gateway); actual.CommittedVideos != 150 || actual.HotVideos != 60 {
			t.Errorf("committedVideos=%d hotVideos=%d, expected 150 and 60", actual.CommittedVideos, actual.HotVideos)
		}
	})
}

func TestRoundWithoutAnswerChangesNoCount(t *testing.T) {
	for name, isUnanswered := range map[string]func(step) bool{
		"delegation": func(current step) bool { return isRequest(current, wire.CompareGroups) },
		"digests":    func(current step) bool { return isRequest(current, wire.DigestBuckets) },
		"listing":    func(current step) bool { return isRequest(current, wire.ListRecords) },
		"inspection": func(current step) bool { return isRequest(current, wire.Inspect) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefaultWidth(t, func(cluster *cluster) {
				cluster.startWithoutRepair(coldLibrary{videoCount: 95, sizeBytes: 16}, coldLibrary{videoCount: 5, sizeBytes: 16, missingSlots: []int{5}})
				gateway := cluster.getSpareNode(0)
				cluster.requireCounts(gateway, 5, 0)
				var failedCount atomic.Int64
				cluster.failSteps(func(current step) bool {
					return isUnanswered(current) && failedCount.Add(1) > 0 || isShardRequest(current)
				})
				cluster.requireCounts(gateway, 5, 0)
				if failedCount.Load() == 0 {
					t.Error("failedCount=0: the status made no call of that round")
				}
			})
		})
	}
}

func TestStatusCountsUnreadableVideosAtDefaultWidth(t *testing.T) {
	var oneVideoPerSlot [][]int
	for slot := range 13 {
		oneVideoPerSlot = append(oneVideoPerSlot, []int{slot})
	}
	for name, testCase := range map[string]struct {
		silentCount, promotedCount, expectedCount int
		missingSlotsByVideo                       [][]int
	}{
		"15 of 15 fragments":                             {12, 0, 0, nil},
		"14 of 15 fragments":                             {13, 0, 100, nil},
		"promoted videos have a replica":                 {13, 30, 70, nil},
		"silent holders and others that lack two videos": {2, 30, 2, [][]int{listSlotRange(0, 13), listSlotRange(0, 13)}},
		"13 holders lack one video":                      {0, 30, 1, [][]int{listSlotRange(0, 13)}},
		"13 holders lack different videos":               {0, 0, 0, oneVideoPerSlot},
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefaultWidth(t, func(cluster *cluster) {
				libraries := []coldLibrary{{videoCount: 100 - testCase.promotedCount - len(testCase.missingSlotsByVideo), sizeBytes: 16}}
				for _, missingSlots := range testCase.missingSlotsByVideo {
					libraries = append(libraries, coldLibrary{videoCount: 1, sizeBytes: 16, missingSlots: missingSlots})
				}
				// A promotion reads shards, as a repair does, so it precedes the damage.
				var promotions sync.WaitGroup
				for range testCase.promotedCount {
					promotions.Go(func() { cluster.createPromotedVideo() })
				}
				promotions.Wait()
				cluster.startWithoutRepair(libraries...)
				cluster.crashNodes(cluster.getHolders(listSlotRange(27-testCase.silentCount, 27)...)...)
				if actual := cluster.collectStatus(cluster.getSpareNode(0)); actual.UnreadableVideos != testCase.expectedCount || actual.Videos != 100 {
					t.Errorf("unreadableVideos=%d videos=%d, expected %d and 100", actual.UnreadableVideos, actual.Videos, testCase.expectedCount)
				}
			})
		})
	}
}

func TestEveryRunningHolderOfVideosAtRiskIsUnsafeToStop(t *testing.T) {
	for name, testCase := range map[string]struct {
		stoppedSlots, missingSlots                            []int
		expectedDegraded, expectedAtRisk, expectedUnsafeCount int
	}{
		"two holders short": {[]int{5}, []int{6}, 100, 10, 26},
		"region down":       {listSlotRange(9, 18), nil, 107, 107, 18},
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefaultWidth(t, func(cluster *cluster) {
				cluster.startWithoutRepair(coldLibrary{videoCount: 90, sizeBytes: 16}, coldLibrary{videoCount: 10, sizeBytes: 16, missingSlots: testCase.missingSlots})
				cluster.createHotVideosConcurrently(7)
				time.Sleep(5 * time.Second)
				cluster.crashNodes(cluster.getHolders(testCase.stoppedSlots...)...)
				gateway, holderNames, unsafeCount := cluster.getSpareNode(0), listNames(cluster.getHolders(listSlotRange(0, 27)...)...), 0
				cluster.requireCounts(gateway, testCase.expectedDegraded, testCase.expectedAtRisk)
				for _, reported := range cluster.collectStatus(gateway).Nodes {
					if reported.IsReachable && !reported.IsSafeToStop && slices.Contains(holderNames, reported.Name) {
						unsafeCount++
					}
				}
				if unsafeCount != testCase.expectedUnsafeCount {
					t.Errorf("unsafeCount=%d expectedUnsafeCount=%d", unsafeCount, testCase.expectedUnsafeCount)
				}
			})
		})
	}
}

// A hot video at risk is inspected several times, because a write may be in progress.
func TestUnansweredReinspectionLeavesGroupUnassessed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		time.Sleep(time.Minute)
		cluster.failSteps(isReplicaWrite)
		for _, holder := range cluster.getHolders(0, 1) {
			cluster.loseRecord(holder, subject, localstore.GetReplicaKey(subject.id))
		}
		cluster.requireCounts(gateway, 1, 1)
		var failedCount atomic.Int64
		startedAt := time.Now()
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Inspect) && time.Since(startedAt) > time.Second && failedCount.Add(1) > 0 ||
				isRequest(current, wire.CompareGroups) || isReplicaWrite(current)
		})
		if actual := cluster.collectStatus(gateway); actual.DegradedVideos != 1 || actual.UnassessedGroups != 1 {
			t.Errorf("degradedVideos=%d unassessedGroups=%d, expected 1 and 1", actual.DegradedVideos, actual.UnassessedGroups)
		}
		if failedCount.Load() == 0 {
			t.Error("failedCount=0: the status made no reinspection")
		}
	})
}
