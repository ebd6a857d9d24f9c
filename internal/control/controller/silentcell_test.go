package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// The cell needs no heartbeat in the sample until it has joined.
func TestSilentCellIsRemovedAfterRestartsOfTheControllers(t *testing.T) {
	t.Parallel()
	cluster := controltest.StartWithoutRepair(t)
	addition, removal := protocol.ChangeRequest{Grow: true}, protocol.ChangeRequest{AcceptDataLoss: true}
	for _, region := range cluster.Nodes["east-0"].GetMap().Regions {
		for index := range 3 * controltest.NodesPerRegion {
			node := cluster.DescribeNode(fmt.Sprintf("%s-added-%d", region, index), region)
			addition.Add, removal.Remove = append(addition.Add, node), append(removal.Remove, node.Name)
		}
	}
	restartTogether := func() {
		for _, name := range cluster.Controllers {
			cluster.StopController(name)
		}
		for _, name := range cluster.Controllers {
			cluster.StartController(name, restart)
		}
	}
	applyChange(t, cluster, addition)
	restartTogether()
	cluster.WaitForVoters(3)

	cluster.UpdateBootstrapMap()
	for _, name := range removal.Remove {
		cluster.StartNode(name)
	}
	cluster.WaitForMap("the cell has joined", func(current *clustermap.Map) bool {
		return !slices.ContainsFunc(current.Nodes, func(node clustermap.Node) bool { return node.IsJoining })
	})
	for _, name := range removal.Remove {
		cluster.StopNode(name)
	}
	for _, name := range cluster.Controllers {
		cluster.StopController(name)
		cluster.StartController(name, restart)
		cluster.WaitForVoters(3)
	}

	restartTogether()
	cluster.WaitUntil("every controller waits for more heartbeats", func() bool {
		return !slices.ContainsFunc(cluster.GetStatus().Controllers, func(report membership.ControllerReport) bool {
			return report.Problem != protocol.ProblemUnverified
		})
	})
	unrelated := protocol.ChangeRequest{AcceptDataLoss: true, IsDemotionPaused: new(true), Apply: true}
	if _, err := connectClient(t, cluster).SubmitChange(t.Context(), unrelated); !strings.Contains(fmt.Sprint(err), protocol.ProblemUnverified) {
		t.Errorf("err=%v, expected the refusal of a change that keeps the silent nodes", err)
	}
	applyChange(t, cluster, removal)
	cluster.WaitForVoters(3)
}
