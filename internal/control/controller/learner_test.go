package controller_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
)

// A learner keeps its last leader indefinitely, which must not count as a quorum that forbids recovery.
func TestRecoveryWhileOnlyLearnerKeepsItsLog(t *testing.T) {
	t.Parallel()
	cluster := controltest.Start(t)
	const learnerIndex = 1
	replaceController := func(name string) {
		cluster.WipeController(name)
		cluster.StartController(name, controller.RunOptions{Replace: true})
	}
	replaceController(cluster.Controllers[learnerIndex])
	cluster.WaitUntil("the replaced controller has joined", func() bool {
		report := cluster.GetStatus().Controllers[learnerIndex]
		if report.Role == protocol.RoleLearner && report.Leader != "" {
			t.Errorf("a learner counts toward a quorum: report=%+v", report)
		}
		return report.Role == protocol.RoleLearner && report.Problem == "catching up" || report.Role == protocol.RoleFollower
	})
	replaceController(cluster.Controllers[0])
	replaceController(cluster.Controllers[2])
	recoverQuorum(t, cluster)
	cluster.WaitForVoters(len(cluster.Controllers))
}
