package localstore

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A holder sends the bytes of a hidden video too, because repair, demotion and moves need them, and would take a refusal
// for a tombstone. It only marks them as stale, so that a gateway looks the video up.

// getFreshness must precede the read of a shard or a head that it describes.
func (local *Store) getFreshness(id videoid.ID) wire.Freshness {
	if local.AreRecordsCurrent == nil || !local.AreRecordsCurrent(id.GetGroup()) {
		return wire.FreshnessStale
	}
	return local.assessVisibility(id)
}

// MayBeHidden reports whether a gateway needs a lookup before it serves this node's replica of the video.
func (local *Store) MayBeHidden(id videoid.ID) bool {
	needsCandidate := local.Network.GetView().AllowsFormat(clustermap.FormatVersion4)
	freshness := local.assessVisibility(id)
	return freshness == wire.FreshnessStale || needsCandidate && freshness != wire.FreshnessVisible
}

// assessVisibility returns wire.FreshnessCurrent if this node does not know whether the video is hidden.
func (local *Store) assessVisibility(id videoid.ID) wire.Freshness {
	view := local.Network.GetView()
	hasRecords := local.Groups.hasVisibilityRecords(view, id.GetGroup()) // The round that makes it true adds records, so it is read first.
	switch {
	case local.getVisibility(id).IsHidden(): // Guards: HiddenResponseIsStale, HolderAnswersNoDeletion.
		return wire.FreshnessStale
	case view.AllowsFormat(clustermap.FormatVersion4) && hasRecords:
		return wire.FreshnessVisible
	}
	return wire.FreshnessCurrent
}

func (local *Store) getVisibility(id videoid.ID) visibility.Record {
	if local.GetVisibility == nil {
		return visibility.Record{}
	}
	return local.GetVisibility(id)
}
