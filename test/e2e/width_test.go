package e2e

import (
	"slices"
	"strings"
	"testing"
)

func TestStripeWidthIsRaisedUnderLoad(t *testing.T) {
	c := startCluster(t, 4, 3, "cache.memory_bytes=0")
	oldVideos := c.uploadBothTiers()
	var videos []video
	c.runStep("refusals and the plan", func(c cluster) {
		for assignment, expectedText := range map[string]string{
			"stripe.width=5": "has 4 and lacks 1", "stripe.width=wide": "from 3 to 21", "map_file=other": "without a restart",
		} {
			_, err := c.tryCommand("cluster", "set", assignment, "--yes")
			c.expect(err != nil && strings.Contains(err.Error(), expectedText), "err=%v expectedText=%q", err, expectedText)
		}
		output := c.runCommand("status")
		c.expect(strings.Contains(output, "cluster set stripe.width=4"), "the status has no hint:\n%s", output)
	})
	c.runStep("change", func(c cluster) {
		videos = c.runUnderLoad(oldVideos, nil, func() {
			c.waitUntil(func() error { // The controllers refuse while heartbeats are late.
				_, err := c.tryCommand("cluster", "set", "stripe.width=4", "--yes")
				return err
			})
			c.changeCluster(nil, "set", " Stripe.Width = 4")
		})
		newVideos := c.demoteVideos(append(c.uploadMixed(), c.uploadVideos(1, multiRangeBytes)...))
		c.demoteVideos(oldVideos[:1])
		oldCount, newCount := c.getPlacement(oldVideos[0]).DataFragments, c.getPlacement(newVideos[0]).DataFragments
		c.expect(oldCount == 3 && newCount == 5, "dataFragments: old=%d new=%d, expected 3 and 5", oldCount, newCount)
		videos = slices.Concat(videos, newVideos, c.uploadMixed())
		c.waitForRepair()
	})
	c.runStep("loss of a region plus two machines", func(c cluster) {
		c.runDev("wipe", "west", "east-0", "central-1")
		c.verifyVideos(videos, "east-1", "central-0")
		c.runDev("restart", "west", "east-0", "central-1") // Their configuration files still have stripe.width=3.
		c.waitForRepair()
		c.verifyVideos(videos, "west")
	})
}
