package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check that no read waits for a slow replica, resolver or parent while other nodes could answer.

func TestReadGoesFromSlowReplicasToAnotherRegion(t *testing.T) {
	t.Parallel()
	for _, crashedSlots := range [][]int{{}, {1}, {3, 4, 5}, {0, 6, 7, 8}} {
		runSimulation(t, getScenarioSettings(), func(cluster *cluster) {
			gateway, slow := cluster.getSpareNode(0), cluster.getHolders(0, 1)
			hot, err := cluster.uploadVideo(gateway, 1, videoid.ChunkBytes)
			cluster.requireSuccess(err)
			time.Sleep(time.Second)
			cluster.crashNodes(cluster.getHolders(crashedSlots...)...)
			cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadChunks, slow...) })
			requireReadWithin(cluster, gateway, hot, time.Second)
		})
	}
}

func TestColdStartWithPausedResolver(t *testing.T) {
	t.Parallel()
	simulateWideStripe(t, func(cluster *cluster) {
		cold, resolver := cluster.createColdVideoOfSize(headVideoBytes), cluster.getHolder(3)
		_, err := cluster.readSlice(resolver, cold, 0, 1)
		cluster.requireSuccess(err)
		defer cluster.pauseNode(resolver)()
		startedAt := time.Now()
		if _, err := cluster.readSlice(cluster.getHolder(4), cold, 0, 1); err != nil || time.Since(startedAt) >= crossRegionRoundTrip/2 {
			t.Errorf("latency=%v err=%v", time.Since(startedAt), err)
		}
	})
}

func TestViewLeavesASlowResolverThatAnswersPings(t *testing.T) {
	t.Parallel()
	const chunkCount = 32
	for _, requestChunks := range []int{chunkCount, sliceChunks} {
		simulateWideStripe(t, func(cluster *cluster) {
			cold, resolver := cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes), cluster.getHolder(3)
			_, err := cluster.readSlice(resolver, cold, 0, 1)
			cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadChunks, resolver) })
			startedAt := time.Now()
			for first := 0; first < chunkCount && err == nil; first += requestChunks {
				_, err = cluster.readSlice(cluster.getHolder(4), cold, first, first+requestChunks)
			}
			if err != nil || time.Since(startedAt) > 4*time.Second {
				t.Errorf("requestChunks=%d elapsed=%v err=%v", requestChunks, time.Since(startedAt), err)
			}
		})
	}
}

func TestLaterSliceOutlastsTheFetchThatItWaitedFor(t *testing.T) {
	t.Parallel()
	for _, losesResolver := range []bool{true, false} {
		simulateWideStripe(t, func(cluster *cluster) {
			cold, resolver, gateway := cluster.createColdVideoOfSize(headVideoBytes), cluster.getHolder(3), cluster.getHolder(4)
			_, err := cluster.readSlice(resolver, cold, 0, 1)
			cluster.requireSuccess(err)
			cluster.limitLinks(32 << 10)
			defer cluster.limitLinks(0)
			leaderCtx, cancelLeader := context.WithCancel(cluster.ctx)
			defer cancelLeader()
			var reads sync.WaitGroup
			defer reads.Wait()
			reads.Go(func() { _, _ = cluster.readSliceUntil(leaderCtx, gateway, cold, 4, 8) })
			time.Sleep(time.Millisecond)
			reads.Go(func() {
				if _, err := cluster.readSlice(gateway, cold, 4, 8); err != nil {
					t.Errorf("losesResolver=%t: %v", losesResolver, err)
				}
			})
			if time.Sleep(6 * time.Second); losesResolver {
				cluster.crashNodes(resolver)
			} else {
				cancelLeader()
			}
		})
	}
}

func TestChildDoesNotWaitForASilentOrSlowParent(t *testing.T) {
	t.Parallel()
	settings := getScenarioSettings()
	settings.machinesPerRegion, settings.cacheBytes = 9, 16<<20
	for isPaused, limit := range map[bool]time.Duration{true: 100 * time.Millisecond, false: time.Second} {
		runSimulation(t, settings, func(cluster *cluster) {
			cluster.waitUntilReady() // A holder that is catching up asks another region for tombstones before it answers.
			viral, err := cluster.uploadVideo(cluster.getSpareNode(1), 1, videoid.ChunkBytes)
			cluster.requireSuccess(err)
			holders := cluster.getHolders(0, 1, 2)
			gateways := cluster.selectNodes(func(member *node) bool { return member.region == 0 && !slices.Contains(holders, member) })
			for _, gateway := range gateways[:3] {
				cluster.requireSuccess(cluster.readVideo(gateway, viral))
			}
			cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadChunks, gateways[0]) })
			if isPaused {
				defer cluster.pauseNode(gateways[0])()
			}
			requireReadWithin(cluster, gateways[3], viral, limit)
		})
	}
}

func TestSilentHolderCostsALargeRangeOneRoundTrip(t *testing.T) {
	t.Parallel()
	if err := checkLargeRangeWithSilentHolder(t, false); err != nil {
		t.Error(err)
	}
}

func TestHolderThatAnswersOtherCallsCostsALargeRangeOneRoundTrip(t *testing.T) {
	t.Parallel()
	if err := checkLargeRangeWithSilentHolder(t, true); err != nil {
		t.Error(err)
	}
}

// startPings makes every node ping each of targets every 10 ms, for the next second.
func (cluster *cluster) startPings(targets []*node) {
	for _, source := range cluster.listNodes() {
		for _, target := range targets {
			cluster.startPingsFrom(source, target, time.Second)
		}
	}
}

func (cluster *cluster) startPingsFrom(source, target *node, duration time.Duration) {
	view := cluster.getProcess(source).dataPath.Network.GetView()
	for delay := time.Duration(0); delay < duration; delay += 10 * time.Millisecond {
		time.AfterFunc(delay, func() {
			_, _ = peer.Call(cluster.ctx, view, target.index, wire.Ping, &wire.PingRequest{}, peer.Options{Timeout: time.Second})
		})
	}
}

// checkLargeRangeWithSilentHolder reads between the periodic messages that nodes exchange at each whole second.
func checkLargeRangeWithSilentHolder(t *testing.T, answersPings bool) (violation error) {
	simulateWideStripe(t, func(cluster *cluster) {
		cold := cluster.createColdVideoOfSize(2 * wire.MaxRangeChunks * videoid.ChunkBytes)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1250 * time.Millisecond)))
		silent := cluster.getHolders(6, 11) // The rebuild meets one of them, whichever region it chooses.
		if answersPings {
			cluster.startPings(silent)
		}
		cluster.delaySteps(time.Minute, func(current step) bool { return isRequest(current, wire.ReadShards, silent...) })
		startedAt := time.Now()
		_, err := cluster.readSlice(cluster.getSpareNode(0), cold, wire.MaxRangeChunks, 2*wire.MaxRangeChunks)
		cluster.requireSuccess(err)
		// A simulated round trip takes up to a quarter more than its nominal time, and the latency limit triples that excess.
		if latency := time.Since(startedAt); latency > 2*crossRegionRoundTrip+100*time.Millisecond {
			violation = fmt.Errorf("latency=%v", latency)
		}
	})
	return violation
}
