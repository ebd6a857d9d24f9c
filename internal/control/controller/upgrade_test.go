package controller_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func isFinalized(current *clustermap.Map) bool {
	return current.AllowsFormat(clustermap.NewestFormatVersion)
}

func expectControllerFormat(t *testing.T, cluster *controltest.Cluster, name, expected string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(cluster.GetDataDirectory(name), "controller.json"))
	if !strings.HasPrefix(string(content), `{"format":`+expected+",") {
		t.Errorf("controller=%s identity=%s err=%v, expected format=%s", name, content, err, expected)
	}
}

func TestUpgradeRaisesVersionOnlyOnceEveryMemberIsPrepared(t *testing.T) {
	t.Parallel()
	cluster := controltest.StartAtVersion(t, clustermap.MinFormatVersion)
	client := connectClient(t, cluster)
	expectRefusal := func(expectedText string) {
		t.Helper()
		_, err := client.SubmitUpgrade(t.Context(), membership.UpgradeRequest{Apply: true})
		current, fetchErr := client.FetchMap(t.Context())
		testsupport.RequireSuccess(t, fetchErr)
		if err == nil || !strings.Contains(err.Error(), expectedText) || isFinalized(current) {
			t.Fatalf("err=%v formatVersion=%d, expected a refusal with %q", err, current.FormatVersion, expectedText)
		}
	}

	plan, err := client.SubmitUpgrade(t.Context(), membership.UpgradeRequest{})
	if err != nil || plan.IsApplied || plan.NodeCount != len(cluster.Nodes) || plan.NextFormatVersion != clustermap.NewestFormatVersion {
		t.Fatalf("plan=%+v err=%v", plan, err)
	}
	_, err = client.SubmitUpgrade(t.Context(), membership.UpgradeRequest{Apply: true, Epoch: new(plan.Epoch - 1)})
	if !errors.Is(err, membership.ErrConflict) {
		t.Fatalf("err=%v, expected ErrConflict", err)
	}
	cluster.StopNode("west-1")
	cluster.StopController("west-controller")
	expectRefusal("no answer from west-1, west-controller")
	expectControllerFormat(t, cluster, "east-controller", "3")

	cluster.StartController("west-controller", controller.RunOptions{})
	cluster.StartNode("west-1").RefusesDiskVersion.Store(true)
	cluster.WaitUntil("every member answers", func() bool {
		_, err := client.SubmitUpgrade(t.Context(), membership.UpgradeRequest{})
		return err == nil
	})
	expectRefusal("on the disks of west-1 (")

	cluster.WaitUntil("a controller refuses an upgrade that has missed an added node", func() bool {
		upgrade := protocol.Upgrade{FormatVersion: clustermap.NewestFormatVersion, NodeCount: len(cluster.Nodes) - 1}
		reply, _ := protocol.Call[protocol.ChangeReply](t.Context(), cluster.Nodes["east-0"].Transport, "east-controller",
			protocol.MethodUpgrade, time.Minute, upgrade)
		return strings.Contains(reply.Detail, "nodeCount")
	})

	cluster.Nodes["west-1"].RefusesDiskVersion.Store(false)
	cluster.WaitForVoters(len(cluster.Controllers))
	for _, expectedIsApplied := range []bool{true, false} {
		plan, err = client.SubmitUpgrade(t.Context(), membership.UpgradeRequest{Apply: true})
		if err != nil || plan.IsApplied != expectedIsApplied {
			t.Fatalf("plan=%+v err=%v expectedIsApplied=%t", plan, err, expectedIsApplied)
		}
	}
	cluster.WaitForMap("every node has the raised map", isFinalized)
	for _, name := range cluster.Controllers {
		expectControllerFormat(t, cluster, name, "4")
	}

	t.Log("the bootstrap map of the recovered controllers has the old version")
	replaceControllers(t, cluster)
	cluster.WaitForMap("the recovered map has the raised version", func(current *clustermap.Map) bool {
		return current.Epoch.GetGeneration() > 0 && isFinalized(current)
	})
}

func replaceControllers(t *testing.T, cluster *controltest.Cluster) {
	for _, name := range cluster.Controllers {
		cluster.WipeController(name)
	}
	for _, name := range cluster.Controllers {
		cluster.StartController(name, controller.RunOptions{Replace: true})
	}
	recoverQuorum(t, cluster)
}

// The raised map has reached only one node when that stops, and the controllers lose their disks.
func TestRaiseThatRecoveryHasLostIsRepeated(t *testing.T) {
	t.Parallel()
	cluster := controltest.StartAtVersion(t, clustermap.MinFormatVersion)
	raised := cluster.Nodes["west-1"].GetMap().RaiseFormatVersion(clustermap.NewestFormatVersion)
	cluster.StopNode("west-1")
	testsupport.RequireSuccess(t, mapstore.WriteFile(cluster.GetDataDirectory("west-1"), mapstore.FileName, raised.Encode()))
	replaceControllers(t, cluster)
	if isFinalized(cluster.Nodes["east-0"].GetMap()) {
		t.Fatal("the recovery has found the raised map")
	}
	cluster.StartNode("west-1")
	cluster.WaitForMap("every node has a raised map of the new generation", func(current *clustermap.Map) bool {
		return current.Epoch.GetGeneration() > 0 && isFinalized(current)
	})
}

func TestControllerRefusesDirectoryOfLaterFormatVersion(t *testing.T) {
	cluster := controltest.Provision(t)
	const name, content = "east-controller", `{"format":200,"cluster_id":"test","name":"east-controller"}`
	testsupport.RequireSuccess(t, mapstore.WriteFile(cluster.GetDataDirectory(name), "controller.json", []byte(content)))
	err := controller.CheckConfiguration(cluster.GetControllerConfig(name), controller.RunOptions{}, slog.New(slog.DiscardHandler))
	if !errors.Is(err, clustermap.ErrUnsupportedFormat) {
		t.Errorf("err=%v, expected ErrUnsupportedFormat", err)
	}
}
