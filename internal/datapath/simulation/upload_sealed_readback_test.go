package simulation

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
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
