package simulation

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// simulateWideStripe runs action at width 5, where a rebuild needs two remote fragments.
func simulateWideStripe(t *testing.T, action func(*cluster)) {
	t.Helper()
	runSimulation(t, getWideStripeSettings(), action)
}

func getWideStripeSettings() settings {
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 5, 7
	return settings
}

func (cluster *cluster) createColdVideoOfSize(sizeBytes int) *video {
	cluster.t.Helper()
	created, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, sizeBytes)
	cluster.requireSuccess(err)
	cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(0), created))
	return created
}

func TestLargeColdReadLeavesIsolatedRegion(t *testing.T) {
	for _, region := range []int{1, 2} {
		t.Run(fmt.Sprint(region), func(t *testing.T) {
			t.Parallel()
			simulateWideStripe(t, func(cluster *cluster) {
				cold := cluster.createColdVideoOfSize(3 * videoid.ChunkBytes)
				defer cluster.isolateRegion(region)()
				requireReadWithin(cluster, cluster.getHolder(0), cold, 500*time.Millisecond)
			})
		})
	}
}

func TestSingleChunkReadDoesNotWaitForOnePausedRemoteHolder(t *testing.T) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(videoid.ChunkBytes)
		defer cluster.pauseNode(cluster.getHolder(5))()
		defer cluster.pauseNode(cluster.getHolder(10))()
		requireReadWithin(cluster, cluster.getHolder(0), cold, 150*time.Millisecond)
	})
}

func TestUploadKeepsTargetWhoseForwarderFails(t *testing.T) {
	const chunkCount = 4
	simulateScenario(t, func(cluster *cluster) {
		failing, sibling := cluster.getHolder(3), cluster.getHolder(4)
		var stepCount atomic.Int32
		crash := sync.OnceFunc(func() { cluster.crashNodes(failing) })
		failingProcess, siblingProcess := cluster.getProcess(failing), cluster.getProcess(sibling)
		cluster.setInterceptor(func(current step) error {
			switch {
			case current.write != nil || current.method != uint8(wire.WriteReplica) || current.isResponse:
			case current.process == failingProcess:
				crash()
				return errInjected
			case current.process == siblingProcess:
				stepCount.Add(1)
			}
			return nil
		})
		_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, chunkCount*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		if actualCount := stepCount.Load(); actualCount != chunkCount+1 {
			cluster.t.Errorf("stepCount=%d at the other target, expected chunkCount=%d and the seal", actualCount, chunkCount)
		}
	})
}

func TestViewThatEndsAfterItsFirstChunkFetchesNoOther(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		hot, err := cluster.uploadVideo(gateway, 1, 3*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		time.Sleep(time.Second)
		fetches := cluster.recordSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) }, func() {
			_, err = cluster.readChunks(gateway, hot, 1)
			time.Sleep(100 * time.Millisecond)
		})
		if err != nil || len(fetches) != 1 {
			t.Errorf("fetchCount=%d err=%v", len(fetches), err)
		}
	})
}

func TestReadAheadDoesNotWaitForRemoteFirstChunk(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		requireReadWithin(cluster, cluster.getSpareNode(0), cluster.createColdVideoOfSize(7*videoid.ChunkBytes), crossRegionRoundTrip*13/10)
	})
}
