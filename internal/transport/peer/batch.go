package peer

import (
	"context"
	"iter"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Target is one slot of one video of a batch.
type Target struct {
	Index int // Into the batch.
	Slot  int
}

// Batch describes an operation on many videos that needs one call per node, whatever their groups.
type Batch[Request, Response any, Result wire.Result[Result]] struct {
	Method wire.Method[Request, Response]
	IDs    []videoid.ID
	// GetSlots returns the slots whose current holders take part for IDs[index].
	GetSlots func(index int) clustermap.SlotSet
	// BuildRequest returns the request for one node. ids[i] is the video of targets[i].
	BuildRequest func(node clustermap.NodeIndex, ids []videoid.ID, targets []Target) *Request
	// GetResults returns the elements of a response, one per target.
	GetResults func(node clustermap.NodeIndex, response *Response) []Result
	// IsSufficient, if set, reports whether IDs[index] can proceed with the slots that have answered
	// StatusOK, and without the pending ones.
	IsSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool
	// ExtraGracePeriod lengthens the wait for the pending nodes after IsSufficient.
	ExtraGracePeriod time.Duration
}

// BuildIDList is the BuildRequest of a method that takes only IDs.
func BuildIDList(_ clustermap.NodeIndex, ids []videoid.ID, _ []Target) *wire.IDList {
	return &wire.IDList{IDs: ids}
}

// GetStatuses is the GetResults of a method that returns only statuses.
func GetStatuses(_ clustermap.NodeIndex, response *wire.StatusList) []wire.Status {
	return response.Statuses
}

// SelectByGroup returns a Batch.GetSlots that selects getSlots of the group of each of ids.
func SelectByGroup(ids []videoid.ID, getSlots func(group uint32) clustermap.SlotSet) func(int) clustermap.SlotSet {
	return func(index int) clustermap.SlotSet { return getSlots(ids[index].GetGroup()) }
}

// SelectEach returns the GetSlots that selects the same slots for every video.
func SelectEach(slots clustermap.SlotSet) func(int) clustermap.SlotSet {
	return func(int) clustermap.SlotSet { return slots }
}

// CollectAcknowledgements returns, for each of videoCount videos, the slots that answered StatusOK.
func CollectAcknowledgements(statuses iter.Seq2[Target, wire.Status], videoCount int) []clustermap.SlotSet {
	acknowledged := make([]clustermap.SlotSet, videoCount)
	for target, status := range statuses {
		if status == wire.StatusOK {
			acknowledged[target.Index] = acknowledged[target.Index].With(target.Slot)
		}
	}
	return acknowledged
}

// WriteFlags writes commit markers or tombstones, as method selects, to the videos' replica candidates.
func WriteFlags(ctx context.Context, view View, method wire.Method[wire.IDList, wire.StatusList],
	ids []videoid.ID, options Options,
) iter.Seq2[Target, wire.Status] {
	return Batch[wire.IDList, wire.StatusList, wire.Status]{
		Method: method, IDs: ids, GetSlots: SelectByGroup(ids, view.GetCandidateSlots), BuildRequest: BuildIDList, GetResults: GetStatuses,
	}.Scatter(ctx, view, options)
}

// RestoreReplicas asks the holders of slots to hold the videos of request.
func RestoreReplicas(ctx context.Context, view View, slots clustermap.SlotSet, request wire.RestoreRequest,
	options Options,
) iter.Seq2[Target, wire.Status] {
	return Batch[wire.RestoreRequest, wire.StatusList, wire.Status]{
		Method: wire.Restore, IDs: request.IDs, GetSlots: SelectEach(slots), GetResults: GetStatuses,
		BuildRequest: func(_ clustermap.NodeIndex, ids []videoid.ID, _ []Target) *wire.RestoreRequest {
			// Each holder gets every video, in the order of the request.
			return &wire.RestoreRequest{IDs: ids, Source: request.Source, IsPromotion: request.IsPromotion, DemotionVersions: request.DemotionVersions}
		},
	}.Scatter(ctx, view, options)
}
