package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestIsolatedNodeDoesNotEndListing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(2)
		cluster.failSteps(func(current step) bool {
			return current.method == methodFetchMap && current.process.region == gateway.region
		})
		heal := cluster.isolateRegion(gateway.region)
		cluster.addGroup()
		subject, err := cluster.uploadVideo(cluster.getHolder(0), 1, 100)
		cluster.requireSuccess(err)
		running := cluster.getProcess(gateway)
		// No query names a group of the gateway's map.
		queries := []status.PageQuery{
			{Limit: 10, After: videoid.GetBucketStart(1, 0)},
			{Limit: 10, Part: videoid.Part{Index: 1, Count: 2}},
			{Limit: 10, Part: videoid.Part{Index: 1, Count: 2}, ListsDeleted: true},
		}
		for index, query := range queries {
			if page, err := status.ListVideos(running.ctx, running.dataPath.Network.GetView(), query); err == nil {
				t.Errorf("queryIndex=%d: the listing succeeded with idCount=%d", index, len(page.IDs))
			}
		}
		cluster.setInterceptor(nil)
		heal()
		time.Sleep(10 * time.Second)
		cluster.expectListed(gateway, subject)
	})
}

func TestListingRepeatsGroupUnderNewSlotList(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getHolder(8)
		running := cluster.getProcess(gateway)
		oldView := running.dataPath.Network.GetView()
		cluster.requireSuccess(cluster.changeMap(placement.Change{Drain: listNames(cluster.getHolder(0))}))
		time.Sleep(10 * time.Second)
		page, err := status.ListVideos(running.ctx, oldView, status.PageQuery{Limit: 10})
		if err != nil || len(page.IDs) != 1 || page.IDs[0] != subject.id {
			t.Errorf("idCount=%d expectedCount=1 err=%v", len(page.IDs), err)
		}
	})
}

// The refusals of the holders are the gateway's only evidence of the newer map.
func TestListingFetchesMapAfterStaleRefusals(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(2)
		cluster.failSteps(func(current step) bool { return current.method == methodFetchMap && current.process.node == gateway })
		cluster.withLock(func() { gateway.isMapStale = true })
		cluster.requireSuccess(cluster.changeMap(placement.Change{Drain: listNames(cluster.getHolder(0))}))
		time.Sleep(10 * time.Second)
		cluster.setInterceptor(nil)
		cluster.expectListed(gateway, subject)
		cluster.withLock(func() { gateway.isMapStale = false })
	})
}
