package demotion

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// encodeStripes has one candidate of each region write its region's fragments. If that encoder stalls
// or fails, the region's next candidate repeats its work.
func (coordinator *coordinator) encodeStripes(ctx context.Context, videos []*demotion) {
	view := coordinator.view
	coordinator.runEncoders(ctx, videos, hasOnePendingAtMost)
	coordinator.runEncoders(ctx, coordinator.listUnencoded(videos), nil)
	for _, video := range coordinator.listUnencoded(videos) {
		coordinator.failVideo(video, view.GetAllSlots(), wire.ErrStripeNotDurable)
	}
}

// listUnencoded returns the videos that have neither a commit marker nor a durable stripe.
func (coordinator *coordinator) listUnencoded(videos []*demotion) []*demotion {
	return filterVideos(videos, func(video *demotion) bool {
		return !video.isCommitted && !coordinator.view.IsStripeDurable(video.id.GetGroup(), video.encoding.Stored)
	})
}

func (coordinator *coordinator) runEncoders(ctx context.Context, videos []*demotion, isSufficient func(int, clustermap.SlotSet, clustermap.SlotSet) bool) {
	view := coordinator.view
	batch := peer.Batch[wire.IDList, wire.EncodeResponse, wire.Encoding]{
		Method: wire.Encode, IDs: listIDs(videos), BuildRequest: peer.BuildIDList, IsSufficient: isSufficient,
		ExtraGracePeriod: peer.LagTimeout, // An encoder may itself wait that long for a fragment holder.
		GetSlots: func(index int) clustermap.SlotSet {
			group := videos[index].id.GetGroup()
			usable := view.GetResponsiveSlots(group, view.GetCandidateSlots()&^videos[index].excludedEncoders)
			return chooseEncoders(view.Map, usable, view.GetLaggingSlots(group, usable))
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.EncodeResponse) []wire.Encoding { return response.Encodings },
	}
	for target, encoding := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		coordinator.mergeEncoding(videos[target.Index], target.Slot, encoding)
	}
}

// chooseEncoders returns the first usable slot of each region, and a lagging one only if it has no other.
func chooseEncoders(clusterMap *clustermap.Map, usable, lagging clustermap.SlotSet) (encoders clustermap.SlotSet) {
	for region := range clustermap.RegionCount {
		slots := usable & clusterMap.GetRegionSlots(region)
		if slots&^lagging != 0 {
			slots &^= lagging
		}
		encoders |= slots & -slots
	}
	return encoders
}

func (coordinator *coordinator) mergeEncoding(video *demotion, slot int, encoding wire.Encoding) {
	view, total := coordinator.view, &video.encoding
	switch {
	case encoding.Status == wire.StatusCommitted:
		video.isCommitted = true
	case encoding.Status != wire.StatusOK:
		coordinator.recordStatus(video, slot, encoding.Status)
		video.excludedEncoders = video.excludedEncoders.With(slot)
	case total.Status == wire.StatusOK && total.Fingerprint != encoding.Fingerprint:
		video.err = fmt.Errorf("%w: slot=%d fingerprint=%016x otherFingerprint=%016x", ErrEncodingsDiffer, slot, encoding.Fingerprint, total.Fingerprint)
		coordinator.Logger.Error("the regions' encodings differ", "video", video.id.GetLabel())
	default:
		*total = wire.Encoding{Status: wire.StatusOK, Fingerprint: encoding.Fingerprint, Stored: total.Stored | encoding.Stored}
		video.excludedEncoders |= view.GetRegionSlots(slot / view.Width)
		for _, failure := range encoding.Failures {
			if _, isHolder := view.FindSlot(video.id.GetGroup(), failure.Node); isHolder {
				video.failures.SetStatus(failure.Node, failure.Status)
			}
		}
	}
}
