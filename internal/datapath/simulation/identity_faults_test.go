package simulation

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// The upper bits of an ID are the time of its drawing.
const slowClockDiskID, fastClockDiskID = 1, math.MaxUint64

// storeIdentity replaces the identity that the stopped target has drawn.
func (cluster *cluster) storeIdentity(target *node, identity clustermap.DiskIdentity) {
	value, err := json.Marshal(identity)
	cluster.requireSuccess(err)
	cluster.requireSuccess(target.disk.SetValue(blobstore.IdentityValueName, value))
}

// Each replacement has a lower ID than the disks before it, and each former process keeps running.
func TestReplacementWithSlowerClockSupersedesCommittedDisks(t *testing.T) {
	simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
		target := cluster.getHolder(0)
		for _, diskID := range []uint64{fastClockDiskID, slowClockDiskID + 1, slowClockDiskID} {
			cluster.startBesideFormerProcess(target, 1, func() {
				cluster.wipeNodes(target)
				cluster.storeIdentity(target, clustermap.DiskIdentity{ID: diskID})
			})
			requireCounted(cluster.getSpareNode(1), false)
			requireCounted(cluster.getSpareNode(2), true)
			if actual := cluster.getMap().Nodes[target.index].DiskID; actual != diskID {
				cluster.fail(nil, "the map has diskID=%d, expected %d", actual, diskID)
			}
			cluster.stopFormerProcess(target)
		}
	})
}

// Only the clocks tell disks that were initialized again from first disks that were replaced before their commit.
func TestNodeThatIsInitializedAgainWithSlowClockCountsOnlyAfterReplace(t *testing.T) {
	simulateIdentityScenario(t, func(cluster *cluster, requireCounted func(*node, bool)) {
		target, gateway := cluster.getHolder(0), cluster.getSpareNode(1)
		cluster.setControllerDown(true)
		cluster.wipeNodes(target)
		cluster.requireSuccess(localstore.MarkNew(target.disk))
		cluster.storeIdentity(target, clustermap.DiskIdentity{ID: slowClockDiskID, Origin: clustermap.OriginFirst})
		cluster.withLock(func() { target.wasRestored = true }) // restartSupersededNodes then starts it with --replace.
		cluster.startNodes(target)
		initialized := cluster.getProcess(target)
		time.Sleep(10 * time.Second)
		requireCounted(gateway, false)
		if err := initialized.dataPath.CheckMembership(); !errors.Is(err, peer.ErrSuperseded) {
			cluster.fail(nil, "err=%v, expected %v", err, peer.ErrSuperseded)
		}
		cluster.setControllerDown(false)
		time.Sleep(10 * time.Second)
		requireCounted(gateway, true)
	})
}

// The gateway resolves the former process, and is paused until its delete, so it plans that under the map from before the commit.
func TestFormerProcessCountsForNoGatewayOfAnotherCell(t *testing.T) {
	simulateGrowthByCell(t, func(cluster *cluster) {
		var growth placement.Change
		for _, region := range cluster.getMap().Regions {
			for index := range cluster.machinesPerRegion {
				growth.Add = append(growth.Add, describeNode(region, 1000+index, 1000+index))
			}
		}
		subject, target := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.requireSuccess(cluster.changeMap(growth))
		time.Sleep(10 * time.Second)
		current := cluster.getMap()
		gateways := cluster.selectNodes(func(member *node) bool {
			return member.region == 1 && current.Nodes[member.index].Cell != current.Nodes[target.index].Cell
		})
		if len(gateways) == 0 {
			cluster.t.Fatalf("cellCount=%d, expected 2", current.GetCellCount())
		}
		gateway := gateways[0]
		cluster.withLock(func() { gateway.isMapStale = true })
		paused := cluster.getProcess(gateway)
		resume := cluster.pauseNode(gateway)
		cluster.replaceRunningNode(target, 1)
		cluster.crashNodes(cluster.listRegionNodes(2)...)
		time.Sleep(5 * time.Second)
		if epoch, diskEpoch := paused.maps.GetMap().Epoch, cluster.getMap().Nodes[target.index].DiskEpoch; epoch >= diskEpoch {
			cluster.fail(nil, "the gateway has epoch=%d, expected one below diskEpoch=%d", epoch, diskEpoch)
		}
		resume()
		if cluster.deleteVideo(gateway, subject) == nil {
			cluster.fail(nil, "the delete has counted an acknowledgement of the former process")
		}
		cluster.stopFormerProcess(target)
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.deleteVideo(gateway, subject))
	})
}

// An upload takes a ping and a write, and five acknowledgements suffice. With two refusals it also pings a third candidate, and
// writes to that at its next poll.
func TestUncommittedTargetsAddTwoRoundTripsAndOnePollToSmallUpload(t *testing.T) {
	const pollInterval, forwardingTime = 100 * time.Millisecond, 25 * time.Millisecond
	for _, slots := range [][]int{{3}, {3, 6}} {
		t.Run(fmt.Sprint(slots), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				cluster.setControllerDown(true)
				cluster.wipeNodes(cluster.getHolders(slots...)...)
				cluster.startNodes(cluster.getHolders(slots...)...)
				time.Sleep(10 * time.Second)
				maxDuration := 2*maxCrossRegionRoundTrip + forwardingTime
				if len(slots) > 1 {
					maxDuration += 2*maxCrossRegionRoundTrip + pollInterval
				}
				for range 3 {
					cluster.requireUploadWithin(maxDuration, smallVideoBytes)
				}
			})
		})
	}
}
