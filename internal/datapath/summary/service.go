// Package summary tells every node which nodes viewers should avoid, and which videos are popular.
//
// One node of each region, its root, runs a round twice a second (root.go). It polls one relay in each cell, which polls
// the rest of that cell (poll.go). A poll carries the latest summaries down, and brings back each node's condition and a
// sample of its load (load.go), from which the root computes the region's next summary (conditions.go, popularity.go).
// The roots of the three regions exchange their summaries (exchange.go). So a node answers one call per round, whatever
// the size of the cluster and its traffic.
//
// Invariant: summaries affect cost only. Any node answers for any video, so two roots, or none, are safe.
package summary

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// roundInterval is the mean time between rounds. A change is observed in one round, and delivered in the next.
	roundInterval = 500 * time.Millisecond
	// summaryLifetime is the age at which a summary is dropped, after which a node knows only of the peers that it calls.
	summaryLifetime = 3 * time.Second
	// callTimeout exceeds the time in which the transport finds a peer down, so a silent one does not count as stalled too.
	callTimeout = 5 * time.Second
)

// Options are the dependencies of a Service.
type Options struct {
	Network *peer.Network
	// GetOwnCondition returns routing.Healthy, routing.Slow or routing.Draining. It must not block.
	GetOwnCondition func() routing.Condition
	// GetCacheBytes returns the capacity of this node's cache, which stands for that of every node of its region.
	GetCacheBytes func() int64
	Registerer    prometheus.Registerer
}

// Service implements routing.Observations. It is safe for concurrent use.
type Service struct {
	Options
	ranker    atomic.Pointer[routing.Ranker]
	load      loadCounter
	summaries [clustermap.RegionCount]atomic.Pointer[receivedSummary] // Nil if unknown or expired.
	callCount prometheus.Counter
	// roundDelay is the time by which this node has started its latest round late. A root starts a round only while it
	// runs, so the time of its answer shows none of its stalls.
	roundDelay atomic.Int64

	mutex sync.Mutex
	// root is the node whose poll came last, at polledAt. This node's own rounds count too.
	root     clustermap.NodeIndex
	polledAt time.Time
	// hasPrecedingRoot says that a root with a lower index has polled this node since the start of its latest round.
	hasPrecedingRoot bool
}

type receivedSummary struct {
	wire.RegionSummary
	receivedAt time.Time
}

// NewService registers the handlers of a Service, which then needs Run.
func NewService(options Options) *Service {
	service := &Service{Options: options, root: clustermap.NoNode, polledAt: time.Now()}
	service.load.drainedAt = time.Now()
	service.registerMetrics()
	peer.HandleWithAnyMap(options.Network, wire.PollNodes, service.handlePoll)
	peer.HandleWithAnyMap(options.Network, wire.ExchangeSummary, service.handleExchange)
	return service
}

// RecordRead counts a response with a video's bytes from start up to end toward its popularity.
func (service *Service) RecordRead(id videoid.ID, start, end int64) {
	service.load.addRead(id, start, end)
}

// GetRanker returns the Ranker of the current map.
func (service *Service) GetRanker() *routing.Ranker {
	return service.getRankerOfMap(service.Network.GetView().Map)
}

// getRankerOfMap is for a caller that holds a view, because a newer map can have nodes that the view lacks.
func (service *Service) getRankerOfMap(clusterMap *clustermap.Map) *routing.Ranker {
	ranker := service.ranker.Load()
	if ranker == nil || ranker.Map != clusterMap {
		ranker = routing.NewRanker(clusterMap)
		service.ranker.Store(ranker)
	}
	return ranker
}

// GetOwnNode returns the index of this node.
func (service *Service) GetOwnNode() clustermap.NodeIndex { return service.Network.GetView().Self }

// GetCondition implements routing.Observations. This node's own calls can show a failure before a summary does.
func (service *Service) GetCondition(node clustermap.NodeIndex) routing.Condition {
	view := service.Network.GetView()
	if !view.IsResponsive(node) {
		return routing.Unreachable
	}
	summary := service.summaries[view.Nodes[node].Region].Load()
	switch {
	case summary != nil:
		return findCondition(&summary.RegionSummary, node)
	case node == view.Self:
		return service.GetOwnCondition()
	}
	return routing.Healthy
}

func findCondition(summary *wire.RegionSummary, node clustermap.NodeIndex) routing.Condition {
	if summary.IsUnreachable {
		return routing.Unreachable
	}
	if index, isAvoided := slices.BinarySearchFunc(summary.Nodes, node, func(avoided wire.AvoidedNode, node clustermap.NodeIndex) int {
		return cmp.Compare(avoided.Node, node)
	}); isAvoided {
		return min(summary.Nodes[index].Condition, routing.Unreachable)
	}
	return routing.Healthy
}

// GetSpread implements routing.Observations.
func (service *Service) GetSpread(region int, id videoid.ID) routing.Spread {
	summary := service.summaries[region].Load()
	if summary == nil {
		return routing.Spread{}
	}
	return findSpread(&summary.RegionSummary, id)
}

func findSpread(summary *wire.RegionSummary, id videoid.ID) routing.Spread {
	index, isPopular := slices.BinarySearchFunc(summary.Videos, id.GetHash(), func(video wire.PopularVideo, hash uint64) int {
		return cmp.Compare(video.Hash, hash)
	})
	if !isPopular {
		return routing.Spread{}
	}
	return routing.Spread{NodeCount: summary.Videos[index].NodeCount, IsShared: summary.Videos[index].IsShared}
}

// storeSummary takes over summary, which must not change afterwards.
func (service *Service) storeSummary(summary wire.RegionSummary) {
	if summary.Region < 0 || summary.Region >= clustermap.RegionCount {
		return
	}
	service.summaries[summary.Region].Store(&receivedSummary{summary, time.Now()})
	view := service.Network.GetView()
	for _, avoided := range summary.Nodes {
		if avoided.Condition == routing.Slow {
			view.RecordSlowReport(avoided.Node)
		}
	}
}

// getSummary returns a summary without a root if this node has none of region.
func (service *Service) getSummary(region int) wire.RegionSummary {
	if summary := service.summaries[region].Load(); summary != nil {
		return summary.RegionSummary
	}
	return wire.RegionSummary{Region: region, Root: clustermap.NoNode}
}

// expireSummaries saves every ranking a reading of the clock.
func (service *Service) expireSummaries() {
	for region := range service.summaries {
		if summary := service.summaries[region].Load(); summary != nil && time.Since(summary.receivedAt) > summaryLifetime {
			service.summaries[region].CompareAndSwap(summary, nil)
		}
	}
}
