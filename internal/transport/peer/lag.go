package peer

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// BeginLag records a stall.
func (view View) BeginLag(node clustermap.NodeIndex) { view.RecordStatus(node, wire.StatusStalled) }

// EndLag does nothing, because a stall expires.
func (view View) EndLag(clustermap.NodeIndex) {}

// GetLaggingSlots is GetStalledSlots.
func (view View) GetLaggingSlots(group uint32, slots clustermap.SlotSet) clustermap.SlotSet {
	return view.GetStalledSlots(group, slots)
}

// GetSlotsLaggingFor returns those of slots whose holders have been stalled for at least minDuration.
func (view View) GetSlotsLaggingFor(group uint32, slots clustermap.SlotSet, minDuration time.Duration) (lagging clustermap.SlotSet) {
	for slot := range view.GetStalledSlots(group, slots).All() {
		if view.GetStallDuration(view.GetNode(group, slot)) >= minDuration {
			lagging = lagging.With(slot)
		}
	}
	return lagging
}
