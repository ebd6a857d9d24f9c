//go:build external

package e2e

import (
	"encoding/json"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/admin"
)

// TestRollingUpgradeAndRollback replaces the processes of an earlier release one at a time, and then puts them
// back. No request may fail meanwhile. It needs the repository's history.
func TestRollingUpgradeAndRollback(t *testing.T) {
	for release, commit := range map[string]string{
		"0.4.0": "c277c344c10bc6453bec8b94e9dd5d8832343337",
	} {
		t.Run(release, func(t *testing.T) { checkUpgradeAndRollback(t, commit) })
	}
}

func checkUpgradeAndRollback(t *testing.T, previousReleaseCommit string) {
	t.Parallel()
	current := cluster{T: t, directory: t.TempDir()}
	previous := cluster{T: t, directory: current.directory, executable: buildCommit(t, previousReleaseCommit)}
	previous.createProcesses(4, 4, "cache.memory_bytes=0")
	library := &upgradeLibrary{}
	library.addVideos(current)

	// Each half has a controller, and two nodes of every region.
	firstHalf := []string{"east-controller-0", "east-0", "central-1", "west-2", "east-2", "central-3", "west-0"}
	secondHalf := []string{"central-controller-0", "west-controller-0", "east-1", "central-0", "west-3", "east-3", "central-2", "west-1"}
	for _, direction := range []struct {
		name     string
		from, to cluster
	}{{"upgrade", previous, current}, {"rollback", current, previous}} {
		t.Log(direction.name, "of the first half")
		library.restartUnderLoad(direction.to, firstHalf)
		library.addVideos(current)
		library.verifyThroughEveryNode(current)

		t.Log("repair by a node of each release")
		current.runDev("wipe", "east-0", "west-1")
		direction.to.runDev("restart", "east-0")
		direction.from.runDev("restart", "west-1")
		current.waitForRepair()

		t.Log(direction.name, "of the second half")
		library.restartUnderLoad(direction.to, secondHalf)
		library.addVideos(current)
		library.verifyThroughEveryNode(current)
	}
	current.runDev("kill", "central", "east-1", "west-0")
	current.verifyAfterRestart(library.live)
}

// buildCommit returns the path of the executable.
func buildCommit(t *testing.T, commit string) string {
	directory := t.TempDir()
	archivePath, executablePath := filepath.Join(directory, "source.tar"), filepath.Join(directory, "coralreel")
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archivePath, commit},
		{"tar", "--extract", "--file", archivePath, "--directory", directory},
		{"go", "-C", directory, "build", "-trimpath", "-o", executablePath, "./cmd/coralreel"}, // -trimpath lets the build cache hit.
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("build commit=%s: %q: %v\n%s", commit, arguments, err, output)
		}
	}
	return executablePath
}

// upgradeLibrary holds the videos that either release has written.
type upgradeLibrary struct{ live, deleted []video }

// addVideos uploads, demotes, promotes and deletes through all nodes.
func (library *upgradeLibrary) addVideos(c cluster) {
	c.Helper()
	nodes := c.getNodes()
	streamed := c.uploadVideos(len(nodes), multiChunkBytes)
	added := slices.Concat(streamed[len(nodes)/2:], c.demoteVideos(streamed[:len(nodes)/2]), c.uploadBothTiers())
	promoted := added[len(added)-2:]
	for _, target := range promoted {
		c.runCommand("promote", target.id)
	}
	c.waitForLayout(promoted, "promoted", [3]int{2, 2, 2})
	c.demoteVideos(promoted)
	deleted := c.uploadVideos(len(nodes), smallBytes)
	for index, node := range nodes {
		c.deleteVideos(deleted[index:index+1], node.Name)
	}
	library.live, library.deleted = append(library.live, added...), append(library.deleted, deleted...)
}

// restartUnderLoad starts each of processes from the executable of c, once that is safe.
func (library *upgradeLibrary) restartUnderLoad(c cluster, processes []string) {
	c.Helper()
	for _, process := range processes {
		var gateways []string
		for _, node := range c.getNodes() {
			if node.Name != process {
				gateways = append(gateways, node.Name)
			}
		}
		library.live = c.runUnderLoad(library.live, gateways, func() {
			c.runDev("restart", process)
			c.waitForControllers()
			c.waitForRepair()
		})
		// The load starts with the first video, so the rotation makes the next one read others.
		library.live = slices.Concat(library.live[len(library.live)/3:], library.live[:len(library.live)/3])
	}
}

func (library *upgradeLibrary) verifyThroughEveryNode(c cluster) {
	c.Helper()
	c.waitForRepair()
	c.verifyVideos(library.live)
	for _, node := range c.getNodes() {
		for _, deleted := range library.deleted {
			c.expectStatus(http.StatusGone, http.MethodGet, deleted.getURL(node), nil)
		}
		listed := strings.Fields(c.runCommandAt(node.AdminURL, "list"))
		slices.Sort(listed)
		c.expect(slices.Equal(listed, listIDs(library.live)), "node=%s lists %d videos, expected %d", node.Name, len(listed), len(library.live))
		var actual admin.Status
		c.requireSuccess(json.Unmarshal(c.expectStatus(http.StatusOK, http.MethodGet, node.AdminURL+"/v1/status", nil).body, &actual))
		c.expect(actual.Videos == len(library.live) && actual.DegradedVideos == 0,
			"node=%s reports videos=%d degraded_videos=%d, expected %d and 0", node.Name, actual.Videos, actual.DegradedVideos, len(library.live))
	}
}

func (c cluster) runCommandAt(endpoint string, arguments ...string) string {
	c.Helper()
	output, err := exec.Command(executable, append(arguments, "--endpoint", endpoint, "--token", c.getState().Token)...).Output()
	if err != nil {
		c.Fatalf("coralreel %q: endpoint=%s: %v", arguments, endpoint, err)
	}
	return string(output)
}
