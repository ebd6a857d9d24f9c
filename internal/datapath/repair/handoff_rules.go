package repair

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// noSlot is the slot of a node that has none in a group.
const noSlot = -1

// misplacedRecords are the records that do not belong in a node's slot.
type misplacedRecords struct {
	fragments               []blobstore.Key
	markerIDs, tombstoneIDs []videoid.ID
	hasReplica              bool
}

// findMisplacedRecords sorts out the entries of the holder of ownSlot, which may be noSlot.
func findMisplacedRecords(clusterMap *clustermap.Map, group uint32, ownSlot int, entries []blobstore.Entry) (misplaced misplacedRecords) {
	isCandidate := ownSlot != noSlot && clusterMap.GetCandidateSlots(group).Has(ownSlot)
	for _, entry := range entries {
		for fragment := range clustermap.SlotSet(entry.Fragments).All() {
			if fragment != ownSlot {
				misplaced.fragments = append(misplaced.fragments, localstore.GetFragmentKey(entry.ID, fragment))
			}
		}
		switch {
		case entry.IsDeleted && ownSlot == noSlot:
			misplaced.tombstoneIDs = append(misplaced.tombstoneIDs, entry.ID)
		case entry.HasReplica && !isCandidate:
			// The commit marker stays with the replica, because localstore.Store.ReleaseReplicas requires it.
			misplaced.hasReplica = true
		case entry.IsCommitted && !isCandidate:
			misplaced.markerIDs = append(misplaced.markerIDs, entry.ID)
		}
	}
	return misplaced
}

// getRequiredSlots returns the slots whose holders must have a hot video before node drops its replica, so that the
// drop makes the video no less durable. If node is leaving a candidate's slot, its replica goes to that slot's new
// holder, which is in the same region. Any other replica may stand in for any primary.
func getRequiredSlots(clusterMap *clustermap.Map, group uint32, node clustermap.NodeIndex) clustermap.SlotSet {
	for slot := range clusterMap.GetCandidateSlots(group).All() {
		if clusterMap.Groups[group].Slots[slot].Previous == node {
			return clustermap.SlotSet(0).With(slot)
		}
	}
	return clusterMap.GetPrimarySlots(group)
}

// canDropReplica reports whether a node that is not a primary may drop its replica of a hot video.
// stored are the candidates that have acknowledged theirs, and must be durable. Unless every primary has one, stored must
// include required, the result of getRequiredSlots. So a third candidate in stored keeps its replica until every
// primary has one, or its slot's new holder has.
func canDropReplica(clusterMap *clustermap.Map, group uint32, stored, required clustermap.SlotSet) bool {
	primaries := clusterMap.GetPrimarySlots(group)
	if primaries&^stored == 0 {
		required = primaries
	}
	return clusterMap.AreReplicasDurable(group, stored) && required&^stored == 0
}

// canDropFragment reports whether a node may drop a misplaced fragment. target is what the holder of
// the fragment's slot reported before the transfer, and isAcknowledged whether it then stored it.
//
// The target must have the fragment. If it also has a misplaced fragment of the same video, that may
// be the only copy, and this drop would leave two fragments on the target's machine alone. So the drop
// waits for the target's own handoff, unless hasOwnFragment: then this node's machine has two fragments
// too, and the drop only moves that risk. The exception also ends a cycle of nodes that each have the
// next one's fragment, because each receives its own fragment before any of them drops.
func canDropFragment(target peer.RecordLocations, isAcknowledged, hasOwnFragment bool) bool {
	isOnTarget := isAcknowledged || target.Fragments != 0
	return isOnTarget && (target.MisplacedFragments == 0 || hasOwnFragment)
}
