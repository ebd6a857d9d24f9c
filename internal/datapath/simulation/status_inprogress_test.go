package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A delete in progress makes the summaries differ. A round of repair, which any peer's restart starts, then estimates a queue
// until it has listed the records. Meanwhile an upload waits for the write of the holder with that queue.
func TestStatusWaitsForUploadToHolderWithRepairQueue(t *testing.T) {
	const writeDelay = 1200 * time.Millisecond
	simulateScenario(t, func(cluster *cluster) {
		videos, gateway := cluster.createHotVideosConcurrently(2), cluster.getSpareNode(0)
		uploadHolder, deleteHolders := cluster.getHolder(0), cluster.getHolders(1, 3, 4, 6, 7)
		time.Sleep(2 * localstore.InFlightWindow)
		var isListing, isCollecting atomic.Bool
		resumed := make(chan struct{})
		cluster.setInterceptor(func(current step) error {
			isRepairListing := isResponse(current, wire.ListRecords, uploadHolder) && !isCollecting.Load()
			if isRepairListing {
				isListing.Store(true)
			}
			if isRepairListing || isWrite(current, uploadHolder) && isListing.Load() || isWrite(current, deleteHolders...) && !isListing.Load() {
				<-resumed
			}
			return nil
		})
		var writes sync.WaitGroup
		writes.Go(func() { cluster.requireSuccess(cluster.deleteVideo(gateway, videos[0])) })
		for deadline := time.Now().Add(time.Minute); !isListing.Load() && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
			cluster.getProcess(uploadHolder).dataPath.HandleRecovery(gateway.name)
		}
		writes.Go(func() {
			_, err := cluster.uploadVideo(gateway, 100, smallVideoBytes)
			cluster.requireSuccess(err)
		})
		time.AfterFunc(writeDelay, func() { close(resumed) })
		time.Sleep(writeDelay / 3)
		isCollecting.Store(true)
		actual := cluster.collectStatus(gateway)
		writes.Wait()
		if !slices.ContainsFunc(actual.Nodes, func(reported status.Node) bool { return reported.Name == uploadHolder.name && reported.RepairQueue > 0 }) {
			t.Errorf("node=%s has no repair queue, so the scenario lacks its trigger", uploadHolder.name)
		}
		if actual.DegradedVideos != 0 || !actual.IsFaultBudgetWhole {
			t.Errorf("degradedVideos=%d isFaultBudgetWhole=%t, expected 0 and true", actual.DegradedVideos, actual.IsFaultBudgetWhole)
		}
	})
}
