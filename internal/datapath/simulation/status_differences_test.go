package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Digests cannot tell that only 10 of the 30 videos which each of two holders lacks are the same ones.
func TestStatusInspectsOnlyDifferingVideos(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.startWithoutRepair(coldLibrary{videoCount: 3000, sizeBytes: 16},
			coldLibrary{videoCount: 20, sizeBytes: 16, missingSlots: []int{5}},
			coldLibrary{videoCount: 20, sizeBytes: 16, missingSlots: []int{6}},
			coldLibrary{videoCount: 10, sizeBytes: 16, missingSlots: []int{5, 6}})
		cluster.failSteps(func(current step) bool {
			isLargeInspection := isRequest(current, wire.Inspect) && current.requestBytes > 60*videoid.EncodedBytes
			return isShardRequest(current) || isRequest(current, wire.ListRecords) || isLargeInspection
		})
		cluster.requireCounts(cluster.getSpareNode(0), 50, 10)
		if actualCount := cluster.collectStatus(cluster.getSpareNode(0)).Videos; actualCount != 3050 {
			t.Errorf("videos=%d, expected 3050", actualCount)
		}
	})
}

// Uploads and demotions change the inventories between any two calls of the comparison.
func TestStatusUnderWritesNeedsNoListing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const coldCount, atRiskCount, writerCount = 5000, 3, 40
		cluster.startWithoutRepair(coldLibrary{videoCount: coldCount, sizeBytes: 16},
			coldLibrary{videoCount: atRiskCount, sizeBytes: 16, missingSlots: []int{5, 6}})
		cluster.failSteps(func(current step) bool { return isShardRequest(current) || isRequest(current, wire.ListRecords) })
		ctx, cancel := context.WithCancel(cluster.ctx)
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				time.Sleep(time.Duration(index) * 13 * time.Millisecond)
				for ctx.Err() == nil {
					cluster.createColdVideo()
				}
			})
		}
		time.Sleep(time.Second)
		for range 3 {
			actual := cluster.collectStatus(cluster.getSpareNode(0))
			if actual.UnassessedGroups != 0 || actual.AtRiskVideos != atRiskCount || actual.Videos < coldCount {
				t.Errorf("unassessedGroups=%d atRiskVideos=%d videos=%d", actual.UnassessedGroups, actual.AtRiskVideos, actual.Videos)
			}
		}
		cancel()
		writers.Wait()
	})
}
