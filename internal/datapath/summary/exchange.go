package summary

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxUnansweredCount is the number of rounds without an answer after which another region is unreachable. Each asks another node.
const maxUnansweredCount = 2

// regionLink is a root's record of another region.
type regionLink struct {
	// unansweredCount is the number of exchanges that have started since the latest answer.
	unansweredCount atomic.Int32
	target          clustermap.NodeIndex // Of the latest exchange.
}

// exchangeSummaries sends own to one node of each other region, and does not wait for the answers.
func (state *rootState) exchangeSummaries(service *Service, view peer.View, own *wire.RegionSummary) {
	for region := range state.links {
		regionNodes := service.getRankerOfMap(view.Map).GetRegionNodes(region)
		if region == view.Region || len(regionNodes) == 0 {
			continue
		}
		link, target := &state.links[region], service.getSummary(region).Root
		unansweredCount := link.unansweredCount.Add(1) - 1
		if unansweredCount >= maxUnansweredCount {
			service.storeSummary(wire.RegionSummary{Region: region, Root: clustermap.NoNode, IsUnreachable: true})
		}
		if unansweredCount > 0 || !slices.Contains(regionNodes, target) || !view.IsResponsive(target) {
			target = selectContact(view, region, regionNodes, link.target)
		}
		link.target = target
		service.callCount.Inc()
		options := peer.Options{Timeout: callTimeout, HandlerTime: rpc.BackgroundHandlerTime}
		peer.Start(view, target, wire.ExchangeSummary, own, options, func(summary *wire.RegionSummary, err error) {
			if err == nil && summary.Region == region {
				link.unansweredCount.Store(0)
				service.storeSummary(*summary)
			}
		})
	}
}

// selectContact prefers the nodes of this node's cell, to which it has connections. Any node knows its region's summary and root.
func selectContact(view peer.View, region int, regionNodes []clustermap.NodeIndex, previous clustermap.NodeIndex) clustermap.NodeIndex {
	nodes := slices.DeleteFunc(view.GetCellPeers(region), func(node clustermap.NodeIndex) bool {
		return node == previous || !view.IsResponsive(node)
	})
	if len(nodes) == 0 {
		nodes = regionNodes
	}
	return nodes[rand.N(len(nodes))]
}

func (service *Service) handleExchange(_ context.Context, _ peer.Origin, summary *wire.RegionSummary) (*wire.RegionSummary, error) {
	region := service.Network.GetView().Region
	if summary.Region != region {
		service.storeSummary(*summary)
	}
	return new(service.getSummary(region)), nil
}
