package controller_test

import (
	"encoding/json"
	"testing"

	"github.com/coralreel/coralreel/internal/control/controller/controltest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// The nodes have reserved a generation whose founder hangs, and the former quorum has returned.
func testFailedRecoveryIsRepeated(t *testing.T, cluster *controltest.Cluster) {
	const hungGeneration = 3
	body, err := json.Marshal(protocol.Reservation{Generation: hungGeneration, BaseEpoch: clustermap.NewEpoch(1, 0)})
	testsupport.RequireSuccess(t, err)
	for _, node := range cluster.Nodes {
		_, err := node.HandleRPC(t.Context(), rpc.Incoming{Method: protocol.MethodReserveGeneration, Body: body})
		testsupport.RequireSuccess(t, err)
	}
	waitForProblem(cluster, "", "coralreel cluster recover")
	recoverQuorum(t, cluster)
	if generation := cluster.Nodes["east-0"].GetMap().Epoch.GetGeneration(); generation <= hungGeneration {
		t.Fatalf("generation=%d does not supersede hungGeneration=%d", generation, hungGeneration)
	}
	cluster.WaitForVoters(3)
	toggleDemotion(t, cluster)
}
