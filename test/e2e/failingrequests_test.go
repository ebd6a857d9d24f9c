package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestStatusReportsReadsRefusedOnFullLinks(t *testing.T) {
	c := startCluster(t, 4, 4, "cache.memory_bytes=0")
	videos := c.demoteVideos(c.uploadVideos(120, 250_000))
	c.waitForRepair()
	checkHealthy := func() error {
		health := c.getStatus().Health
		return checkCondition(health.Verdict == status.VerdictHealthy, "findings=%+v, expected none", health.Findings)
	}
	c.waitUntil(checkHealthy)

	// A player that leaves before the round trip between regions is no failure.
	node, player := c.getNode("east-0"), http.Client{Timeout: 30 * time.Millisecond}
	for _, video := range videos[:5] {
		if response, err := player.Get(video.getURL(node)); err == nil {
			response.Body.Close()
		}
	}

	c.runDev("bandwidth", "2Mbit")
	var refusedCount atomic.Int64
	var readers sync.WaitGroup
	for _, video := range videos {
		readers.Go(func() {
			if _, err := c.tryRequest(http.StatusServiceUnavailable, http.MethodGet, video.getURL(node), nil); err == nil {
				refusedCount.Add(1)
			}
		})
	}
	readers.Wait()
	c.runDev("bandwidth", "unlimited")
	health := c.getStatus().Health
	expectedSummary := fmt.Sprintf("%d of ", refusedCount.Load())
	c.expect(strings.HasPrefix(health.Summary, expectedSummary), "findings=%+v expectedSummary=%q", health.Findings, expectedSummary)
	c.waitUntil(checkHealthy)
}
