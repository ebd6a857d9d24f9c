package demotion

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// encodeStripes has one candidate of each region write its region's fragments. If the stripe is not durable then,
// a second pass asks for the fragments that are missing: from the region's next candidate if its encoder stalled or
// failed, and from the same encoder if it skipped a holder, for which it now waits.
func (coordinator *coordinator) encodeStripes(ctx context.Context, videos []*demotion) {
	view := coordinator.view
	coordinator.runEncoders(ctx, videos, hasOnePendingAtMost, func(target peer.Target) clustermap.SlotSet {
		group := videos[target.Index].id.GetGroup()
		others := view.GetResponsiveSlots(group, view.GetAllSlots(group)&^view.GetRegionSlots(group, view.GetSlotRegion(group, target.Slot)))
		return others &^ view.GetStalledSlots(group, others)
	})
	videos = coordinator.listUnencoded(videos)
	coordinator.runEncoders(ctx, videos,
		func(index int, _, _ clustermap.SlotSet) bool { return coordinator.isEncoded(videos[index]) },
		func(target peer.Target) clustermap.SlotSet { return videos[target.Index].encoding.Stored })
	for _, video := range coordinator.listUnencoded(videos) {
		coordinator.failVideo(video, view.GetAllSlots(video.id.GetGroup()), wire.ErrStripeNotDurable)
	}
}

// isEncoded reports whether the video has a commit marker or a durable stripe.
func (coordinator *coordinator) isEncoded(video *demotion) bool {
	return video.isCommitted || coordinator.view.IsStripeDurable(video.id.GetGroup(), video.encoding.Stored)
}

func (coordinator *coordinator) listUnencoded(videos []*demotion) []*demotion {
	return filterVideos(videos, func(video *demotion) bool { return !coordinator.isEncoded(video) })
}

// runEncoders calls one encoder per region. getAssumed returns its wire.EncodeRequest.Assumed.
func (coordinator *coordinator) runEncoders(ctx context.Context, videos []*demotion,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool, getAssumed func(peer.Target) clustermap.SlotSet,
) {
	view := coordinator.view
	batch := peer.Batch[wire.EncodeRequest, wire.EncodeResponse, wire.Encoding]{
		Method: wire.Encode, IDs: listIDs(videos), IsSufficient: isSufficient,
		ExtraGracePeriod: peer.LagTimeout, // An encoder may itself wait that long for a fragment holder.
		GetSlots: func(index int) clustermap.SlotSet {
			group := videos[index].id.GetGroup()
			usable := view.GetResponsiveSlots(group, view.GetCandidateSlots(group)&^videos[index].excludedEncoders)
			return chooseEncoders(view.Map, group, usable, view.GetStalledSlots(group, usable))
		},
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.EncodeRequest {
			request := &wire.EncodeRequest{IDs: ids, Assumed: make([]clustermap.SlotSet, len(targets))}
			for position, target := range targets {
				request.Assumed[position] = getAssumed(target)
			}
			return request
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.EncodeResponse) []wire.Encoding { return response.Encodings },
	}
	for target, encoding := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		coordinator.mergeEncoding(videos[target.Index], target.Slot, encoding)
	}
}

// chooseEncoders returns the first usable slot of each region, and a stalled one only if it has no other.
func chooseEncoders(clusterMap *clustermap.Map, group uint32, usable, stalled clustermap.SlotSet) (encoders clustermap.SlotSet) {
	for region := range clustermap.RegionCount {
		slots := usable & clusterMap.GetRegionSlots(group, region)
		slots = cmp.Or(slots&^stalled, slots)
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
		video.err = fmt.Errorf("%w: slot=%d fingerprint=%016x otherFingerprint=%016x",
			ErrEncodingsDiffer, slot, encoding.Fingerprint, total.Fingerprint)
		coordinator.Logger.Error("the regions' encodings differ", "video", video.id.GetLabel())
	default:
		*total = wire.Encoding{Status: wire.StatusOK, Fingerprint: encoding.Fingerprint, Stored: total.Stored | encoding.Stored}
		if !slices.ContainsFunc(encoding.Failures, func(failure wire.NodeStatus) bool { return failure.Status == wire.StatusStalled }) {
			group := video.id.GetGroup()
			video.excludedEncoders |= view.GetRegionSlots(group, view.GetSlotRegion(group, slot))
		}
		for _, failure := range encoding.Failures {
			if _, isHolder := view.FindSlot(video.id.GetGroup(), failure.Node); isHolder {
				video.failures.SetStatus(failure.Node, failure.Status)
			}
		}
	}
}
