package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios stage the counterexamples of spec/deletion/hiding. See journal/blocking.md.

// restartWithoutLog restarts gateway, which then gets no log of deletions until the next interceptor.
func (cluster *cluster) restartWithoutLog(gateway *node, isAlsoFailed func(step) bool) {
	cluster.failSteps(func(current step) bool { return isDeletionTransfer(current, []*node{gateway}) || isAlsoFailed(current) })
	cluster.crashNodes(gateway)
	cluster.startNodes(gateway)
}

// forgetAnnouncements restarts every node, so that only the candidates' disks have the records.
func (cluster *cluster) forgetAnnouncements() {
	time.Sleep(time.Second)
	cluster.crashNodes(cluster.listNodes()...)
	cluster.startNodes(cluster.listNodes()...)
	time.Sleep(2 * deletionDelay)
}

func TestEveryNodeFollowsRepeatedBlocks(t *testing.T) {
	for _, isCold := range []bool{false, true} {
		t.Run(fmt.Sprintf("isCold=%t", isCold), func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
				if isCold {
					cluster.requireSuccess(cluster.demoteVideo(gateway, subject))
				}
				for range 2 {
					cluster.requireReadOutcome(subject, nil)
					cluster.requireChange(gateway, subject, blockChange)
					time.Sleep(deletionDelay)
					cluster.requireReadOutcome(subject, videoid.ErrBlocked)
					cluster.requireChange(gateway, subject, unblockChange)
					time.Sleep(deletionDelay)
				}
				cluster.requireReadOutcome(subject, nil)
				requireReadWithin(cluster, gateway, subject, time.Microsecond)
			})
		})
	}
}

func TestHiddenVideosAreRepairedDemotedAndMoved(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway, videos := cluster.getSpareNode(2), []*video{cluster.createHotVideo(), cluster.createHotVideo(), cluster.createColdVideo()}
		for _, subject := range videos {
			cluster.requireChange(gateway, subject, blockChange)
			cluster.requireChange(gateway, subject, newDeleteChange(longRetention))
		}
		time.Sleep(deletionDelay)
		if err := cluster.demoteVideo(gateway, videos[0]); err != nil {
			cluster.fail(videos[0], "the demotion of a hidden video failed: %v", err)
		}
		wipeRegionAndTwoMachines(cluster, cluster.getHolder(0))
		cluster.finishScenario()
		cluster.drainNodes(cluster.getHolders(1, 6)...)
		cluster.finishScenario()
		for _, subject := range videos {
			cluster.requireReadOutcome(subject, videoid.ErrRetained)
			cluster.requireChange(cluster.getHolder(0), subject, restoreChange)
			cluster.requireChange(cluster.getHolder(0), subject, unblockChange)
		}
		time.Sleep(deletionDelay)
		for _, subject := range videos {
			cluster.requireReadOutcome(subject, nil)
		}
	})
}

func TestBlockHoldsWithoutAnnouncement(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		videos := []*video{cluster.createHotVideo(), cluster.createColdVideo()}
		for _, subject := range videos {
			cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		}
		cluster.forgetAnnouncements()
		for _, subject := range videos {
			cluster.requireReadOutcome(subject, videoid.ErrBlocked)
		}
	})
}

// At width 6, the holders that are no candidates have enough fragments.
func TestFragmentsOfOtherHoldersAloneNeedLookup(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.width, settings.machinesPerRegion = 6, 7
	runSimulation(t, settings, func(cluster *cluster) {
		subject, gateway, candidates := cluster.createColdVideo(), cluster.getSpareNode(0), cluster.getHolders(0, 1, 2, 6, 7, 8, 12, 13, 14)
		cluster.requireChange(gateway, subject, blockChange)
		cluster.forgetAnnouncements()
		cluster.failSteps(func(current step) bool {
			return isRequest(current, wire.ReadShards, candidates...) || isRequest(current, wire.ReadChunks, candidates...)
		})
		cluster.requireReadOutcome(subject, videoid.ErrBlocked, gateway)
	})
}

// Region 0 has not voted, and has only the announcement. Its gateway then loses its own copy of that.
func TestIsolatedRegionRefusesAnnouncedBlock(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway, localCandidates := cluster.createHotVideo(), cluster.getSpareNode(0), cluster.getHolders(0, 1, 2)
		isRecordTransfer := func(current step) bool {
			return isRequest(current, wire.AcceptVisibility, localCandidates...) || isRequest(current, wire.PullVisibility)
		}
		cluster.failSteps(isRecordTransfer)
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		time.Sleep(deletionDelay)
		defer cluster.isolateRegion(0)()
		cluster.restartWithoutLog(gateway, isRecordTransfer)
		time.Sleep(2 * deletionDelay)
		cluster.requireReadOutcome(subject, videoid.ErrBlocked, gateway)
	})
}

// Slot 3 announces the block, which becomes durable only after the gateway's lookup has missed it. The gateway then
// gets no second announcement of that ballot.
func TestLookupThatMissesAnnouncedBlockIsNoEvidence(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		first := cluster.getHolder(3)
		cluster.setInterceptor(func(current step) error {
			switch {
			case isRequest(current, wire.ReadTombstones, first) || isRequest(current, wire.PullVisibility):
				return errInjected
			case isRequest(current, wire.AcceptVisibility) && current.process.node != first:
				time.Sleep(3 * time.Second)
			case isDeletionTransfer(current, cluster.getHolders(0, 1, 2, 4, 5, 6, 7, 8)):
				return errInjected
			}
			return nil
		})
		var request sync.WaitGroup
		request.Go(func() { cluster.requireChange(cluster.getSpareNode(1), subject, blockChange) })
		time.Sleep(2 * time.Second)
		cluster.requireReadOutcome(subject, videoid.ErrBlocked, gateway)
		request.Wait()
		cluster.finishWithOutcome(subject, videoid.ErrBlocked)
	})
}

func TestFetchThatBeganBeforeBlockFillsNoCache(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, _ *video) {
		subject := cluster.createVideoInTier(false, smallVideoBytes+1)
		cluster.delaySteps(time.Second, func(current step) bool { return isResponse(current, wire.ReadChunks, gateway) })
		var read sync.WaitGroup
		read.Go(func() { _ = cluster.readVideo(gateway, subject) }) // Either outcome is permitted.
		time.Sleep(10 * time.Millisecond)
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		read.Wait()
		cluster.finishWithOutcome(subject, videoid.ErrBlocked)
	})
}

// A candidate that has not received the announcement yet would send the video as visible.
func TestGatewayKeepsRecordsOfItsLog(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		time.Sleep(3 * time.Minute) // The table has then evicted every record that nothing pins.
		if !cluster.getProcess(gateway).dataPath.Freshness.IsHidden(subject.id) {
			cluster.fail(subject, "gateway=%s has evicted a record that its log has", gateway.name)
		}
	})
}

// A lookup returns the unblock after the announcement of the second block. Its hedges fail.
func TestOlderRecordReplacesNoNewerOne(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		coordinator := cluster.getSpareNode(1)
		cluster.requireChange(coordinator, subject, blockChange)
		cluster.requireChange(coordinator, subject, unblockChange)
		time.Sleep(deletionDelay)
		hedgesFailAt := time.Now().Add(100 * time.Millisecond)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.ReadTombstones) && time.Now().After(hedgesFailAt) {
				return errInjected
			}
			if isResponse(current, wire.ReadTombstones, gateway) {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		var read sync.WaitGroup
		read.Go(func() { _ = cluster.readVideo(gateway, subject) }) // Either outcome is permitted.
		time.Sleep(time.Until(hedgesFailAt))
		cluster.requireChange(coordinator, subject, blockChange)
		// A pull may repeat the announcement, and so shorten the time in which the gateway would serve the video.
		for range 300 {
			if time.Sleep(10 * time.Millisecond); !cluster.getProcess(gateway).dataPath.Freshness.IsHidden(subject.id) {
				cluster.fail(subject, "gateway=%s has replaced the second block by the unblock", gateway.name)
			}
		}
		read.Wait()
		cluster.finishWithOutcome(subject, videoid.ErrBlocked)
	})
}

// The record is announced while it is on one candidate, which the new candidate's first round misses.
func TestNewCandidateStoresRecordsOfItsLog(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.PullVisibility) })
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		time.Sleep(deletionDelay)
		cluster.drainNodes(cluster.getHolder(0))
		time.Sleep(deletionDelay)
		if !cluster.getVisibilityRecord(cluster.getHolder(0), subject).IsBlocked {
			cluster.fail(subject, "the new candidate lacks a record that its log has")
		}
		cluster.finishWithOutcome(subject, videoid.ErrBlocked)
	})
}

func TestHistoryOfRestartedNodeHasBlocks(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		time.Sleep(deletionDelay) // No node then has an announcement left to send to gateway.
		cluster.crashNodes(gateway)
		time.Sleep(time.Minute)
		cluster.startNodes(gateway)
		time.Sleep(deletionDelay)
		if !cluster.getProcess(gateway).dataPath.Freshness.IsHidden(subject.id) {
			cluster.fail(subject, "gateway=%s has copied a history without the record", gateway.name)
		}
	})
}

// The gateways of the other cells look the videos up through a relay.
func TestRecordsFollowTheirGroupIntoAnotherCell(t *testing.T) {
	simulateExchange(t, func(scenario exchangeScenario) {
		gateway := scenario.listCellNodes(scenario.donor)[0]
		scenario.requireChange(gateway, scenario.hot, blockChange)
		scenario.requireChange(gateway, scenario.cold, newDeleteChange(longRetention))
		scenario.waitForMap(hasNoExchange)
		scenario.forgetAnnouncements()
		scenario.requireReadOutcome(scenario.hot, videoid.ErrBlocked)
		scenario.requireReadOutcome(scenario.cold, videoid.ErrRetained)
		scenario.requireChange(gateway, scenario.cold, restoreChange)
		time.Sleep(deletionDelay)
		scenario.requireReadOutcome(scenario.cold, nil)
	})
}
