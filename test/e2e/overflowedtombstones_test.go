//go:build external

package e2e

import (
	"net/http"
	"testing"
	"time"
)

func TestDeletedVideoIsNotServedWithoutFastDisksOfItsTombstones(t *testing.T) {
	const observationPeriod = 4 * time.Second
	c := startCluster(t, 3, 3, "cache.memory_bytes=0")
	runOnAllNodes := func(command string, arguments ...string) {
		c.runDev(command, append(arguments, "east", "central", "west")...)
	}
	videos := c.demoteVideos(c.uploadVideos(2, smallBytes))
	c.waitForRepair()
	runOnAllNodes("disk", "write-errors", "--class", "capacity")
	c.deleteVideos(videos[:1], "west-0")

	runOnAllNodes("kill")
	runOnAllNodes("disk", "healthy")
	runOnAllNodes("disk", "dead", "--class", "fast")
	runOnAllNodes("restart")
	url := videos[0].getURL(c.getNode("east-0"))
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if _, err := c.tryRequest(http.StatusOK, http.MethodGet, url, nil); err == nil {
			t.Fatalf("deleted video=%s is served", videos[0].id)
		}
	}

	runOnAllNodes("kill")
	runOnAllNodes("disk", "healthy")
	runOnAllNodes("restart")
	c.requireSuccess(retryUnavailable(func() error {
		_, err := c.tryRequest(http.StatusGone, http.MethodGet, url, nil)
		return err
	}))
	c.verifyAfterRestart(videos[1:])
}
