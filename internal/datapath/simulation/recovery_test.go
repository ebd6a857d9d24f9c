package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These states need more coincidences than random schedules produce.

// The previous holders keep their replicas until the stripe is durable, so the new holders must not
// wait for them to finish before they rebuild the fragments that those never had.
func TestMovesEndWhenPreviousHoldersLackFragments(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, previousHolders := cluster.createPromotedVideo(), cluster.getHolders(0, 3)
		for _, target := range previousHolders {
			cluster.corruptRecords(target, subject, fragmentRecords)
		}
		cluster.drainNodes(previousHolders...)
		cluster.finishScenario()
	})
}

// Announcements are kept in memory only, so no other node remembers this one.
func TestCacheIsPurgedAfterAllOtherNodesRestart(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.cacheBytes = 2 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
		time.Sleep(time.Second)
		resume := cluster.pauseNode(gateway)
		others := cluster.selectNodes(func(candidate *node) bool { return candidate != gateway })
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.Announce, gateway) })
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(5 * time.Second)
		cluster.crashNodes(others...)
		resume()
		time.Sleep(time.Second)
		cluster.setInterceptor(nil)
		cluster.startNodes(others...)
		time.Sleep(deletionDelay + time.Millisecond)
		expectNoBytes(cluster, gateway, subject)
	})
}

// The cut region has the video in a cache only, because its holders have been replaced.
func TestCacheIsPurgedAfterOtherRegionsRestart(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.cacheBytes = 2 << 20
	runSimulation(t, settings, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
		heal := cluster.isolateRegion(0)
		cluster.wipeNodes(cluster.getHolders(0, 1)...)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(5 * time.Second)
		cluster.crashNodes(slices.Concat(cluster.listRegionNodes(1), cluster.listRegionNodes(2))...)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(time.Second)
		heal()
		time.Sleep(deletionDelay + time.Millisecond)
		expectNoBytes(cluster, gateway, subject)
	})
}

// A node that was stopped while its slot moved away and back has not seen the tombstones in between.
func TestSlotThatMovedBackIsNotSynced(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, originals := cluster.createHotVideo(), cluster.getHolders(3, 4)
		cluster.withLock(func() { cluster.isControllerDown = true }) // No move ends.
		cluster.crashNodes(slices.Concat(cluster.listRegionNodes(0), originals)...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(originals...)}))
		installMap(cluster)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getHolder(8), subject))
		substitutes := cluster.getHolders(3, 4)
		cluster.crashNodes(substitutes...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkUp: listNames(originals...), MarkDown: listNames(substitutes...)}))
		installMap(cluster)
		// The six tombstones are on a region and three machines, all out of reach.
		cluster.crashNodes(slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(5))...)
		cluster.startNodes(slices.Concat(cluster.listRegionNodes(0), originals)...)
		cluster.withLock(func() { cluster.isControllerDown = false })
		time.Sleep(10 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), subject)
		cluster.finishScenario()
	})
}

// installMap gives the newest map to every node, whether it is running or not.
func installMap(cluster *cluster) {
	current := cluster.getMap()
	for _, member := range cluster.listNodes() {
		if running := cluster.getProcess(member); running != nil {
			running.maps.install(current)
		} else {
			cluster.withLock(func() { member.storedMap = current })
		}
	}
}

// A refused delete reaches one holder that is not a candidate. That holder rejects its fragment for ever.
func TestTombstoneSpreadsFromAnyHolder(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width = 4
	runSimulation(t, settings, func(cluster *cluster) {
		subject, candidate, witness := cluster.createColdVideo(), cluster.getHolder(2), cluster.getHolder(3)
		cluster.failSteps(func(current step) bool {
			return current.write != nil && current.process.node != candidate && current.process.node != witness
		})
		if cluster.deleteVideo(candidate, subject) == nil {
			cluster.t.Fatal("the delete was acknowledged")
		}
		cluster.requireRecords(witness, subject, tombstoneRecord)
		cluster.wipeNodes(candidate)
		cluster.crashNodes(cluster.listNodes()...)
		cluster.finishScenario()
	})
}

// A commit marker arrives at a node that has become a plain fragment holder, and has finished its handoff.
func TestLateWriteIsHandedOff(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width = 4
	runSimulation(t, settings, func(cluster *cluster) {
		subject, target := cluster.createHotVideo(), cluster.getHolder(2)
		cluster.delaySteps(30*time.Second, func(current step) bool { return isRequest(current, wire.Commit, target) })
		go func() { _ = cluster.demoteVideo(cluster.getSpareNode(1), subject) }()
		time.Sleep(time.Second)
		cluster.setInterceptor(nil)
		cluster.drainNodes(target)
		time.Sleep(10 * time.Second)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkUp: listNames(target), Drain: listNames(cluster.getHolder(3))}))
		if actual := cluster.getHolder(3); actual != target {
			cluster.t.Fatalf("slot=3 is on node=%s, expected %s", actual.name, target.name)
		}
		time.Sleep(30 * time.Second)
		cluster.finishScenario()
	})
}

// A node is marked down just after it has received a fragment, returns, and gets another slot. Until
// it has passed the first fragment on, the loss of its machine would take two.
func TestHandoffWaitsWhileNewHolderHasAnotherFragment(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 4, 6
	runSimulation(t, settings, func(cluster *cluster) {
		cluster.createColdVideo()
		cluster.wipeNodes(cluster.getHolder(7))
		cluster.resetFaultBudget() // This uses up the stripe's slack.
		cluster.withLock(func() { cluster.isControllerDown = true })
		cluster.drainNodes(cluster.getHolder(3)) // A candidate slot would keep its down receiver listed.
		installMap(cluster)
		time.Sleep(5 * time.Second)
		returning := cluster.getHolder(3)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(returning)}))
		substitute := cluster.getHolder(3)
		cluster.failSteps(func(current step) bool { return current.write != nil && current.process.node == substitute })
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkUp: listNames(returning), Drain: listNames(cluster.getHolder(0))}))
		if actual := cluster.getHolder(0); actual != returning {
			cluster.t.Fatalf("slot=0 is on node=%s, expected %s", actual.name, returning.name)
		}
		installMap(cluster)
		time.Sleep(10 * time.Second)
		cluster.withLock(func() { cluster.isControllerDown = false })
		cluster.finishScenario()
	})
}

// Each of two holders has the other's fragment instead of its own.
func TestHoldersExchangeFragments(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		cluster.withLock(func() {
			next := cluster.currentMap.Clone()
			next.Epoch++
			group := &next.Groups[0]
			group.Version, group.Slots[0], group.Slots[1] = next.Epoch, group.Slots[1], group.Slots[0]
			cluster.publishMapLocked(next)
		})
		cluster.finishScenario()
	})
}

// The previous holder of a committed replica misses a delete. No release can succeed after it.
func TestPreviousHolderLearnsOfDeletion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, previous := cluster.createPromotedVideo(), cluster.getHolder(0)
		cluster.failSteps(func(current step) bool { return current.write != nil && current.process.node == previous })
		cluster.drainNodes(previous)
		time.Sleep(2 * time.Second)
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.Commit) || current.write != nil && current.process.node == previous && current.write.Keys[0].Kind != blobstore.KindFragment
		})
		time.Sleep(5 * time.Second)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(5 * time.Second)
		cluster.finishScenario()
	})
}

// No disk stores the tombstone, so the video must not be reported as deleted until the next restart.
func TestDeleteThatNoDiskStoredHasNoEffect(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.failSteps(func(current step) bool { return current.write != nil })
		_ = cluster.deleteVideo(gateway, subject)
		time.Sleep(deletionDelay)
		cluster.finishScenario()
		if err := cluster.readVideo(gateway, subject); err != nil {
			cluster.fail(subject, "the read of a video without a tombstone failed: %v", err)
		}
	})
}

// The only tombstone of a refused delete is announced and then lost, while no other disk takes writes.
func TestRepairCompletesAnnouncedDeletion(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, witness := cluster.createHotVideo(), cluster.getHolder(0)
		cluster.failSteps(func(current step) bool { return current.write != nil && current.process.node != witness })
		_ = cluster.deleteVideo(witness, subject)
		time.Sleep(deletionDelay)
		cluster.wipeNodes(witness)
		cluster.finishScenario()
	})
}

// A previous holder hands its tombstones off between its summary and its listing. The empty listing
// must not stand for the other nodes that had the same summary.
func TestTombstonesHandedOffDuringSyncAreNotMissed(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, restarting, previous := cluster.createHotVideo(), cluster.getHolder(1), cluster.getHolder(0)
		cluster.crashNodes(restarting)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		cluster.withLock(func() { cluster.isControllerDown = true })
		cluster.setInterceptor(func(current step) error {
			switch {
			case isRequest(current, wire.Announce, restarting), isResponse(current, wire.PullDeletions, restarting):
				return errInjected
			case isResponse(current, wire.PutTombstones, previous):
				time.Sleep(2 * time.Second)
			case isRequest(current, wire.DigestBuckets, previous):
				time.Sleep(3 * time.Second)
			case isRequest(current, wire.Summarize, previous):
				time.Sleep(10 * time.Millisecond) // The last local answer is compared first.
			}
			return nil
		})
		cluster.drainNodes(previous)
		installMap(cluster)
		time.Sleep(time.Second)
		cluster.startNodes(restarting)
		time.Sleep(10 * time.Second)
		cluster.withLock(func() { cluster.isControllerDown = false })
		cluster.finishScenario()
	})
}

// Four candidates with an old map form a quorum that misses the new holder of a slot.
func TestQuorumUnderOldSlotListIsRejected(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, lagging := cluster.createHotVideo(), cluster.getHolders(5, 6, 7, 8)
		cluster.crashNodes(lagging...)
		cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(lagging[2])}))
		time.Sleep(2 * time.Second)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(0), subject))
		time.Sleep(time.Second)
		// The deletion feed would deliver the tombstone, and so hide an invalid quorum.
		cluster.failSteps(func(current step) bool {
			return current.method == methodFetchMap || isRequest(current, wire.PullDeletions) || isRequest(current, wire.Announce)
		})
		cluster.startNodes(lagging...)
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}

// Both holders of a moving slot are replaced, so together they count for no tombstone quorum.
func TestReplacedPreviousHolderDoesNotCountTowardQuorum(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := deleteWhileFirstRegionIsStopped(cluster)
		cluster.withLock(func() { cluster.isControllerDown = true })
		cluster.drainNodes(cluster.getHolder(3))
		cluster.wipeNodes(cluster.listRegionNodes(1)...)
		installMap(cluster)
		heal := cluster.isolateRegion(2)
		cluster.startNodes(cluster.listNodes()...)
		time.Sleep(10 * time.Second)
		expectNoBytes(cluster, cluster.getHolder(0), subject)
		heal()
		cluster.withLock(func() { cluster.isControllerDown = false })
		cluster.finishScenario()
	})
}

// Two slots move to nodes that have not synced when a region plus two machines are lost.
func TestHandoffWaitsUntilNewHolderServes(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		var videos []*video
		for range 6 {
			videos = append(videos, cluster.createColdVideo())
		}
		spares := cluster.selectNodes(func(candidate *node) bool { return len(cluster.currentMap.GetNodeGroups(candidate.index)) == 0 })
		cluster.failSteps(func(current step) bool {
			return current.method == uint8(wire.Summarize) && current.isResponse && slices.Contains(spares, current.process.node)
		})
		cluster.drainNodes(cluster.getHolders(0, 3)...)
		time.Sleep(5 * time.Second)
		for _, subject := range videos {
			cluster.requireRecords(cluster.getHolder(0), subject, 0)
		}
		cluster.wipeNodes(slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(1, 4))...)
		cluster.setInterceptor(nil)
		time.Sleep(2 * downTimeout)
		cluster.checkReads(cluster.getHolder(2))
	})
}

// New candidates have the tombstones long before they have the videos.
func TestListFailsWhilePreviousHoldersAreOutOfReach(t *testing.T) {
	// Idle new holders compare at once, while the upload still counts as in flight.
	for _, idleTime := range []time.Duration{0, 5 * time.Second} {
		t.Run(idleTime.String(), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				time.Sleep(idleTime)
				cluster.createHotVideo()
				primaries := cluster.getHolders(0, 1, 3, 4)
				cluster.failSteps(func(current step) bool { return current.write != nil })
				cluster.requireSuccess(cluster.changeMap(placement.Change{MarkDown: listNames(primaries...)}))
				time.Sleep(5 * time.Second)
				cluster.crashNodes(slices.Concat(primaries, cluster.listRegionNodes(2))...)
				_, _ = cluster.listVideos(cluster.getHolder(2), 10)
				cluster.finishScenario()
			})
		})
	}
}

// Without the commit marker, the regions at the two ends of a cut link would release and restore in turn.
func TestFlappingLinkUnderReadsCausesNoMoves(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.halfLife = 2 * time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		readFor := func(duration time.Duration) {
			for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(50 * time.Millisecond) {
				cluster.requireSuccess(cluster.readVideo(gateway, subject))
			}
		}
		readFor(30 * time.Second)
		cluster.requireRecords(cluster.getHolder(0), subject, replicaRecord|markerRecord|1<<0)
		cluster.requireRecords(cluster.getHolder(3), subject, markerRecord|1<<3)
		cluster.checkQuiescence(func() {
			for round := range 12 {
				heal := cluster.cutLinks(round%clustermap.RegionCount, (round+1)%clustermap.RegionCount)
				readFor(time.Duration(round+1) * time.Second)
				heal()
				readFor(2 * time.Second)
			}
		})
	})
}

// A replaced node copies a replica and rebuilds a fragment, each in three ranges. It must store neither
// in part, whichever of its fetches is the first to fail.
func TestRepairOfMultiRangeVideosIsInterrupted(t *testing.T) {
	for _, successCount := range []int32{1, 2} {
		t.Run(fmt.Sprint(successCount), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				const sizeBytes = 2*maxRangeBytes + 1
				cold, replaced := cluster.createColdVideoOfSize(sizeBytes), cluster.getHolder(0)
				hot, err := cluster.uploadVideo(cluster.getSpareNode(0), 2, sizeBytes)
				cluster.requireSuccess(err)
				time.Sleep(localstore.InFlightWindow)
				cluster.wipeNodes(replaced)
				var chunkFetchCount, shardFetchCount atomic.Int32
				cluster.failSteps(func(current step) bool {
					return isResponse(current, wire.ReadChunks, replaced) && chunkFetchCount.Add(1) > successCount ||
						isResponse(current, wire.ReadShards, replaced) && shardFetchCount.Add(1) > 3*successCount
				})
				cluster.startNodes(replaced)
				time.Sleep(2 * time.Second)
				cluster.requireRecords(replaced, hot, 0)
				cluster.requireRecords(replaced, cold, markerRecord)
				cluster.requireRepairQueue(replaced, 2, 2)
				cluster.finishScenario()
				// The replica and three fragments remain, so the reads depend on the repaired records.
				cluster.crashNodes(cluster.getHolders(1, 3, 4, 6, 7, 8)...)
				cluster.checkReads(cluster.getHolder(2))
			})
		})
	}
}
