package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/diskfault"
)

func TestReplacedDiskServesWithoutRestart(t *testing.T) {
	c := startCluster(t, 3, 3, "cache.memory_bytes=0")
	videos, node := c.uploadBothTiers(), c.getNode("east-0")
	countFragments := func() float64 { return c.sumMetric(`coralreel_storage_records{kind="fragment"}`, node.Name) }
	expectedCount := countFragments()
	formatDisk := func(directory, expectedError string) {
		command := exec.Command(executable, "node", "--config", node.ConfigFile, "--format-disk", directory)
		command.Env = append(os.Environ(), diskfault.ControlFileVariable+"=any file system")
		output, err := command.CombinedOutput()
		c.expect((err == nil) == (expectedError == "") && strings.Contains(string(output), expectedError), "directory=%s err=%v output=%s", directory, err, output)
	}
	formatDisk(node.CapacityDirectory, "already formatted")
	formatDisk(t.TempDir(), "not one of this node's")
	c.requireSuccess(os.Rename(node.CapacityDirectory, node.CapacityDirectory+".old"))
	c.waitForFailedVolumes(1)
	formatDisk(node.CapacityDirectory, "")
	c.waitForFailedVolumes(0)
	c.waitUntil(func() error {
		return checkCondition(expectedCount > 0 && countFragments() == expectedCount, "fragmentCount=%v expectedCount=%v", countFragments(), expectedCount)
	})
	c.expect(c.getNode(node.Name).PID == node.PID, "the node has restarted")
	c.verifyAfterRestart(videos, node.Name)
}
