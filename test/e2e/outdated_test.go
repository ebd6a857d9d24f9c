package e2e

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// TestOutdatedNodes covers the nodes that are missing a deletion without knowing it.
func TestOutdatedNodes(t *testing.T) {
	c := startCluster(t, 4, 3)
	kept := c.uploadMixed()
	c.runStep("configuration check", verifyConfigurationCheck)
	// East misses the delete, central loses its tombstones, and only west has them.
	expectNoBytesWithoutWest := func(c cluster, deleted []video) {
		c.runDev("kill", "west")
		c.runDev("restart", "east", "central")
		time.Sleep(time.Second) // A false quorum forms within a few round trips.
		nodes := c.getNodes("east", "central")
		c.forEach(len(deleted), func(index int) error {
			err := readVideo(nodes[index%len(nodes)], deleted[index])
			return checkCondition(errors.Is(err, errUnavailable), "a deleted video: err=%v, expected 503", err)
		})
		c.runDev("restart", "west")
		c.waitForRepair()
		verifyDeleted(c, deleted)
	}
	c.runStep("initialized again", func(c cluster) {
		deleted, nodes := c.uploadVideos(4, 1000), c.getNodes("central")
		c.runDev("kill", "east")
		c.deleteVideos(deleted, "central")
		c.runDev("kill", "central")
		for _, node := range nodes {
			c.requireSuccess(errors.Join(os.RemoveAll(node.FastDirectory), os.RemoveAll(node.CapacityDirectory)))
			output, err := exec.Command(executable, "node", "--config", node.ConfigFile, "--initialize", "--format-only").CombinedOutput()
			c.expect(err == nil, "initialize node=%s: %v\n%s", node.Name, err, output)
		}
		expectNoBytesWithoutWest(c, deleted)
	})
	c.runStep("restored from a copy that no reachable node can date", func(c cluster) {
		deleted, backup, nodes := c.uploadVideos(4, 1000), c.TempDir(), c.getNodes("central")
		c.runDev("kill", "east", "central")
		for _, node := range nodes {
			c.copyDirectory(c.getDataDirectory(node.Name), filepath.Join(backup, node.Name))
		}
		c.runDev("restart", "central")
		c.deleteVideos(deleted, "west")
		c.runDev("kill", "central")
		for _, node := range nodes {
			c.copyDirectory(filepath.Join(backup, node.Name), c.getDataDirectory(node.Name))
		}
		expectNoBytesWithoutWest(c, deleted)
	})
	c.runStep("removed while running or paused", func(c cluster) {
		removedNodes := c.getNodes("east-3", "west-3")
		c.verifyVideos(kept, "east-3", "west-3")
		c.runDev("pause", "west-3")
		c.changeCluster([]string{"east-3"}, "remove", "east-3", "west-3")
		c.runDev("kill", "east-controller-0", "central-controller-0", "west-controller-0")
		c.runDev("resume", "west-3")
		for _, node := range removedNodes {
			c.waitUntil(func() error {
				_, err := c.tryRequest(http.StatusServiceUnavailable, http.MethodGet, node.URL+"/healthz", nil)
				return err
			})
			for _, cached := range slices.Concat(kept[:1], kept[len(kept)-1:]) {
				c.expectStatus(http.StatusServiceUnavailable, http.MethodGet, cached.getURL(node), nil)
				c.expectStatus(http.StatusServiceUnavailable, http.MethodHead, cached.getURL(node), nil)
			}
		}
		c.verifyVideos(kept, "east-0", "west-0")
	})
}
