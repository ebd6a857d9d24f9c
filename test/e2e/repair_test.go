package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestMachineAndRegionFailures(t *testing.T) {
	c := startCluster(t, 5, 4, "cache.memory_bytes=0")
	videos := c.uploadBothTiers()
	c.runStep("one machine killed, then paused", func(c cluster) {
		for _, actions := range [][2]string{{"kill", "restart"}, {"pause", "resume"}} {
			videos = c.runUnderLoad(videos, []string{"east-0", "east-2", "west"}, func() {
				c.runDev(actions[0], "east-1")
				c.verifyVideos(videos, "east-0")
				c.uploadMixed("east-0")
				c.runDev(actions[1], "east-1")
				c.waitForRepair()
			})
		}
	})
	c.runStep("region down", func(c cluster) {
		ids := c.listVideos(1000)
		c.runDev("kill", "west")
		c.verifyVideos(videos, "east-0", "central-0")
		c.expect(slices.Equal(c.listVideos(25), ids), "the pages with a region down differ from the healthy listing")
		added := c.uploadMixed()
		c.waitForLayout(added, status.TierHot, [3]int{3, 3, 0})
		c.expectStatus(http.StatusServiceUnavailable, http.MethodPost, c.getNodes()[0].AdminURL+"/v1/videos/"+added[0].id+"/demote", nil)
		current := c.getStatus()
		c.expect(current.DegradedVideos == len(ids)+len(added) && !current.Nodes[0].IsSafeToStop,
			"degraded_videos=%d safe_to_stop=%t, expected %d and false", current.DegradedVideos, current.Nodes[0].IsSafeToStop, len(ids)+len(added))

		c.runDev("restart", "west")
		c.waitForLayout(added, status.TierHot, [3]int{2, 2, 2})
		c.waitForRepair()
		videos = append(videos, added...)
	})
	c.runStep("two regions down", func(c cluster) {
		cold := c.demoteVideos(c.uploadVideos(1, smallBytes))[0]
		c.runDev("kill", "west", "central")
		node := c.getNodes()[0]
		c.expectStatus(http.StatusServiceUnavailable, http.MethodGet, cold.getURL(node), nil)
		c.expectStatus(http.StatusServiceUnavailable, http.MethodPost, node.URL+"/v1/videos", cold.content)
		c.expectStatus(http.StatusServiceUnavailable, http.MethodGet, node.AdminURL+"/v1/videos", nil)
		c.runDev("restart", "west", "central")
		c.waitForRepair()
		videos = append(videos, cold)
	})
	c.runStep("region plus two machines wiped", func(c cluster) { checkRegionLosses(c, videos) })
}

// checkRegionLosses wipes a region and two machines, and restarts all survivors. The second time, it
// wipes what was left the first time, so the videos depend on repaired records.
func checkRegionLosses(c cluster, videos []video) {
	for _, lostRegion := range []string{"west", "east"} {
		targets := []string{lostRegion}
		for _, replica := range c.getPlacement(videos[0]).Replicas {
			if replica.Region == "central" {
				targets = append(targets, replica.Node)
			}
		}
		c.runDev("wipe", targets...)
		var survivors []string
		for _, node := range c.getNodes() {
			survivors = append(survivors, node.Name)
		}
		c.runDev("restart", survivors...)
		c.verifyAfterRestart(videos, survivors[0], survivors[len(survivors)-1])
		c.runDev("restart", targets...)
		c.waitForRepair()
		c.expect(c.sumMetric("coralreel_repaired_records_total", lostRegion) > 0, "region=%s counted no repaired records", lostRegion)
	}
}

func TestScrubReplacesCorruptRecords(t *testing.T) {
	c := startCluster(t, 4, 4, "scrub.interval=2s", "cache.memory_bytes=0")
	hot := append(c.uploadVideos(1, 200_000), c.uploadVideos(1, multiChunkBytes)...)
	c.waitForLayout(hot, status.TierHot, [3]int{2, 2, 2})
	for index, pattern := range []string{"*.segment", "*.blob"} {
		holder := c.getNode(c.getPlacement(hot[index]).Replicas[0].Node)
		checkCorruptionIsRepaired(c, holder.Name, filepath.Join(holder.FastDirectory, pattern), func() {
			if index == 1 { // Only the scrubber finds the other one.
				c.verifyVideos(hot, holder.Region)
			}
		})
		c.waitForLayout(hot, status.TierHot, [3]int{2, 2, 2})
	}
	c.deleteVideos(hot, "east")

	cold := c.demoteVideos(c.uploadVideos(1, multiChunkBytes))
	c.waitForRepair()
	fragments := c.getPlacement(cold[0]).Fragments
	parityHolder, dataHolder := c.getNode(fragments[len(fragments)-1].Node), c.getNode(fragments[0].Node)
	checkCorruptionIsRepaired(c, parityHolder.Name, filepath.Join(parityHolder.CapacityDirectory, "*.segment"), func() {})
	checkCorruptionIsRepaired(c, dataHolder.Name, filepath.Join(dataHolder.CapacityDirectory, "*.segment"), func() { c.verifyVideos(cold, "east-0") })

	// Exactly five fragments remain, and both repaired ones are among them.
	c.expect(c.getPlacement(cold[0]).Tier == status.TierCold, "the video has replicas, so reading it would not prove the fragments")
	var unneeded []string
	for _, fragment := range fragments[4 : len(fragments)-1] {
		unneeded = append(unneeded, fragment.Node)
	}
	c.runDev("kill", unneeded...)
	c.verifyVideos(cold, parityHolder.Name)
}

// checkCorruptionIsRepaired inverts a byte in the middle of the largest file that matches pattern.
func checkCorruptionIsRepaired(c cluster, node, pattern string, whileCorrupt func()) {
	const corruptMetric, repairedMetric = "coralreel_storage_corrupt_records_total", "coralreel_repaired_records_total"
	corruptCount, repairedCount := c.sumMetric(corruptMetric, node), c.sumMetric(repairedMetric, node)
	paths, err := filepath.Glob(pattern)
	c.requireSuccess(err)
	var largestPath string
	var largest []byte
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil && len(data) > len(largest) {
			largestPath, largest = path, data
		}
	}
	file, err := os.OpenFile(largestPath, os.O_WRONLY, 0)
	c.requireSuccess(err)
	_, err = file.WriteAt([]byte{^largest[len(largest)/2]}, int64(len(largest)/2))
	c.requireSuccess(err)
	c.requireSuccess(file.Close())
	whileCorrupt()
	c.waitUntil(func() error {
		return checkCondition(c.sumMetric(corruptMetric, node) > corruptCount && c.sumMetric(repairedMetric, node) > repairedCount, "file=%s was not found corrupt and repaired", largestPath)
	})
	c.waitForRepair()
}
