package simulation

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// readVideo reads a video of one chunk on a loop, which has its own lookup, deletion check and deadline.

// delayChunkResponses makes gateway receive no response to wire.ReadChunks during the next duration.
func (cluster *cluster) delayChunkResponses(gateway *node, duration time.Duration) {
	endAt := time.Now().Add(duration)
	cluster.setInterceptor(func(current step) error {
		if isResponse(current, wire.ReadChunks, gateway) {
			time.Sleep(time.Until(endAt))
		}
		return nil
	})
}

func TestReadOnLoopNeedsALookupAfterAGap(t *testing.T) {
	for _, testCase := range []struct{ isCold, isCached bool }{{}, {isCold: true}, {isCached: true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			settings := getScenarioSettings()
			settings.cacheBytes = 16 << 20
			runSimulation(t, settings, func(cluster *cluster) {
				gateway := cluster.getSpareNode(0)
				deleted := cluster.createVideoInTier(testCase.isCold, kilobyteVideoBytes)
				kept := cluster.createVideoInTier(testCase.isCold, kilobyteVideoBytes)
				if testCase.isCached {
					cluster.requireSuccess(cluster.readVideo(gateway, deleted))
					cluster.requireSuccess(cluster.readVideo(gateway, kept))
				}
				cluster.missDeletions(deleted)
				if err := cluster.readVideo(gateway, deleted); !errors.Is(err, videoid.ErrDeleted) {
					cluster.fail(deleted, "a read on a loop returned err=%v for a deleted video", err)
				}
				cluster.requireSuccess(cluster.readVideo(gateway, kept))
			})
		})
	}
}

func TestReadOnLoopFailsIfItsVideoIsDeletedDuringTheFetch(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.delayChunkResponses(gateway, 2*time.Second)
		var reads sync.WaitGroup
		reads.Go(func() {
			if err := cluster.readVideo(gateway, subject); !errors.Is(err, videoid.ErrDeleted) {
				cluster.fail(subject, "a read that ended after the deletion returned err=%v", err)
			}
		})
		time.Sleep(time.Second)
		cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadChunks) }) // No hedge finds a tombstone.
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		reads.Wait()
	})
}

func TestReadOnLoopLeavesAFlightWithoutADeadline(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.delayChunkResponses(gateway, fetch.StartTimeout+2*time.Second)
		var reads sync.WaitGroup
		reads.Go(func() {
			running := cluster.getProcess(gateway)
			stream := running.dataPath.OpenStream(subject.id, 0, true)
			defer stream.Close()
			chunk, err := stream.ReadChunk(running.ctx, 0)
			chunk.Release()
			if err != nil {
				cluster.fail(subject, "the response in progress failed: %v", err)
			}
		})
		time.Sleep(time.Millisecond)
		startedAt := time.Now()
		err := cluster.readVideo(gateway, subject)
		if latency := time.Since(startedAt); !errors.Is(err, fetch.ErrStartTimeout) || latency > fetch.StartTimeout {
			cluster.fail(subject, "a new read returned err=%v after latency=%v, expected its own timeout", err, latency)
		}
		reads.Wait()
	})
}

func TestReadOnLoopOutlastsTheDeadlineOfItsFlight(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createHotVideo(), cluster.getSpareNode(0)
		cluster.delayChunkResponses(gateway, fetch.StartTimeout+time.Second)
		var reads sync.WaitGroup
		reads.Go(func() {
			if err := cluster.readVideo(gateway, subject); !errors.Is(err, fetch.ErrStartTimeout) {
				cluster.fail(subject, "the first read returned err=%v, expected its timeout", err)
			}
		})
		time.Sleep(fetch.StartTimeout / 2)
		if err := cluster.readVideo(gateway, subject); err != nil {
			cluster.fail(subject, "the later read failed before its deadline: %v", err)
		}
		reads.Wait()
	})
}
