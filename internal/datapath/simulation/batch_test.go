package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

const (
	// unbatchedUploadCount uploads within a second make a gateway batch those that follow.
	unbatchedUploadCount = 16
	batchedUploadCount   = 8
)

// uploadBatch uploads through a gateway until it batches, calls inject, and uploads batchedUploadCount videos at once.
func (cluster *cluster) uploadBatch(gateway *node, inject func()) (acknowledgedCount int) {
	uploadAtOnce := func(firstSeed, count int) int {
		var uploads sync.WaitGroup
		var successCount atomic.Int32
		for index := range count {
			uploads.Go(func() {
				if _, err := cluster.uploadVideo(gateway, uint64(firstSeed+index), smallVideoBytes); err == nil {
					successCount.Add(1)
				}
			})
		}
		uploads.Wait()
		return int(successCount.Load())
	}
	uploadAtOnce(1, unbatchedUploadCount)
	inject()
	return uploadAtOnce(100, batchedUploadCount)
}

func (cluster *cluster) requireAcknowledgedCount(actualCount, expectedCount int) {
	if actualCount != expectedCount {
		cluster.fail(nil, "acknowledgedCount=%d, expected %d", actualCount, expectedCount)
	}
	cluster.finishScenario()
}

func isReplicaWrite(current step) bool {
	return current.write != nil && slices.ContainsFunc(current.write.Keys, func(key blobstore.Key) bool { return key.Kind == blobstore.KindReplica })
}

func TestBatchedUploadsShareOneWritePerTarget(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		var writeCount atomic.Int32
		acknowledgedCount := cluster.uploadBatch(cluster.getSpareNode(0), func() {
			cluster.delaySteps(0, func(current step) bool { return isReplicaWrite(current) && writeCount.Add(1) > 0 })
		})
		// The uploads may straddle the end of a window.
		if actualCount := writeCount.Load(); actualCount != 6 && actualCount != 12 {
			cluster.fail(nil, "writeCount=%d, expected 6 per batch", actualCount)
		}
		cluster.requireAcknowledgedCount(acknowledgedCount, batchedUploadCount)
	})
}

func TestBatchedUploadsSurviveCrashOfCollector(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		collector := cluster.getHolder(0)
		cluster.requireAcknowledgedCount(cluster.uploadBatch(cluster.getSpareNode(0), func() {
			time.AfterFunc(crossRegionRoundTrip/2, func() { cluster.crashNodes(collector) })
		}), batchedUploadCount)
	})
}

func TestBatchOnFourReplicasIsRefused(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		failing := cluster.getHolders(2, 5, 6, 7, 8)
		cluster.requireAcknowledgedCount(cluster.uploadBatch(cluster.getSpareNode(0), func() {
			cluster.failSteps(func(current step) bool {
				return isReplicaWrite(current) && slices.Contains(failing, current.process.node)
			})
		}), 0)
	})
}
