package peer

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// roundTripFixture knows only the round trips of its table.
type roundTripFixture struct {
	MapSource
	clusterMap *clustermap.Map
	roundTrips map[string]time.Duration
}

type measuredPeer struct {
	rpc.Peer
	roundTrip time.Duration
}

func (measured measuredPeer) GetRoundTrip() time.Duration { return measured.roundTrip }

func (fixture roundTripFixture) GetMap() *clustermap.Map { return fixture.clusterMap }

func (fixture roundTripFixture) GetPeer(name string) rpc.Peer {
	return measuredPeer{roundTrip: fixture.roundTrips[name]}
}

func TestRoundTripOfEveryGroupIsKnownFromOwnCell(t *testing.T) {
	const expected = 80 * time.Millisecond
	clusterMap := placementtest.CreateMap(t, 9, 32)
	if cellCount := clusterMap.GetCellCount(); cellCount != 2 {
		t.Fatalf("cellCount=%d", cellCount)
	}
	fixture := roundTripFixture{clusterMap: clusterMap, roundTrips: map[string]time.Duration{}}
	for region, roundTrip := range [...]time.Duration{time.Second, expected, expected / 2} {
		for _, node := range clusterMap.GetCellNodes(0, region)[1:] { // The first has never answered.
			fixture.roundTrips[clusterMap.Nodes[node].Name] = roundTrip
		}
	}
	view := NewNetwork(t.Context(), clusterMap.GetCellNodes(0, 0)[0], fixture, fixture).GetView()
	for group := range uint32(len(clusterMap.Groups)) {
		if actual := view.GetCrossRegionRoundTrip(group); actual != expected {
			t.Fatalf("group=%d cell=%d: roundTrip=%v, expected %v", group, clusterMap.Groups[group].Cell, actual, expected)
		}
	}
}
