package peer

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// healthDirectory has peers that report only their health, which is health.Responsive unless it is listed.
type healthDirectory map[string]health.State

type healthPeer struct {
	rpc.Peer
	state health.State
}

func (directory healthDirectory) GetPeer(name string) rpc.Peer {
	return healthPeer{state: directory[name]}
}
func (peer healthPeer) GetHealth() health.State { return peer.state }

func TestVerifiersAreResponsiveNodesOfOtherMachines(t *testing.T) {
	current := placementtest.CreateMap(t, 3, 5).Clone()
	current.Nodes[2].Machine = current.Nodes[1].Machine
	current.Nodes[6].Machine = current.Nodes[5].Machine
	view := NewNetwork(t.Context(), 1, nil, healthDirectory{"east-3": health.Down}).newView(current)
	if actual, expected := view.selectVerifiers(), []clustermap.NodeIndex{4, 0, 5, 7, 8, 9, 10, 11, 12}; !slices.Equal(actual, expected) {
		t.Errorf("verifiers=%v, expected %v", actual, expected)
	}
}
