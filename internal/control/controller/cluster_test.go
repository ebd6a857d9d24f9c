package controller_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

var (
	restart = controller.RunOptions{}
	replace = controller.RunOptions{Replace: true}
)

// TestClusterScenarios runs the scenarios at once, whatever -parallel says: they mostly wait on timers.
func TestClusterScenarios(t *testing.T) {
	var running sync.WaitGroup
	for name, scenario := range map[string]func(*testing.T, *controltest.Cluster){
		"drain ends moves":               testDrainEndsMoves,
		"dead node goes down and up":     testDeadNodeGoesDownAndUp,
		"lost region keeps its slots":    testLostRegionKeepsSlots,
		"everything restarts":            testEverythingRestarts,
		"empty disk rejoins":             testEmptyDiskRejoins,
		"old disk rejoins":               func(t *testing.T, cluster *controltest.Cluster) { testOldDiskRejoins(t, cluster, "") },
		"old snapshot rejoins":           func(t *testing.T, cluster *controltest.Cluster) { testOldDiskRejoins(t, cluster, "controller.lock") },
		"two wiped need recovery":        testTwoWipedNeedRecovery,
		"late change is refused":         testChangeOfEndedLeadershipIsRefused,
		"expired change is refused":      testChangePastItsDeadlineIsRefused,
		"all wiped need recovery":        testAllWipedNeedRecovery,
		"all initialized again":          testAllInitializedAgain,
		"leader supersedes generation":   func(t *testing.T, cluster *controltest.Cluster) { testOldGenerationIsSuperseded(t, cluster, 0) },
		"follower supersedes generation": func(t *testing.T, cluster *controltest.Cluster) { testOldGenerationIsSuperseded(t, cluster, 1) },
		"concurrent changes all commit":  testConcurrentChangesAllCommit,
		"leader is replaced":             testLeaderIsReplacedUnderNewName,
		"controllers move with disks":    testControllersMoveWithTheirDisks,
		"lost majority moves":            testLostMajorityMovesAfterRecovery,
		"all formatted by permit":        testEmptyDirectoriesDoNotFoundUsedCluster,
		"removed controller returns":     testRemovedControllerReturnsAfterItsPeersHaveMoved,
		"node moves":                     testNodeMovesOnlyIfStoppedOrReachable,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { scenario(t, controltest.Start(t)) }) })
	}
	running.Go(func() {
		t.Run("failed recovery is repeated", func(t *testing.T) { testFailedRecoveryIsRepeated(t, controltest.StartWithoutRepair(t)) })
	})
	running.Wait()
}

func connectClient(t *testing.T, cluster *controltest.Cluster) *membership.Client {
	t.Helper()
	client, err := membership.Connect(t.Context(), []string{cluster.Nodes["east-0"].AdminURL}, "")
	if err != nil {
		t.Fatal(err)
	}
	return client
}

// applyChange applies request and waits until every running node has the result.
func applyChange(t *testing.T, cluster *controltest.Cluster, request protocol.ChangeRequest) protocol.ChangePlan {
	t.Helper()
	request.Apply = true
	plan, err := connectClient(t, cluster).SubmitChange(t.Context(), request)
	if err != nil || !plan.IsApplied || plan.NextEpoch <= plan.Epoch {
		t.Fatalf("plan=%+v err=%v", plan, err)
	}
	cluster.WaitForMap("every node has the change", func(m *clustermap.Map) bool { return m.Epoch >= plan.NextEpoch })
	return plan
}

func toggleDemotion(t *testing.T, cluster *controltest.Cluster) protocol.ChangePlan {
	t.Helper()
	return applyChange(t, cluster, protocol.ChangeRequest{IsDemotionPaused: new(!cluster.Nodes["east-0"].GetMap().IsDemotionPaused)})
}

// recoverQuorum recovers, and checks that the result is the nodes' map under a higher generation.
func recoverQuorum(t *testing.T, cluster *controltest.Cluster) {
	t.Helper()
	before := cluster.Nodes["east-0"].GetMap()
	plan, err := connectClient(t, cluster).SubmitRecovery(t.Context(), membership.RecoveryRequest{Apply: true})
	if err != nil || plan.Epoch != before.Epoch || plan.NextEpoch.GetGeneration() <= before.Epoch.GetGeneration() {
		t.Fatalf("epochBefore=%d plan=%+v err=%v", before.Epoch, plan, err)
	}
	cluster.WaitForMap("every node has the new generation", func(m *clustermap.Map) bool { return m.Epoch == plan.NextEpoch })
	after := cluster.Nodes["east-0"].GetMap()
	if after.IsDemotionPaused != before.IsDemotionPaused || !slices.Equal(after.Nodes, before.Nodes) {
		t.Fatal("the recovered map differs from the nodes' map")
	}
	for index, group := range after.Groups {
		if group.Version <= before.Epoch || !slices.Equal(group.Slots, before.Groups[index].Slots) {
			t.Fatalf("group=%d: before=%+v after=%+v", index, before.Groups[index], group)
		}
	}
}

// reportMoves makes a node report every move of which it is either end, as finished.
func reportMoves(node *controltest.Node, name string) {
	report := func(current *clustermap.Map) {
		self, _ := current.FindNode(name)
		var ends []placement.MoveEnd
		for groupIndex, group := range current.Groups {
			for slotIndex, slot := range group.Slots {
				if slot.Previous == self || (slot.Node == self && slot.Previous != clustermap.NoNode) {
					ends = append(ends, placement.MoveEnd{Group: uint32(groupIndex), Slot: slotIndex, Version: group.Version})
				}
			}
		}
		node.ReportMoveEnds(ends)
	}
	node.Subscribe(report)
	report(node.GetMap())
}

func getNodeState(current *clustermap.Map, name string) (clustermap.NodeState, int) {
	index, _ := current.FindNode(name)
	return current.Nodes[index].State, len(current.GetNodeGroups(index))
}

func waitForProblem(cluster *controltest.Cluster, name, expectedText string) {
	cluster.WaitUntil(name+" reports "+expectedText, func() bool {
		return slices.ContainsFunc(cluster.GetStatus().Controllers, func(report membership.ControllerReport) bool {
			return (name == "" || report.Name == name) && strings.Contains(report.Problem, expectedText)
		})
	})
}

func testDrainEndsMoves(t *testing.T, cluster *controltest.Cluster) {
	client := connectClient(t, cluster)
	plan, err := client.SubmitChange(t.Context(), protocol.ChangeRequest{Drain: []string{" WEST-1 "}})
	if err != nil || plan.IsApplied || plan.MoveCount == 0 || plan.MovedShare <= 0 {
		t.Fatalf("plan=%+v err=%v", plan, err)
	}
	if _, err := client.SubmitChange(t.Context(), protocol.ChangeRequest{Drain: []string{"west-1"}, Apply: true, Epoch: new(plan.Epoch + 1)}); !errors.Is(err, membership.ErrConflict) {
		t.Fatalf("a change at the wrong epoch returned err=%v", err)
	}
	if _, err := client.SubmitRecovery(t.Context(), membership.RecoveryRequest{Apply: true}); err == nil || !strings.Contains(err.Error(), "have a quorum") {
		t.Fatalf("a recovery with a quorum returned err=%v", err)
	}
	applyChange(t, cluster, protocol.ChangeRequest{Drain: []string{"west-1"}, Epoch: &plan.Epoch})
	reportMoves(cluster.Nodes["west-1"], "west-1")
	cluster.WaitForMap("west-1 holds no slot", func(m *clustermap.Map) bool {
		state, groupCount := getNodeState(m, "west-1")
		return state == clustermap.StateDraining && groupCount == 0
	})
}

func testDeadNodeGoesDownAndUp(t *testing.T, cluster *controltest.Cluster) {
	cluster.StopNode("central-2")
	for name, node := range cluster.Nodes {
		reportMoves(node, name)
	}
	cluster.WaitForMap("central-2 is down and holds no slot", func(m *clustermap.Map) bool {
		state, groupCount := getNodeState(m, "central-2")
		return state == clustermap.StateDown && groupCount == 0
	})
	cluster.StartNode("central-2")
	cluster.WaitForMap("central-2 is active and has slots again", func(m *clustermap.Map) bool {
		state, groupCount := getNodeState(m, "central-2")
		return state == clustermap.StateActive && groupCount > 0
	})
}

// The dead node in another region proves that the detector has had time to act.
func testLostRegionKeepsSlots(t *testing.T, cluster *controltest.Cluster) {
	cluster.StopController("west-controller")
	for _, name := range []string{"west-0", "west-1", "west-2", "west-3", "east-3"} {
		cluster.StopNode(name)
	}
	cluster.WaitForMap("east-3 is down", func(m *clustermap.Map) bool {
		state, _ := getNodeState(m, "east-3")
		return state == clustermap.StateDown
	})
	for _, node := range cluster.Nodes["east-0"].GetMap().Nodes {
		if node.Name != "east-3" && node.State != clustermap.StateActive {
			t.Errorf("node=%s has state=%s", node.Name, node.State)
		}
	}
	request := protocol.ChangeRequest{RebuildRegion: "West"}
	for _, name := range []string{"west-4", "west-5", "west-6"} {
		request.Add = append(request.Add, cluster.DescribeNode(name, "west"))
	}
	applyChange(t, cluster, request)
	if state, _ := getNodeState(cluster.Nodes["east-0"].GetMap(), "west-0"); state != clustermap.StateRemoved {
		t.Errorf("west-0 has state=%s after the rebuild", state)
	}
}

func testEverythingRestarts(t *testing.T, cluster *controltest.Cluster) {
	plan := toggleDemotion(t, cluster)
	for _, name := range cluster.Controllers {
		cluster.StopController(name)
	}
	cluster.StopNode("east-0")
	if epoch := cluster.StartNode("east-0").GetMap().Epoch; epoch != plan.NextEpoch {
		t.Fatalf("without controllers the node starts at epoch=%d, expectedEpoch=%d", epoch, plan.NextEpoch)
	}
	cluster.StartController("east-controller", restart)
	waitForProblem(cluster, "east-controller", "majority")
	cluster.StartController("west-controller", restart)
	cluster.WaitForVoters(2)
	// The nodes of the third region get this change from the other regions' controllers.
	if next := toggleDemotion(t, cluster); next.Epoch != plan.NextEpoch {
		t.Fatalf("the change was based on epoch=%d, expectedEpoch=%d", next.Epoch, plan.NextEpoch)
	}
	cluster.StartController("central-controller", restart)
	cluster.WaitForVoters(3)
}

// checkControllerVotes shows that name counts towards the quorum, by stopping another controller.
func checkControllerVotes(t *testing.T, cluster *controltest.Cluster, name string) {
	t.Helper()
	cluster.WaitForVoters(3)
	cluster.StopController(cluster.Controllers[(slices.Index(cluster.Controllers, name)+1)%len(cluster.Controllers)])
	cluster.WaitUntil("a running controller leads", func() bool {
		return slices.ContainsFunc(cluster.GetStatus().Controllers, func(report membership.ControllerReport) bool { return report.Role == protocol.RoleLeader })
	})
	toggleDemotion(t, cluster)
}

func testEmptyDiskRejoins(t *testing.T, cluster *controltest.Cluster) {
	toggleDemotion(t, cluster)
	name := cluster.GetStatus().Leader
	cluster.WipeController(name)
	cluster.StartController(name, replace)
	checkControllerVotes(t, cluster, name)
}

// Without the check of its log, the follower would panic on the leader's first heartbeat. Every file but keptName is
// restored. A directory that keeps its empty lock file does not count as a copy, as with a block-level snapshot.
func testOldDiskRejoins(t *testing.T, cluster *controltest.Cluster, keptName string) {
	name := cluster.Controllers[(slices.Index(cluster.Controllers, cluster.GetStatus().Leader)+1)%len(cluster.Controllers)]
	directory, backup := cluster.GetDataDirectory(name), filepath.Join(t.TempDir(), "backup")
	cluster.StopController(name)
	if err := os.CopyFS(backup, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	cluster.StartController(name, restart)
	cluster.WaitForVoters(3)
	toggleDemotion(t, cluster)
	cluster.StopController(name)
	if keptName != "" {
		testsupport.RequireSuccess(t, os.Rename(filepath.Join(directory, keptName), filepath.Join(backup, keptName)))
	}
	if err := errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)); err != nil {
		t.Fatal(err)
	}
	cluster.StartController(name, restart)
	checkControllerVotes(t, cluster, name)
}

func testTwoWipedNeedRecovery(t *testing.T, cluster *controltest.Cluster) {
	toggleDemotion(t, cluster)
	for _, name := range cluster.Controllers[:2] {
		cluster.WipeController(name)
	}
	waitForProblem(cluster, "west-controller", "no quorum")
	for _, name := range cluster.Controllers[:2] {
		cluster.StartController(name, replace)
		waitForProblem(cluster, name, "coralreel cluster recover")
	}
	recoverQuorum(t, cluster)
	checkControllerVotes(t, cluster, "west-controller")
}

func testAllWipedNeedRecovery(t *testing.T, cluster *controltest.Cluster) {
	cluster.StopNode("west-0") // It misses the change, and returns with an older map.
	plan := toggleDemotion(t, cluster)
	for _, name := range cluster.Controllers {
		cluster.WipeController(name)
	}
	cluster.StartNode("west-0")
	for _, name := range cluster.Controllers {
		cluster.StartController(name, replace)
		waitForProblem(cluster, name, "coralreel cluster recover")
	}
	if epoch := cluster.Nodes["east-0"].GetMap().Epoch; epoch < plan.NextEpoch || cluster.GetStatus().HasQuorum {
		t.Fatalf("epoch=%d status=%+v before the recovery", epoch, cluster.GetStatus())
	}
	recoverQuorum(t, cluster)
	cluster.WaitForVoters(3)
}

// The controllers get a quorum on the bootstrap map, which the nodes have left behind.
func testAllInitializedAgain(t *testing.T, cluster *controltest.Cluster) {
	toggleDemotion(t, cluster)
	expected := cluster.Nodes["east-0"].GetMap().Encode()
	for _, name := range cluster.Controllers {
		cluster.WipeController(name)
	}
	for _, name := range cluster.Controllers {
		cluster.StartController(name, controller.RunOptions{Initialize: true})
	}
	waitForProblem(cluster, "", "the nodes hold a newer map")
	_, err := connectClient(t, cluster).SubmitChange(t.Context(), protocol.ChangeRequest{Drain: []string{"west-1"}, Apply: true})
	if err == nil || !strings.Contains(err.Error(), "coralreel cluster recover") || !bytes.Equal(cluster.Nodes["east-0"].GetMap().Encode(), expected) {
		t.Fatalf("a change on outdated controllers returned err=%v", err)
	}
	recoverQuorum(t, cluster)
	cluster.WaitForVoters(3)
}

// Two controllers of the old generation come back with intact disks, which is a quorum of their own.
// The survivor is survivorOffset positions after the leader.
func testOldGenerationIsSuperseded(t *testing.T, cluster *controltest.Cluster, survivorOffset int) {
	survivorIndex := (slices.Index(cluster.Controllers, cluster.GetStatus().Leader) + survivorOffset + len(cluster.Controllers)) % len(cluster.Controllers)
	stopped := slices.Delete(slices.Clone(cluster.Controllers), survivorIndex, survivorIndex+1)
	for _, name := range stopped {
		cluster.StopController(name)
	}
	recoverQuorum(t, cluster) // The survivor has not noticed the loss yet.
	cluster.WaitForVoters(1)
	plan := toggleDemotion(t, cluster)
	for _, name := range stopped {
		cluster.StartController(name, restart)
	}
	cluster.WaitForVoters(3)
	if next := toggleDemotion(t, cluster); next.Epoch != plan.NextEpoch {
		t.Fatalf("the change was based on epoch=%d, expectedEpoch=%d", next.Epoch, plan.NextEpoch)
	}
}

// Ten changes also pass the compaction interval.
func testConcurrentChangesAllCommit(t *testing.T, cluster *controltest.Cluster) {
	client, nodeCount := connectClient(t, cluster), len(cluster.Nodes)
	var requests sync.WaitGroup
	for _, suffix := range "abcdefghij" {
		request := protocol.ChangeRequest{Add: []protocol.NewNode{cluster.DescribeNode("east-"+string(suffix), "east")}, Apply: true}
		nodeCount++
		requests.Go(func() {
			if _, err := client.SubmitChange(t.Context(), request); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
	cluster.WaitForMap("every node knows all additions", func(m *clustermap.Map) bool { return len(m.Nodes) == nodeCount })
}

func TestRunChecksTheDataDirectory(t *testing.T) {
	cluster := controltest.Provision(t)
	cluster.StartController("east-controller", replace)
	cluster.StopController("east-controller")
	formatted, empty := cluster.GetControllerConfig("east-controller"), cluster.GetControllerConfig("west-controller")
	foreign := empty
	foreign.Controller.DataDirectory = formatted.Controller.DataDirectory
	logger := slog.New(slog.DiscardHandler)
	for expectedText, err := range map[string]error{
		"is not formatted":                  controller.Run(t.Context(), empty, restart, logger),
		"is already formatted":              controller.Run(t.Context(), formatted, controller.RunOptions{Initialize: true}, logger),
		`belongs to name="east-controller"`: controller.Run(t.Context(), foreign, replace, logger),
	} {
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v, expectedText=%q", err, expectedText)
		}
	}
	if _, err := os.Stat(empty.Controller.DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a refused start touched the directory: err=%v", err)
	}
}
