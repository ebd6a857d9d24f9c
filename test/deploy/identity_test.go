//go:build external

package deploy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// formatReplacement returns a process with the name of former, and with empty disks and listeners of its own.
func formatReplacement(t *testing.T, cluster *testcluster.Cluster, former *testcluster.Process) *testcluster.Process {
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(node *testcluster.Process) bool { return node == former })
	replacement := cluster.AppendNode(former.Name, former.Region)
	replacement.ExtraArguments = []string{
		"--set=storage.fast_directories=" + t.TempDir(), "--set=storage.capacity_directories=" + t.TempDir(),
		"--set=network.listen_address=" + replacement.RPCAddress, "--set=http.listen_address=" + replacement.Address,
		"--set=admin.listen_address=" + replacement.AdminAddress,
	}
	t.Cleanup(replacement.Kill) // Before those directories are removed.
	replacement.Format("--replace")
	return replacement
}

// setAddresses changes the addresses of a running node, and writes the map with which its replacement starts.
func setAddresses(t *testing.T, cluster *testcluster.Cluster, node *testcluster.Process, address, externalAddress string) {
	change := fmt.Sprintf(`{"apply":true,"set_addresses":[{"name":%[1]q,"machine":%[1]q,"address":%q,"external_address":%q,"url":%q,"admin_url":%q}]}`,
		node.Name, address, externalAddress, node.URL, node.AdminURL)
	testcluster.WaitUntil(t, "the running node has the forwarder's address", func() error {
		_, err := cluster.TrySend(testcluster.Request{
			Method: http.MethodPost, URL: node.AdminURL + "/v1/cluster/changes", Token: cluster.GetToken("admin"), Body: []byte(change),
		}, http.StatusOK)
		return err
	})
	cluster.Run("cluster", "show", "--output-map", filepath.Join(node.ConfigDirectory, "bootstrap.map"))
	cluster.WaitUntilHealthy()
}

// waitForIdentities returns once the map names the disks of every node.
func waitForIdentities(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.WaitUntil(t, "every node has an identity", func() error {
		if output := cluster.Run("cluster", "show", "--json"); strings.Count(output, `"disk_id"`) != len(cluster.Nodes) {
			return fmt.Errorf("map=%s", output)
		}
		return nil
	})
}

type budgetStatus struct {
	IsFaultBudgetWhole bool `json:"fault_budget_whole"`
	DegradedVideos     int  `json:"degraded_videos"`
	Health             struct{ Findings []struct{ Kind string } }
}

func waitForStatus(t *testing.T, cluster *testcluster.Cluster, gateway *testcluster.Process, condition string, isSatisfied func(budgetStatus) bool) {
	t.Helper()
	testcluster.WaitUntil(t, condition, func() error {
		var status budgetStatus
		response, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: gateway.AdminURL + "/v1/status", Token: cluster.GetToken("admin")}, http.StatusOK)
		if err == nil {
			err = json.Unmarshal(response.Content, &status)
		}
		if err == nil && !isSatisfied(status) {
			return fmt.Errorf("status=%+v", status)
		}
		return err
	})
}

func selectRegion(processes []*testcluster.Process, region string) []*testcluster.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process *testcluster.Process) bool { return process.Region != region })
}

// Its own region keeps resolving the node's name to the former process, and no running process has met the replacement.
func TestFormerProcessAcknowledgesNoUploadAfterItsPeersHaveRestarted(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{})
	gateway, former := cluster.Nodes[0], cluster.Nodes[1]
	var externalTarget atomic.Pointer[string]
	externalTarget.Store(&former.RPCAddress)
	setAddresses(t, cluster, former, former.RPCAddress, startForwarder(t, &externalTarget))
	central, west := selectRegion(cluster.Nodes, "central"), selectRegion(cluster.GetProcesses(), "west")

	former.SendSignal(syscall.SIGSTOP)
	replacement := formatReplacement(t, cluster, former)
	externalTarget.Store(&replacement.RPCAddress)
	cluster.Start(replacement)
	waitForStatus(t, cluster, central[0], "the replacement has caught up", func(status budgetStatus) bool { return status.IsFaultBudgetWhole })
	for _, process := range slices.Concat(central, west, []*testcluster.Process{replacement}) {
		process.Kill()
	}
	cluster.Start(central...)
	former.SendSignal(syscall.SIGCONT)

	// Without west, an upload needs all six other candidates, one of which is the replaced node.
	requireRefusedWrites := func() {
		for range 3 {
			if _, err := cluster.TryUpload(gateway.URL, cluster.GetToken("admin"), testcluster.GenerateContent(1000)); err == nil {
				t.Fatal("an upload has counted the former process")
			}
		}
	}
	requireRefusedWrites()
	waitUntilFenced(t, cluster, former, video, "the cluster map names other disks")
	requireRefusedWrites()
}

func TestReplacementCountsOnlyOnceTheControllersHaveAQuorum(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{})
	cluster.Demote(video)
	gateway, replaced, restarted := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	isWhole := func(status budgetStatus) bool { return status.IsFaultBudgetWhole }
	for _, process := range append(slices.Clone(cluster.Controllers), restarted) {
		process.Kill()
	}
	cluster.Start(restarted)
	waitForStatus(t, cluster, gateway, "the restarted node counts", isWhole)

	replaced.Kill()
	replaced.ExtraArguments = []string{"--set=storage.fast_directories=" + t.TempDir(), "--set=storage.capacity_directories=" + t.TempDir()}
	t.Cleanup(replaced.Kill)
	replaced.Format("--replace")
	cluster.Start(replaced)
	waitForStatus(t, cluster, gateway, "the replacement is refilled, and awaits its commit", func(status budgetStatus) bool {
		if status.IsFaultBudgetWhole {
			t.Fatal("the fault budget is whole without a commit")
		}
		return status.DegradedVideos == 0 && strings.Contains(fmt.Sprint(status.Health.Findings), "uncommitted_nodes")
	})
	testcluster.WaitUntil(t, "the replacement serves as a gateway", func() error {
		_, err := cluster.TryUpload(replaced.URL, cluster.GetToken("admin"), video.Content)
		return cmp.Or(err, cluster.CheckVideo(replaced.URL, video))
	})
	cluster.Start(cluster.Controllers...)
	waitForStatus(t, cluster, gateway, "the replacement counts", isWhole)
}
