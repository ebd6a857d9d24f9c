package repair

import (
	"context"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

type constantMapSource struct {
	peer.MapSource
	clusterMap *clustermap.Map
}

func (source constantMapSource) GetMap() *clustermap.Map { return source.clusterMap }

// Every candidate answers. The holder of slot 0 runs release 0.3.0, and the others are unverified.
func TestReportOfLegacyNodeCompletesVideoQuorum(t *testing.T) {
	clusterMap := placementtest.CreateMap(t, 3, 4)
	slots := clusterMap.Groups[0].Slots
	for report, isQuorumExpected := range map[string]bool{
		`{"failed_volumes": 0, "disks": [{"stalled": false}]}`:    true,
		`{"failed_volumes": 0, "disks": [{}, {"stalled": true}]}`: false,
		`{"failed_volumes": 1}`:                                   false,
		`{`:                                                       false,
	} {
		network := peer.NewNetwork(t.Context(), slots[0].Node, constantMapSource{clusterMap: clusterMap}, nil)
		peer.Handle(network, wire.DescribeNode, func(context.Context, peer.Origin, *wire.Empty) (*wire.Document, error) {
			return &wire.Document{JSON: []byte(report)}, nil
		})
		round := &summaryRound{view: network.GetView(), answers: map[uint32][]answer{}}
		for slot, holders := range slots {
			round.answers[0] = append(round.answers[0], answer{holders.Node, wire.Summary{IsSynced: true, HasAllVolumes: slot != 0}})
		}
		round.confirmLegacyVolumes(t.Context())
		summaries := map[clustermap.NodeIndex]wire.Summary{}
		for _, source := range round.answers[0] {
			summaries[source.node] = source.summary
		}
		if hasQuorum := HasVideoQuorum(clusterMap, 0, summaries); hasQuorum != isQuorumExpected {
			t.Errorf("report=%s: hasQuorum=%t", report, hasQuorum)
		}
	}
}
