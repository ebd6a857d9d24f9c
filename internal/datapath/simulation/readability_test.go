package simulation

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// These scenarios check that a response confirms only a video that is readable when it is sent.

func (cluster *cluster) expectConfirmation(description string, gateway *node, id videoid.ID, isExpected bool) {
	cluster.t.Helper()
	startedAt := time.Now()
	err := cluster.getProcess(gateway).dataPath.CheckVideo(cluster.ctx, id)
	if (err == nil) != isExpected || errors.Is(err, videoid.ErrDeleted) || time.Since(startedAt) > 5*time.Second {
		cluster.t.Errorf("%s: sizeBytes=%d elapsed=%v err=%v", description, id.GetSizeBytes(), time.Since(startedAt), err)
	}
}

func TestOnlyAReadableVideoIsConfirmed(t *testing.T) {
	simulateCachingGateways(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		for _, sizeBytes := range []int{smallVideoBytes, headVideoBytes} {
			hot, err := cluster.uploadVideo(gateway, 2, sizeBytes)
			cluster.requireSuccess(err)
			cold := cluster.createColdVideoOfSize(sizeBytes)
			absentID, _ := videotest.GenerateVideo(3, 0, sizeBytes)
			cluster.expectConfirmation("hot", gateway, hot.id, true)
			cluster.expectConfirmation("cold", gateway, cold.id, true)
			cluster.expectConfirmation("no record", gateway, absentID, false)
			if sizeBytes > videoid.ChunkBytes {
				cluster.cacheFirstChunk(gateway, cold)
			}
			time.Sleep(2 * rebuild.RetentionPeriod)

			heal := cluster.isolateRegion(0)
			for range 2 { // Before and after the nodes have noticed the cut.
				cluster.expectConfirmation("hot and isolated", gateway, hot.id, true)
				cluster.expectConfirmation("cold and isolated", gateway, cold.id, false)
				time.Sleep(10 * time.Second)
			}
			heal()
			time.Sleep(10 * time.Second)

			cluster.failSteps(func(current step) bool { return isRequest(current, wire.ReadShards) && current.process.region != 0 })
			cluster.expectConfirmation("too few fragments on responsive holders", gateway, cold.id, false)
			cluster.setInterceptor(nil)
		}
	})
}

func TestReadThatWaitsThroughADeletionIsRefused(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		gateway := cluster.getSpareNode(0)
		subject, err := cluster.uploadVideo(gateway, 1, 2*videoid.ChunkBytes)
		cluster.requireSuccess(err)
		cluster.delaySteps(3*time.Second, func(current step) bool { return isResponse(current, wire.ReadChunks, gateway) })
		reader := cluster.getProcess(gateway).dataPath
		var reads sync.WaitGroup
		defer reads.Wait()
		for name, read := range map[string]func() error{
			"chunk":     func() error { _, err := cluster.readSlice(gateway, subject, 1, 2); return err },
			"manifest":  func() error { _, err := reader.GetManifest(cluster.ctx, subject.id); return err },
			"admission": func() error { return reader.AdmitRange(cluster.ctx, subject.id, 0, 1) },
			"header":    func() error { return reader.CheckVideo(cluster.ctx, subject.id) },
		} {
			reads.Go(func() {
				if err := read(); !errors.Is(err, videoid.ErrDeleted) {
					t.Errorf("%s: err=%v", name, err)
				}
			})
		}
		time.Sleep(10 * localRoundTrip)
		cluster.requireSuccess(cluster.deleteVideo(cluster.getSpareNode(1), subject))
	})
}
