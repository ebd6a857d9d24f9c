package simulation

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The load is that of the standard mix on a smaller cluster: all regions read each upload for 10 s, and then never again.
func TestWatchedVideosAreDemotedInBatches(t *testing.T) {
	const (
		halfLife         = 2 * time.Second
		videoCount       = 1500
		uploadInterval   = 20 * time.Millisecond
		watchDuration    = 10 * time.Second
		viewsPerVideo    = 40
		maxCallsPerVideo = 3
	)
	t.Parallel()
	settings := getScenarioSettings()
	settings.halfLife = halfLife
	settings.machinesPerRegion = 4
	settings.groupCount = 24
	runSimulation(t, settings, func(cluster *cluster) {
		callCounts := map[uint8]int{}
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.Encode) || isRequest(current, wire.PutFragments) || isRequest(current, wire.Commit) ||
				isRequest(current, wire.Inspect) || isRequest(current, wire.Release) {
				cluster.withLock(func() { callCounts[current.method]++ })
			}
			return nil
		})
		gateways := cluster.listNodes()
		var clients sync.WaitGroup
		for index := range uint64(videoCount) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(index, 0))
				uploaded, err := cluster.uploadVideo(chooseElement(random, gateways), index, smallVideoBytes)
				if err != nil {
					t.Error(err)
					return
				}
				for range viewsPerVideo {
					gateway := chooseElement(random, gateways)
					time.AfterFunc(drawDuration(random, watchDuration), func() { cluster.recordViews(gateway, uploaded, 1) })
				}
				time.Sleep(watchDuration + 16*halfLife)
				for _, member := range gateways {
					if cluster.getRecords(member, uploaded)&replicaRecord != 0 {
						cluster.fail(uploaded, "node=%s has a replica after the idle timeout", member.name)
					}
				}
			})
			time.Sleep(uploadInterval)
		}
		clients.Wait()
		cluster.withLock(func() {
			callCount := 0
			for _, count := range callCounts {
				callCount += count
			}
			callsPerVideo := float64(callCount) / videoCount
			t.Logf("callsPerVideo=%.2f callCounts=%v", callsPerVideo, callCounts)
			if callsPerVideo > maxCallsPerVideo {
				t.Errorf("callsPerVideo=%.2f, expected at most %d", callsPerVideo, maxCallsPerVideo)
			}
		})
	})
}
