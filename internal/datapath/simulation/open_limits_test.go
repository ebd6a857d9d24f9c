package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// Only the delete command limits its requests. A node that waits for cores limits repair and demotion to 128 videos a second.
// See journal/bugs/deletion/bulk-deletes-delay-reads.md.
func TestBulkDeletesArePacedWhileCoresAreBusy(t *testing.T) {
	const videoCount, minDuration = 256, time.Second
	t.Parallel()
	settings := getScenarioSettings()
	settings.schedulingDelay = time.Second
	runSimulation(t, settings, func(cluster *cluster) {
		videos, gateway := cluster.createHotVideosConcurrently(videoCount), cluster.getSpareNode(0)
		startedAt := time.Now()
		var deletes sync.WaitGroup
		for _, subject := range videos {
			deletes.Go(func() {
				if err := cluster.deleteVideo(gateway, subject); err != nil {
					t.Error(err)
				}
			})
		}
		deletes.Wait()
		var violation error
		if duration := time.Since(startedAt); duration < minDuration {
			violation = fmt.Errorf("videoCount=%d deletes took duration=%v, expected at least %v", videoCount, duration, minDuration)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// See journal/bugs/tiering/two-failures-stop-demotion.md.
func TestDemotionContinuesWithTwoHoldersDown(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		subject := cluster.createHotVideo()
		cluster.crashNodes(cluster.getHolders(5, 8)...)
		time.Sleep(10 * time.Second)
		knownbug.ExpectFailure(t, cluster.demoteVideo(cluster.getSpareNode(0), subject))
		cluster.finishScenario()
	})
}
