package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Repair would rebuild an omitted fragment with bytes of another region.
func TestDemotionStoresFragmentOnBrieflyUnresponsiveHolder(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		const sizeBytes = 32 * videoid.ChunkBytes
		cluster.waitUntilReady()
		subject, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, sizeBytes)
		cluster.requireSuccess(err)
		cluster.waitForConvergence(0)
		encoderView, paused := cluster.getProcess(cluster.getHolder(0)).dataPath.Network.GetView(), cluster.getHolder(4)
		resume := cluster.pauseNode(paused)
		peer.Notify(encoderView, paused.index, wire.Ping, &wire.PingRequest{}, peer.Options{Timeout: time.Minute})
		for encoderView.IsResponsive(paused.index) {
			time.Sleep(10 * time.Millisecond)
		}
		time.AfterFunc(peer.LagTimeout/2, resume)
		cluster.limitLinks(1 << 30)
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.waitForConvergence(0)
		if ratio := float64(cluster.getCrossRegionBytes()) / sizeBytes; ratio >= 0.03 {
			t.Errorf("ratio=%.3f of cross-region bytes to demoted bytes, expected under 0.03", ratio)
		}
	})
}

func TestRecoveredHolderCausesNoHedgeOfLaterRanges(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		cold, gateway := cluster.createColdVideoOfSize(32*videoid.ChunkBytes), cluster.getSpareNode(0)
		view := cluster.getProcess(gateway).dataPath.Network.GetView()
		for range 4 { // One short pause makes all concurrent reads late.
			view.RecordResponse(cluster.getHolder(4).index, true)
		}
		cluster.requireSuccess(cluster.readVideo(gateway, cold))
		if extraBytes := cluster.sumCounter("coralreel_extra_shard_bytes_total"); extraBytes != 0 {
			t.Errorf("extraBytes=%.0f, expected 0", extraBytes)
		}
	})
}

// The resolver of small videos rotates, so two candidates that choose at different times disagree.
func TestSmallVideoHasOneResolverIfGatewaysAskDifferentCandidates(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		cold, gateways := cluster.createColdVideoOfSize(8000), cluster.getHolders(3, 4)
		cluster.getProcess(gateways[1]).dataPath.Network.GetView().RecordFailedRead(cluster.getHolder(0).index)
		for _, gateway := range gateways {
			cluster.requireSuccess(cluster.readVideo(gateway, cold))
		}
		if rebuildCount := cluster.sumCounter("coralreel_rebuilds_total"); rebuildCount != 1 {
			t.Errorf("rebuildCount=%.0f, expected 1", rebuildCount)
		}
	})
}
