package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

const kilobyteVideoBytes = 8000

func (cluster *cluster) requireOneRebuild() {
	cluster.t.Helper()
	if rebuildCount := cluster.sumCounter("coralreel_rebuilds_total"); rebuildCount != 1 {
		cluster.t.Errorf("rebuildCount=%.0f, expected 1", rebuildCount)
	}
}

// waitForRotationToPass returns at the end of the next period in which member resolves small videos.
func (cluster *cluster) waitForRotationToPass(member *node, subject *video) {
	network := cluster.getProcess(member).dataPath.Network
	for _, isResolver := range []bool{false, true} {
		for (network.GetView().SelectRotatingResolver(subject.id.GetGroup()) == member.index) == isResolver {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestOwnerCallsNoCandidateForFirstReadOfSmallVideo(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		cold := cluster.createColdVideoOfSize(kilobyteVideoBytes)
		isProposal := func(current step) bool { return isRequest(current, wire.ProposeResolver) }
		proposals := cluster.recordSteps(isProposal, func() {
			cluster.requireSuccess(cluster.readVideo(cluster.getHolder(3), cold))
		})
		if len(proposals) > 0 {
			t.Errorf("proposalCount=%d, expected 0", len(proposals))
		}
	})
}

// The gateways hedge to the other candidates, and the burst spans several periods of the resolvers' rotation.
func TestOwnerThatWaitsForCoreCausesNoSecondRebuild(t *testing.T) {
	t.Parallel()
	for _, sizeBytes := range []int{kilobyteVideoBytes, 100_000} {
		simulateWideStripe(t, func(cluster *cluster) {
			cluster.waitUntilReady()
			cold := cluster.createColdVideoOfSize(sizeBytes)
			// A first reader leaves a resolver that is suspect, whatever the candidates say.
			cluster.waitForRotationToPass(cluster.getHolder(0), cold)
			time.AfterFunc(85*time.Millisecond, cluster.pauseNode(cluster.getHolder(0)))
			var reads sync.WaitGroup
			for _, gateway := range append(cluster.getHolders(3, 1, 4, 2), cluster.getSpareNode(0)) {
				reads.Go(func() {
					if err := cluster.readVideo(gateway, cold); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			reads.Wait()
			cluster.requireOneRebuild()
		})
	}
}

func TestOwnerThatIsSilentDelaysStartByAtMost70Milliseconds(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		const maxLatency = 70 * time.Millisecond
		cold := cluster.createColdVideoWithHeadAt(1)
		defer cluster.pauseNode(cluster.getHolder(0))()
		startedAt := time.Now()
		_, err := cluster.readSlice(cluster.getHolder(3), cold, 0, 1)
		if latency := time.Since(startedAt); err != nil || latency > maxLatency {
			t.Errorf("latency=%v maxLatency=%v err=%v", latency, maxLatency, err)
		}
	})
}

func TestOwnerAnnouncesResolverAtSecondRead(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		cold := cluster.createColdVideoOfSize(kilobyteVideoBytes)
		cluster.waitForRotationToPass(cluster.getHolder(0), cold)
		for _, gateway := range cluster.getHolders(3, 4) {
			cluster.requireSuccess(cluster.readVideo(gateway, cold))
		}
		resume := cluster.pauseNode(cluster.getHolder(0))
		cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), cold))
		resume()
		cluster.requireOneRebuild()
	})
}

// findResolver reads a video, and returns the node that has rebuilt it.
func (cluster *cluster) findResolver(gateway *node, subject *video) *node {
	isShard := func(current step) bool { return isResponse(current, wire.ReadShards, current.process.node) }
	return cluster.recordSteps(isShard, func() { cluster.requireSuccess(cluster.readVideo(gateway, subject)) })[0].node
}

func (cluster *cluster) expectReadWithin(gateway *node, subject *video, maxLatency time.Duration) {
	cluster.t.Helper()
	startedAt := time.Now()
	err := cluster.readVideo(gateway, subject)
	if latency := time.Since(startedAt); err != nil || latency > maxLatency {
		cluster.t.Errorf("sizeBytes=%d latency=%v maxLatency=%v err=%v", subject.id.GetSizeBytes(), latency, maxLatency, err)
	}
}

func TestLaterReaderOfSmallVideoLeavesPausedResolver(t *testing.T) {
	t.Parallel()
	// The second rebuild hedges the paused node's shard. Only an unbatched one has a spare shard that hides that.
	for sizeBytes, maxDelay := range map[int]time.Duration{kilobyteVideoBytes: 170 * time.Millisecond, 100_000: 120 * time.Millisecond} {
		simulateWideStripe(t, func(cluster *cluster) {
			cluster.waitUntilReady()
			cold := cluster.createColdVideoOfSize(sizeBytes)
			cluster.waitForRotationToPass(cluster.getHolder(0), cold)
			resolver := cluster.findResolver(cluster.getHolder(3), cold)
			defer cluster.pauseNode(resolver)()
			gateway := cluster.getHolder(4)
			if gateway == resolver {
				gateway = cluster.getSpareNode(0)
			}
			cluster.expectReadWithin(gateway, cold, maxCrossRegionRoundTrip+maxDelay)
		})
	}
}

func TestOwnerThatCrashesInBurstCausesNoSecondRebuild(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		cold := cluster.createColdVideoOfSize(100_000)
		var reads sync.WaitGroup
		reads.Go(func() { cluster.expectReadWithin(cluster.getHolder(3), cold, time.Second) })
		time.Sleep(8 * time.Millisecond)
		cluster.crashNodes(cluster.getHolder(0))
		cluster.expectReadWithin(cluster.getHolder(4), cold, time.Second)
		reads.Wait()
		cluster.requireOneRebuild()
	})
}
