package heattracker

import (
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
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

// MergeHeat applies the heat of another node, except that of the videos whose demotion that node has missed.
func (tracker *Tracker) MergeHeat(request *wire.DemandRequest) error {
	if len(request.DemotionVersions) != len(request.IDs) {
		return fmt.Errorf("merge heat: versionCount=%d videoCount=%d", len(request.DemotionVersions), len(request.IDs))
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	now := time.Now()
	var demotedVideos []policy.Video
	var ownHeat []byte
	for index, id := range request.IDs {
		if tracker.Pins.IsDemotedSince(id, request.DemotionVersions[index]) {
			video := tracker.describeVideo(id)
			demotedVideos = append(demotedVideos, video)
			ownHeat = tracker.engine.AppendHeat(ownHeat, video, now)
		}
	}
	tracker.isChanged = tracker.isChanged || len(request.Heat) > 0
	err := tracker.engine.MergeHeat(request.Heat, now)
	for _, video := range demotedVideos {
		tracker.engine.Reset(video)
	}
	return errors.Join(err, tracker.engine.MergeHeat(ownHeat, now))
}
