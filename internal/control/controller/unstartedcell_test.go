package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

func TestUnstartedCellIsRemovedAfterRestartsOfTheControllers(t *testing.T) {
	t.Parallel()
	cluster := controltest.Start(t)
	addition, removal := protocol.ChangeRequest{Grow: true}, protocol.ChangeRequest{AcceptDataLoss: true}
	for _, region := range cluster.Nodes["east-0"].GetMap().Regions {
		for index := range 3 * controltest.NodesPerRegion {
			node := cluster.DescribeNode(fmt.Sprintf("%s-unstarted-%d", region, index), region)
			addition.Add, removal.Remove = append(addition.Add, node), append(removal.Remove, node.Name)
		}
	}
	applyChange(t, cluster, addition)
	for _, name := range cluster.Controllers {
		cluster.StopController(name)
		cluster.StartController(name, restart)
		cluster.WaitForVoters(3)
	}

	for _, name := range cluster.Controllers {
		cluster.StopController(name)
	}
	for _, name := range cluster.Controllers {
		cluster.StartController(name, restart)
	}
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
