package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

func (c cluster) getOverview() membership.Overview {
	c.Helper()
	return callAdmin[membership.Overview](c, http.MethodGet, "/v1/cluster/map", "")
}

func (c cluster) getMember(name string) membership.NodeOverview {
	c.Helper()
	nodes := c.getOverview().Nodes
	return nodes[slices.IndexFunc(nodes, func(node membership.NodeOverview) bool { return node.Name == name })]
}

func (c cluster) getNodeStatus(name string) (replicaCount, fragmentCount, failedVolumeCount int64) {
	c.Helper()
	for _, node := range c.getStatus().Nodes {
		if node.Name == name && node.IsReachable {
			return node.Replicas, node.Fragments, node.FailedVolumes
		}
	}
	c.Fatalf("node=%s is unreachable", name)
	return 0, 0, 0
}

func (c cluster) waitForState(name, expectedState string) {
	c.Helper()
	c.waitUntil(func() error {
		state := c.getMember(name).State
		return checkCondition(state == expectedState, "node=%s state=%s, expected %s", name, state, expectedState)
	})
}

// waitForControllers returns once every controller votes and accepts changes.
func (c cluster) waitForControllers() {
	c.Helper()
	c.waitUntil(func() error {
		controllers := callAdmin[membership.ControllerStatus](c, http.MethodGet, "/v1/cluster/controllers", "").Controllers
		return checkCondition(!slices.ContainsFunc(controllers, func(report membership.ControllerReport) bool { return report.Problem != "" }), "controllers=%+v", controllers)
	})
}

// changeCluster applies a `cluster` command, and returns once the nodes that targets name have the resulting
// map. The command itself returns when one node has it, and selects that node by response time.
func (c cluster) changeCluster(targets []string, arguments ...string) protocol.ChangePlan {
	c.Helper()
	plan := c.applyChange(arguments...)
	for _, node := range c.getNodes(targets...) {
		c.waitUntil(func() error {
			epoch := c.sumMetric(epochMetric, node.Name)
			return checkCondition(epoch >= float64(plan.NextEpoch), "node=%s has epoch=%v, expected %d", node.Name, epoch, plan.NextEpoch)
		})
	}
	return plan
}

// applyChange is changeCluster without the wait.
func (c cluster) applyChange(arguments ...string) protocol.ChangePlan {
	c.Helper()
	var result struct{ Plan protocol.ChangePlan }
	c.requireSuccess(json.Unmarshal([]byte(c.runCommand(slices.Concat([]string{"cluster"}, arguments, []string{"--yes", "--json"})...)), &result))
	return result.Plan
}

func TestMembershipChangesUnderLoad(t *testing.T) {
	c := startCluster(t, 4, 4, "cache.memory_bytes=0")
	videos, entryNodes := c.uploadBothTiers(), []string{"east-0", "east-2", "west"}
	c.runStep("add", func(c cluster) {
		videos = c.runUnderLoad(videos, entryNodes, func() {
			c.runDev("add", "east", "--count", "2")
			c.waitForRepair()
		})
		replicaCount, fragmentCount, _ := c.getNodeStatus("east-5")
		c.expect(replicaCount > 0 && fragmentCount > 0, "the new node has replicaCount=%d fragmentCount=%d", replicaCount, fragmentCount)
	})
	c.runStep("drain and remove", func(c cluster) {
		slotCount := c.getMember("east-1").SlotCount
		plan := callAdmin[protocol.ChangePlan](c, http.MethodPost, "/v1/cluster/changes", `{"drain":["east-1"]}`)
		moveCount := plan.MoveCount + plan.DeferredMoveCount
		c.expect(!plan.IsApplied && c.getMember("east-1").State == "active", "a plan changed the map")
		c.expect(moveCount >= slotCount && float64(moveCount) <= 1.2*float64(slotCount), "moveCount=%d for slotCount=%d", moveCount, slotCount)
		videos = c.runUnderLoad(videos, entryNodes, func() {
			c.runCommand("cluster", "drain", "east-1", "--yes")
			c.waitUntil(func() error {
				member := c.getMember("east-1")
				replicaCount, fragmentCount, _ := c.getNodeStatus("east-1")
				return checkCondition(member.SlotCount+member.OutgoingMoveCount == 0 && replicaCount+fragmentCount == 0,
					"member=%+v replicaCount=%d fragmentCount=%d", member, replicaCount, fragmentCount)
			})
			c.runCommand("cluster", "remove", "east-1", "--yes")
			c.runDev("wipe", "east-1")
			c.waitForRepair()
		})
	})
	c.runStep("replace a node, and remove a dead one", func(c cluster) {
		videos = c.runUnderLoad(videos, entryNodes, func() {
			c.runDev("wipe", "central-1")
			c.runDev("restart", "central-1")
			c.waitForRepair()
			c.runDev("wipe", "east-3")
			c.changeCluster(nil, "remove", "east-3")
			c.waitForRepair()
		})
	})
	c.runDev("kill", "west", "central-0", "central-1")
	c.verifyVideos(videos, "east-0", "central-2")
}

func TestGrowAndRebuildRegion(t *testing.T) {
	c := startCluster(t, 3, 3, "cache.memory_bytes=0")
	videos := c.uploadBothTiers()
	c.runStep("rebuild a region", func(c cluster) {
		c.runDev("wipe", "west-0", "west-1", "west-2")
		request, err := json.Marshal(protocol.ChangeRequest{RebuildRegion: "west", Add: describeNextNodes(c, "west", 3, 4), Apply: true})
		c.requireSuccess(err)
		callAdmin[protocol.ChangePlan](c, http.MethodPost, "/v1/cluster/changes", string(request))
		c.runDev("add", "west", "--count", "4")
		c.waitForRepair()
	})
	c.runStep("grow", func(c cluster) {
		groupCount := c.getOverview().GroupCount
		videos = c.runUnderLoad(videos, nil, func() {
			c.runDev("add", "east", "--count", "3")
			c.runDev("add", "central", "--count", "3")
			c.changeCluster(nil, "grow")
			c.waitForRepair()
		})
		c.expect(c.getOverview().GroupCount > groupCount, "groupCount stayed %d", groupCount)
		videos = append(videos, c.uploadBothTiers()...)
	})
	c.runDev("kill", "east", "central-0", "central-1")
	c.verifyVideos(videos, "west-3", "central-2")
}

// describeNextNodes returns the nodes that the next `dev add` will start.
func describeNextNodes(c cluster, region string, firstIndex, count int) []protocol.NewNode {
	state := c.getState()
	basePort, err := strconv.Atoi(strings.TrimPrefix(state.Nodes[0].URL, "http://127.0.0.1:"))
	c.requireSuccess(err)
	var nodes []protocol.NewNode
	for index := range count {
		port := basePort + 4*(len(state.Nodes)+len(state.Controllers)+len(state.OtherPIDs)+index)
		nodes = append(nodes, protocol.NewNode{
			Name: fmt.Sprintf("%s-%d", region, firstIndex+index), Region: region,
			URL: fmt.Sprintf("http://127.0.0.1:%d", port), AdminURL: fmt.Sprintf("http://127.0.0.1:%d", port+1),
			Address: fmt.Sprintf("127.0.0.1:%d", port+2), ExternalAddress: fmt.Sprintf("127.0.0.1:%d", port+3),
		})
	}
	return nodes
}

// TestListDuringMovesWithRegionDown keeps moves unfinished: the new holders are paused until the controllers are gone.
func TestListDuringMovesWithRegionDown(t *testing.T) {
	c := startCluster(t, 6, 3)
	videos := c.uploadBothTiers()
	c.waitUntil(func() error { return checkCondition(c.getStatus().ControlPlane.HasQuorum, "no quorum") })
	c.runDev("pause", "east-3", "east-4", "east-5")
	plan := c.applyChange("drain", "east-0", "east-1", "east-2")
	c.runDev("kill", "west", "central-0", "central-1", "east-controller-0")
	c.runDev("resume", "east")
	moveCount := c.getOverview().MoveCount
	c.expect(moveCount > 0 && moveCount == plan.MoveCount, "moveCount=%d, expected all %d planned moves to be unfinished", moveCount, plan.MoveCount)
	c.requireSuccess(retryUnavailable(func() error {
		_, err := c.tryRequest(http.StatusOK, http.MethodGet, c.getNodes()[0].AdminURL+"/v1/videos", nil)
		return err
	}))
	c.expect(slices.Equal(c.listVideos(25), listIDs(videos)), "the listing differs from the uploads")
	c.verifyAfterRestart(videos, "east-3")
}

func TestRepairDelayAndMassFailure(t *testing.T) {
	c := startCluster(t, 5, 3, "repair.delay=2s", "cache.memory_bytes=0")
	videos := c.uploadBothTiers()
	// Three of five machines are a mass failure, which must not stop the repair of another region.
	c.runDev("kill", "west-0", "west-1", "west-2", "east-1")
	c.waitForState("east-1", "down")
	time.Sleep(2 * time.Second)
	for _, name := range []string{"west-0", "west-1", "west-2"} {
		c.expect(c.getMember(name).State == "active", "node=%s was reassigned in a mass failure", name)
	}
	c.runDev("restart", "west-0", "west-1", "west-2")
	c.waitForRepair()
	c.expect(c.getMember("east-1").SlotCount == 0, "a node that is down kept slots")

	videos = c.runUnderLoad(videos, nil, func() {
		c.runDev("restart", "east-1")
		c.waitForState("east-1", "active")
		c.waitForRepair()
	})
	c.expect(c.getMember("east-1").SlotCount > 0, "a node that returned got no slots")
	c.runDev("kill", "west", "central-0", "central-1")
	c.verifyVideos(videos, "east-1", "central-2")
}

func TestControllerFailures(t *testing.T) {
	c := startCluster(t, 3, 3)
	controllers := []string{"east-controller-0", "central-controller-0", "west-controller-0"}
	videos, isPaused := c.uploadBothTiers(), false
	// changeMap proves a quorum without the given controller, and that the last change survived.
	changeMap := func(c cluster, stoppedController string) {
		c.waitForControllers()
		c.runDev("kill", stoppedController)
		c.expect(c.getOverview().IsDemotionPaused == isPaused, "the last change was lost")
		isPaused = !isPaused
		c.requireSuccess(retryUnavailable(func() error {
			_, err := c.tryRequest(http.StatusOK, http.MethodPost, c.getNodes()[0].AdminURL+"/v1/cluster/changes", fmt.Appendf(nil, `{"is_demotion_paused":%t,"apply":true}`, isPaused))
			return err
		}))
	}
	c.runStep("all down", func(c cluster) {
		c.runDev("kill", "east", "central", "west")
		c.runDev("wipe", "east-1")
		var names []string
		for _, node := range c.getState().Nodes {
			names = append(names, node.Name)
		}
		c.runDev("restart", names...)
		c.verifyAfterRestart(videos)
		c.deleteVideos(c.uploadBothTiers(), "west")
		c.runDev("restart", controllers...)
	})
	backup := c.TempDir()
	c.runStep("one wiped", func(c cluster) {
		c.runDev("wipe", controllers[0])
		c.runDev("restart", controllers[0])
		changeMap(c, controllers[1])
		c.copyDirectory(c.getDataDirectory(controllers[1]), backup)
		c.runDev("restart", controllers[1])
	})
	c.runStep("one with an old disk", func(c cluster) {
		changeMap(c, controllers[2])
		c.runDev("kill", controllers[1])
		c.copyDirectory(backup, c.getDataDirectory(controllers[1]))
		c.runDev("restart", controllers[1], controllers[2])
		changeMap(c, controllers[0])
	})
	c.runStep("lost quorum", func(c cluster) {
		epoch := c.getOverview().Epoch
		c.runDev("wipe", controllers...)
		c.runDev("restart", controllers...)
		c.runCommand("cluster", "recover", "--yes")
		changeMap(c, controllers[0])
		c.expect(c.getOverview().Epoch>>40 > epoch>>40, "the generation of epoch=%d did not increase", epoch)
	})
	c.verifyVideos(videos)
}
