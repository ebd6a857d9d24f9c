// Package summary tells every node which nodes viewers should avoid, and which videos are popular.
package summary

import (
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// Service implements routing.Observations. It is safe for concurrent use.
type Service struct {
	network *peer.Network
	ranker  atomic.Pointer[routing.Ranker]
}

// NewService returns the Service of the node that network belongs to.
func NewService(network *peer.Network) *Service { return &Service{network: network} }

// GetRanker returns the Ranker of the current map.
func (service *Service) GetRanker() *routing.Ranker {
	ranker, clusterMap := service.ranker.Load(), service.network.GetView().Map
	if ranker == nil || ranker.Map != clusterMap {
		ranker = routing.NewRanker(clusterMap)
		service.ranker.Store(ranker)
	}
	return ranker
}

// GetOwnNode returns the index of this node.
func (service *Service) GetOwnNode() clustermap.NodeIndex { return service.network.GetView().Self }

// GetCondition implements routing.Observations.
func (service *Service) GetCondition(node clustermap.NodeIndex) routing.Condition {
	if !service.network.GetView().IsResponsive(node) {
		return routing.Unreachable
	}
	return routing.Healthy
}

// GetSpread implements routing.Observations.
func (service *Service) GetSpread(int, videoid.ID) routing.Spread { return routing.Spread{} }
