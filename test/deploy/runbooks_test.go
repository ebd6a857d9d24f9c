//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// operator performs the steps of docs/runbooks.md.
type operator struct {
	*testcluster.Cluster
	t      *testing.T
	videos []testcluster.Video
}

// TestRecoveryRunbooks applies one runbook after another to the same videos, and reads all of them
// through every node after each.
func TestRecoveryRunbooks(t *testing.T) {
	operator := &operator{t: t, Cluster: testcluster.Deploy(t, testcluster.Options{HasTLS: true, Settings: []string{"cache.memory_bytes = 0"}})}
	for index := range 20 {
		video := operator.Upload(testcluster.GenerateContent(1000 + index*index*2000))
		if operator.videos = append(operator.videos, video); index%2 == 0 {
			operator.Demote(video)
		}
	}

	t.Log("Dead disk")
	operator.replaceDisk(operator.Nodes[1], "capacity")
	operator.checkVideos()

	t.Log("Dead machine, replaced under its name")
	operator.replaceDisk(operator.Nodes[4], "")
	operator.checkVideos()

	t.Log("Growth")
	added := operator.appendNodes("east", 10)
	operator.Run("cluster", "add", "topology.toml", "--grow", "--yes")
	operator.installNodes(added)
	operator.checkVideos()

	t.Log("Dead machine, retired")
	retired := operator.Nodes[2]
	operator.destroyNodes(func(node *testcluster.Process) bool { return node == retired })
	operator.Run("cluster", "remove", retired.Name, "--yes")
	operator.checkVideos()

	t.Log("Dead region")
	operator.destroyNodes(func(node *testcluster.Process) bool { return node.Region == "west" })
	operator.Controllers[2].Kill()
	operator.rebuildWest()
	operator.replaceDisk(operator.Controllers[2], "")
	operator.checkVideos()

	t.Log("Lost controllers")
	for _, controller := range operator.Controllers {
		controller.Kill()
	}
	for _, controller := range operator.Controllers {
		operator.replaceDisk(controller, "")
	}
	// This node is not in the controllers' bootstrap map.
	operator.Run("cluster", "recover", "--yes", "--admin-endpoint", operator.Nodes[len(operator.Nodes)-1].AdminURL)
	operator.checkVideos()
	operator.Run("cluster", "pause-demotion", "--yes")

	t.Log("Only the rebuilt region is left, whose three fragments suffice at this width")
	operator.destroyNodes(func(node *testcluster.Process) bool { return node.Region != "west" })
	operator.readVideos()
}

// replaceDisk empties one of a process's directories, or all of them.
func (operator *operator) replaceDisk(process *testcluster.Process, directory string) {
	process.Kill()
	testcluster.Require(operator.t, os.RemoveAll(filepath.Join(process.DataDirectory, directory)))
	process.Format("--replace")
	operator.Start(process)
}

func (operator *operator) destroyNodes(isDestroyed func(*testcluster.Process) bool) {
	for _, node := range operator.Nodes {
		if isDestroyed(node) {
			node.Kill()
		}
	}
	operator.Nodes = slices.DeleteFunc(operator.Nodes, isDestroyed)
}

// rebuildWest also checks that a refused command and a plan change nothing.
func (operator *operator) rebuildWest() {
	expectRefusal := func(region, expectedText string) {
		if _, err := operator.TryRun("cluster", "rebuild-region", region, "topology.toml", "--yes"); err == nil || !strings.Contains(err.Error(), expectedText) {
			operator.t.Errorf("rebuild region=%s: err=%v, expectedText=%q", region, err, expectedText)
		}
	}
	added := operator.appendNodes("west", 10, 11, 12)
	expectRefusal("north", `"north"`)
	expectRefusal("central", "central") // The new nodes are in west.
	plan := operator.Run("cluster", "rebuild-region", "West", "topology.toml")
	if strings.Count(plan, "active -> removed") != 3 || strings.Count(plan, "new -> active") != 3 {
		operator.t.Errorf("expected 3 removed and 3 new nodes in the plan:\n%s", plan)
	}
	operator.expectStates(map[string]string{"central-0": "active", "west-0": "active", "west-10": ""})
	operator.Run("cluster", "rebuild-region", "west", "topology.toml", "--yes")
	operator.expectStates(map[string]string{"central-0": "active", "west-0": "removed", "west-2": "removed", "west-10": "active"})
	operator.installNodes(added)
}

// expectStates waits until the first node's map has these states. A node that it lacks has the state "".
func (operator *operator) expectStates(expectedStates map[string]string) {
	testcluster.WaitUntil(operator.t, "the map has the expected states", func() error {
		var overview struct {
			Nodes []struct{ Name, State string }
		}
		testcluster.Require(operator.t, operator.CallAdmin(http.MethodGet, "/v1/cluster/map", &overview))
		states := map[string]string{}
		for _, node := range overview.Nodes {
			states[node.Name] = node.State
		}
		for name, expectedState := range expectedStates {
			if states[name] != expectedState {
				return fmt.Errorf("node=%s state=%q expectedState=%q", name, states[name], expectedState)
			}
		}
		return nil
	})
}

// appendNodes writes the topology file with additional nodes.
func (operator *operator) appendNodes(region string, numbers ...int) (added []*testcluster.Process) {
	for _, number := range numbers {
		added = append(added, operator.AppendNode(fmt.Sprintf("%s-%d", region, number), region))
	}
	operator.WriteTopology()
	return added
}

func (operator *operator) installNodes(added []*testcluster.Process) {
	operator.Run("init", "topology.toml", "--add")
	for _, node := range added {
		node.Format("--initialize")
	}
	operator.Start(added...)
}

func (operator *operator) checkVideos() {
	operator.WaitUntilHealthy()
	operator.readVideos()
}

func (operator *operator) readVideos() {
	for _, node := range operator.Nodes {
		for _, video := range operator.videos {
			testcluster.Require(operator.t, operator.CheckVideo(node.URL, video))
		}
	}
}
