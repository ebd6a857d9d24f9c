package peer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
)

func TestGatewayPeersAreTheRegionAndTheTargetsOfUploads(t *testing.T) {
	const nodesPerRegion, sampleCount = 96, 20_000
	for name, testCase := range map[string]struct {
		gatewayWeights []uint32
		isBounded      bool // Cell 0 sends uploads to more than maxUploadCellCount cells.
	}{
		"even":        {},
		"uneven":      {gatewayWeights: []uint32{112, 95, 103, 91, 105, 94}},
		"single cell": {gatewayWeights: []uint32{100, 0, 0, 0, 0, 0}, isBounded: true},
	} {
		clusterMap, random := placementtest.CreateMap(t, 9, nodesPerRegion).Clone(), rand.New(rand.NewPCG(1, 2))
		clusterMap.GatewayWeights = testCase.gatewayWeights
		for cell := range clusterMap.GetCellCount() {
			fixture, gateway := roundTripFixture{clusterMap: clusterMap}, clusterMap.GetCellNodes(cell, 0)[0]
			isUploadCell := map[int]bool{}
			for range sampleCount {
				isUploadCell[clusterMap.Groups[clusterMap.SampleUploadGroup(gateway, random)].Cell] = !testCase.isBounded
			}
			var expected []clustermap.NodeIndex
			for index, node := range clusterMap.Nodes {
				if node.Cell != cell && (node.Region == 0 || isUploadCell[node.Cell]) {
					expected = append(expected, clustermap.NodeIndex(index))
				}
			}
			if actual := NewNetwork(t.Context(), gateway, fixture, fixture).GetView().ListGatewayPeers(); !slices.Equal(actual, expected) {
				t.Errorf("%s: cell=%d has peerCount=%d, expected %d", name, cell, len(actual), len(expected))
			}
		}
	}
}
