package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Each scenario makes one node miss a deletion in another way.

// simulateCachedVideo runs scenario with a video in the cache of a gateway that has no slot.
func simulateCachedVideo(t *testing.T, scenario func(cluster *cluster, gateway *node, subject *video)) {
	t.Helper()
	t.Parallel()
	settings := getScenarioSettings()
	settings.cacheBytes = 2 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
		scenario(cluster, gateway, subject)
	})
}

func TestRemovedNodeStopsServing(t *testing.T) {
	for name, disconnect := range map[string]func(*cluster, *node) (reconnect func()){
		"connected": func(*cluster, *node) func() { return func() {} },
		"paused":    (*cluster).pauseNode,
		"cut off":   func(cluster *cluster, gateway *node) func() { return cluster.isolateRegion(gateway.region) },
		"never called again": func(cluster *cluster, gateway *node) func() {
			cluster.failSteps(func(current step) bool {
				return current.process.node == gateway && !current.isResponse && current.method != methodFetchMap ||
					isResponse(current, wire.DescribeLog, gateway)
			})
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
				time.Sleep(time.Minute)                                      // The response to a heat report would carry the map epoch.
				cluster.withLock(func() { cluster.isControllerDown = true }) // Only its peers can tell the node.
				reconnect := disconnect(cluster, gateway)
				cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(gateway)}))
				installMap(cluster)
				time.Sleep(time.Second)
				cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
				reconnect()
				time.Sleep(deletionDelay)
				running := cluster.getProcess(gateway)
				for operation, err := range map[string]error{
					"read": cluster.readVideo(gateway, subject), "head": running.dataPath.CheckVideo(running.ctx, subject.id),
				} {
					if !errors.Is(err, datapath.ErrRemoved) {
						cluster.fail(subject, "a removed node answered operation=%s with err=%v", operation, err)
					}
				}
			})
		})
	}
}

// A gateway with an old map would cache whatever a removed holder gave it.
func TestRemovedHolderServesNoPeer(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, holder := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.requireSuccess(cluster.changeMap(placement.Change{Remove: listNames(holder)}))
		cluster.withLock(func() { holder.hasFailed = true })
		time.Sleep(time.Minute)
		if _, err := cluster.getProcess(holder).dataPath.Local.GetServingEntry(subject.id); !errors.Is(err, wire.ErrNotReady) {
			cluster.fail(subject, "a removed holder answered err=%v", err)
		}
	})
}

func TestCacheIsStaleAfterSendersLosePowerRightAfterDelete(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.blockAudits()
		heal := cluster.isolateRegion(0)
		cluster.wipeNodes(cluster.getHolders(0, 1)...) // They would announce the deletion once they pull it.
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		cluster.powerOffNodes(slices.Concat(cluster.listRegionNodes(1), cluster.listRegionNodes(2))...)
		cluster.writeCheckpoints()
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(time.Second)
		heal()
		time.Sleep(deletionDelay + time.Millisecond)
		expectNoBytes(cluster, gateway, subject)
	})
}

func TestCacheSurvivesRestartsWithinFaultBudget(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		restarts := [][]*node{slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(0, 3))}
		for _, member := range cluster.selectNodes(func(member *node) bool { return member != gateway }) {
			restarts = append(restarts, []*node{member})
		}
		for _, targets := range restarts {
			cluster.crashNodes(targets...)
			cluster.startNodes(targets...)
			time.Sleep(5 * time.Second)
			if !cluster.isCached(gateway, subject) {
				cluster.fail(subject, "the restart of nodes=%v emptied the cache of gateway=%s", listNames(targets...), gateway.name)
			}
		}
	})
}

// The memory of a resumed virtual machine may be older than what its senders believe it to have.
func TestCacheIsStaleAfterSuspend(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.getProcess(gateway).suspendedTime.Add(int64(time.Hour))
		time.Sleep(deletionDelay)
		cluster.requireLookupBeforeRead(subject, gateway)
	})
}

// The response was read before the gap, so it may be of a video whose deletion the gateway has missed.
func TestFetchThatSpansGapIsStale(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		running := cluster.getProcess(gateway)
		running.dataPath.Cache.Clear()
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.ReadTombstones) {
				return errInjected
			}
			if isResponse(current, wire.ReadChunks, gateway) {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		running.suspendedTime.Add(int64(time.Hour))
		if cluster.readVideo(gateway, subject) == nil {
			cluster.fail(subject, "gateway=%s served a fetch that started before its gap without a lookup", gateway.name)
		}
		if !cluster.hasChunkInMemory(gateway, subject) {
			cluster.t.Fatalf("the fetch of gateway=%s failed", gateway.name)
		}
		cluster.requireLookupBeforeRead(subject, gateway)
	})
}

// The gateway restarts after the flood, and its owner has yet to learn of the deletion. The owner's own
// announcement would later stop at the nodes that have logged it.
func TestRestartedGatewayGetsRecentDeletions(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		owner := cluster.getHolder(0)
		cluster.addMessageFaults(1, 0, 0) // The owner is not connected.
		cluster.failSteps(func(current step) bool {
			return current.process.node == owner && (current.write != nil || isRequest(current, wire.Announce) || isResponse(current, wire.PullDeletions, owner))
		})
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(time.Second)
		cluster.crashNodes(gateway)
		cluster.startNodes(gateway)
		_ = cluster.readVideo(gateway, subject)
		time.Sleep(time.Second)
		cluster.crashNodes(owner)
		time.Sleep(deletionDelay)
		expectNoBytes(cluster, gateway, subject)
	})
}

// The four candidates that answer each other have an old map, and the other five are a region plus two machines.
func TestRestartedCandidatesLearnOfNewerMapFromTheirCell(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, outdated := cluster.createHotVideo(), cluster.getHolders(3, 4, 6, 7)
		cluster.crashNodes(outdated...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(outdated...)}))
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		cluster.crashNodes(slices.Concat(cluster.listRegionNodes(0), cluster.getHolders(5, 8))...)
		cluster.failSteps(func(current step) bool {
			return current.method == methodFetchMap || isRequest(current, wire.PullDeletions) || isRequest(current, wire.Announce)
		})
		cluster.startNodes(outdated...)
		time.Sleep(10 * time.Second)
		expectNoBytes(cluster, outdated[0], subject)
		cluster.finishScenario()
	})
}

// The first region misses a delete, the second loses its tombstones, and the third is cut off.
func TestOutdatedDisksDoNotCountTowardTombstoneQuorum(t *testing.T) {
	for name, prepare := range map[string]func(*cluster, *node) (loseWrites func()){
		"old copy": (*cluster).snapshotDisk,
		"initialized again": func(cluster *cluster, target *node) func() {
			return func() {
				cluster.wipeNodes(target)
				cluster.requireSuccess(localstore.MarkNew(target.disk))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := cluster.createHotVideo()
				var losses []func()
				for _, target := range cluster.listRegionNodes(1) {
					losses = append(losses, prepare(cluster, target))
				}
				time.Sleep(time.Minute)
				cluster.crashNodes(cluster.listRegionNodes(0)...)
				cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
				for _, loseWrites := range losses {
					loseWrites()
				}
				heal := cluster.isolateRegion(2)
				cluster.startNodes(cluster.listNodes()...)
				time.Sleep(10 * time.Second)
				expectNoBytes(cluster, cluster.getHolder(0), subject)
				expectNoBytes(cluster, cluster.getHolder(3), subject)
				heal()
				cluster.finishScenario()
			})
		})
	}
}

// Once it has caught up, a restored node must count again, or the fault budget would shrink for good.
func TestRestoredNodeCountsAfterCatchingUp(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createHotVideo()
		restore := cluster.snapshotDisk(cluster.getHolder(0))
		time.Sleep(time.Minute)
		restore()
		cluster.finishScenario()
		time.Sleep(5 * time.Second)
		lostNodes := slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(1, 3))
		cluster.powerOffNodes(cluster.listNodes()...)
		cluster.startNodes(cluster.selectNodes(func(candidate *node) bool { return !slices.Contains(lostNodes, candidate) })...)
		time.Sleep(2 * downTimeout)
		cluster.checkReads(cluster.getSpareNode(0))
	})
}

// The monotonic clock, which is the simulation's, does not advance during the suspend.
func TestLeaseExpiresDuringSuspend(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, holder, current := cluster.createPromotedVideo(), cluster.getHolder(0), cluster.getMap()
		running, verified := cluster.getProcess(holder), []wire.VerifiedFragments{{ID: subject.id, Slots: current.GetAllSlots(0)}}
		local := running.dataPath.Local
		lease := local.IssueLease()
		running.suspendedTime.Add(int64(time.Hour))
		local.ReleaseReplicas(lease, verified, current.Epoch)
		cluster.requireRecords(holder, subject, replicaRecord|markerRecord|1<<0)
		local.ReleaseReplicas(local.IssueLease(), verified, current.Epoch)
		cluster.requireRecords(holder, subject, markerRecord|1<<0)
	})
}
