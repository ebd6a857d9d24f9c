package placement_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestAddedNodeMustShareTheMachineOfItsHost(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 5).Clone()
	current.Nodes[2].Address = "east-1:2" // That host has two machines.
	for _, testCase := range []struct{ region, address, machine, expectedError string }{
		{"east", "EAST-0:9", "other", `on the host of node "east-0"`},
		{"east", "east-0:9", "", `on the host of node "east-0"`},
		{"east", "east-0:9", "east-0", "<nil>"},
		{"east", "east-1:9", "other", "<nil>"},
		{"west", "east-0:9", "other", "<nil>"},
	} {
		added := placement.NodeSpec{Name: "added", Region: testCase.region, Machine: testCase.machine, Endpoint: clustermap.Endpoint{Address: testCase.address}}
		if _, err := placement.PlanChange(current, placement.Change{Add: []placement.NodeSpec{added}}); !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("testCase=%+v: err=%v", testCase, err)
		}
	}
}
