package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The gateway gets a deletion while it waits for a candidate, and then rebuilds from holders that still fsync their tombstones.
func TestReadAheadThatStartsAfterThePurgeIsNotCached(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		const chunkCount, writeDelay = 18, 2 * time.Second
		cold, gateway, announcer := cluster.createColdVideoOfSize(chunkCount*videoid.ChunkBytes), cluster.getSpareNode(0), cluster.getHolder(12)
		// A pull would purge the video again, and so hide what was cached.
		isPull := func(current step) bool { return isResponse(current, wire.PullDeletions, gateway) }
		cluster.setInterceptor(func(current step) error {
			// A hedge to another region would end the read before its rebuild.
			if isRequest(current, wire.ReadChunks) && current.process.region != gateway.region || isPull(current) {
				return errInjected
			}
			if isResponse(current, wire.ReadChunks, gateway) {
				time.Sleep(writeDelay / 4)
			} else if current.write != nil && current.process.node != announcer {
				time.Sleep(writeDelay)
			}
			return nil
		})
		var reads sync.WaitGroup
		reads.Go(func() { _, _ = cluster.readSlice(gateway, cold, 1, chunkCount) })
		_ = cluster.deleteVideo(cluster.getSpareNode(2), cold)
		reads.Wait()
		cluster.failSteps(isPull)
		time.Sleep(2 * rebuild.RetentionPeriod)
		cluster.requireRecords(cluster.getHolder(0), cold, tombstoneRecord)
		for index := range chunkCount {
			if cluster.getProcess(gateway).dataPath.Cache.Contains(cold.id, index) {
				cluster.fail(cold, "chunkIndex=%d of the deleted video is cached", index)
			}
		}
	})
}
