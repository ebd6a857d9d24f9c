package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// overflowDeletionLog announces deletions to gateway until its log has evicted that of deleted.
func (cluster *cluster) overflowDeletionLog(gateway *node, deleted *video) {
	const batchCount, batchLength = 65, 1024
	dataPath := cluster.getProcess(gateway).dataPath
	if dataPath.CheckNotDeleted(deleted.id) == nil {
		cluster.t.Fatalf("gateway=%s has not received the deletion", gateway.name)
	}
	view := dataPath.Network.GetView()
	for batch := range batchCount {
		announcement := &wire.Announcement{}
		for index := range batchLength {
			fields := videoid.Fields{Group: deleted.id.GetGroup(), SizeBytes: 1}
			binary.BigEndian.PutUint32(fields.Key[:], uint32(batch*batchLength+index))
			announcement.IDs = append(announcement.IDs, cluster.signer.Issue(fields))
		}
		_, err := peer.Call(cluster.ctx, view, view.Self, wire.Announce, announcement, peer.Options{Timeout: time.Second})
		cluster.requireSuccess(err)
	}
	if dataPath.CheckNotDeleted(deleted.id) != nil {
		cluster.t.Fatalf("the log of gateway=%s still has the deletion", gateway.name)
	}
}

// isDeletionMessage matches the steps that would spread the overflow, or purge the video again.
func isDeletionMessage(current step) bool {
	return isRequest(current, wire.Announce) || isRequest(current, wire.PullDeletions)
}

func TestFetchThatOutlastsTheDeletionLogIsNeitherJoinedNorCached(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		dataPath := cluster.getProcess(gateway).dataPath
		dataPath.Cache.Clear()
		respondAt := time.Now().Add(3 * time.Second)
		delayResponses := func(current step) {
			if isResponse(current, wire.ReadChunks, gateway) {
				time.Sleep(time.Until(respondAt))
			}
		}
		hedgeEndAt := time.Now().Add(time.Second)
		cluster.setInterceptor(func(current step) error {
			if delayResponses(current); isRequest(current, wire.ReadChunks) && time.Now().After(hedgeEndAt) {
				return errInjected // No hedge finds a tombstone.
			}
			return nil
		})
		var reads sync.WaitGroup
		reads.Go(func() { _ = cluster.readFirstChunk(gateway, subject) })
		time.Sleep(time.Until(hedgeEndAt))
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(time.Second)
		cluster.setInterceptor(func(current step) error {
			if delayResponses(current); isDeletionMessage(current) {
				return errInjected
			}
			return nil
		})
		cluster.overflowDeletionLog(gateway, subject)
		if err := cluster.readFirstChunk(gateway, subject); !errors.Is(err, videoid.ErrDeleted) {
			cluster.fail(subject, "a read that began after the deletion returned err=%v", err)
		}
		reads.Wait()
		if cluster.hasChunkInMemory(gateway, subject) {
			cluster.fail(subject, "gateway=%s has cached the deleted video", gateway.name)
		}
		cluster.crashNodes(gateway) // Its log has videos that never existed.
	})
}

func TestStreamThatOutlastsTheDeletionLogCachesNothing(t *testing.T) {
	simulateCachedVideo(t, func(cluster *cluster, gateway *node, subject *video) {
		dataPath := cluster.getProcess(gateway).dataPath
		dataPath.Cache.Clear()
		stream := dataPath.OpenStream(subject.id, 0, true)
		chunk, err := stream.ReadChunk(context.Background(), 0)
		cluster.requireSuccess(err)
		chunk.Release()
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
		time.Sleep(time.Second)
		cluster.failSteps(isDeletionMessage)
		cluster.overflowDeletionLog(gateway, subject)
		stream.Suspend()
		if cluster.hasChunkInMemory(gateway, subject) {
			cluster.fail(subject, "gateway=%s has cached the deleted video", gateway.name)
		}
		cluster.crashNodes(gateway) // Its log has videos that never existed.
	})
}
