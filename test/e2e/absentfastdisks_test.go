package e2e

import (
	"net/http"
	"slices"
	"testing"
)

func TestColdVideosAreServedAfterStartWithFailedFastDisks(t *testing.T) {
	c := startCluster(t, 3, 3, "cache.memory_bytes=0")
	hot, cold := c.uploadVideos(2, smallBytes), c.demoteVideos(c.uploadVideos(8, smallBytes))
	c.deleteVideos(cold[:1], "west-0")
	c.waitForRepair()
	restartWithFastDisks := func(fault string) {
		c.runDev("kill", "east", "central", "west")
		c.runDev("disk", fault, "east", "central", "west", "--class", "fast")
		c.runDev("restart", "east", "central", "west")
	}

	restartWithFastDisks("dead")
	c.verifyAfterRestart(cold[1:])
	node := c.getNode("east-0")
	c.waitUntil(func() error {
		_, err := c.tryRequest(http.StatusGone, http.MethodGet, cold[0].getURL(node), nil)
		return err
	})
	c.expectStatus(http.StatusServiceUnavailable, http.MethodGet, node.AdminURL+"/v1/videos", nil) // It would lack the hot videos.
	videos := slices.Concat(hot, cold[1:], c.uploadVideos(2, smallBytes))

	restartWithFastDisks("healthy")
	c.verifyAfterRestart(videos)
	c.waitForRepair()
	c.expect(slices.Equal(c.listVideos(1000), listIDs(videos)), "the listing differs from the acknowledged videos")
}
