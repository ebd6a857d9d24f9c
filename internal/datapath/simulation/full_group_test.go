package simulation

import (
	"fmt"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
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
