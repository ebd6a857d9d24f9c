package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check which answers make a lookup. See journal/fail-closed-lookups.md.

func TestLookupSentBeforeAGapIsNoEvidence(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.causeGap(gateway)
		cluster.delaySteps(3*time.Second, func(current step) bool { return isResponse(current, wire.ReadTombstones, gateway) })
		go func() { _ = cluster.readFirstChunk(gateway, subject) }()
		cluster.causeGap(gateway)
		cluster.requireLookupBeforeRead(subject, gateway)
	})
}

// The candidates with the tombstone answer pings, but no lookup.
func TestLookupTimeoutPermitsNoRead(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, _ *node, subject *video) {
		cluster.deleteDuringGap(subject)
		receivers := cluster.listRegionNodes(0)
		cluster.failSteps(func(current step) bool {
			return isTombstoneTransfer(current, receivers) || isRequest(current, wire.ReadTombstones) && current.process.region != 0
		})
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
		cluster.delayLookups(time.Minute)
		for range 4 {
			cluster.requireNoNodeServes(subject)
		}
	})
}

// Region 1 has lost the tombstone and cannot pull it, and region 2 answers last.
func TestLookupCountsOnlySyncedCandidates(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.missDeletions(deleted)
		receivers := slices.Concat(cluster.listRegionNodes(0), cluster.listRegionNodes(1))
		cluster.setInterceptor(func(current step) error {
			switch {
			case isTombstoneTransfer(current, receivers):
				return errInjected
			case isRequest(current, wire.ReadTombstones) && current.process.region == 2:
				time.Sleep(time.Second)
			}
			return nil
		})
		cluster.wipeNodes(cluster.listRegionNodes(1)...)
		cluster.startNodes(cluster.listRegionNodes(1)...)
		time.Sleep(deletionDelay)
		if err := cluster.readFirstChunk(gateway, deleted); !errors.Is(err, videoid.ErrDeleted) {
			cluster.fail(deleted, "gateway=%s answered err=%v for a deleted video", gateway.name, err)
		}
		cluster.requireNoNodeServes(deleted)
		cluster.requireSuccess(cluster.readVideo(gateway, kept))
	})
}

// The gateway cannot get the map under which the slots have moved, so each candidate refuses its slot list.
func TestLookupNeedsTheCurrentSlotList(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.failSteps(func(current step) bool { return current.method == methodFetchMap && current.process.node == gateway })
		cluster.drainNodes(cluster.getHolders(3, 6)...)
		time.Sleep(10 * time.Second)
		cluster.causeGap(gateway)
		if cluster.readFirstChunk(gateway, subject) == nil {
			cluster.fail(subject, "gateway=%s accepted a quorum under an outdated slot list", gateway.name)
		}
		cluster.setInterceptor(nil)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
	})
}

// The new holders of six slots cannot pull the tombstones, so a quorum needs previous holders.
func TestLookupDuringMovesCountsPreviousHolders(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, deleted *video) {
		kept := cluster.createHotVideo()
		cluster.missDeletions(deleted)
		members := cluster.listNodes()
		cluster.failSteps(func(current step) bool { return isTombstoneTransfer(current, members) })
		cluster.drainNodes(cluster.getHolders(0, 1, 3, 4, 6, 7)...)
		time.Sleep(deletionDelay)
		if len(cluster.listMovingSlots()) == 0 {
			t.Error("no slot is moving")
		}
		cluster.requireNoNodeServes(deleted)
		cluster.requireSuccess(cluster.readVideo(gateway, kept))
	})
}

func TestExceptionsPermitReadsAndClearNoMark(t *testing.T) {
	for name, disconnect := range map[string]func(*cluster) (reconnect func()){
		"isolation": func(cluster *cluster) func() { return cluster.isolateRegion(0) },
		"region and three machines": func(cluster *cluster) func() {
			lostNodes := slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(3, 4, 5))
			cluster.powerOffNodes(lostNodes...)
			return func() { cluster.startNodes(lostNodes...) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
				cluster.causeGap(gateway)
				reconnect := disconnect(cluster)
				time.Sleep(2 * deletionDelay)
				for _, member := range cluster.listRegionNodes(0) {
					cluster.requireSuccess(cluster.readVideo(member, subject))
				}
				reconnect()
				time.Sleep(2 * deletionDelay)
				cluster.requireLookupBeforeRead(subject, gateway)
			})
		})
	}
}

// The holders become behind during the cut, and the gateways have no cache.
func TestIsolationDelaysNoRead(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		time.Sleep(deletionDelay)
		cluster.isolateRegion(0)
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			for _, gateway := range cluster.listRegionNodes(0) {
				requireReadWithin(cluster, gateway, subject, 10*time.Millisecond)
			}
		}
	})
}

// Region 1 reports itself synced, and is replaced before the round of region 0 lists its tombstones.
func TestCandidateThatIsReplacedDuringARoundDoesNotCount(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, receivers := deleteWhileFirstRegionIsStopped(cluster), cluster.listRegionNodes(0)
		cluster.setControllerDown(true) // The commit of the replacements would void the round by itself.
		heal := cluster.isolateRegion(2)
		cluster.failSteps(func(current step) bool {
			if isRequest(current, wire.Summarize, receivers...) {
				time.Sleep(4 * time.Second)
			}
			return isDeletionTransfer(current, receivers)
		})
		cluster.startNodes(receivers...)
		time.Sleep(2 * time.Second)
		cluster.wipeNodes(cluster.listRegionNodes(1)...)
		cluster.startNodes(cluster.listRegionNodes(1)...)
		time.Sleep(10 * time.Second)
		cluster.requireNoNodeServes(subject)
		heal()
		cluster.setControllerDown(false)
		cluster.finishScenario()
	})
}

// Target layouts survive a region plus three machines. Region 0 keeps two replicas.
func TestReplacementOfAThirdMachineStopsNoRead(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		replaced := cluster.getHolder(5)
		cluster.powerOffNodes(slices.Concat(cluster.listRegionNodes(2), cluster.getHolders(3, 4, 5))...)
		time.Sleep(4 * deletionDelay)
		if err := cluster.readVideo(gateway, subject); err != nil {
			t.Errorf("before the replacement: %v", err)
		}
		cluster.wipeNodes(replaced)
		cluster.startNodes(replaced)
		time.Sleep(5 * time.Minute)
		if err := cluster.readVideo(gateway, subject); err != nil {
			t.Errorf("after the replacement: %v", err)
		}
	})
}

// One gateway misses more deletes than a log holds. It is then connected for a minute before its region is cut.
func TestLaterIsolationServesNoVideoDeletedBeforeAGap(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.failSteps(func(current step) bool { return isDeletionTransfer(current, []*node{gateway}) })
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		cluster.announceOtherDeletions(cluster.getSpareNode(1), 66000)
		cluster.setInterceptor(nil)
		time.Sleep(time.Minute)
		heal := cluster.isolateRegion(0)
		defer heal()
		time.Sleep(2 * deletionDelay)
		if !cluster.hasChunkInMemory(gateway, subject) {
			cluster.t.Fatalf("gateway=%s did not miss the deletion", gateway.name)
		}
		cluster.requireNoNodeServes(subject)
	})
}
