package peer

import (
	"context"
	"iter"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// RecordLocations is what the current holders of one video's slots reported, all under one slot list.
type RecordLocations struct {
	Answered           clustermap.SlotSet
	Replicas           clustermap.SlotSet
	CommitMarkers      clustermap.SlotSet
	Fragments          clustermap.SlotSet // Slots that hold their own fragment.
	MisplacedFragments clustermap.SlotSet // Slots whose holders still have the fragment of another slot.
	IsDeleted          bool
	Failures           Failures // The holders that gave no usable answer.
}

// NewInspection returns the batch of InspectRecords, for a caller that needs each answer as it arrives.
func NewInspection(
	ids []videoid.ID, getSlots func(index int) clustermap.SlotSet, verifyFragments bool,
) Batch[wire.InspectRequest, wire.InspectResponse, wire.Holding] {
	return Batch[wire.InspectRequest, wire.InspectResponse, wire.Holding]{
		Method: wire.Inspect, IDs: ids, GetSlots: getSlots,
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []Target) *wire.InspectRequest {
			return &wire.InspectRequest{IDs: ids, VerifyFragments: verifyFragments}
		},
		GetResults: func(_ clustermap.NodeIndex, response *wire.InspectResponse) []wire.Holding { return response.Holdings },
	}
}

// InspectRecords asks the holders of the selected slots what they have on disk, and returns one RecordLocations per video.
func InspectRecords(ctx context.Context, view View, ids []videoid.ID, getSlots func(index int) clustermap.SlotSet,
	verifyFragments bool, options Options,
) []RecordLocations {
	return InspectRecordsUntilSufficient(ctx, view, ids, getSlots, nil, verifyFragments, options)
}

// InspectRecordsUntilSufficient is InspectRecords with Batch.IsSufficient.
func InspectRecordsUntilSufficient(ctx context.Context, view View, ids []videoid.ID, getSlots func(index int) clustermap.SlotSet,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool, verifyFragments bool, options Options,
) []RecordLocations {
	batch := NewInspection(ids, getSlots, verifyFragments)
	batch.IsSufficient = isSufficient
	return collectLocations(view, ids, batch.Scatter(ctx, view, options))
}

// LocateRecords is InspectRecords with wire.Holding.AcceptUncommitted.
func LocateRecords(ctx context.Context, view View, ids []videoid.ID, getSlots func(index int) clustermap.SlotSet, options Options) []RecordLocations {
	return collectLocations(view, ids, func(yield func(Target, wire.Holding) bool) {
		for target, holding := range NewInspection(ids, getSlots, false).Scatter(ctx, view, options) {
			if !yield(target, holding.AcceptUncommitted()) {
				return
			}
		}
	})
}

func collectLocations(view View, ids []videoid.ID, holdings iter.Seq2[Target, wire.Holding]) []RecordLocations {
	locationsByVideo := make([]RecordLocations, len(ids))
	for target, holding := range holdings {
		locations := &locationsByVideo[target.Index]
		locations.IsDeleted = locations.IsDeleted || holding.Status == wire.StatusDeleted
		if holding.Status != wire.StatusOK {
			locations.Failures.SetStatus(view.GetNode(ids[target.Index].GetGroup(), target.Slot), holding.Status)
			continue
		}
		locations.Answered = locations.Answered.With(target.Slot)
		if holding.HasReplica {
			locations.Replicas = locations.Replicas.With(target.Slot)
		}
		if holding.IsCommitted {
			locations.CommitMarkers = locations.CommitMarkers.With(target.Slot)
		}
		if holding.Fragments.Has(target.Slot) {
			locations.Fragments = locations.Fragments.With(target.Slot)
		}
		if holding.Fragments.Without(target.Slot) != 0 {
			locations.MisplacedFragments = locations.MisplacedFragments.With(target.Slot)
		}
	}
	return locationsByVideo
}

// InspectNodes yields what each of nodes has of one video. Unlike a Batch, it can ask the previous holder of a slot.
func InspectNodes(
	ctx context.Context, view View, nodes []clustermap.NodeIndex, id videoid.ID, verifyFragments bool, options Options,
) iter.Seq2[clustermap.NodeIndex, wire.Holding] {
	request := &wire.InspectRequest{IDs: []videoid.ID{id}, VerifyFragments: verifyFragments}
	return func(yield func(clustermap.NodeIndex, wire.Holding) bool) {
		for reply := range Broadcast(ctx, view, wire.Inspect, BuildRequests(nodes, request), options) {
			holding := wire.Holding{Status: wire.StatusFailed}
			if reply.Err != nil {
				holding.Status = GetCallStatus(reply.Err)
			} else if len(reply.Response.Holdings) == 1 {
				holding = reply.Response.Holdings[0]
			}
			if !yield(reply.Node, holding) {
				return
			}
		}
	}
}

// FetchSummaries asks each node for the summaries of its groups as of now, and yields the complete answers.
func FetchSummaries(ctx context.Context, view View, groupsByNode map[clustermap.NodeIndex][]uint32, now time.Time,
	options Options,
) iter.Seq2[clustermap.NodeIndex, []wire.Summary] {
	return func(yield func(clustermap.NodeIndex, []wire.Summary) bool) {
		for node, response := range FetchSummaryResponses(ctx, view, groupsByNode, now, options) {
			if !yield(node, response.Summaries) {
				return
			}
		}
	}
}

// FetchSummaryResponses is FetchSummaries with the whole responses.
func FetchSummaryResponses(ctx context.Context, view View, groupsByNode map[clustermap.NodeIndex][]uint32, now time.Time,
	options Options,
) iter.Seq2[clustermap.NodeIndex, *wire.SummarizeResponse] {
	requests := make(map[clustermap.NodeIndex]*wire.SummarizeRequest, len(groupsByNode))
	for node, groups := range groupsByNode {
		requests[node] = &wire.SummarizeRequest{Groups: groups, UnixMillis: now.UnixMilli()}
	}
	return func(yield func(clustermap.NodeIndex, *wire.SummarizeResponse) bool) {
		for reply := range Broadcast(ctx, view, wire.Summarize, requests, options) {
			if reply.Err == nil && len(reply.Response.Summaries) == len(groupsByNode[reply.Node]) && !yield(reply.Node, reply.Response) {
				return
			}
		}
	}
}
