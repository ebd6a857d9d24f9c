//go:build external

package deploy

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestProcessesMoveAndWeightsChange gives every controller another address while one node is stopped,
// so that this node starts with a map in which no controller answers.
func TestProcessesMoveAndWeightsChange(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{HasTLS: true, Settings: []string{"cache.memory_bytes = 0", `http.drain_period = "0s"`}}
	operator := &operator{t: t, Cluster: testcluster.Deploy(t, options)}
	for range 6 {
		operator.videos = append(operator.videos, operator.Upload(testcluster.GenerateContent(100_000)))
	}
	operator.Demote(operator.videos[0])
	applyTopology := func(command string, process *testcluster.Process) {
		operator.WriteTopology()
		if _, err := operator.TryRun("init", "topology.toml", "--update"); err == nil || !strings.Contains(err.Error(), command) {
			t.Fatalf("err=%v before command=%s, expected a refusal that names it", err, command)
		}
		t.Log(operator.Run("cluster", command, "topology.toml", process.Name, "--yes"))
		if output := operator.Run("cluster", command, "topology.toml", process.Name, "--yes"); !strings.Contains(output, "Nothing to change") {
			t.Errorf("command=%s was repeated with output=%q", command, output)
		}
		if output := operator.Run("init", "topology.toml", "--update"); strings.Count(output, "has moved") != 1 {
			t.Errorf("output=%q, expected only process=%s", output, process.Name)
		}
	}

	node := operator.Nodes[4]
	operator.Stop(node)
	node.ChangePorts()
	applyTopology("set-address", node)
	operator.Start(node)
	operator.checkVideos()

	oldMap, err := os.ReadFile(node.ConfigDirectory + "/bootstrap.map")
	testcluster.Require(t, err)
	operator.Stop(node)
	added := operator.AppendController("east-controller-2", "east")
	applyTopology("add-controller", added)
	added.Format("--initialize")
	operator.Start(added)
	operator.WaitForControllers()
	t.Log(operator.Run("cluster", "remove-controller", "east-controller", "--yes"))
	operator.Stop(operator.Controllers[0])
	operator.Controllers = slices.Delete(operator.Controllers, 0, 1)
	for _, controller := range operator.Controllers[:2] {
		operator.WaitForControllers()
		operator.Stop(controller)
		controller.ChangePorts()
		applyTopology("move-controller", controller)
		operator.Start(controller)
	}
	testcluster.Require(t, os.WriteFile(node.ConfigDirectory+"/bootstrap.map", oldMap, 0o600))
	operator.Start(node)
	operator.checkVideos()
	operator.Run("cluster", "resume-demotion", "--yes", "--admin-endpoint", node.AdminURL)

	operator.installNodes(operator.appendNodes("east", 10))
	operator.checkVideos()
	if plan := operator.Run("cluster", "set-weight", "east-0=20", "--yes"); strings.Contains(plan, " 0 slots move now") {
		t.Errorf("no slot follows the weight:\n%s", plan)
	}
	operator.checkVideos()
}
