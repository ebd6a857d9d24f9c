package demotion

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// keepsPins reports whether the demotion of video is that of Demoter.Release.
func (coordinator *coordinator) keepsPins(video *demotion) bool {
	return coordinator.isForced && video.awaitRecord == nil
}

// excludePinnedVideos gives each pinned video of Demoter.Release ErrPinned. A vote may come from a candidate that has
// missed a demotion, so a read quorum decides.
func (coordinator *coordinator) excludePinnedVideos(ctx context.Context, videos []*demotion) {
	videos = filterVideos(videos, func(video *demotion) bool {
		return coordinator.keepsPins(video) && slices.ContainsFunc(video.votes, func(vote slotVote) bool { return vote.IsPinned })
	})
	for index, outcome := range coordinator.Pins.ReadPins(ctx, listIDs(videos)) {
		if outcome.Err != nil {
			videos[index].err = fmt.Errorf("the video may be pinned: %w", outcome.Err)
		} else if outcome.Record.HasActivePin(time.Now()) {
			videos[index].err = ErrPinned
		}
	}
}
