package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/upload"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// See journal/bugs/uploads/late-refusal-in-repeated-stall.md.
func TestUploadWhoseReplacementStallsFailsInTime(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.waitUntilReady()
		// Each node detects its stall only once a write of the upload has been blocked for the timeout.
		detectStall := func(holder *node) {
			time.Sleep(diskmonitor.StallTimeout)
			for volumeIndex := range memorystore.VolumeCount {
				cluster.getDisk(holder).StallVolume(volumeIndex)
			}
		}
		targets, replacement := cluster.getHolders(0, 6, 7), cluster.getHolder(8)
		cluster.setInterceptor(func(current step) error {
			if isRequest(current, wire.WriteReplica, targets...) {
				detectStall(current.process.node)
			} else if isWrite(current, replacement) && len(current.write.Keys) > 0 {
				detectStall(replacement)
				<-cluster.ctx.Done()
			}
			return nil
		})
		startedAt := time.Now()
		_, err := cluster.uploadVideo(cluster.getSpareNode(0), 1, streamedVideoBytes)
		duration := time.Since(startedAt)
		if !errors.Is(err, upload.ErrNotDurable) || duration > 5*time.Second {
			cluster.t.Errorf("err=%v duration=%v, expected upload.ErrNotDurable within 5s", err, duration)
		}
	})
}
