package e2e

import (
	"net/http"
	"strings"
	"testing"
)

func TestDiskErrors(t *testing.T) {
	c := startCluster(t, 3, 3, "scrub.interval=2s")
	videos := append(c.uploadMixed(), c.uploadVideos(2, 5<<20)...)
	c.waitForLayout(videos, "hot", [3]int{2, 2, 2})
	waitForCount := func(c cluster, metric string, isExpected func(float64) bool) {
		c.waitUntil(func() error {
			count := c.sumMetric(metric, "east")
			return checkCondition(isExpected(count), "metric=%s count=%v", metric, count)
		})
	}
	c.runStep("bad sectors cost only their records", func(c cluster) {
		c.runDev("disk", "bad-sectors", "east")
		waitForCount(c, "coralreel_storage_corrupt_records_total", func(count float64) bool { return count > 0 })
		c.verifyVideos(videos, "east")
		c.waitForLayout(videos, "hot", [3]int{2, 2, 2})
		c.expect(c.sumMetric("coralreel_storage_failed_volumes") == 0, "a bad sector failed a volume")
	})
	c.runStep("a dead disk fails its volume, and returns without duplicates", func(c cluster) {
		c.runDev("disk", "dead", "east", "--class", "fast")
		waitForCount(c, "coralreel_storage_failed_volumes", func(count float64) bool { return count == 3 })
		c.waitForLayout(videos, "hot", [3]int{2, 2, 2})
		// Each replica now has two copies, and the one that a read finds first may be unreadable.
		c.runDev("kill", "east")
		c.runDev("disk", "bad-sectors", "east", "--class", "fast")
		c.runDev("restart", "east")
		c.waitForLayout(videos, "hot", [3]int{2, 2, 2})
		c.verifyAfterRestart(videos, "east")
		c.expect(c.sumMetric("coralreel_storage_failed_volumes") == 0, "a volume has not returned")
		lostCount := c.sumMetric("coralreel_storage_corrupt_records_total", "east")
		c.expect(lostCount == 0, "lostCount=%v: the restart kept unreadable copies", lostCount)
	})
	c.runStep("a node that cannot persist the map still learns of deletions and of its removal", func(c cluster) {
		c.runDev("add", "east")
		c.verifyVideos(videos[:2], "east-0") // They are in its memory now.
		c.runDev("disk", "write-errors", "east-0")
		waitForStatus := func(expectedStatus int, path string) {
			c.waitUntil(func() error {
				_, err := c.tryRequest(expectedStatus, http.MethodGet, c.getNode("east-0").URL+path, nil)
				return err
			})
		}
		c.changeCluster([]string{"central", "west", "east-1", "east-2", "east-3"}, "pause-demotion")
		c.deleteVideos(videos[:1], "west-0")
		waitForStatus(http.StatusGone, "/v1/videos/"+videos[0].id)
		c.changeCluster([]string{"west-0"}, "remove", "east-0")
		waitForStatus(http.StatusServiceUnavailable, "/v1/videos/"+videos[1].id)
	})
	c.runStep("an unknown fault is refused", func(c cluster) {
		_, err := c.tryCommand("dev", "disk", "broken", "east-0")
		c.expect(err != nil && strings.Contains(err.Error(), "bad-sectors"), "err=%v, expected the list of faults", err)
	})
}
