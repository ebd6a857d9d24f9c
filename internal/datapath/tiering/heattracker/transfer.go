package heattracker

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// IsInDemand reports whether a pin or the heat of a video justifies replicas in this region.
func (tracker *Tracker) IsInDemand(id videoid.ID) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.IsInDemand(describeVideo(id), time.Now())
}

// EncodeDemand returns the pins and the heat of ids, for MergeDemand on another node.
func (tracker *Tracker) EncodeDemand(ids []videoid.ID) *wire.DemandRequest {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	var records []policy.PinRecord
	var heat []byte
	for _, id := range ids {
		if record, exists := tracker.pins[id.GetHash()]; exists {
			records = append(records, record)
		}
		heat = tracker.engine.AppendHeat(heat, describeVideo(id), time.Now())
	}
	return &wire.DemandRequest{Pins: policy.EncodePinRecords(records), Heat: heat}
}

// MergeDemand applies the pins and the heat of another node. SavePins must follow if there are pins.
func (tracker *Tracker) MergeDemand(request *wire.DemandRequest) error {
	records, err := policy.DecodePinRecords(request.Pins)
	if err != nil {
		return err
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	tracker.mergePeerPinsLocked(records, now)
	tracker.isChanged = tracker.isChanged || len(request.Heat) > 0
	return tracker.engine.MergeHeat(request.Heat, now)
}
