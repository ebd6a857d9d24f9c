package e2e

import (
	"maps"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/api/status"
)

// No client makes a request after the faults begin, so only the probes can find them.
func TestStatusNamesEachFaultyDiskOfAnIdleCluster(t *testing.T) {
	t.Parallel()
	c := cluster{T: t, directory: t.TempDir(), upArguments: []string{"--capacity-disks", "2"}}.createProcesses(3, 3)
	deleted := c.uploadVideos(1, smallBytes)
	c.deleteVideos(deleted, "east")
	expectedStates := map[string]status.DiskState{}
	for name, fault := range map[string][2]string{
		"east-1": {"dead", "failed"}, "central-0": {"stalled", "stalled"}, "central-1": {"slow", "slow"}, "west-2": {"full", "full"},
	} {
		c.runDev("disk", fault[0], name, "--class", "capacity-1", "--delay", "500ms")
		expectedStates[c.getNode(name).CapacityDirectory] = status.DiskState(fault[1])
	}
	c.waitUntil(func() error {
		states := map[string]status.DiskState{}
		for _, node := range c.getStatus().Nodes {
			c.expect(len(node.Disks) == 3 && node.CapacityAvailableBytes > 0,
				"node=%s diskCount=%d capacityAvailableBytes=%d", node.Name, len(node.Disks), node.CapacityAvailableBytes)
			for _, disk := range node.Disks {
				if disk.State != status.DiskHealthy && disk.State != status.DiskNearlyFull { // The latter is up to the host.
					states[disk.Directory] = disk.State
				}
			}
		}
		return checkCondition(maps.Equal(states, expectedStates), "states=%v expectedStates=%v", states, expectedStates)
	})
	summary, table := c.runCommand("status"), c.runCommand("status", "--disks")
	for directory, state := range expectedStates {
		row := regexp.MustCompile(regexp.QuoteMeta(directory) + " +capacity +" + string(state))
		c.expect(strings.Contains(summary, directory) && row.MatchString(table), "directory=%s state=%s is missing:\n%s\n%s",
			directory, state, summary, table)
	}
	failed := c.getNode("east-1")
	metrics := string(c.expectStatus(http.StatusOK, http.MethodGet, failed.AdminURL+"/metrics", nil).body)
	c.expect(strings.Contains(metrics, `coralreel_disk_failed{class="capacity",directory="`+failed.CapacityDirectory+`"} 1`),
		"the metrics do not name the failed disk")
	explanation := c.runCommand("explain", deleted[0].id)
	c.expect(strings.Contains(explanation, "must wipe: east-1:"+failed.CapacityDirectory), "explain omits the failed disk:\n%s", explanation)
}
