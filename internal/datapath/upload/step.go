package upload

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// stepTimeout ends a call that makes no progress. An upload waits that long only for a target
	// without which it cannot be durable, and that nothing else shows to be stalled.
	stepTimeout = 20 * time.Second
	// wholeVideoTimeout bounds the upload of a single short write, so that its refusal comes within 5 s.
	wholeVideoTimeout = 4 * time.Second
	// pollInterval is how often a waiting upload looks at its targets' health and at the map.
	pollInterval = 100 * time.Millisecond
)

// outcome is the result of one step on one slot.
type outcome struct {
	slot   int
	status wire.Status
}

// step is one request on its way from the gateway to several slots of a group. Each slot that it is
// sent to yields exactly one outcome, independently of the others.
type step struct {
	view     peer.View
	group    uint32
	request  wire.WriteReplicaRequest
	body     []byte // The encoded request, of which request.Data is a part.
	outcomes chan outcome
}

func newStep(view peer.View, group uint32, request wire.WriteReplicaRequest) *step {
	shared, body := peer.EncodeShared(&request)
	// A slot has at most one call outstanding, so a callback never blocks.
	return &step{view: view, group: group, request: *shared, body: body, outcomes: make(chan outcome, view.GetCandidateSlots().Count())}
}

// sendToRegions sends the step to targets, with one copy per remote region.
func (step *step) sendToRegions(targets clustermap.SlotSet) {
	view := step.view
	for _, planned := range planRoutes(view.Map, view.Region, targets, view.GetResponsiveSlots(step.group, targets), step.request.ChunkIndex) {
		if planned.forwarded == 0 {
			step.sendToSlot(planned.slot)
		} else {
			go step.sendThroughForwarder(planned)
		}
	}
}

func (step *step) sendToSlot(slot int) {
	startWrite(step.view, step.getNode(slot), &step.request, step.body, func(status wire.Status) { step.outcomes <- outcome{slot, status} })
}

// sendThroughForwarder sends the step directly to each forwarded slot that the forwarder fails to reach.
func (step *step) sendThroughForwarder(planned route) {
	view, forwarder, request := step.view, step.getNode(planned.slot), step.request
	for slot := range planned.forwarded.All() {
		request.Forward = append(request.Forward, step.getNode(slot))
	}
	replies := make(chan peer.Reply[wire.WriteResponse], 1)
	peer.Start(view, forwarder, wire.WriteReplica, &request, getStepOptions(request.Step), func(response *wire.WriteResponse, err error) {
		replies <- peer.Reply[wire.WriteResponse]{Response: response, Err: err}
	})
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	for watch := newForwarderWatch(step, planned); ; {
		select {
		case reply := <-replies:
			for slot := range planned.forwarded.With(planned.slot).All() {
				step.handleForwarderReply(planned.slot, slot, reply.Response, reply.Err)
			}
			return
		case now := <-poll.C:
			if !watch.isStalled(now) {
				continue
			}
			for slot := range view.SelectSlots(step.group, planned.forwarded, health.Responsive, clustermap.CandidateCount).All() {
				planned.forwarded = planned.forwarded.Without(slot)
				step.sendToSlot(slot)
			}
		}
	}
}

func (step *step) handleForwarderReply(forwarderSlot, slot int, response *wire.WriteResponse, err error) {
	node := step.getNode(slot)
	if err == nil && slices.Contains(response.Pending, node) {
		request := &wire.AwaitWriteRequest{UploadKey: step.request.UploadKey, ChunkIndex: step.request.ChunkIndex, Node: node}
		peer.Start(step.view, step.getNode(forwarderSlot), wire.AwaitWrite, request, peer.Options{Timeout: stepTimeout}, func(response *wire.WriteResponse, err error) {
			step.handleForwarderReply(forwarderSlot, slot, response, err)
		})
		return
	}
	status := getWriteStatus(node, response, err)
	if slot != forwarderSlot && (err != nil || status == wire.StatusUnreachable || status == wire.StatusFailed) {
		step.sendToSlot(slot)
		return
	}
	step.outcomes <- outcome{slot, status}
}

// trackLag receives the outcomes of the slots in pending, which count as lagging until then.
func (step *step) trackLag(pending clustermap.SlotSet) {
	for slot := range pending.All() {
		step.view.BeginLag(step.getNode(slot))
	}
	// The calls keep what they still need of the chunk.
	view, group, outcomes := step.view, step.group, step.outcomes
	go func() {
		for range pending.Count() {
			view.EndLag(view.GetNode(group, (<-outcomes).slot))
		}
	}()
}

func (step *step) getNode(slot int) clustermap.NodeIndex { return step.view.GetNode(step.group, slot) }

// startWrite performs a step on one node. It does not give up on a node that is only unresponsive,
// which any node behind a busy link or processor is at times. body is the encoded request, or nil.
func startWrite(view peer.View, node clustermap.NodeIndex, request *wire.WriteReplicaRequest, body []byte, done func(wire.Status)) {
	options := getStepOptions(request.Step)
	options.Body = body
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

func getStepOptions(writeStep wire.WriteStep) peer.Options {
	if writeStep == wire.WriteStepAppend {
		return peer.Options{Class: rpc.ClassBulk, Timeout: stepTimeout}
	}
	return peer.Options{Timeout: stepTimeout}
}
