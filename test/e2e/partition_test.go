package e2e

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestPartitions(t *testing.T) {
	c := startCluster(t, 5, 4, "cache.memory_bytes=0", "repair.delay=2s")
	hot, cold := c.uploadMixed(), c.demoteVideos(c.uploadMixed())
	c.waitForRepair()
	epoch := c.getStatus().Epoch
	c.runStep("flapping links move nothing", func(c cluster) {
		countMoves := func() float64 {
			return c.sumMetric("coralreel_repaired_records_total") + c.sumMetric("coralreel_handed_off_records_total") + c.sumMetric("coralreel_demotions_total")
		}
		moveCount := countMoves()
		for _, regions := range slices.Repeat([][]string{{"west"}, {"east", "central"}}, 3) {
			c.runDev("cut", regions...)
			time.Sleep(700 * time.Millisecond)
			c.verifyVideos(hot, "west-0", "east-0")
			c.runDev("heal")
			time.Sleep(300 * time.Millisecond)
		}
		c.waitForRepair()
		c.expect(countMoves() == moveCount, "moveCount=%v, expected it to stay %v", countMoves(), moveCount)
	})
	c.runStep("one link cut", func(c cluster) {
		c.runDev("cut", "east", "west")
		c.verifyVideos(cold, "east-0", "west-0")
		added := c.uploadMixed("east", "west")
		c.verifyVideos(added, "east-1", "central-1", "west-1")
		c.deleteVideos(added[:1], "east")
		time.Sleep(deleteTimeout)
		verifyDeleted(c, added[:1])
		c.runDev("heal")
		c.waitForLayout(added[1:], status.TierHot, [3]int{2, 2, 2})
	})
	c.runStep("isolated region", func(c cluster) {
		c.runDev("cut", "west")
		node := c.getNodes("west")[0]
		c.verifyVideos(hot, "west")
		c.expectStatus(http.StatusServiceUnavailable, http.MethodPost, node.URL+"/v1/videos", hot[0].content)
		c.expectStatus(http.StatusServiceUnavailable, http.MethodGet, cold[0].getURL(c.getNodes("west")[1]), nil)
		c.expectStatus(http.StatusServiceUnavailable, http.MethodDelete, hot[0].getURL(node), nil)
		c.verifyVideos(cold, "east-2", "central-2")
		added := c.uploadMixed("east", "central")
		c.expectStatus(http.StatusServiceUnavailable, http.MethodGet, added[0].getURL(node), nil)
		c.runDev("heal")
		c.waitForLayout(added, status.TierHot, [3]int{2, 2, 2})
		c.verifyVideos(added, "west")
	})
	c.expect(c.getStatus().Epoch == epoch, "cuts changed the map from epoch=%d", epoch)
}
