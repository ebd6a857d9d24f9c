package fetch

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// inspection is the job that checks whether a video is absent.
type inspection struct {
	fetcher  *Fetcher
	fetch    *Fetch // nil once the fetch has ended.
	ctx      context.Context
	cancel   context.CancelFunc
	view     peer.View
	id       videoid.ID
	isAbsent bool
}

// RunOffLoop implements eventloop.Job.
func (job *inspection) RunOffLoop() {
	defer job.cancel()
	job.fetcher.runRecovering(func() { job.isAbsent = isAbsent(job.ctx, job.view, job.id) }) // A panic proves no absence.
}

// RunOnLoop implements eventloop.Job.
func (job *inspection) RunOnLoop(*eventloop.Loop) {
	if job.fetch != nil {
		job.fetch.handleInspection(job.isAbsent)
	}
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
	options := peer.Options{Timeout: DiskTimeout}
	for node, holding := range peer.InspectNodes(ctx, view, view.GetHolders(id.GetGroup(), slots), id, false, options) {
		if holding.AcceptUncommitted() == (wire.Holding{Status: wire.StatusOK}) {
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
