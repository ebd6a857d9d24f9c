package e2e

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"
)

const deleteTimeout = 5 * time.Second

func TestDelete(t *testing.T) {
	c := startCluster(t, 4, 4)
	kept := c.uploadMixed()
	c.runStep("caches, a cut-off region and a paused node", func(c cluster) {
		duringCut, duringPause := c.uploadBothTiers(), c.uploadBothTiers()
		c.verifyVideos(slices.Concat(duringCut, duringPause))
		c.runDev("cut", "west")
		c.deleteVideos(duringCut, "east")
		time.Sleep(deleteTimeout)
		verifyDeleted(c, duringCut, "east", "central")
		c.runDev("pause", "central-1")
		c.runDev("heal")
		c.deleteVideos(duringPause, "east")
		time.Sleep(deleteTimeout)
		verifyDeleted(c, slices.Concat(duringCut, duringPause), "east", "west")
		c.runDev("resume", "central-1")
		time.Sleep(deleteTimeout)
		verifyDeleted(c, duringPause)
	})
	c.runStep("a region restored from old disks", func(c cluster) {
		videos, backup, nodes := c.uploadBothTiers(), c.TempDir(), c.getNodes("west")
		c.runDev("kill", "west")
		for _, node := range nodes {
			c.copyDirectory(c.getDataDirectory(node.Name), backup+"/"+node.Name)
		}
		c.runDev("restart", "west")
		c.deleteVideos(videos, "west")
		c.waitForRepair()
		c.runDev("kill", "west")
		for _, node := range nodes {
			c.copyDirectory(backup+"/"+node.Name, c.getDataDirectory(node.Name))
		}
		// The restart of all others leaves the deletions on disk only.
		c.runDev("cut", "west")
		c.runDev("restart", "west", "east", "central")
		c.forEach(len(videos), func(index int) error {
			err := readVideo(nodes[index%len(nodes)], videos[index])
			return checkCondition(errors.Is(err, errUnavailable), "an isolated node with an old disk: err=%v, expected 503", err)
		})
		c.runDev("heal")
		c.waitForRepair()
		verifyDeleted(c, videos)
		c.expect(slices.Equal(c.listVideos(1000), listIDs(kept)), "the listing differs from the videos that were not deleted")
		c.verifyVideos(kept, "west")
	})
	c.runStep("space is reclaimed", func(c cluster) {
		before := c.getAllocatedBytes()
		videos := slices.Concat(c.uploadVideos(2, 4<<20), c.demoteVideos(c.uploadVideos(2, 4<<20)), c.uploadVideos(64, 60_000))
		storedBytes := c.getAllocatedBytes() - before
		c.deleteVideos(videos, "central")
		c.waitUntil(func() error {
			remainingBytes := c.getAllocatedBytes() - before
			return checkCondition(remainingBytes < storedBytes/20, "remainingBytes=%d of storedBytes=%d", remainingBytes, storedBytes)
		})
		c.verifyVideos(kept, "central")
	})
}

func verifyDeleted(c cluster, videos []video, targets ...string) {
	c.Helper()
	nodes := c.getNodes(targets...)
	c.forEach(len(videos)*len(nodes), func(index int) error {
		_, err := c.tryRequest(http.StatusGone, http.MethodGet, videos[index/len(nodes)].getURL(nodes[index%len(nodes)]), nil)
		return err
	})
}
