package datapath

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// minVerifiedBytesPerSecond is the rate of a holder's disk that a verification's timeout allows for.
const minVerifiedBytesPerSecond = 4 << 20

var errUnverified = errors.New("no reachable holder has read an intact replica back from its disk, " +
	"and too few have read an intact fragment")

// VerifyVideo is CheckVideo, and also fails unless one holder reads a whole replica back from its device, or as many
// holders as a rebuild needs read a whole fragment each. It adds no heat.
//
// A read of the video would not do. It takes each range from any holder, and from the page cache. A holder discards
// its whole record for one corrupt range, so that read can succeed and leave no record of the earlier ranges.
//
// It sends no bytes, so it ignores a block. An intact video that is deleted with a retention gets videoid.ErrRetained.
func (node *Node) VerifyVideo(ctx context.Context, id videoid.ID) error {
	// The records come first, so that a failure has made the holders discard every corrupt one, as Import requires.
	isIntact := node.hasIntactRecords(ctx, id)
	isRetained, err := node.CheckVideoIgnoringRecord(ctx, id)
	switch err := cmp.Or(ctx.Err(), err); {
	case err != nil:
		return err
	case !isIntact:
		return errUnverified
	case isRetained:
		return videoid.ErrRetained
	}
	return nil
}

// ConfirmNotDeleted returns nil only if no delete of the video was acknowledged before the call.
func (node *Node) ConfirmNotDeleted(ctx context.Context, id videoid.ID) error {
	return node.lookups.ConfirmNotDeleted(ctx, id)
}

// hasIntactRecords tries the likely tier first. Replicas are released only after the stripe
// is committed, so a concurrent demotion cannot hide both.
func (node *Node) hasIntactRecords(ctx context.Context, id videoid.ID) bool {
	if ctx.Err() != nil || !node.Network.GetView().HasGroup(id.GetGroup()) {
		return false
	}
	if node.IsColdInRegion(ctx, id) {
		return node.hasIntactStripe(ctx, id) || node.hasIntactReplica(ctx, id)
	}
	return node.hasIntactReplica(ctx, id) || ctx.Err() == nil && node.hasIntactStripe(ctx, id)
}

func getVerificationOptions(id videoid.ID) peer.Options {
	options := replicate.GetBulkOptions()
	options.Timeout += time.Duration(id.GetSizeBytes()/minVerifiedBytesPerSecond) * time.Second
	return options
}

// hasIntactStripe reports whether as many fragments as a rebuild needs pass their checksums. It transfers none of them.
func (node *Node) hasIntactStripe(ctx context.Context, id videoid.ID) bool {
	view := node.Network.GetView()
	intactSlots := verifyCurrentFragments(ctx, view, id, 0)
	if intactSlots.Count() >= view.GetDataFragmentCount(id.GetGroup()) {
		return true
	}
	slotsByPreviousHolder := map[clustermap.NodeIndex]clustermap.SlotSet{}
	for slot := range (view.GetAllSlots(id.GetGroup()) &^ intactSlots).All() {
		if previous := view.Groups[id.GetGroup()].Slots[slot].Previous; previous != clustermap.NoNode {
			slotsByPreviousHolder[previous] = slotsByPreviousHolder[previous].With(slot)
		}
	}
	if len(slotsByPreviousHolder) == 0 || ctx.Err() != nil {
		return false
	}
	previousHolders := slices.Sorted(maps.Keys(slotsByPreviousHolder))
	for holder, holding := range peer.InspectNodes(ctx, view, previousHolders, id, true, getVerificationOptions(id)) {
		if holding.Status == wire.StatusOK {
			intactSlots |= holding.Fragments & slotsByPreviousHolder[holder]
		}
		if intactSlots.Count() >= view.GetDataFragmentCount(id.GetGroup()) {
			return true
		}
	}
	// A handoff between the two inspections hides its fragment from both.
	return ctx.Err() == nil && verifyCurrentFragments(ctx, view, id, intactSlots).Count() >= view.GetDataFragmentCount(id.GetGroup())
}

// verifyCurrentFragments returns intactSlots, plus the other slots whose current holders read their fragments back.
func verifyCurrentFragments(
	ctx context.Context, view peer.View, id videoid.ID, intactSlots clustermap.SlotSet,
) clustermap.SlotSet {
	slots := view.GetResponsiveSlots(id.GetGroup(), view.GetAllSlots(id.GetGroup())&^intactSlots)
	inspection := peer.NewInspection([]videoid.ID{id}, peer.SelectEach(slots), true)
	// The acknowledged slots include those whose holders have no fragment.
	inspection.IsSufficient = func(int, clustermap.SlotSet, clustermap.SlotSet) bool {
		return intactSlots.Count() >= view.GetDataFragmentCount(id.GetGroup())
	}
	for target, holding := range inspection.Scatter(ctx, view, getVerificationOptions(id)) {
		if holding.Status == wire.StatusOK && holding.Fragments.Has(target.Slot) {
			intactSlots = intactSlots.With(target.Slot)
		}
	}
	return intactSlots
}

// hasIntactReplica asks one candidate at a time, this region's first, so that normally one disk reads the video.
func (node *Node) hasIntactReplica(ctx context.Context, id videoid.ID) bool {
	view := node.Network.GetView()
	for regionOffset := range clustermap.RegionCount {
		candidateSlots := view.GetRegionCandidates(id.GetGroup(), (view.Region+regionOffset)%clustermap.RegionCount)
		for _, holder := range view.GetHolders(id.GetGroup(), view.GetResponsiveSlots(id.GetGroup(), candidateSlots)) {
			if ctx.Err() == nil && isReplicaIntact(ctx, view, holder, id) {
				return true
			}
		}
	}
	return false
}

func isReplicaIntact(ctx context.Context, view peer.View, holder clustermap.NodeIndex, id videoid.ID) bool {
	request := &wire.IDList{IDs: []videoid.ID{id}}
	response, err := peer.Call(ctx, view, holder, wire.VerifyReplicas, request, getVerificationOptions(id))
	return err == nil && slices.Equal(response.Statuses, []wire.Status{wire.StatusOK})
}

func (node *Node) handleVerifyReplicas(_ context.Context, _ peer.Origin, request *wire.IDList) (*wire.StatusList, error) {
	statuses := make([]wire.Status, len(request.IDs))
	for index, id := range request.IDs {
		statuses[index] = wire.GetStatus(node.Local.RunUnlessStalled(func() error {
			if _, err := node.Local.GetServingEntry(id); err != nil {
				return err
			}
			return node.Local.VerifyReplica(id)
		}))
	}
	return &wire.StatusList{Statuses: statuses}, nil
}
