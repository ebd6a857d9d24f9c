package status

import (
	"cmp"
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The tiers of a video.
const (
	TierHot      = "hot"      // No committed stripe.
	TierPromoted = "promoted" // A committed stripe and at least one replica.
	TierCold     = "cold"     // A committed stripe and no replica.
)

// Placement is what the reachable holders of a video have on disk.
type Placement struct {
	Tier           string             `json:"tier"`
	SizeBytes      int64              `json:"size_bytes"`
	DataFragments  int                `json:"data_fragments"`
	TotalFragments int                `json:"total_fragments"` // Of a complete stripe.
	Replicas       []Location         `json:"replicas"`
	Fragments      []FragmentLocation `json:"fragments"`
}

// Location names a node.
type Location struct {
	Node   string `json:"node"`
	Region string `json:"region"`
}

// FragmentLocation names a fragment and the node that has it.
type FragmentLocation struct {
	Location
	Index int `json:"index"`
}

// FindPlacement asks the current and previous holders of the video's slots.
func FindPlacement(ctx context.Context, view peer.View, id videoid.ID) (Placement, error) {
	if !view.HasGroup(id.GetGroup()) {
		return Placement{}, wire.ErrStale
	}
	placement := Placement{
		Tier: TierHot, SizeBytes: id.GetSizeBytes(), DataFragments: view.GetDataFragmentCount(), TotalFragments: view.GetAllSlots().Count(),
		Replicas: []Location{}, Fragments: []FragmentLocation{},
	}
	requests := peer.Address(view.GetHolders(id.GetGroup(), view.GetAllSlots()), &wire.InspectRequest{IDs: []videoid.ID{id}})
	isCommitted := false
	for reply := range peer.Broadcast(ctx, view, wire.Inspect, requests, peer.Options{Timeout: callTimeout}) {
		if reply.Err != nil || len(reply.Response.Holdings) != 1 {
			continue
		}
		holding, node := reply.Response.Holdings[0], view.Nodes[reply.Node]
		if holding.Status == wire.StatusDeleted {
			return Placement{}, videoid.ErrDeleted
		}
		location := Location{Node: node.Name, Region: view.Regions[node.Region]}
		isCommitted = isCommitted || holding.IsCommitted
		if holding.HasReplica {
			placement.Replicas = append(placement.Replicas, location)
		}
		for index := range holding.Fragments.All() {
			placement.Fragments = append(placement.Fragments, FragmentLocation{Location: location, Index: index})
		}
	}
	if isCommitted && len(placement.Replicas) > 0 {
		placement.Tier = TierPromoted
	} else if isCommitted {
		placement.Tier = TierCold
	}
	slices.SortFunc(placement.Replicas, func(left, right Location) int { return cmp.Compare(left.Node, right.Node) })
	slices.SortFunc(placement.Fragments, func(left, right FragmentLocation) int { return cmp.Compare(left.Index, right.Index) })
	return placement, nil
}
