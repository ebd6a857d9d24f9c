package demotion

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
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
	coordinator.runEncoders(ctx, videos, view.AllowsFormat(clustermap.FormatVersion4), hasOnePendingAtMost, func(target peer.Target) clustermap.SlotSet {
		group := videos[target.Index].id.GetGroup()
		others := view.GetResponsiveSlots(group, view.GetAllSlots(group)&^view.GetRegionSlots(group, view.GetSlotRegion(group, target.Slot)))
		return others &^ view.GetStalledSlots(group, others)
	})
	coordinator.replaceEmptyEncoders(ctx, filterVideos(videos, func(video *demotion) bool { return video.emptyEncoder != 0 && !video.isCommitted }))
	videos = coordinator.listUnencoded(videos)
	coordinator.runEncoders(ctx, videos, false,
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
func (coordinator *coordinator) runEncoders(ctx context.Context, videos []*demotion, requiresReplica bool,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool, getAssumed func(peer.Target) clustermap.SlotSet,
) {
	view := coordinator.view
	batch := peer.Batch[wire.EncodeRequest, wire.EncodeResponse, wire.Encoding]{
		Method: wire.Encode, IDs: listIDs(videos), IsSufficient: isSufficient,
		ExtraGracePeriod: peer.LagTimeout, // An encoder may itself wait that long for a fragment holder.
		GetSlots: func(index int) clustermap.SlotSet {
			group := videos[index].id.GetGroup()
			usable := view.GetResponsiveSlots(group, view.GetCandidateSlots(group)&^videos[index].excludedEncoders)
			return chooseEncoders(view.Map, group, usable, view.GetStalledSlots(group, usable), view.GetSlowSlots(group, usable))
		},
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.EncodeRequest {
			request := &wire.EncodeRequest{IDs: ids, Assumed: make([]clustermap.SlotSet, len(targets)), RequiresReplica: requiresReplica}
			for position, target := range targets {
				request.Assumed[position] = getAssumed(target)
			}
			return request
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.EncodeResponse) []wire.Encoding { return response.Encodings },
	}
	for target, encoding := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		if video := videos[target.Index]; encoding.LacksReplica {
			video.emptyEncoder = clustermap.SlotSet(0).With(target.Slot)
		} else {
			coordinator.mergeEncoding(video, target.Slot, encoding)
		}
	}
}

// replaceEmptyEncoders has a holder of a replica encode for each region whose encoder has none, as after that region's
// outage. Only the fragments then cross between regions, instead of the whole video.
func (coordinator *coordinator) replaceEmptyEncoders(ctx context.Context, videos []*demotion) {
	view, ids := coordinator.view, listIDs(videos)
	getRegion := func(index int) int {
		return view.GetSlotRegion(ids[index].GetGroup(), bits.TrailingZeros64(uint64(videos[index].emptyEncoder)))
	}
	getCandidates := func(index int) clustermap.SlotSet {
		group := ids[index].GetGroup()
		usable := view.GetResponsiveSlots(group, view.GetCandidateSlots(group))
		return usable &^ view.GetStalledSlots(group, usable)
	}
	locations := peer.InspectRecordsUntilSufficient(ctx, view, ids, getCandidates, hasOnePendingAtMost, false, replicate.GetBulkOptions())
	batch := peer.Batch[wire.EncodeRequest, wire.EncodeResponse, wire.Encoding]{
		Method: wire.Encode, IDs: ids,
		IsSufficient: func(index int, _, _ clustermap.SlotSet) bool { return coordinator.isEncoded(videos[index]) },
		GetSlots: func(index int) clustermap.SlotSet {
			return chooseSubstituteEncoder(view.Map, ids[index], locations[index].Replicas, getRegion(index))
		},
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *wire.EncodeRequest {
			request := &wire.EncodeRequest{IDs: ids, RequiresReplica: true}
			for _, target := range targets {
				request.Assumed = append(request.Assumed, videos[target.Index].encoding.Stored)
				request.Regions = append(request.Regions, getRegion(target.Index))
			}
			return request
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.EncodeResponse) []wire.Encoding { return response.Encodings },
	}
	for target, encoding := range batch.Scatter(ctx, view, replicate.GetBulkOptions()) {
		if video := videos[target.Index]; !encoding.LacksReplica {
			// The second pass may still ask any encoder, because a link from the substitute may be cut.
			excluded := video.excludedEncoders
			coordinator.mergeEncoding(video, target.Slot, encoding)
			video.excludedEncoders = excluded
		}
	}
}

// chooseSubstituteEncoder returns one of replicas, or none: in region if possible, and otherwise one that the ID selects,
// so that both links into region carry fragments.
func chooseSubstituteEncoder(clusterMap *clustermap.Map, id videoid.ID, replicas clustermap.SlotSet, region int) clustermap.SlotSet {
	slots := slices.Collect(cmp.Or(replicas&clusterMap.GetRegionSlots(id.GetGroup(), region), replicas).All())
	if len(slots) == 0 {
		return 0
	}
	return clustermap.SlotSet(0).With(slots[id.GetHash()%uint64(len(slots))])
}

// chooseEncoders returns the first usable slot of each region, and a stalled one only if it has no other. It skips a slow
// one only for a primary, because the third candidate would have to fetch the replica from a slow node.
func chooseEncoders(clusterMap *clustermap.Map, group uint32, usable, stalled, slow clustermap.SlotSet) (encoders clustermap.SlotSet) {
	for region := range clustermap.RegionCount {
		slots := usable & clusterMap.GetRegionSlots(group, region)
		slots = cmp.Or(slots&clusterMap.GetPrimarySlots(group)&^stalled&^slow, slots&^stalled, slots)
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
