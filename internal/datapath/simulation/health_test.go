package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/datapath/tiering/promotion"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestStatusSeesEveryLink(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		requireStates := func(expectedStates ...string) {
			cluster.t.Helper()
			var states []string
			for _, link := range cluster.collectStatus(gateway).Links {
				states = append(states, link.State)
			}
			if !slices.Equal(states, expectedStates) {
				cluster.t.Errorf("states=%q expectedStates=%q", states, expectedStates)
			}
		}
		requireStates(status.LinkConnected, status.LinkConnected, status.LinkConnected)
		healFarLink := cluster.cutLinks(1, 2)
		requireStates(status.LinkConnected, status.LinkConnected, status.LinkCut)
		healNearLink := cluster.cutLinks(0, 2)
		requireStates(status.LinkConnected, status.LinkUnknown, status.LinkUnknown)
		healFarLink()
		time.Sleep(2 * downTimeout)
		requireStates(status.LinkConnected, status.LinkCut, status.LinkConnected)
		healNearLink()
		cluster.finishScenario()
	})
}

func TestStatusCountsUnreadableVideos(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold, promoted, gateway := cluster.createColdVideo(), cluster.createColdVideo(), cluster.getSpareNode(0)
		if err := cluster.pinVideo(gateway, promoted, time.Hour, 0); err != nil {
			cluster.fail(promoted, "pin: %v", err)
		}
		running, clusterMap := cluster.getProcess(gateway), cluster.getMap()
		dataCount, totalCount := clusterMap.GetDataFragmentCount(0), clusterMap.GetAllSlots(0).Count()
		var stopped []*node
		for slot := totalCount - 1; slot >= dataCount-1; slot-- { // The slots before it keep their fragments.
			stopped = append(stopped, cluster.getHolder(slot))
			cluster.crashNodes(cluster.getHolder(slot))
			placement, err := status.FindPlacement(running.ctx, running.dataPath.Network.GetView(), cold.id)
			expectedCount := max(0, dataCount-slot)
			if actualCount := cluster.collectStatus(gateway).UnreadableVideos; err != nil || actualCount != expectedCount ||
				(placement.UnreadableReason != "") != (expectedCount > 0) || len(placement.UnreachableFragments) != len(stopped) || len(placement.MissingFragments) != 0 {
				cluster.t.Errorf("fragmentCount=%d: actualCount=%d expectedCount=%d placement=%+v err=%v", slot, actualCount, expectedCount, placement, err)
			}
		}
		cluster.startNodes(stopped...)
		cluster.finishScenario()
	})
}

// A pin skips the candidates whose calls have timed out, and they are not stalled if they no longer answer at all.
func TestPinInIsolatedRegionReportsUnreachableCandidates(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createColdVideo(), cluster.getSpareNode(0)
		cluster.isolateRegion(0)
		time.Sleep(time.Minute)
		view := cluster.getProcess(gateway).dataPath.Network.GetView()
		for _, holder := range cluster.getHolders(3, 4, 5, 6, 7, 8) {
			view.RecordStatus(holder.index, wire.StatusStalled)
		}
		if err := cluster.pinVideo(gateway, subject, time.Hour, 0); !errors.Is(err, wire.StatusUnreachable.GetError()) {
			t.Errorf("err=%v, expected unreachable candidates", err)
		}
	})
}

func TestPinNamesPromotedRegions(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		heal := cluster.isolateRegion(2)
		err := cluster.pinVideo(cluster.getSpareNode(0), subject, time.Second, 0, 1, 2)
		if pinError, isPinError := errors.AsType[*promotion.PinError](err); !isPinError ||
			!slices.Equal(pinError.PromotedRegions, cluster.getMap().Regions[:2]) || len(pinError.Causes) != 1 {
			cluster.fail(subject, "err=%v, expected promotion in the two connected regions", err)
		}
		heal()
		cluster.finishScenario()
	})
}
