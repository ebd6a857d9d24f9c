package peer

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// SetLoops must precede StartOnLoop, and the first request to a handler of HandleOnLoop.
func (network *Network) SetLoops(loops *eventloop.Group) {
	network.loops = loops
}

// GetLoops returns the node's event loops.
func (network *Network) GetLoops() *eventloop.Group { return network.loops }

// ReplyReceiver is the owner of a Pending.
type ReplyReceiver interface {
	// HandleReply runs once per call, on the loop that started it, and never inside StartOnLoop or CancelCall.
	HandleReply(loop *eventloop.Loop, tag int)
}

// Pending is one call from a loop. Its owner embeds it, sets Tag and Receiver, and may reuse it from HandleReply on.
// It must not be copied after its first use.
type Pending[Response any] struct {
	// Response is valid if Err is nil. The receiver releases its payloads.
	Response Response
	Err      error
	Tag      int
	Receiver ReplyReceiver

	view       View
	node       clustermap.NodeIndex
	loop       *eventloop.Loop
	onResponse func(rpc.Response)
	cancel     func() // Nil after the call has ended.
}

// StartOnLoop is Start for code on loop. request has no payloads, and is not read after the return. The method
// must have a handler of HandleOnLoop.
func StartOnLoop[Request, Response any](loop *eventloop.Loop, view View, node clustermap.NodeIndex,
	method wire.Method[Request, Response], request *Request, options Options, pending *Pending[Response],
) {
	*pending = Pending[Response]{
		Tag: pending.Tag, Receiver: pending.Receiver, onResponse: pending.onResponse, view: view, node: node, loop: loop,
	}
	if node == view.Self {
		pending.cancel = startLocalCall(method, request, options, pending)
		return
	}
	if pending.onResponse == nil {
		pending.onResponse = pending.handleResponse
	}
	sent := view.newRequest(uint8(method), options)
	sent.Message = request
	sent.Loop = loop
	pending.cancel = view.getPeer(node).Send(sent, pending.onResponse)
}

// CancelCall ends the call with context.Canceled, unless it has another outcome already. HandleReply still runs.
func (pending *Pending[Response]) CancelCall(*eventloop.Loop) {
	if pending.cancel != nil {
		pending.cancel()
	}
}

// handleResponse runs on any goroutine.
func (pending *Pending[Response]) handleResponse(response rpc.Response) {
	if response.Loop != pending.loop {
		pending.postResponse(response)
		return
	}
	pending.decodeResponse(response)
}

func (pending *Pending[Response]) postResponse(response rpc.Response) {
	pending.loop.Post(eventloop.TaskFunc(func(*eventloop.Loop) { pending.decodeResponse(response) }))
}

func (pending *Pending[Response]) decodeResponse(response rpc.Response) {
	err := pending.view.recordOutcome(pending.node, response)
	if err == nil {
		err = decodeInto(&pending.Response, response.Body, response.Owner)
	}
	pending.finishCall(err)
}

func (pending *Pending[Response]) finishCall(err error) {
	pending.Err = err
	pending.cancel = nil
	pending.view = View{} // An idle Pending must not retain an old map.
	pending.Receiver.HandleReply(pending.loop, pending.Tag)
}
