package heattracker

import (
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// IsInDemand reports whether a pin or the heat of a video justifies replicas in this region.
func (tracker *Tracker) IsInDemand(id videoid.ID) bool {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.engine.IsInDemand(tracker.describeVideo(id), time.Now())
}

// EncodeHeat returns the heat of ids, for MergeHeat on another node.
func (tracker *Tracker) EncodeHeat(ids []videoid.ID) (data []byte) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, id := range ids {
		data = tracker.engine.AppendHeat(data, tracker.describeVideo(id), time.Now())
	}
	return data
}

// MergeHeat applies the heat of another node.
func (tracker *Tracker) MergeHeat(data []byte) error {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.isChanged = tracker.isChanged || len(data) > 0
	return tracker.engine.MergeHeat(data, time.Now())
}
