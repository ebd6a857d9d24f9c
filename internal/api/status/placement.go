package status

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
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
	// UnreachableHolders gave no complete answer, so the lists above may omit their records.
	UnreachableHolders []Location `json:"unreachable_holders,omitempty"`
	// Each other fragment of a committed stripe is missing if all of its slot's holders answered, and otherwise unreachable.
	MissingFragments     []FragmentLocation `json:"missing_fragments,omitempty"`
	UnreachableFragments []FragmentLocation `json:"unreachable_fragments,omitempty"`
	// UnreadableReason is empty if there is a replica or there are enough fragments.
	UnreadableReason string `json:"unreadable_reason,omitempty"`
	// IsIsolated means that no node of another region answers. UnreadableReason then applies only to
	// the reporting node, because the other two regions may be serving the video.
	IsIsolated bool `json:"isolated,omitempty"`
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

// FindPlacement asks the current and previous holders of the video's slots, under the newest slot list that one of them knows.
func FindPlacement(ctx context.Context, view peer.View, id videoid.ID) (Placement, error) {
	view = view.TrackEpochs()
	placement, err := inspectPlacement(ctx, view, id)
	newest, mapErr := view.FetchNewestView(ctx)
	if newest.HasGroup(id.GetGroup()) && !newest.IsUnchangedSince(id.GetGroup(), view.Epoch) {
		return FindPlacement(ctx, newest, id)
	}
	return placement, cmp.Or(err, mapErr)
}

func inspectPlacement(ctx context.Context, view peer.View, id videoid.ID) (Placement, error) {
	if !view.HasGroup(id.GetGroup()) {
		view.PingMembers(ctx, callTimeout)
		return Placement{}, wire.ErrStale
	}
	placement := Placement{
		Tier: TierHot, SizeBytes: id.GetSizeBytes(), DataFragments: view.GetDataFragmentCount(id.GetGroup()), TotalFragments: view.GetAllSlots(id.GetGroup()).Count(),
		Replicas: []Location{}, Fragments: []FragmentLocation{},
	}
	requests := peer.BuildRequests(view.GetHolders(id.GetGroup(), view.GetAllSlots(id.GetGroup())), &wire.InspectRequest{IDs: []videoid.ID{id}})
	isCommitted, isSilent := false, map[clustermap.NodeIndex]bool{}
	var found clustermap.SlotSet
	reachesOtherRegion := false
	for reply := range peer.Broadcast(ctx, view, wire.Inspect, requests, peer.Options{Timeout: callTimeout}) {
		location := locateNode(view.Map, reply.Node)
		if reply.Err != nil || len(reply.Response.Holdings) != 1 {
			isSilent[reply.Node], placement.UnreachableHolders = true, append(placement.UnreachableHolders, location)
			continue
		}
		reachesOtherRegion = reachesOtherRegion || view.Nodes[reply.Node].Region != view.Region
		holding := reply.Response.Holdings[0].AcceptUncommitted()
		if holding.Status == wire.StatusDeleted {
			return Placement{}, videoid.ErrDeleted
		}
		// With a stalled disk, or during a drop, the holder may have more records than it reports.
		if holding.Status != wire.StatusOK && holding.Status != wire.StatusStale {
			isSilent[reply.Node], placement.UnreachableHolders = true, append(placement.UnreachableHolders, location)
		}
		isCommitted, found = isCommitted || holding.IsCommitted, found|holding.Fragments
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
	// Fragments without any replica belong to a committed stripe, even if no holder of its marker answers.
	if isCommitted || found != 0 && len(placement.Replicas) == 0 {
		placement.addAbsentFragments(view.Map, view.Groups[id.GetGroup()].Slots, view.GetAllSlots(id.GetGroup())&^found, isSilent)
	}
	placement.IsIsolated = !reachesOtherRegion && !pingOtherRegions(ctx, view, isSilent)
	placement.UnreadableReason = placement.explainUnreadable(found.Count())
	for _, locations := range [][]Location{placement.Replicas, placement.UnreachableHolders} {
		slices.SortFunc(locations, func(left, right Location) int { return cmp.Compare(left.Node, right.Node) })
	}
	slices.SortFunc(placement.Fragments, func(left, right FragmentLocation) int { return cmp.Compare(left.Index, right.Index) })
	return placement, nil
}

// pingOtherRegions reports whether a sample of their nodes, other than those of isSilent, has one that answers.
func pingOtherRegions(ctx context.Context, view peer.View, isSilent map[clustermap.NodeIndex]bool) (isAnswered bool) {
	members := slices.DeleteFunc(slices.Clone(view.ListMembers()), func(node clustermap.NodeIndex) bool {
		return view.Nodes[node].Region == view.Region || isSilent[node] || !view.IsResponsive(node)
	})
	answering, err := pingNodes(ctx, view, &wire.NodeList{Nodes: selectSample(view.Map, members, nil)})
	return err == nil && len(answering.Nodes) > 0
}

func locateNode(clusterMap *clustermap.Map, node clustermap.NodeIndex) Location {
	return Location{Node: clusterMap.Nodes[node].Name, Region: clusterMap.Regions[clusterMap.Nodes[node].Region]}
}

func (placement *Placement) addAbsentFragments(clusterMap *clustermap.Map, slots []clustermap.Slot, absent clustermap.SlotSet,
	isSilent map[clustermap.NodeIndex]bool) {
	for index := range absent.All() {
		holder, fragments := slots[index].Node, &placement.MissingFragments
		if isSilent[slots[index].Previous] {
			holder = slots[index].Previous
		}
		if isSilent[holder] {
			fragments = &placement.UnreachableFragments
		}
		*fragments = append(*fragments, FragmentLocation{Location: locateNode(clusterMap, holder), Index: index})
	}
}

func (placement *Placement) explainUnreadable(fragmentCount int) string {
	switch {
	case len(placement.Replicas) > 0 || fragmentCount >= placement.DataFragments:
		return ""
	case len(placement.UnreachableFragments)+len(placement.MissingFragments) == 0:
		return "no reachable node holds the video, and " + formatQuantity(len(placement.UnreachableHolders), "holder") + " did not answer"
	}
	return fmt.Sprintf("no replica and %d of the %d fragments that a read needs; %d unreachable, %d missing",
		fragmentCount, placement.DataFragments, len(placement.UnreachableFragments), len(placement.MissingFragments))
}
