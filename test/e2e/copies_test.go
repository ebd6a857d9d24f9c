package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

// TestCopiedDirectories starts all nodes but one from current copies of their directories.
func TestCopiedDirectories(t *testing.T) {
	c := startCluster(t, 3, 3)
	videos, nodes := c.uploadVideos(6, 300_000), c.getNodes("east", "central", "west-0", "west-1")
	c.runDev("kill", "east", "central", "west")
	var names []string
	for _, node := range nodes {
		directory := c.getDataDirectory(node.Name)
		c.requireSuccess(os.Rename(directory, directory+".original"))
		c.copyDirectory(directory+".original", directory)
		names = append(names, node.Name)
	}
	c.runDev("restart", append(slices.Clone(names), "east-controller-0", "central-controller-0", "west-controller-0")...)
	c.waitUntil(func() error {
		current := c.getStatus()
		isUncommitted := func(node status.Node) bool { return node.IsUncommitted }
		return checkCondition(!slices.ContainsFunc(current.Nodes, isUncommitted), "health=%+v", current.Health)
	})
	_, err := c.tryUpload(nodes[0], generateContent(300_000))
	c.expect(err != nil, "holders that serve nothing acknowledged an upload")
	health := c.getStatus().Health
	c.expect(health.Verdict == status.VerdictUnavailable && strings.Contains(health.FirstStep, "'coralreel cluster confirm-copies'"),
		"health=%+v", health)

	c.runCommand("cluster", "confirm-copies")
	c.verifyAfterRestart(videos, names...)
	c.verifyVideos(c.uploadVideos(2, 300_000, "east"), "central")
}
