package simulation

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

// The first successor counts on the third candidate of the full region, so the upload restarts twice, and reads its
// chunks back from other regions.
func TestUploadThatRestartsTwiceEndsWithinClientTimeout(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		const prefixBytes, bodyDelay, clientTimeout = 33 << 20, 4 * time.Second, 10 * time.Second
		expected, content := videotest.GenerateVideo(1, 0, unreplayableVideoBytes)
		time.AfterFunc(bodyDelay/2, func() {
			for _, member := range cluster.listRegionNodes(0) {
				cluster.getDisk(member).LimitStagedBytes(1)
			}
		})
		gateway, startedAt := cluster.getProcess(cluster.getSpareNode(0)), time.Now()
		body := io.MultiReader(bytes.NewReader(content[:prefixBytes]), delayedReader(bodyDelay), bytes.NewReader(content[prefixBytes:]))
		actual, err := gateway.dataPath.Upload(gateway.ctx, body, 0)
		if cluster.requireSuccess(err); actual.GetRootDigest() != expected.GetRootDigest() {
			cluster.t.Error("the root digest is not that of the body")
		}
		if duration := time.Since(startedAt) - bodyDelay; duration > clientTimeout/2 {
			cluster.t.Errorf("duration=%v, expected at most half of clientTimeout=%v", duration, clientTimeout)
		}
		time.Sleep(time.Second)
		cluster.requireStagedCount(0)
	})
}
