package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

func TestFullDisks(t *testing.T) {
	const fastLimitBytes, sizeBytes = 2 << 20, 600_000
	c := startCluster(t, 3, 3, "storage.fast_limit_bytes=2MiB", "storage.capacity_limit_bytes=8MiB", "cache.memory_bytes=0")
	var videos []video
	for nodes := c.getNodes(); ; {
		uploaded, err := c.tryUpload(nodes[len(videos)%len(nodes)], generateContent(sizeBytes))
		if errors.Is(err, errUnavailable) {
			break
		}
		c.requireSuccess(err)
		if videos = append(videos, uploaded); len(videos) > 100 {
			t.Fatal("the cluster acknowledged more than its limits hold")
		}
	}
	c.expect(5*len(videos)*sizeBytes > 2*9*fastLimitBytes, "only %d uploads fit, so replicas did not overflow to the capacity disks", len(videos))
	for _, uploaded := range videos {
		replicas := c.getPlacement(uploaded).Replicas
		c.expect(len(replicas) >= 5, "an acknowledged video has replicas=%v", replicas)
	}
	// A demotion may fail for lack of space, and must then keep the replicas.
	c.forEach(len(videos), func(index int) error {
		_, err := c.tryRequest(http.StatusOK, http.MethodPost, c.getNodes()[0].AdminURL+"/v1/videos/"+videos[index].id+"/demote", nil)
		return checkCondition(err == nil || errors.Is(err, errUnavailable), "demote: %v", err)
	})
	c.runDev("kill", "west", "east-0", "central-0")
	c.verifyVideos(videos, "east-1", "central-1")
	c.runDev("restart", "west", "east", "central")

	c.deleteVideos(videos[2:], "east")
	videos = append(videos[:2], c.uploadVideos(4, sizeBytes)...)
	c.waitForRepair()
	c.verifyVideos(videos)
}

func TestDamagedDirectories(t *testing.T) {
	c := startCluster(t, 4, 4, "cache.memory_bytes=0")
	videos := c.uploadBothTiers()
	emptyDirectory := func(c cluster, directory string) {
		c.requireSuccess(errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755)))
	}
	replaceNode := func(c cluster, name string) {
		c.runDev("wipe", name)
		c.runDev("restart", name)
		c.waitForRepair()
	}
	c.runStep("torn tail and deleted index", func(c cluster) {
		c.runDev("kill", "east", "central", "west")
		for index, node := range c.getState().Nodes {
			segments, err := filepath.Glob(filepath.Join(filepath.Dir(node.FastDirectory), "*", "*.segment"))
			c.requireSuccess(err)
			for _, path := range segments {
				data, err := os.ReadFile(path)
				c.requireSuccess(errors.Join(err, os.WriteFile(path, append(data, data[:min(len(data), 150)]...), 0o600)))
			}
			if index%2 == 0 {
				c.requireSuccess(errors.Join(os.RemoveAll(node.FastDirectory+"/index"), os.RemoveAll(node.CapacityDirectory+"/index")))
			}
		}
		c.runDev("restart", "east", "central", "west")
		c.verifyAfterRestart(videos, "east-0", "west-1")
		c.waitForRepair()
		c.expect(c.sumMetric("coralreel_repaired_records_total") == 0, "records were lost and had to be repaired")
	})
	c.runStep("emptied node refuses to start", func(c cluster) {
		node := c.getNode("east-1")
		c.runDev("kill", node.Name)
		emptyDirectory(c, node.FastDirectory)
		emptyDirectory(c, node.CapacityDirectory)
		_, err := c.tryCommand("dev", "restart", node.Name)
		c.expect(err != nil && strings.Contains(err.Error(), "--replace"), "err=%v, expected it to ask for --replace", err)
		replaceNode(c, node.Name)
	})
	c.runStep("unmounted fast disk", func(c cluster) {
		node := c.getNode("east-2")
		replicaCount, _, _ := c.getNodeStatus(node.Name)
		c.runDev("kill", node.Name)
		emptyDirectory(c, node.FastDirectory)
		c.runDev("restart", node.Name)
		c.verifyVideos(videos, node.Name)
		c.waitForRepair()
		backfilledCount, _, failedVolumeCount := c.getNodeStatus(node.Name)
		entries, err := os.ReadDir(node.FastDirectory)
		c.expect(err == nil && len(entries) == 0, "the mount point has entries=%v err=%v", entries, err)
		c.expect(failedVolumeCount == 1 && backfilledCount == replicaCount, "failedVolumeCount=%d backfilledCount=%d, expected 1 and %d", failedVolumeCount, backfilledCount, replicaCount)
	})
	c.runStep("capacity disk of another node", func(c cluster) {
		node, other := c.getNode("west-1"), c.getNode("west-2")
		c.runDev("kill", node.Name, other.Name)
		c.copyDirectory(other.CapacityDirectory, node.CapacityDirectory)
		files := readFiles(c, node.CapacityDirectory)
		c.runDev("restart", node.Name, other.Name)
		c.verifyAfterRestart(videos, node.Name)
		added := c.demoteVideos(c.uploadMixed(node.Name))
		for _, checked := range []video{added[0], videos[len(videos)-1]} {
			c.expect(!slices.ContainsFunc(c.getPlacement(checked).Fragments, func(fragment status.FragmentLocation) bool { return fragment.Node == node.Name }), "a foreign disk counts as a holder")
		}
		c.expect(c.getStatus().DegradedVideos > 0, "degraded_videos is 0 with a failed capacity disk")
		c.expect(slices.Equal(readFiles(c, node.CapacityDirectory), files), "the foreign directory was modified")
		replaceNode(c, node.Name)
		c.verifyVideos(append(videos, added...), "west")
	})
}

// readFiles returns the name and content of each file directly in directory.
func readFiles(c cluster, directory string) (files []string) {
	entries, err := os.ReadDir(directory)
	c.requireSuccess(err)
	for _, entry := range entries {
		if !entry.IsDir() {
			data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
			c.requireSuccess(err)
			files = append(files, entry.Name(), string(data))
		}
	}
	return files
}
