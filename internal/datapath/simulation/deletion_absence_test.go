package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestIsolatedRegionConfirmsNoVideo(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		subject := cluster.createColdVideoOfSize(videoid.ChunkBytes)
		isolated := cluster.getProcess(cluster.getSpareNode(0)).dataPath
		cluster.requireSuccess(isolated.ConfirmNotDeleted(cluster.ctx, subject.id))
		defer cluster.isolateRegion(0)()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		remote := cluster.getProcess(cluster.getSpareNode(2)).dataPath
		if err := remote.ConfirmNotDeleted(cluster.ctx, subject.id); !errors.Is(err, videoid.ErrDeleted) {
			t.Errorf("err=%v, expected %v", err, videoid.ErrDeleted)
		}
		for range 2 { // Before and after the region has noticed the cut.
			if isolated.ConfirmNotDeleted(cluster.ctx, subject.id) == nil {
				t.Error("the isolated region has confirmed a deleted video")
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestVideoIsConfirmedWithinFaultBudget(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		subject := cluster.createColdVideoOfSize(videoid.ChunkBytes)
		cluster.crashNodes(append(cluster.listRegionNodes(2), cluster.getHolders(0, 1)...)...)
		gateway := cluster.getProcess(cluster.getSpareNode(0)).dataPath
		cluster.requireSuccess(gateway.ConfirmNotDeleted(cluster.ctx, subject.id))
	})
}
