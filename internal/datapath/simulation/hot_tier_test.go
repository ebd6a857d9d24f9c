package simulation

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (cluster *cluster) isHotVideo(gateway *node, subject *video) bool {
	return cluster.getProcess(gateway).dataPath.IsHotVideo(cluster.ctx, subject.id, 0, 0)
}

func TestGatewayLearnsThatAVideoHasAReplicaWithOneMachineDown(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		hot := cluster.createHotVideo()
		time.Sleep(5 * time.Second)
		defer cluster.pauseNode(cluster.getHolder(0))()
		if !cluster.isHotVideo(cluster.getSpareNode(0), hot) {
			cluster.fail(hot, "a video with replicas is not hot")
		}
	})
}

// Every view is refused until the video is hot, and no gateway sees more than half of them.
func TestRefusedViewsMakeAColdVideoHot(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cold := cluster.createVideoInTier(true, kilobyteVideoBytes)
		gateways := []*node{cluster.getSpareNode(0), cluster.getHolder(2)}
		for viewIndex := range 21 {
			isHot := cluster.isHotVideo(gateways[viewIndex%len(gateways)], cold)
			if viewIndex < 4 && isHot || viewIndex == 20 && !isHot {
				cluster.fail(cold, "viewIndex=%d isHot=%t", viewIndex, isHot)
			}
			time.Sleep(time.Second / 2)
		}
	})
}

func TestSilentCandidatesDelayTheTierOfAVideoByHalfASecond(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		hot := cluster.createHotVideo()
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadChunks) })
		startedAt := time.Now()
		if isHot := cluster.isHotVideo(cluster.getSpareNode(0), hot); isHot || time.Since(startedAt) > time.Second/2 {
			cluster.fail(hot, "isHot=%t latency=%v", isHot, time.Since(startedAt))
		}
	})
}
