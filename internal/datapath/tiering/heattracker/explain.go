package heattracker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const explainTimeout = 2 * time.Second

// RegionExplanation is one regional owner's account of a video's tier.
type RegionExplanation struct {
	Region     string             `json:"region"`
	Node       string             `json:"node"`
	HasReplica bool               `json:"has_replica"`
	Policy     policy.Explanation `json:"policy"`
}

// Explain returns the account of each region that answers, in map order.
func (tracker *Tracker) Explain(ctx context.Context, id videoid.ID) []RegionExplanation {
	view := tracker.Network.GetView()
	explanations := []RegionExplanation{}
	for region := 0; region < clustermap.RegionCount && view.HasGroup(id.GetGroup()); region++ {
		for slot := range view.GetResponsiveSlots(id.GetGroup(), view.GetRegionCandidates(id.GetGroup(), region)).All() {
			if explanation, err := FetchExplanation(ctx, view, view.GetNode(id.GetGroup(), slot), id); err == nil {
				explanations = append(explanations, explanation)
				break
			}
		}
	}
	return explanations
}

// FetchExplanation returns the account of one node.
func FetchExplanation(ctx context.Context, view peer.View, node clustermap.NodeIndex, id videoid.ID) (explanation RegionExplanation, err error) {
	document, err := peer.Call(ctx, view, node, wire.Explain, &wire.IDList{IDs: []videoid.ID{id}}, peer.Options{Timeout: explainTimeout})
	if err == nil {
		err = json.Unmarshal(document.JSON, &explanation)
	}
	return explanation, err
}

func (tracker *Tracker) handleExplain(_ context.Context, _ peer.Origin, request *wire.IDList) (*wire.Document, error) {
	if len(request.IDs) != 1 {
		return nil, fmt.Errorf("explain takes exactly one video: videoCount=%d", len(request.IDs))
	}
	view := tracker.Network.GetView()
	replica, hasReplica := tracker.Local.FindReplica(request.IDs[0])
	document, err := json.Marshal(RegionExplanation{
		Region: view.Regions[view.Region], Node: view.Nodes[view.Self].Name,
		HasReplica: hasReplica, Policy: tracker.explainVideo(request.IDs[0], replica, hasReplica),
	})
	return &wire.Document{JSON: document}, err
}

// HotVideo is a video with its current view rate.
type HotVideo struct {
	ID             string  `json:"id"`
	ViewsPerSecond float64 `json:"views_per_second"`
}

// ListHottestVideos returns the limit currently most viewed replicas of the groups that this node owns.
func (tracker *Tracker) ListHottestVideos(limit int) []HotVideo {
	view := tracker.Network.GetView()
	var hottest []HotVideo
	for _, group := range tracker.Local.ListReplicaGroups() {
		if !view.HasGroup(group) || !view.HoldsSlotIn(group, view.GetOwnerSlot(group, view.Region)) {
			continue
		}
		tracker.Local.VisitReplicas(group, func(replica localstore.Replica) {
			rate := tracker.GetViewRate(replica.ID)
			index, _ := slices.BinarySearchFunc(hottest, rate, func(video HotVideo, rate float64) int { return cmp.Compare(rate, video.ViewsPerSecond) })
			if rate > 0 && index < limit {
				hottest = slices.Insert(hottest, index, HotVideo{ID: replica.ID.String(), ViewsPerSecond: rate})
				hottest = hottest[:min(len(hottest), limit)]
			}
		})
	}
	return hottest
}
