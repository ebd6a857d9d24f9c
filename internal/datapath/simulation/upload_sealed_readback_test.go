package simulation

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// With a region down, the group needs all six other candidates. The targets that remain have sealed their chunks.
func TestLargeUploadLeavesGroupThatLosesOneTargetAtItsSeal(t *testing.T) {
	for _, sealDuration := range []time.Duration{0, 1200 * time.Millisecond} {
		t.Run(fmt.Sprint(sealDuration), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.machinesPerRegion, settings.groupCount = 12, 4
			runSimulation(t, settings, func(cluster *cluster) {
				cluster.waitUntilReady()
				cluster.crashNodes(cluster.listRegionNodes(2)...)
				time.Sleep(10 * time.Second)
				var hasCrashed atomic.Bool
				cluster.setInterceptor(func(current step) error {
					target := current.process.node
					if !isWrite(current, target) || len(current.write.Keys) == 0 || !isReplicaWrite(current) || current.write.IsApplied {
						return nil
					}
					if target.region == 1 && !hasCrashed.Swap(true) {
						go cluster.crashNodes(target)
						time.Sleep(time.Second)
						return errInjected
					}
					time.Sleep(sealDuration)
					return nil
				})
				expected, content := videotest.GenerateVideo(1, 0, unreplayableVideoBytes)
				gateway := cluster.getProcess(cluster.getHolder(0))
				actual, err := gateway.dataPath.Upload(gateway.ctx, bytes.NewReader(content), 0)
				if cluster.requireSuccess(err); actual.GetRootDigest() != expected.GetRootDigest() || !hasCrashed.Load() {
					t.Errorf("the root digest is not that of the body, or no target has crashed: hasCrashed=%t", hasCrashed.Load())
				}
				cluster.setInterceptor(nil)
				time.Sleep(5 * time.Second)
				cluster.requireStagedCount(0)
				for _, member := range cluster.listRunningNodes() {
					local := cluster.getProcess(member).dataPath.Local
					for _, group := range local.ListReplicaGroups() {
						local.VisitReplicas(group, func(replica localstore.Replica) {
							if replica.ID != actual {
								t.Errorf("node=%s keeps a replica of the first attempt", member.name)
							}
						})
					}
				}
			})
		})
	}
}

// With a region down, each group needs three of the five nodes of both other regions. Soon each group has a node that has failed before.
func TestRestartedUploadUsesNodeWhoseDiskHasRecovered(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.groupCount = 40
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.waitUntilReady()
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(10 * time.Second)
		gateway := cluster.getProcess(cluster.listRegionNodes(0)[0])
		for range 4 {
			var failing atomic.Pointer[node]
			cluster.setInterceptor(func(current step) error {
				target := current.process.node
				if isWrite(current, target) && target.region == 1 && len(current.write.Keys) > 0 && isReplicaWrite(current) &&
					(failing.CompareAndSwap(nil, target) || failing.Load() == target) {
					return blobstore.ErrUnavailable
				}
				return nil
			})
			_, err := gateway.dataPath.Upload(gateway.ctx, bytes.NewReader(make([]byte, smallVideoBytes)), 0)
			cluster.requireSuccess(err)
			cluster.setInterceptor(nil)
			time.Sleep(5 * time.Second)
		}
	})
}
