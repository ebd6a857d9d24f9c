package localstore

import (
	"maps"
	"slices"
)

// legacyGroups has the fields of storedGroups that only migrate reads. They exist because releases up to 0.3.0 did
// not record whether a repair or a move had finished.
type legacyGroups struct {
	// TracksLosses is set by every save since release 0.4.0. Without it, LossGroups and LacksVideos are absent too.
	TracksLosses bool `json:"tracks_losses,omitempty"`
	// IsOriginal means, without TracksLosses, that the disks have lost nothing since the node joined the cluster.
	IsOriginal bool `json:"is_original,omitempty"`
	// UnverifiedGroups lists the groups in which release 0.4.0 has not ruled out an unfinished repair.
	UnverifiedGroups []uint32 `json:"unverified_groups,omitempty"`
}

// migrate records every repair that may be unfinished as a loss, so that its slot counts only after a comparison.
func (stored *storedGroups) migrate() {
	legacy := stored.legacyGroups
	stored.legacyGroups = legacyGroups{}
	if !legacy.TracksLosses && !legacy.IsOriginal {
		legacy.UnverifiedGroups = slices.AppendSeq(slices.Clone(stored.SyncedFormerGroups), maps.Keys(stored.Slots))
	}
	isUnverified := map[uint32]bool{}
	for _, group := range legacy.UnverifiedGroups {
		isUnverified[group] = true
		stored.LossGroups = setMembership(stored.LossGroups, group, true)
	}
	for group, state := range stored.Slots {
		if isUnverified[group] || !legacy.TracksLosses && state.MoveVersion != 0 {
			state.LacksVideos = true
			stored.Slots[group] = state
		}
	}
}
