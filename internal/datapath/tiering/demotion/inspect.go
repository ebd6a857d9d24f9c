package demotion

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// inspection is what the candidates of one video have before or after an attempt of a forced demotion.
type inspection struct {
	peer.RecordLocations
	// isOutdated is set if a holder has a newer slot list than the inspection's view.
	isOutdated bool
	// mayOmitReplica is set if a holder that is not absent may have a replica which Replicas lacks.
	mayOmitReplica bool
}

// inspectReplicas asks the current and previous candidates. It installs the newest map that one of them has, for the next attempt.
func inspectReplicas(ctx context.Context, view peer.View, videos []*demotion) []inspection {
	view = view.TrackEpochs()
	ids := listIDs(videos)
	isSufficient := func(index int, acknowledged, _ clustermap.SlotSet) bool {
		return view.AreReplicasDurable(ids[index].GetGroup(), acknowledged)
	}
	inspections := make([]inspection, len(videos))
	for index, locations := range peer.InspectRecordsUntilSufficient(ctx, view, ids,
		peer.SelectByGroup(ids, view.GetCandidateSlots), isSufficient, false, replicate.GetBulkOptions()) {
		inspections[index].RecordLocations = locations
	}
	getPreviousSlots := func(index int) clustermap.SlotSet {
		if !videos[index].hasReleased {
			return 0
		}
		return view.GetCandidateSlots(ids[index].GetGroup()) &^ videos[index].absentPrevious
	}
	for target, holding := range inspectPreviousHolders(ctx, view, ids, getPreviousSlots, false, getPreviousHolderOptions()) {
		inspections[target.Index].mayOmitReplica = inspections[target.Index].mayOmitReplica || holding.HasReplica
	}
	newest, _ := view.FetchNewestView(ctx) // After a failure, hasRefusingCandidate still finds wire.StatusStale.
	for index, video := range videos {
		if group, result := video.id.GetGroup(), &inspections[index]; view.HasGroup(group) {
			result.isOutdated = !newest.IsUnchangedSince(group, view.Epoch)
			result.mayOmitReplica = result.mayOmitReplica || result.isOutdated || video.hasRefusingCandidate(view, result.Failures)
		}
	}
	return inspections
}

// hasRefusingCandidate reports whether a running candidate with a working disk has neither acknowledged the release nor
// answered the inspection.
func (video *demotion) hasRefusingCandidate(view peer.View, failures peer.Failures) bool {
	group := video.id.GetGroup()
	for slot := range (view.GetCandidateSlots(group) &^ video.unwritable).All() {
		switch failures[view.GetNode(group, slot)] {
		case wire.StatusStale:
			return true
		case wire.StatusNotReady, wire.StatusOverloaded, wire.StatusOutOfResources:
			if !video.released.Has(slot) {
				return true
			}
		}
	}
	return false
}
