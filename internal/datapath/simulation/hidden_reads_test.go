package simulation

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// videoWithHeadsBytes is large enough for heads, and for a resolver to read ahead.
const videoWithHeadsBytes = 18 * videoid.ChunkBytes

func (running *process) readOneChunk(id videoid.ID, index int) error {
	stream := running.dataPath.OpenStream(id, index, false)
	defer stream.Close()
	chunk, err := stream.ReadChunk(running.ctx, index)
	chunk.Release()
	return err
}

func (cluster *cluster) requireBlockedError(subject *video, operation string, err error) {
	if !errors.Is(err, videoid.ErrBlocked) {
		cluster.fail(subject, "operation=%q returned err=%v for a blocked video", operation, err)
	}
}

// Each operation is its gateway's first, so only the mark of a response can cause the lookup.
func TestEveryOperationFindsABlockWithoutAnnouncement(t *testing.T) {
	for _, isCold := range []bool{false, true} {
		t.Run(fmt.Sprintf("isCold=%t", isCold), func(t *testing.T) {
			simulateScenario(t, func(cluster *cluster) {
				subject := cluster.createVideoInTier(isCold, videoWithHeadsBytes)
				cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
				cluster.forgetAnnouncements()
				getGateway := func(slot int) *process { return cluster.getProcess(cluster.getHolder(slot)) }
				cluster.requireBlockedError(subject, "first chunk", getGateway(2).readOneChunk(subject.id, 0))
				cluster.requireBlockedError(subject, "later chunk", getGateway(5).readOneChunk(subject.id, 9))
				_, err := getGateway(8).dataPath.GetManifest(getGateway(8).ctx, subject.id)
				cluster.requireBlockedError(subject, "manifest", err)
				cluster.requireBlockedError(subject, "check", getGateway(1).dataPath.CheckVideo(getGateway(1).ctx, subject.id))
				cluster.requireSuccess(getGateway(4).dataPath.VerifyVideo(getGateway(4).ctx, subject.id))
			})
		})
	}
}

// The stream has the whole range of the refused chunk in memory.
func TestStartedViewEndsAtABlock(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject, gateway := cluster.createVideoInTier(false, videoWithHeadsBytes), cluster.getProcess(cluster.getSpareNode(0))
		stream := gateway.dataPath.OpenStream(subject.id, 3, true)
		defer stream.Close()
		chunk, err := stream.ReadChunk(gateway.ctx, 0)
		cluster.requireSuccess(err)
		chunk.Release()
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		time.Sleep(deletionDelay)
		_, err = stream.ReadChunk(gateway.ctx, 1)
		cluster.requireBlockedError(subject, "second chunk", err)
	})
}

func TestRefusalsFetchNothingAndShareALookup(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		cluster.requireChange(cluster.getSpareNode(1), subject, blockChange)
		time.Sleep(deletionDelay)
		var mutex sync.Mutex
		lookupCount, candidate := 0, cluster.getHolder(0)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.ReadChunks) {
				cluster.fail(subject, "a gateway fetched a video that it knows to be blocked")
			} else if isRequest(current, wire.ReadTombstones, candidate) {
				mutex.Lock()
				defer mutex.Unlock()
				lookupCount++
			}
			return nil
		})
		for startedAt := time.Now(); time.Since(startedAt) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
			cluster.requireReadOutcome(subject, videoid.ErrBlocked, gateway)
		}
		cluster.setInterceptor(nil)
		if lookupCount != 3 {
			cluster.fail(subject, "lookupCount=%d in 10 s, expected one per 4 s", lookupCount)
		}
	})
}

func TestRelayedLookupFindsABlock(t *testing.T) {
	simulateGrowthByCell(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		added, _ := cluster.addCell()
		cluster.startNodes(added...)
		cluster.waitUntilReady()
		cluster.requireChange(cluster.getHolder(0), subject, blockChange)
		cluster.forgetAnnouncements()
		cluster.requireReadOutcome(subject, videoid.ErrBlocked, added[0])
	})
}

// The gateway gets the record while it waits for a candidate, and then rebuilds from candidates that lack it.
func TestReadAheadThatStartsAfterABlockGivesNoCacheHit(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		subject, gateway := cluster.createColdVideoOfSize(videoWithHeadsBytes), cluster.getSpareNode(0)
		dataPath := cluster.getProcess(gateway).dataPath
		cluster.delaySteps(100*time.Millisecond, func(current step) bool { return isResponse(current, wire.ReadChunks, gateway) })
		var read sync.WaitGroup
		read.Go(func() { _, _ = cluster.readSlice(gateway, subject, 1, subject.id.GetChunkCount()) })
		time.Sleep(50 * time.Millisecond)
		dataPath.Freshness.UpdateState(func(state *freshness.State) {
			state.MergeRecord(visibility.NewProposal(subject.id, 1, visibility.Value{IsBlocked: true}))
		})
		dataPath.PurgeVideo(subject.id)
		read.Wait()
		time.Sleep(2 * rebuild.RetentionPeriod)
		cachedCount := 0
		for index := range subject.id.GetChunkCount() {
			if dataPath.Cache.Contains(subject.id, index) {
				cachedCount++
			}
			if chunk, isHit := dataPath.GetCachedChunk(subject.id, index); isHit {
				chunk.Release()
				cluster.fail(subject, "chunkIndex=%d of the blocked video is a cache hit", index)
			}
		}
		if cachedCount == 0 {
			cluster.fail(subject, "the resolver has moved no unread chunk to the cache")
		}
	})
}
