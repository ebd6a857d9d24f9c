package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// blockRemoteDials makes the other regions fail their calls to targets. As in package rpc, they then refuse the calls of a
// target except pings, unless the map names its disks.
func (cluster *cluster) blockRemoteDials(targets ...*node) {
	cluster.setInterceptor(func(current step) error {
		switch {
		case current.caller == nil || current.caller.region == current.process.region:
			return nil
		case slices.Contains(targets, current.process.node):
			return errInjected
		case slices.Contains(targets, current.caller.node) && current.method != uint8(wire.Ping) &&
			!current.process.maps.GetMap().Nodes[current.caller.index].HasIdentity():
			return rpc.ErrRefused
		}
		return nil
	})
}

// requireAdmissionResult samples the check behind /healthz/regions on each of members for duration.
func (cluster *cluster) requireAdmissionResult(expected error, duration time.Duration, members ...*node) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, member := range members {
			if err := cluster.getProcess(member).dataPath.Freshness.CheckAdmission(); !errors.Is(err, expected) {
				cluster.fail(nil, "CheckAdmission of node index=%d has returned err=%v, expected=%v", member.index, err, expected)
				return
			}
		}
	}
}

func TestUndialableNodeFailsHealthCheckUntilAdmitted(t *testing.T) {
	t.Parallel()
	runSimulation(t, getUnfinalizedSettings(), func(cluster *cluster) {
		subject, target := cluster.createHotVideo(), cluster.getHolder(0)
		others := cluster.selectNodes(func(member *node) bool { return member != target })
		cluster.blockRemoteDials(target)
		cluster.requireAdmissionResult(nil, 4*time.Second, others...)
		cluster.requireAdmissionResult(freshness.ErrPullsRefused, 30*time.Second, target)

		cluster.setInterceptor(nil)
		cluster.requireAdmissionResult(nil, 3*time.Second, others...)
		cluster.requireAdmissionResult(nil, 5*time.Second, target)
		cluster.requireSuccess(cluster.readVideo(target, subject))
		cluster.finishScenario()
	})
}

func TestRestartOfOtherRegionsIsNoRefusal(t *testing.T) {
	t.Parallel()
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		cluster.createHotVideo()
		local, remote := cluster.listRegionNodes(0), cluster.selectNodes(func(member *node) bool { return member.region != 0 })
		cluster.crashNodes(remote...)
		cluster.requireAdmissionResult(nil, 10*time.Second, local...)
		cluster.startNodes(remote...)
		cluster.requireAdmissionResult(nil, 15*time.Second, append(local, remote...)...)
		cluster.finishScenario()
	})
}

func TestUndialableNodeServesItsReplicas(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		simulateCachedReplica(t, func(cluster *cluster, target *node, deleted *video) {
			kept := cluster.createHotVideo()
			cluster.blockRemoteDials(target)
			if isRestarted {
				cluster.crashNodes(target)
				cluster.startNodes(target)
			}
			time.Sleep(10 * time.Second)
			cluster.requireSuccess(cluster.readFirstChunk(target, deleted))
			cluster.requireDeletionReaches(target, deleted)
			for range 10 {
				cluster.requireSuccess(cluster.readVideo(target, kept))
				time.Sleep(3 * time.Second)
			}
		})
	}
}

// The gap follows the block, and both a tombstone round and the lookup of a read need another region.
func TestUndialableNodeServesItsReplicasAfterAGap(t *testing.T) {
	t.Parallel()
	runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
		subject, target := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.requireSuccess(cluster.readVideo(target, subject))
		cluster.blockRemoteDials(target)
		cluster.causeGap(target)
		time.Sleep(10 * time.Second)
		tracker := cluster.getProcess(target).dataPath.Freshness
		if tracker.IsBehind() {
			cluster.fail(subject, "node=%s is behind, although its region supplies it with every deletion", target.name)
		}
		cluster.requireSuccess(cluster.readVideo(target, subject))
		cluster.finishScenario()
	})
}

// No node of the region gets the deletion, and they admit each other.
func TestRefusedNodesDoNotConfirmEachOther(t *testing.T) {
	t.Parallel()
	simulateCachedReplica(t, func(cluster *cluster, target *node, deleted *video) {
		cluster.blockRemoteDials(cluster.listRegionNodes(target.region)...)
		cluster.requireDeletionReaches(target, deleted)
	})
}

// The other nodes of the region are down during the deletion, and their new logs lack it.
func TestUndialableNodeIsNotConfirmedByRestartedSenders(t *testing.T) {
	t.Parallel()
	simulateCachedReplica(t, func(cluster *cluster, target *node, deleted *video) {
		senders := slices.DeleteFunc(cluster.listRegionNodes(target.region), func(member *node) bool { return member == target })
		cluster.crashNodes(senders...)
		cluster.blockRemoteDials(target)
		cluster.requireDeletionReaches(target, deleted)
		cluster.startNodes(senders...)
		time.Sleep(10 * time.Second)
		if !cluster.getProcess(target).dataPath.Freshness.IsBehind() {
			cluster.fail(nil, "node=%s counts as confirmed by logs that began after its last confirmation", target.name)
		}
	})
}

// simulateCachedReplica runs scenario with a video that target has as a replica and in its cache, and then heals the network.
func simulateCachedReplica(t *testing.T, scenario func(cluster *cluster, target *node, subject *video)) {
	settings := getUnfinalizedSettings()
	settings.cacheBytes = 8 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.waitUntilReady() // The cluster's start can be a gap, which TestUndialableNodeServesItsReplicasAfterAGap covers.
		subject, target := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.cacheFirstChunk(target, subject)
		scenario(cluster, target, subject)
		cluster.setInterceptor(nil)
		cluster.finishScenario()
	})
}

// requireDeletionReaches deletes subject in another region, and checks that target has stopped serving it after 5 s.
func (cluster *cluster) requireDeletionReaches(target *node, subject *video) {
	cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(3), subject))
	time.Sleep(5 * time.Second)
	if err := cluster.checkNoGatewayServes(subject, target); err != nil {
		cluster.fail(nil, "%v", err)
	}
}
