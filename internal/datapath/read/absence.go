package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// minAbsenceCheckDelay keeps a search that only waits for a disk or a core from starting a check.
const minAbsenceCheckDelay = 100 * time.Millisecond

// errAbsent gives 503 and never 404: the cluster key has signed the ID, and the video may be imported or return later.
var errAbsent = fmt.Errorf("no reachable holder has a record of the video, so it is not imported yet, or is lost: %w",
	wire.ErrMissing)

// errUnknownGroup is retried, because a newer map may have the group.
var errUnknownGroup = fmt.Errorf("the cluster map lacks the video's group, so it is not imported yet: %w", wire.ErrMissing)

// searchUnlessAbsent runs search, and ends it with errAbsent once the holders have answered that they lack the video.
//
// A search for such a video would try every resolver, each of which asks every holder, until its timeout blames an
// overload. A video that another region has is normally found within two round trips, so it causes no check.
func (stream *stream) searchUnlessAbsent(
	ctx context.Context, view peer.View, search func(context.Context) chunkfetch.Answer,
) chunkfetch.Answer {
	if stream.route.IsCommitted {
		return search(ctx)
	}
	searchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	id := stream.id
	timer := time.AfterFunc(max(2*view.GetCrossRegionRoundTrip(id.GetGroup()), minAbsenceCheckDelay), func() {
		if isAbsent(searchCtx, view, id) {
			cancel(errAbsent)
		}
	})
	answer := search(searchCtx)
	timer.Stop()
	if chunkfetch.IsFinal(answer.Err) {
		return answer
	}
	// A search that fails by itself may have ended before the check.
	if errors.Is(context.Cause(searchCtx), errAbsent) || isAbsent(ctx, view, id) {
		answer.Err = errAbsent
	}
	return answer
}

// isAbsent reports whether no reachable holder has a record of id, and the unreachable candidates are within the fault
// budget. Those cannot have all replicas or commit markers of an acknowledged video. A slow holder proves nothing.
//
// The candidates come first, because they normally decide. The other holders can have a stripe that they all have lost.
func isAbsent(ctx context.Context, view peer.View, id videoid.ID) bool {
	group, candidateSlots := id.GetGroup(), view.GetCandidateSlots(id.GetGroup())
	if ctx.Err() != nil || view.AreReplicasDurable(group, candidateSlots&^view.GetResponsiveSlots(group, candidateSlots)) {
		return false
	}
	unreachableSlots, mayHaveRecord := inspectSlots(ctx, view, id, candidateSlots)
	if mayHaveRecord || view.AreReplicasDurable(group, unreachableSlots) {
		return false
	}
	_, mayHaveRecord = inspectSlots(ctx, view, id, view.GetAllSlots(group)&^candidateSlots)
	return !mayHaveRecord && ctx.Err() == nil
}

// inspectSlots asks the current and the previous holders of slots. unreachableSlots is valid unless mayHaveRecord.
func inspectSlots(
	ctx context.Context, view peer.View, id videoid.ID, slots clustermap.SlotSet,
) (unreachableSlots clustermap.SlotSet, mayHaveRecord bool) {
	options := peer.Options{Timeout: chunkfetch.DiskTimeout}
	for node, holding := range peer.InspectNodes(ctx, view, view.GetHolders(id.GetGroup(), slots), id, false, options) {
		if holding == (wire.Holding{Status: wire.StatusOK}) {
			continue
		}
		if holding.Status != wire.StatusUnreachable {
			return 0, true
		}
		for slot := range slots.All() {
			if holders := view.Groups[id.GetGroup()].Slots[slot]; node == holders.Node || node == holders.Previous {
				unreachableSlots = unreachableSlots.With(slot)
			}
		}
	}
	return unreachableSlots, false
}
