package e2e

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

func startClusterWithTwoCapacityDisks(t *testing.T, repairDelay string) cluster {
	t.Parallel()
	c := cluster{T: t, directory: t.TempDir()}
	c.stopAtEnd()
	c.runCommand("dev", "up", "--detach", "--base-port", reserveBasePort(t), "--nodes-per-region", "3", "--capacity-disks", "2",
		"--set", "stripe.width=3", "--set", "http.drain_period=0s", "--set", "cache.memory_bytes=0", "--set", "repair.delay="+repairDelay)
	return c
}

func (c cluster) waitForFailedVolumes(expectedCount float64) {
	c.Helper()
	c.waitUntil(func() error {
		count := c.sumMetric("coralreel_storage_failed_volumes")
		return checkCondition(count == expectedCount, "failedVolumeCount=%v expectedCount=%v", count, expectedCount)
	})
}

func TestRepairedDiskFaultsLeaveWholeBudget(t *testing.T) {
	c := startClusterWithTwoCapacityDisks(t, "5s")
	videos := c.uploadBothTiers()
	c.runStep("records on a stalled disk count as missing", func(c cluster) {
		c.runDev("disk", "stalled", "east-0", "central-0", "--class", "capacity-1")
		c.deleteVideos(videos[:12], "west-0") // Their tombstones meet the stall, and block.
		videos = videos[12:]
		c.waitUntil(func() error {
			lacksFragment := func(checked video) bool { return len(c.getPlacement(checked).UnreachableFragments) > 0 }
			return checkCondition(slices.ContainsFunc(videos, lacksFragment) && c.getStatus().DegradedVideos > 0, "nothing is missing")
		})
		c.expect(c.sumMetric("coralreel_storage_failed_volumes") == 0, "the records counted as present until repair.delay")
	})
	c.runStep("they are rebuilt on the other disks", func(c cluster) {
		c.runDev("disk", "dead", "east-1", "central-1", "--class", "capacity-1")
		videos = append(videos, c.demoteVideos(c.uploadMixed())...)
		c.waitForFailedVolumes(4)
		c.waitForRepair()
	})
	c.runStep("the survivors restart with the budget spent", func(c cluster) {
		c.runDev("kill", "east", "central", "west")
		c.runDev("disk", "dead", "east-0", "central-0", "--class", "capacity-1")
		c.runDev("disk", "healthy", "east-1")
		c.runDev("restart", "east-0", "east-1", "central-0", "central-1")
		c.verifyAfterRestart(videos)
		c.expect(slices.Equal(c.listVideos(1000), listIDs(videos)), "the listing differs from the acknowledged videos")
	})
	c.runStep("a stalled disk delays only its own volume at a start", func(c cluster) {
		c.runDev("kill", "east", "central")
		c.runDev("disk", "stalled", "east-1", "--class", "capacity-1")
		c.runDev("restart", "east-0", "east-1", "central-0", "central-1")
		c.waitForFailedVolumes(4)
		c.runDev("disk", "healthy", "east-1")
		c.waitForFailedVolumes(3)
		c.verifyAfterRestart(videos)
	})
}

func TestSlotsLeaveNodeWithoutWorkingCapacityDisk(t *testing.T) {
	c := startCluster(t, 4, 3, "cache.memory_bytes=0", "repair.delay=2s")
	videos := c.uploadBothTiers()
	countFragments := func() (fragmentCount int) {
		for _, checked := range videos[len(videos)-8:] {
			fragmentCount += len(slices.DeleteFunc(c.getPlacement(checked).Fragments, func(fragment status.FragmentLocation) bool {
				return fragment.Node != "east-1" && fragment.Node != "central-1"
			}))
		}
		return fragmentCount
	}
	waitForDownNodes := func(expectedCount int) {
		c.waitUntil(func() error {
			count := len(slices.DeleteFunc(c.getStatus().Nodes, func(node status.Node) bool { return node.State != "down" }))
			return checkCondition(count == expectedCount, "downNodeCount=%d expectedCount=%d", count, expectedCount)
		})
	}
	c.runDev("disk", "stalled", "east-1", "--class", "capacity")
	c.runDev("disk", "stalled", "central-1")
	c.deleteVideos(videos[:12], "west-0")
	videos = videos[12:]
	waitForDownNodes(2)
	c.waitUntil(func() error { // waitForRepair would wait for central-1 to store the tombstones.
		current := c.getStatus()
		return checkCondition(current.DegradedVideos+current.MovingSlots == 0,
			"degraded_videos=%d moving_slots=%d", current.DegradedVideos, current.MovingSlots)
	})
	c.expect(countFragments() == 0, "a stalled disk counts as a holder")
	videos = append(c.uploadVideos(4, smallBytes, "east-1", "central-1"), videos...)
	c.verifyVideos(videos, "west-0", "central-1")

	c.runDev("disk", "healthy", "east-1", "central-1")
	c.waitForFailedVolumes(0)
	waitForDownNodes(0)
	c.waitForRepair()
	c.expect(countFragments() > 0, "the slots have not returned")
	c.verifyVideos(videos, "east-1", "central-1")
}
