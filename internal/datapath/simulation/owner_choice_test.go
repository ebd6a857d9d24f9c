package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/smallobject"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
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
	batcher := smallobject.NewBatcher(network)
	for _, isResolver := range []bool{false, true} {
		for (batcher.SelectResolver(network.GetView(), subject.id) == member.index) == isResolver {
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

func TestOwnerThatIsSilentDelaysStartByAtMost120Milliseconds(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		const maxLatency = 120 * time.Millisecond
		cold := cluster.createColdVideoOfSize(startShardVideoBytes)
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
		cold := cluster.createColdVideoOfSize(100_000)
		for _, gateway := range cluster.getHolders(3, 4) {
			cluster.requireSuccess(cluster.readVideo(gateway, cold))
		}
		resume := cluster.pauseNode(cluster.getHolder(0))
		cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), cold))
		resume()
		cluster.requireOneRebuild()
	})
}

func TestLaterReaderOfSmallVideoLeavesPausedResolver(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		cold := cluster.createColdVideoOfSize(100_000)
		resolver := cluster.getHolder(3)
		cluster.requireSuccess(cluster.readVideo(resolver, cold))
		defer cluster.pauseNode(resolver)()
		startedAt := time.Now()
		cluster.requireSuccess(cluster.readVideo(cluster.getHolder(4), cold))
		latency := time.Since(startedAt)
		if latency > time.Second {
			t.Errorf("latency=%v, expected at most 1s", latency)
		}
		var violation error
		if latency > maxCrossRegionRoundTrip+120*time.Millisecond {
			violation = fmt.Errorf("the read waited until its resolver was unresponsive: latency=%v", latency)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
