package upload

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// A target has minWriteTimeout for a step, and writeTimePerChunk for each earlier chunk, which it may have to
	// fsync. The time on a link does not count. minWriteTimeout exceeds the 3 s after which a disk is stalled, and
	// leaves a refusal within 5 s.
	minWriteTimeout   = 4 * time.Second
	writeTimePerChunk = 500 * time.Millisecond
	maxWriteTimeout   = 20 * time.Second
	// forwardingMargin lets a forwarder report the timeouts of its region before its own call has one.
	forwardingMargin = 500 * time.Millisecond
	// pollInterval is how often a waiting upload looks at its targets' health and at the map.
	pollInterval = 100 * time.Millisecond
	// A video above maxInteractiveBytes uses the bulk connection, so that no renewal, seal or read waits behind it.
	maxInteractiveBytes = 16 << 10
)

// outcome is the result of one step on one slot.
type outcome struct {
	slot   int
	status wire.Status
}

// step is one request on its way from the gateway to several slots of a group.
type step struct {
	destination
	request wire.WriteReplicaRequest
	calls   *callSet
	// acceptsMarker is set if the ID is new. The stripe of an imported video may have been lost since its commit.
	acceptsMarker bool
	// handleOutcome runs exactly once each time that the step is sent to a slot. It must not block.
	handleOutcome func(outcome)
}

func (step *step) copyWithView(view peer.View) *step {
	copied := *step
	copied.view = view
	return &copied
}

// planRoutes returns the routes to slots, with one copy per remote region.
func (step *step) planRoutes(slots clustermap.SlotSet) []route {
	view := step.view
	preferred := view.GetResponsiveSlots(step.group, slots) &^ view.GetStalledSlots(step.group, slots)
	for region := range clustermap.RegionCount {
		regional := preferred & view.GetRegionSlots(step.group, region)
		if slow := view.GetSlowSlots(step.group, regional); slow != regional {
			preferred &^= slow
		}
	}
	return planRoutes(view.Map, step.group, view.Region, slots, preferred, step.request.ChunkIndex)
}

func (step *step) sendOnRoutes(routes []route) {
	for _, planned := range routes {
		if planned.forwarded == 0 {
			step.sendToSlot(planned.slot)
		} else {
			step.sendThroughForwarder(planned)
		}
	}
}

// sendReplacement sends a whole video to slot, with the longest timeout because the upload needs it. The holder fetches
// a staged video from one of sources.
func (step *step) sendReplacement(slot int, sources []clustermap.NodeIndex) {
	if step.request.Step == wire.WriteStepWhole {
		options := getWriteOptions(&step.request)
		options.Timeout = maxWriteTimeout
		step.sendWithOptions(slot, options)
		return
	}
	source := chooseSource(step.view.Map, sources, step.getNode(slot))
	request := &wire.RestoreRequest{IDs: []videoid.ID{step.request.ID}, Source: source, EndsWithCall: true}
	slots := clustermap.SlotSet(0).With(slot)
	startCall(step, slot, slots, wire.Restore, request, replicate.GetBulkOptions(), func(response *wire.StatusList, err error) {
		status := wire.StatusFailed
		if err != nil {
			status = peer.GetCallStatus(err)
		} else if len(response.Statuses) == 1 {
			status = response.Statuses[0]
		}
		step.reportOutcome(slot, status)
	})
}

// confirmMarker follows the answer that a demotion has overtaken the upload. A commit marker counts like the replica that
// it supersedes, because it follows a durable stripe. Unlike that answer, an inspection checks the group's version.
func (step *step) confirmMarker(slot int) {
	request, options := &wire.InspectRequest{IDs: []videoid.ID{step.request.ID}}, peer.Options{Timeout: minWriteTimeout}
	startCall(step, slot, clustermap.SlotSet(0).With(slot), wire.Inspect, request, options, func(response *wire.InspectResponse, err error) {
		status := wire.StatusCommitted
		if err == nil && len(response.Holdings) == 1 && response.Holdings[0].Status == wire.StatusOK && response.Holdings[0].IsCommitted {
			status = wire.StatusOK
		}
		step.handleOutcome(outcome{slot, status})
	})
}

// startCall calls the holder of slot on behalf of slots. done gets context.Canceled once all of those are canceled.
func startCall[Request, Response any](step *step, slot int, slots clustermap.SlotSet,
	method wire.Method[Request, Response], request *Request, options peer.Options, done func(*Response, error),
) {
	if !step.calls.trackCall(slots, func(onEnd func()) context.CancelFunc {
		return peer.Start(step.view, step.getNode(slot), method, request, options, func(response *Response, err error) {
			onEnd()
			done(response, err)
		})
	}) {
		done(nil, context.Canceled)
	}
}

func (step *step) sendToSlot(slot int) { step.sendWithOptions(slot, getWriteOptions(&step.request)) }

func (step *step) sendWithOptions(slot int, options peer.Options) {
	startCall(step, slot, clustermap.SlotSet(0).With(slot), wire.WriteReplica, &step.request, options, func(response *wire.WriteResponse, err error) {
		step.reportOutcome(slot, getWriteStatus(step.getNode(slot), response, err))
	})
}

func (step *step) sendThroughForwarder(planned route) {
	request := step.request
	for slot := range planned.forwarded.All() {
		request.Forward = append(request.Forward, step.getNode(slot))
	}
	options := getWriteOptions(&request)
	options.Timeout += forwardingMargin
	slots := planned.forwarded.With(planned.slot)
	startCall(step, planned.slot, slots, wire.WriteReplica, &request, options, step.newReplyHandler(planned.slot, slots))
}

// newReplyHandler returns the callback of a call in which a forwarder reports on slots. Until it has run, it has a
// reference to the payload, which it sends directly to each slot that the forwarder failed to reach.
func (step *step) newReplyHandler(forwarderSlot int, slots clustermap.SlotSet) func(*wire.WriteResponse, error) {
	owner := step.request.Owner.Retain()
	return func(response *wire.WriteResponse, err error) {
		defer owner.Release()
		for slot := range slots.All() {
			switch status := getWriteStatus(step.getNode(slot), response, err); {
			case err == nil && slices.Contains(response.Pending, step.getNode(slot)):
				step.requestOutcome(forwarderSlot, slot)
			case slot != forwarderSlot && (err != nil || status == wire.StatusUnreachable || status == wire.StatusFailed):
				step.sendToSlot(slot)
			default:
				step.reportOutcome(slot, status)
			}
		}
	}
}

// requestOutcome asks a forwarder for the outcome on a slot that it has reported as pending.
func (step *step) requestOutcome(forwarderSlot, slot int) {
	request := &wire.AwaitWriteRequest{UploadKey: step.request.UploadKey, ChunkIndex: step.request.ChunkIndex, Node: step.getNode(slot)}
	options := peer.Options{Timeout: getWriteOptions(&step.request).Timeout + forwardingMargin}
	slots := clustermap.SlotSet(0).With(slot)
	startCall(step, forwarderSlot, slots, wire.AwaitWrite, request, options, step.newReplyHandler(forwarderSlot, slots))
}

func (step *step) reportOutcome(slot int, status wire.Status) {
	if status == wire.StatusCommitted && step.acceptsMarker {
		step.confirmMarker(slot)
		return
	}
	// A success does not end a stall: it may have taken seconds, or have reached only the page cache.
	if status != wire.StatusOK {
		step.view.RecordStatus(step.getNode(slot), status)
	}
	step.handleOutcome(outcome{slot, status})
}

// startWrite performs a step on one node. It does not give up on a node that is only unresponsive,
// which any node behind a busy link or processor is at times.
func startWrite(
	view peer.View, node clustermap.NodeIndex, request *wire.WriteReplicaRequest, options peer.Options, done func(wire.Status),
) {
	peer.Start(view, node, wire.WriteReplica, request, options, func(response *wire.WriteResponse, err error) {
		done(getWriteStatus(node, response, err))
	})
}

func getWriteStatus(node clustermap.NodeIndex, response *wire.WriteResponse, err error) wire.Status {
	if err != nil {
		return peer.GetCallStatus(err)
	}
	return response.GetStatus(node)
}

func getWriteOptions(request *wire.WriteReplicaRequest) (options peer.Options) {
	earlierCount := request.ID.GetChunkCount() - 1
	if request.Step == wire.WriteStepAppend {
		options.Class, earlierCount = rpc.ClassBulk, request.ChunkIndex
	} else if len(request.Data) > maxInteractiveBytes {
		options.Class = rpc.ClassBulk
	}
	options.Timeout = min(minWriteTimeout+time.Duration(max(earlierCount, 0))*writeTimePerChunk, maxWriteTimeout)
	return options
}
