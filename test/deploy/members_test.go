//go:build external

package deploy

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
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

func TestNodeThatWasPausedDuringItsMoveStopsServing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, testcluster.Options{})
	video := cluster.Upload(testcluster.GenerateContent(1000))
	paused := cluster.Nodes[1]
	paused.SendSignal(syscall.SIGSTOP)
	cluster.Nodes = slices.Delete(cluster.Nodes, 1, 2)
	moved := cluster.AppendNode(paused.Name, paused.Region)
	moved.ExtraArguments = []string{"--set=storage.fast_directories=" + t.TempDir(), "--set=storage.capacity_directories=" + t.TempDir()}
	t.Cleanup(moved.Kill) // Before those directories are removed.
	cluster.WriteTopology()
	cluster.Run("cluster", "set-address", "topology.toml", moved.Name, "--yes")
	cluster.Run("init", "topology.toml", "--update")
	moved.Format("--replace")
	cluster.Start(moved)
	paused.SendSignal(syscall.SIGCONT)

	testcluster.WaitUntil(t, "the former process fails its health check", func() error {
		_, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: paused.URL + "/healthz"}, http.StatusServiceUnavailable)
		return err
	})
	cluster.Send(testcluster.Request{Method: http.MethodGet, URL: paused.URL + "/v1/videos/" + video.ID}, http.StatusServiceUnavailable)
	upload := testcluster.Request{Method: http.MethodPost, URL: paused.URL + "/v1/videos", Token: cluster.GetToken("upload"), Body: video.Content}
	cluster.Send(upload, http.StatusServiceUnavailable)
	testcluster.WaitUntil(t, "the new process serves", func() error { return cluster.CheckVideo(moved.URL, video) })
}
