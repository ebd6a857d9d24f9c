//go:build external

package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// Release 0.2.0 discards its state whenever a volume has failed or returned: see journal/rollback-with-failed-disk.md.
func TestListAfterRollbackWithFailedDisk(t *testing.T) {
	c := startClusterWithTwoCapacityDisks(t, "15m")
	previous := c
	previous.executable = buildCommit(t, "84f4a814637d8f0310c73e23f9200ed244578d28")
	videos := c.uploadBothTiers()
	c.runDev("disk", "dead", "east-0", "--class", "capacity-1")
	c.waitForFailedVolumes(1)
	c.waitForRepair()
	c.runDev("kill", "west", "east-2", "central-2")
	c.expect(len(c.listVideos(1000)) == len(videos), "the listing is incomplete before the rollback")
	c.runDev("disk", "healthy", "east-0")
	previous.runDev("restart", "east-0")
	c.expect(c.sumMetric("coralreel_storage_failed_volumes", "east-0") == 0, "the disk has not returned")
	var err error
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if _, err = c.tryRequest(http.StatusOK, http.MethodGet, c.getNodes("east-1")[0].AdminURL+"/v1/videos", nil); err == nil {
			break
		}
	}
	knownbug.ExpectFailure(t, err)
}
