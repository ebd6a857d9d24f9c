package peer

import (
	"context"
	"iter"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Census is what the current holders of one video's slots reported, all under one slot list.
type Census struct {
	Answered       clustermap.SlotSet
	Replicas       clustermap.SlotSet
	Marks          clustermap.SlotSet
	Fragments      clustermap.SlotSet // Slots that hold their own fragment.
	StrayFragments clustermap.SlotSet // Slots whose holders still have the fragment of another slot.
	IsDeleted      bool
	Failures       Failures // The holders that gave no usable answer.
}

// Survey asks the holders of the selected slots what they have on disk, and returns one Census per video.
func Survey(ctx context.Context, view View, ids []videoid.ID, getSlots func(index int) clustermap.SlotSet,
	verifyFragments bool, options Options,
) []Census {
	return SurveyUntilSufficient(ctx, view, ids, getSlots, nil, verifyFragments, options)
}

// SurveyUntilSufficient is Survey with Batch.IsSufficient.
func SurveyUntilSufficient(ctx context.Context, view View, ids []videoid.ID, getSlots func(index int) clustermap.SlotSet,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool, verifyFragments bool, options Options,
) []Census {
	batch := Batch[wire.InspectRequest, wire.InspectResponse, wire.Holding]{
		Method: wire.Inspect, IDs: ids, GetSlots: getSlots, IsSufficient: isSufficient,
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []Target) *wire.InspectRequest {
			return &wire.InspectRequest{IDs: ids, VerifyFragments: verifyFragments}
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.InspectResponse) []wire.Holding { return response.Holdings },
	}
	censuses := make([]Census, len(ids))
	for target, holding := range batch.Scatter(ctx, view, options) {
		census := &censuses[target.Index]
		census.IsDeleted = census.IsDeleted || holding.Status == wire.StatusDeleted
		if holding.Status != wire.StatusOK {
			census.Failures.SetStatus(view.GetNode(ids[target.Index].GetGroup(), target.Slot), holding.Status)
			continue
		}
		census.Answered = census.Answered.With(target.Slot)
		if holding.HasReplica {
			census.Replicas = census.Replicas.With(target.Slot)
		}
		if holding.IsCommitted {
			census.Marks = census.Marks.With(target.Slot)
		}
		if holding.Fragments.Has(target.Slot) {
			census.Fragments = census.Fragments.With(target.Slot)
		}
		if holding.Fragments.Without(target.Slot) != 0 {
			census.StrayFragments = census.StrayFragments.With(target.Slot)
		}
	}
	return censuses
}

// Summarize asks each node for the summaries of its groups as of now, and yields the complete answers.
func Summarize(ctx context.Context, view View, groupsByNode map[clustermap.NodeIndex][]uint32, now time.Time, options Options) iter.Seq2[clustermap.NodeIndex, []wire.Summary] {
	requests := make(map[clustermap.NodeIndex]*wire.SummarizeRequest, len(groupsByNode))
	for node, groups := range groupsByNode {
		requests[node] = &wire.SummarizeRequest{Groups: groups, UnixMillis: now.UnixMilli()}
	}
	return func(yield func(clustermap.NodeIndex, []wire.Summary) bool) {
		for reply := range Broadcast(ctx, view, wire.Summarize, requests, options) {
			if reply.Err == nil && len(reply.Response.Summaries) == len(groupsByNode[reply.Node]) && !yield(reply.Node, reply.Response.Summaries) {
				return
			}
		}
	}
}
