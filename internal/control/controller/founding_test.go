package controller_test

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller"
	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The first processes to return have all lost their disks. Only the nodes of the west know that the map has changed.
func testEmptyDirectoriesDoNotFoundUsedCluster(t *testing.T, cluster *controltest.Cluster) {
	toggleDemotion(t, cluster)
	for _, name := range cluster.Controllers {
		cluster.WipeController(name)
	}
	var intactNames []string
	for _, name := range slices.Sorted(maps.Keys(cluster.Nodes)) {
		cluster.StopNode(name)
		if strings.HasPrefix(name, "west") {
			intactNames = append(intactNames, name)
			continue
		}
		testsupport.RequireSuccess(t, os.RemoveAll(cluster.GetDataDirectory(name)))
		cluster.StartNode(name)
	}
	for _, name := range cluster.Controllers {
		cluster.StartController(name, controller.RunOptions{FormatEmpty: true})
	}
	waitForProblem(cluster, cluster.Controllers[0], "silentNodeCount=4 silentControllerCount=0")
	for _, name := range intactNames {
		cluster.StartNode(name)
	}
	for _, name := range cluster.Controllers {
		waitForProblem(cluster, name, "has no usable log and reaches no leader")
	}
	cluster.WaitForMap("the formatted nodes have the change again", func(m *clustermap.Map) bool { return m.IsDemotionPaused })
	recoverQuorum(t, cluster)
	cluster.WaitForVoters(3)
}
