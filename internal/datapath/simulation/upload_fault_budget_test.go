package simulation

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Five targets have every chunk, but they are not durable without the lost region.
func TestLargeUploadLeavesGroupThatLosesOneTarget(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.groupCount = 12, 4
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.waitUntilReady()
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(10 * time.Second)
		expected, content := videotest.GenerateVideo(1, 0, unreplayableVideoBytes)
		time.AfterFunc(2*time.Second, func() {
			for _, member := range cluster.listRegionNodes(1) {
				if cluster.getProcess(member).dataPath.Local.CountUploads() > 0 {
					cluster.crashNodes(member)
					return
				}
			}
			cluster.t.Error("no node of region=1 is a target")
		})
		const prefixBytes = 4 * videoid.ChunkBytes
		gateway := cluster.getProcess(cluster.getHolder(0))
		body := io.MultiReader(bytes.NewReader(content[:prefixBytes]), delayedReader(4*time.Second), bytes.NewReader(content[prefixBytes:]))
		actual, err := gateway.dataPath.Upload(gateway.ctx, body, 0)
		if cluster.requireSuccess(err); actual.GetRootDigest() != expected.GetRootDigest() {
			cluster.t.Error("the root digest is not that of the body")
		}
		time.Sleep(time.Second)
		cluster.requireStagedCount(0)
	})
}

func TestSlowUploadUsesDiskWhoseStallHasEnded(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		gateway, disk := cluster.getSpareNode(0), cluster.getDisk(cluster.getHolder(3))
		disk.SetStagingStalled(true)
		time.AfterFunc(5*time.Second, func() { disk.SetStagingStalled(false) })
		time.AfterFunc(10*time.Second, func() { cluster.crashNodes(cluster.listRegionNodes(2)...) })
		cluster.requireSuccess(cluster.uploadChunksThen(gateway, delayedReader(20*time.Second), bytes.NewReader([]byte{1})))
	})
}

// Region 0 stores the replicas and then has no space for a tombstone, so only the gateway can delete the video.
func TestFullDiskWithReplicaConfirmsNoRefusal(t *testing.T) {
	for name, testCase := range map[string]struct {
		storingSlots    []int
		expectedUnknown bool
	}{"replicas": {[]int{0, 1, 2}, true}, "no replica": {nil, false}} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.waitUntilReady()
				candidates, storing := cluster.getHolders(0, 1, 2, 3, 4, 5, 6, 7, 8), cluster.getHolders(testCase.storingSlots...)
				cluster.setInterceptor(func(current step) error {
					if isWrite(current, candidates...) && len(current.write.Keys) > 0 && (!isWrite(current, storing...) || !isReplicaWrite(current)) {
						return blobstore.ErrFull
					}
					return nil
				})
				_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, smallVideoBytes)
				if !errors.Is(err, wire.ErrDiskFull) || errors.Is(err, upload.ErrOutcomeUnknown) != testCase.expectedUnknown {
					cluster.t.Errorf("err=%v, expected ErrDiskFull with isOutcomeUnknown=%t", err, testCase.expectedUnknown)
				}
			})
		})
	}
}
