package demotion

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// keepsPins reports whether the demotion of video is that of Demoter.Release.
func (coordinator *coordinator) keepsPins(video *demotion) bool {
	return coordinator.isForced && video.awaitRecord == nil
}

// excludePinnedVideos gives each pinned video of Demoter.Release ErrPinned. A vote may come from a candidate that has
// missed a demotion, so a read quorum decides. Before the upgrade is finalized there is none, and the vote decides.
func (coordinator *coordinator) excludePinnedVideos(ctx context.Context, videos []*demotion) {
	videos = filterVideos(videos, func(video *demotion) bool {
		return coordinator.keepsPins(video) && slices.ContainsFunc(video.votes, func(vote slotVote) bool { return vote.IsPinned })
	})
	if coordinator.Pins.CheckFinalized() != nil {
		for _, video := range videos {
			video.err = ErrPinned
		}
		return
	}
	for index, outcome := range coordinator.Pins.ReadPins(ctx, listIDs(videos)) {
		if outcome.Err != nil {
			videos[index].err = fmt.Errorf("the video may be pinned: %w", outcome.Err)
		} else if outcome.Record.HasActivePin(time.Now()) {
			videos[index].err = ErrPinned
		}
	}
}

// detectUnreportedPins gives ErrPinned to each video whose release a holder has refused for a pin that its vote omitted.
// Release 0.4.0 reports a pin only in its explanation, and refuses the release with wire.StatusLeaseExpired.
func (coordinator *coordinator) detectUnreportedPins(ctx context.Context, videos []*demotion) {
	if coordinator.Pins.CheckFinalized() == nil {
		return
	}
	for _, video := range filterVideos(videos, coordinator.keepsPins) {
		for _, node := range slices.Sorted(maps.Keys(video.failures)) {
			if video.failures[node] != wire.StatusLeaseExpired {
				continue
			}
			explanation, err := heattracker.FetchExplanation(ctx, coordinator.view, node, video.id)
			if err == nil && !explanation.Policy.PinnedUntil.IsZero() {
				video.err = ErrPinned
				break
			}
		}
	}
}
