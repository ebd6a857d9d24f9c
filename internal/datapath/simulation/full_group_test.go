package simulation

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestUploadToFullGroupIsRedrawn(t *testing.T) {
	for _, sizeBytes := range []int{smallVideoBytes, streamedVideoBytes} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.machinesPerRegion, settings.groupCount = 12, 4
			runSimulation(t, settings, func(cluster *cluster) {
				// Only the nodes of group 0 have room.
				full := cluster.selectNodes(func(member *node) bool {
					_, hasRoom := cluster.currentMap.FindSlot(0, member.index)
					return !hasRoom
				})
				cluster.setInterceptor(func(current step) error {
					if isWrite(current, full...) && current.write.Keys[0].Kind == blobstore.KindReplica {
						return blobstore.ErrFull
					}
					return nil
				})
				for _, gateway := range cluster.listRegionNodes(0) {
					uploaded, err := cluster.uploadVideo(gateway, 1, sizeBytes)
					cluster.requireSuccess(err)
					cluster.requireSuccess(cluster.readVideo(gateway, uploaded))
				}
				cluster.finishScenario()
				if ids, err := cluster.listVideos(full[0], 100); len(ids) != settings.machinesPerRegion {
					t.Errorf("videoCount=%d expectedCount=%d err=%v", len(ids), settings.machinesPerRegion, err)
				}
			})
		})
	}
}

// A tombstone frees nothing, and uses the space that is reserved for deletes.
func TestRepeatedRefusalsOfAFullClusterWriteNoTombstones(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		var tombstoneWriteCount atomic.Int64
		cluster.setInterceptor(func(current step) error {
			if isReplicaWrite(current) {
				return blobstore.ErrFull
			}
			if current.method == uint8(wire.PutTombstones) {
				tombstoneWriteCount.Add(1)
			}
			return nil
		})
		for _, member := range cluster.listNodes() {
			cluster.getDisk(member).LimitStagedBytes(1)
		}
		for seed := range uint64(60) {
			if _, err := cluster.uploadVideo(gateway, seed, smallVideoBytes); !errors.Is(err, upload.ErrNotDurable) || errors.Is(err, upload.ErrOutcomeUnknown) {
				t.Fatalf("err=%v, expected a refusal", err)
			}
			if time.Sleep(time.Second); seed == 0 { // The first refusal tells the gateway that the disks are full.
				tombstoneWriteCount.Store(0)
			}
		}
		if count := tombstoneWriteCount.Load(); count > 0 {
			cluster.fail(nil, "the later refusals have caused tombstoneWriteCount=%d", count)
		}

		cluster.setInterceptor(nil)
		for _, member := range cluster.listNodes() {
			cluster.getDisk(member).LimitStagedBytes(0)
		}
		_, err := cluster.uploadVideo(gateway, 60, smallVideoBytes)
		cluster.requireSuccess(err)
		cluster.finishScenario()
	})
}
