package controller_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

func describeController(cluster *controltest.Cluster, name string) *protocol.ControllerSpec {
	region, _, _ := strings.Cut(name, "-")
	configuration := cluster.GetControllerConfig(name)
	return &protocol.ControllerSpec{
		Name: name, Region: region, Address: configuration.Network.ListenAddress, PeerURL: "https://" + configuration.Controller.PeerListenAddress,
	}
}

func applyMemberChange(t *testing.T, cluster *controltest.Cluster, change protocol.MemberChange) protocol.ChangePlan {
	t.Helper()
	return applyChange(t, cluster, protocol.ChangeRequest{MemberChange: change})
}

func expectRefusedMemberChange(t *testing.T, cluster *controltest.Cluster, change protocol.MemberChange, expectedText string) {
	t.Helper()
	_, err := connectClient(t, cluster).SubmitChange(t.Context(), protocol.ChangeRequest{MemberChange: change, Apply: true})
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("err=%v, expectedText=%q", err, expectedText)
	}
}

// Two of three controllers commit the last change, so the added one votes, and etcd no longer counts the removed one.
func testLeaderIsReplacedUnderNewName(t *testing.T, cluster *controltest.Cluster) {
	oldName := cluster.GetStatus().Leader
	newName := oldName + "-2"
	plan := applyMemberChange(t, cluster, protocol.MemberChange{AddController: describeController(cluster, newName)})
	if len(plan.Warnings) != 1 || !strings.Contains(plan.Warnings[0], "2 of 4 controllers") {
		t.Errorf("warnings=%q, expected one for the region with half of the controllers", plan.Warnings)
	}
	client, err := membership.Connect(t.Context(), []string{cluster.Nodes["west-0"].AdminURL}, "")
	if err != nil || len(client.Controllers.Controllers) != 4 {
		t.Errorf("another node omits the added controller: client=%+v err=%v", client, err)
	}
	cluster.UpdateBootstrapMap()
	cluster.StartController(newName, controller.RunOptions{Initialize: true})
	cluster.WaitForVoters(4)

	applyMemberChange(t, cluster, protocol.MemberChange{RemoveController: oldName})
	cluster.Controllers[slices.Index(cluster.Controllers, oldName)] = newName
	cluster.WaitForVoters(3)
	cluster.StopNode("east-0")
	cluster.StartNode("east-0")
	checkControllerVotes(t, cluster, newName)
}

// The two moved controllers commit the last change alone.
func testControllersMoveWithTheirDisks(t *testing.T, cluster *controltest.Cluster) {
	for _, name := range cluster.Controllers[:2] {
		cluster.ChangeAddresses(name)
		move := protocol.MemberChange{MoveController: describeController(cluster, name)}
		expectRefusedMemberChange(t, cluster, move, "is running")
		cluster.StopController(name)
		cluster.WaitForVoters(2)
		otherSpec := describeController(cluster, "west-controller")
		otherSpec.PeerURL = describeController(cluster, "west-unused").PeerURL
		expectRefusedMemberChange(t, cluster, protocol.MemberChange{MoveController: otherSpec}, "could lose the quorum")
		applyMemberChange(t, cluster, move)
		cluster.StartController(name, restart)
		cluster.WaitForVoters(3)
	}
	checkControllerVotes(t, cluster, "central-controller")
}

// No peer in the returning controller's log can tell its etcd that it was removed.
func testRemovedControllerReturnsAfterItsPeersHaveMoved(t *testing.T, cluster *controltest.Cluster) {
	const returningName = "west-controller-2"
	addition := protocol.MemberChange{AddController: describeController(cluster, returningName)}
	applyMemberChange(t, cluster, addition)
	cluster.UpdateBootstrapMap()
	cluster.StartController(returningName, replace)
	cluster.WaitForVoters(4)
	cluster.StopController(returningName)
	applyMemberChange(t, cluster, protocol.MemberChange{RemoveController: returningName})
	for _, name := range cluster.Controllers {
		cluster.StopController(name)
		cluster.WaitForVoters(2)
		cluster.ChangeAddresses(name)
		applyMemberChange(t, cluster, protocol.MemberChange{MoveController: describeController(cluster, name)})
		cluster.StartController(name, restart)
		cluster.WaitForVoters(3)
	}
	applyMemberChange(t, cluster, addition)
	cluster.StartController(returningName, restart)
	cluster.WaitForVoters(4)
}

func testLostMajorityMovesAfterRecovery(t *testing.T, cluster *controltest.Cluster) {
	for _, name := range cluster.Controllers[:2] {
		cluster.WipeController(name)
	}
	recoverQuorum(t, cluster)
	for _, name := range cluster.Controllers[:2] {
		cluster.ChangeAddresses(name)
		applyMemberChange(t, cluster, protocol.MemberChange{MoveController: describeController(cluster, name)})
		cluster.StartController(name, replace)
	}
	checkControllerVotes(t, cluster, "central-controller")
}

func testNodeMovesOnlyIfStoppedOrReachable(t *testing.T, cluster *controltest.Cluster) {
	newChange := func(name string) protocol.MemberChange {
		node := cluster.DescribeNode(name, "west")
		return protocol.MemberChange{SetAddresses: []protocol.NodeAddresses{
			{Name: name, Machine: name, Address: node.Address, URL: node.URL, AdminURL: node.AdminURL},
		}}
	}
	cluster.ChangeAddresses("west-1")
	expectRefusedMemberChange(t, cluster, newChange("west-1"), "does not answer at newAddress")
	cluster.StopNode("west-1")
	applyMemberChange(t, cluster, newChange("west-1"))
	cluster.StartNode("west-1")
	cluster.WaitUntil("west-1 answers at its new address", func() bool {
		_, err := protocol.Call[protocol.MapState](
			t.Context(), cluster.Nodes["east-0"].Transport, "west-1", protocol.MethodGetEpoch, protocol.HeartbeatInterval, struct{}{})
		return err == nil
	})

	alias := newChange("west-2")
	alias.SetAddresses[0].Address = strings.Replace(alias.SetAddresses[0].Address, "127.0.0.1", "localhost", 1)
	applyMemberChange(t, cluster, alias)
}
