package controller_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
)

func testEmptyDirectoriesDoNotFoundUsedCluster(t *testing.T, cluster *controltest.Cluster) {
	toggleDemotion(t, cluster)
	for _, name := range cluster.Controllers {
		cluster.WipeController(name)
	}
	for _, name := range cluster.Controllers {
		cluster.StartController(name, controller.RunOptions{FormatEmpty: true})
	}
	for _, name := range cluster.Controllers {
		waitForProblem(cluster, name, "has no usable log and reaches no leader")
	}
	recoverQuorum(t, cluster)
	cluster.WaitForVoters(3)
}
