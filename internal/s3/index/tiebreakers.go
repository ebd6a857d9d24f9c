package index

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/journal"
)

// deriveTiebreakers returns a set of tiebreakers for each of markerIDs. An index of release 0.5.0 has uploaded none, and
// two copies of it have only their markers in common.
func (s *storage) deriveTiebreakers(ctx context.Context, markerIDs []string) (tiebreakerIDs [][]string, err error) {
	for _, markerID := range markerIDs {
		derivedIDs, err := s.deriveIDs(ctx, markerID)
		if err != nil {
			return nil, err
		}
		tiebreakerIDs = append(tiebreakerIDs, derivedIDs)
	}
	return tiebreakerIDs, nil
}

// hasVersion2End reports whether release 0.5.0, or an earlier one, wrote the newest segment.
func (p *rebuildPlan) hasVersion2End() bool {
	return p.ends.states[p.ends.branches[0].BatchID].NextMarkerID == ""
}

// isVersion2SpareMarker holds for the two markers that a batch of release 0.5.0 confirms after it has deleted the oldest.
// A takeover of a later release uploads its markers beside an owner marker, and those keep their roles.
func (p *rebuildPlan) isVersion2SpareMarker(marker journal.Header) bool {
	for _, other := range p.markers {
		if other.Kind == journal.KindOwnerMarker && other.Epoch == marker.Epoch {
			return false
		}
	}
	return p.hasVersion2End() && marker.Sequence > p.ends.branches[0].Sequence-markerCount
}

// hasOnlyVersion2Markers reports whether no takeover has followed a newest segment of version 2.
func (p *rebuildPlan) hasOnlyVersion2Markers() bool {
	for _, marker := range p.markers {
		if marker.Kind != journal.KindMarker || marker.Epoch > p.ends.branches[0].Epoch {
			return false
		}
	}
	return p.hasVersion2End()
}

// deriveVersion2Tiebreakers adds the sets that a migrated copy of the database has, without their deleted IDs. It omits
// the newest markers, because a batch that failed repeatedly has left any number of them.
func (p *rebuildPlan) deriveVersion2Tiebreakers(ctx context.Context) error {
	if !p.hasVersion2End() {
		return nil
	}
	markerIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(p.markers)), func(markerID string) bool {
		return p.markers[markerID].Sequence >= p.ends.branches[0].Sequence
	})
	derivedSets, err := p.deriveTiebreakers(ctx, markerIDs)
	if err != nil {
		return err
	}
	for _, derivedIDs := range derivedSets {
		var remainingIDs []string
		for idIndex, err := range checkVideos(ctx, derivedIDs, p.store.ConfirmNotDeleted) {
			if err == nil {
				remainingIDs = append(remainingIDs, derivedIDs[idIndex])
			} else if !errors.Is(err, client.ErrDeleted) {
				return err
			}
		}
		p.state.TiebreakerIDs = append(p.state.TiebreakerIDs, remainingIDs)
	}
	return nil
}
