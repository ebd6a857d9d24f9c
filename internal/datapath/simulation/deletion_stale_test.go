package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check which data is stale, and that its mark follows it. See journal/fail-closed-lookups.md.

// causeGap returns once target has noticed a suspend, and has then caught up.
func (cluster *cluster) causeGap(target *node) {
	running := cluster.getProcess(target)
	running.suspendedTime.Add(int64(time.Hour))
	time.Sleep(1500 * time.Millisecond)
}

// missDeletions returns at the deadline of deletions of which region 0 can learn only by lookups.
func (cluster *cluster) missDeletions(videos ...*video) {
	cluster.deleteDuringGap(videos...)
	cluster.delayLookups(0)
	time.Sleep(deletionDelay)
}

func (cluster *cluster) countLookupRequests(action func()) int {
	return len(cluster.recordSteps(func(current step) bool { return isRequest(current, wire.ReadTombstones) }, action))
}

func (cluster *cluster) createVideoInTier(isCold bool, sizeBytes int) *video {
	created, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, sizeBytes)
	cluster.requireSuccess(err)
	if isCold {
		cluster.requireSuccess(cluster.demoteVideo(cluster.getSpareNode(1), created))
	}
	return created
}

// At width 3 a region rebuilds a cold video from its own fragments. Each operation has its own videos, because one
// lookup decides for all later operations.
func TestEveryOperationNeedsALookupAfterAGap(t *testing.T) {
	operations := []struct {
		name string
		run  func(running *process, id videoid.ID) error
	}{
		{"HEAD and 304", func(running *process, id videoid.ID) error { return running.dataPath.CheckVideo(running.ctx, id) }},
		{"verification", func(running *process, id videoid.ID) error { return running.dataPath.VerifyVideo(running.ctx, id) }},
		{"admission", func(running *process, id videoid.ID) error { return running.dataPath.AdmitRange(running.ctx, id, 0, 1) }},
		{"manifest", func(running *process, id videoid.ID) error {
			_, err := running.dataPath.GetManifest(running.ctx, id)
			return err
		}},
		{"later range", func(running *process, id videoid.ID) error {
			stream := running.dataPath.OpenStream(id, 1, false)
			defer stream.Close()
			chunk, err := stream.ReadChunk(running.ctx, 1)
			chunk.Release()
			return err
		}},
	}
	for _, testCase := range []struct{ isCold, isCached, isHolder bool }{{}, {isCold: true}, {isCached: true}, {isHolder: true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.cacheBytes = 16 << 20
			runSimulation(t, settings, func(cluster *cluster) {
				gateway := cluster.getSpareNode(0)
				if testCase.isHolder {
					gateway = cluster.getHolder(0)
				}
				videos := make([]*video, 2*len(operations))
				for index := range videos {
					videos[index] = cluster.createVideoInTier(testCase.isCold, videoid.ChunkBytes+1)
					if testCase.isCached {
						cluster.requireSuccess(cluster.readVideo(gateway, videos[index]))
					}
				}
				deletedVideos, keptVideos := videos[:len(operations)], videos[len(operations):]
				cluster.missDeletions(deletedVideos...)
				for index, operation := range operations {
					if testCase.isCold && operation.name == "admission" {
						continue // It uses no data, so the read of the first chunk makes the lookup.
					}
					if err := operation.run(cluster.getProcess(gateway), deletedVideos[index].id); !errors.Is(err, videoid.ErrDeleted) {
						cluster.fail(deletedVideos[index], "operation=%q returned err=%v for a deleted video", operation.name, err)
					}
					cluster.requireSuccess(operation.run(cluster.getProcess(gateway), keptVideos[index].id))
				}
			})
		})
	}
}

func TestOneLookupRevalidatesACachedVideo(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		if requestCount := cluster.countLookupRequests(func() { cluster.causeGap(gateway) }); requestCount != 0 {
			t.Errorf("requestCount=%d without a read", requestCount)
		}
		isFetchOrLookup := func(current step) bool {
			return isRequest(current, wire.ReadChunks) || isRequest(current, wire.ReadTombstones)
		}
		requests := cluster.recordSteps(isFetchOrLookup, func() {
			requireReadWithin(cluster, gateway, subject, crossRegionRoundTrip*3/2)
			time.Sleep(3 * time.Minute) // The gateway forgets the lookup itself.
			requireReadWithin(cluster, gateway, subject, time.Microsecond)
		})
		if len(requests) != 4 {
			cluster.fail(subject, "requestCount=%d, expected one lookup on four candidates", len(requests))
		}
	})
}

func TestLookupBeforeASecondCutIsNoEvidence(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, _ *node, subject *video) {
		cluster.missDeletions()
		for _, gateway := range cluster.listRegionNodes(0) {
			cluster.requireSuccess(cluster.readVideo(gateway, subject))
		}
		cluster.missDeletions(subject)
		cluster.requireNoNodeServes(subject)
	})
}

// Every other node restarts during the pause, so the gateway has only the holder's mark to go by.
func TestPausedHolderMarksItsResponsesStale(t *testing.T) {
	for _, findsGap := range []bool{false, true} {
		t.Run(fmt.Sprintf("findsGap=%t", findsGap), func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
				holders := cluster.getHolders(0)
				others := cluster.selectNodes(func(member *node) bool { return member != holders[0] })
				cluster.failSteps(func(current step) bool {
					return isTombstoneTransfer(current, holders) || isRequest(current, wire.DescribeLog) ||
						isRequest(current, wire.Announce, holders...) || !findsGap && isDeletionTransfer(current, holders)
				})
				resume := cluster.pauseNode(holders[0])
				time.Sleep(2 * downTimeout)
				cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
				time.Sleep(time.Second)
				cluster.writeCheckpoints()
				cluster.crashNodes(others...)
				cluster.startNodes(others...)
				resume()
				for resumedAt := time.Now(); time.Since(resumedAt) < deletionDelay; time.Sleep(50 * time.Millisecond) {
					if !findsGap {
						_ = cluster.readFirstChunk(gateway, subject) // It may refill the cache before deletionDelay.
					}
				}
				cluster.requireNoNodeServes(subject)
			})
		})
	}
}

func TestTombstoneRoundThatBeganBeforeAGapLeavesRecordsStale(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, holder := cluster.createHotVideo(), cluster.getHolder(0)
		time.Sleep(deletionDelay)
		cluster.delaySteps(4*time.Second, func(current step) bool { return isResponse(current, wire.Summarize, holder) })
		cluster.causeGap(holder)
		isLaterRound := func(current step) bool { return isResponse(current, wire.Summarize, holder) }
		cluster.failSteps(isLaterRound)
		cluster.causeGap(holder)
		time.Sleep(deletionDelay)
		if cluster.getProcess(holder).dataPath.Local.AreRecordsCurrent(0) {
			cluster.fail(subject, "the records of holder=%s are current without a round after its gap", holder.name)
		}
		cluster.setInterceptor(nil)
		time.Sleep(deletionDelay)
		read := func() { cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), subject)) }
		if requestCount := cluster.countLookupRequests(read); requestCount != 0 {
			cluster.fail(subject, "requestCount=%d of lookups after the holder could repeat its round", requestCount)
		}
	})
}

// A holder that is no candidate normally compares itself only with its own region, which is no read quorum.
func TestFragmentHolderBecomesCurrentAfterAGap(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		subject := cluster.createColdVideo()
		cluster.causeGap(cluster.getHolder(4))
		time.Sleep(deletionDelay)
		read := func() { cluster.requireSuccess(cluster.readVideo(cluster.getSpareNode(0), subject)) }
		if requestCount := cluster.countLookupRequests(read); requestCount != 0 {
			cluster.fail(subject, "requestCount=%d of lookups after the holder's round", requestCount)
		}
	})
}

// The first gateway is the fourth one's parent if the video is hot, and its resolver if it is cold.
func TestGatewayInheritsTheMarkOfItsSource(t *testing.T) {
	for name, testCase := range map[string]struct {
		isCold     bool
		cacheBytes int64
	}{"parent": {false, 16 << 20}, "retained rebuild": {true, 0}, "resolver with a cache": {true, 16 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.machinesPerRegion, settings.cacheBytes = 7, testCase.cacheBytes
			runSimulation(t, settings, func(cluster *cluster) {
				subject, gateways := cluster.createVideoInTier(testCase.isCold, videoid.ChunkBytes), cluster.listRunningSpareNodes()
				for _, gateway := range gateways[:3] {
					cluster.requireSuccess(cluster.readVideo(gateway, subject))
				}
				if testCase.isCold {
					cluster.requireSuccess(cluster.readVideo(gateways[0], subject)) // A second read caches a rebuilt chunk.
				}
				cluster.causeGap(gateways[0])
				cluster.requireLookupBeforeRead(subject, gateways[3])
			})
		})
	}
}

// The stream has fetched chunks 1 to 3 as one range before the gap.
func TestViewInProgressWaitsForItsLookup(t *testing.T) {
	const lookupDelay = 6 * time.Second
	for name, expectedErr := range map[string]error{"kept": nil, "deleted": videoid.ErrDeleted} {
		t.Run(name, func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject, running := cluster.createVideoInTier(false, 4*videoid.ChunkBytes), cluster.getProcess(cluster.getSpareNode(0))
				stream := running.dataPath.OpenStream(subject.id, 3, false)
				defer stream.Close()
				readChunk := func(index int) error {
					chunk, err := stream.ReadChunk(running.ctx, index)
					chunk.Release()
					return err
				}
				cluster.requireSuccess(errors.Join(readChunk(0), readChunk(1)))
				if expectedErr == nil {
					cluster.missDeletions()
				} else {
					cluster.missDeletions(subject)
				}
				cluster.delayLookups(lookupDelay)
				if err := readChunk(2); !errors.Is(err, expectedErr) {
					cluster.fail(subject, "the view continued with err=%v, expected %v", err, expectedErr)
				}
			})
		})
	}
}

// startBacklog returns once the nodes of region 0 are late. No deletion reaches them, and each lookup takes lookupDelay.
func (cluster *cluster) startBacklog(lookupDelay time.Duration) {
	receivers, heal := cluster.listRegionNodes(0), cluster.isolateRegion(0)
	time.Sleep(2 * downTimeout)
	cluster.failSteps(func(current step) bool {
		if current.isResponse && current.method == uint8(wire.ReadTombstones) {
			time.Sleep(lookupDelay)
		}
		return isDeletionTransfer(current, receivers) || isTombstoneTransfer(current, receivers)
	})
	heal()
	time.Sleep(deletionDelay)
}

func TestLookupOfALateGatewayExpires(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.startBacklog(0)
		cluster.requireSuccess(cluster.readVideo(gateway, subject))
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(deletionDelay)
		cluster.requireNoNodeServes(subject)
	})
}

func TestLateGatewayServesEveryReadDespiteSlowLookups(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.startBacklog(2500 * time.Millisecond)
		delays := make([]time.Duration, 300)
		for index := range delays {
			delays[index] = time.Duration(index) * 100 * time.Millisecond
		}
		cluster.requireSuccess(checkConcurrently(delays, func(delay time.Duration) error {
			time.Sleep(delay)
			return cluster.readVideo(gateway, subject)
		}))
		cluster.setInterceptor(nil)
		time.Sleep(2 * deletionDelay)
		if !cluster.isCached(gateway, subject) {
			cluster.fail(subject, "gateway=%s still needs lookups after its backlog", gateway.name)
		}
	})
}

func TestRoutineEventsCauseNoLookup(t *testing.T) {
	for name, runEvent := range map[string]func(cluster *cluster, readEverywhere func()){
		"rolling restart": func(cluster *cluster, readEverywhere func()) {
			for _, member := range cluster.listNodes() {
				cluster.crashNodes(member)
				cluster.startNodes(member)
				readEverywhere()
				time.Sleep(2 * time.Second)
			}
		},
		"drain": func(cluster *cluster, readEverywhere func()) {
			cluster.drainNodes(cluster.getHolders(0, 3)...)
			for range 20 {
				time.Sleep(500 * time.Millisecond)
				readEverywhere()
			}
		},
		"loss of a region": func(cluster *cluster, _ func()) { cluster.powerOffNodes(cluster.listRegionNodes(2)...) },
		"congestion":       func(cluster *cluster, _ func()) { cluster.starveNodes(20 * time.Second)() },
	} {
		t.Run(name, func(t *testing.T) {
			simulateCachedVideo(t, func(cluster *cluster, _ *node, subject *video) {
				cluster.announceOtherDeletions(cluster.getSpareNode(1), 10)
				readEverywhere := func() {
					for _, gateway := range cluster.listRunningNodes() {
						cluster.requireSuccess(cluster.readVideo(gateway, subject))
					}
				}
				if requestCount := cluster.countLookupRequests(func() {
					runEvent(cluster, readEverywhere)
					time.Sleep(2 * deletionDelay)
					readEverywhere()
				}); requestCount != 0 {
					cluster.fail(subject, "requestCount=%d of lookups, expected 0", requestCount)
				}
			})
		})
	}
}

// Each pull of the backlog takes over 15 s.
func TestLatePullIsNoGap(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, kept *video) {
		deleted := cluster.createHotVideo()
		cluster.requireSuccess(cluster.readVideo(gateway, deleted))
		receivers := []*node{gateway}
		cluster.failSteps(func(current step) bool { return isDeletionTransfer(current, receivers) })
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), deleted))
		cluster.announceOtherDeletions(cluster.getSpareNode(1), 4000)
		time.Sleep(deletionDelay)
		cluster.limitLinks(20 << 10)
		cluster.setInterceptor(nil)
		time.Sleep(5 * time.Minute)
		if !cluster.isCached(gateway, kept) {
			cluster.fail(kept, "a late pull made the cache of gateway=%s stale", gateway.name)
		}
		expectNoBytes(cluster, gateway, deleted)
	})
}

// The fourth gateway is redirected to a parent. No fault occurs, so no read may cross regions.
func TestReadFromParentNeedsNoLookup(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.cacheBytes = 7, 16<<20
	runSimulation(t, settings, func(cluster *cluster) {
		subject := cluster.createVideoInTier(false, videoid.ChunkBytes)
		time.Sleep(2 * deletionDelay)
		for _, gateway := range cluster.listRunningSpareNodes()[:4] {
			startedAt := time.Now()
			requestCount := cluster.countLookupRequests(func() { cluster.requireSuccess(cluster.readVideo(gateway, subject)) })
			if requestCount != 0 {
				t.Errorf("gateway=%s requestCount=%d latency=%v, expected no lookup", gateway.name, requestCount, time.Since(startedAt))
			}
		}
	})
}
