package peer

import (
	"context"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// HandleOnLoop registers handle, which gets every request of method on a loop, and must not block. This node has at
// least the caller's map by then.
func HandleOnLoop[Request, Response any](network *Network, method wire.Method[Request, Response],
	handle func(loop *eventloop.Loop, served *Served[Request, Response]),
) {
	network.handlers[method].onLoop = &loopHandler[Request, Response]{network: network, method: method, handle: handle}
}

// DispatchRPC is the rpc.Dispatcher of the methods of HandleOnLoop. It leaves a request with a newer map to HandleRPC,
// which can wait for that map.
func (network *Network) DispatchRPC(loop *eventloop.Loop, request rpc.Incoming, responder rpc.Responder) bool {
	onLoop := network.handlers[request.Method].onLoop
	if onLoop == nil || request.Epoch > uint64(network.maps.GetMap().Epoch) {
		return false
	}
	onLoop.dispatchRequest(loop, request, responder)
	return true
}

// serveThroughLoop passes a request from a worker to a loop, and waits for the response.
func (network *Network) serveThroughLoop(ctx context.Context, _ Origin, request rpc.Incoming) (any, error) {
	type outcome struct {
		response any
		err      error
	}
	outcomes := make(chan outcome, 1)
	responder := responderFunc(func(response any, err error) { outcomes <- outcome{response, err} })
	network.loops.SelectLoop().Post(eventloop.TaskFunc(func(loop *eventloop.Loop) {
		network.handlers[request.Method].onLoop.dispatchRequest(loop, request, responder)
	}))
	select {
	case ended := <-outcomes:
		return ended.response, ended.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type responderFunc func(response any, err error)

func (respond responderFunc) SendResponse(_ *eventloop.Loop, response any, err error) {
	respond(response, err)
}

type requestDispatcher interface {
	dispatchRequest(loop *eventloop.Loop, request rpc.Incoming, responder rpc.Responder)
}

type loopHandler[Request, Response any] struct {
	network *Network
	method  wire.Method[Request, Response]
	handle  func(loop *eventloop.Loop, served *Served[Request, Response])
}

func (handler *loopHandler[Request, Response]) dispatchRequest(
	loop *eventloop.Loop, request rpc.Incoming, responder rpc.Responder,
) {
	served := &Served[Request, Response]{Origin: getOrigin(request), handler: handler, responder: responder, loop: loop}
	served.startHandler(request.Body, request.Owner)
}

func (served *Served[Request, Response]) startHandler(body []byte, owner *buffer.Buffer) {
	if err := decodeInto(&served.Request, body, owner); err != nil {
		served.SendResponse(served.loop, nil, err)
		return
	}
	served.handler.handle(served.loop, served)
}

// postRequest serves a call of this node on any loop.
func (handler *loopHandler[Request, Response]) postRequest(origin Origin, request *Request, respond func(*Response, error)) {
	loop := handler.network.loops.SelectLoop()
	served := &Served[Request, Response]{Origin: origin, Request: *request, handler: handler, loop: loop}
	served.responder = responderFunc(func(response any, err error) { respond(response.(*Response), err) })
	loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { handler.handle(loop, served) }))
}

// Served is a request on a loop. Its handler ends it, on that loop, with one call of SendResponse or RunHandler, also
// after a cancellation, and does not use it or the slices of Request afterwards.
type Served[Request, Response any] struct {
	Origin  Origin
	Request Request

	handler    *loopHandler[Request, Response]
	responder  rpc.Responder
	loop       *eventloop.Loop
	cancelTask eventloop.Task
	// response and err are the results of the job of RunHandler.
	response *Response
	err      error
}

// SendResponse takes over response, with its slices and the references of its payloads. It is nil if err is set.
func (served *Served[Request, Response]) SendResponse(loop *eventloop.Loop, response *Response, err error) {
	served.cancelTask = nil
	served.responder.SendResponse(loop, response, err)
}

// SetCancelTask makes task run on the request's loop if the caller stops waiting before the request has ended.
func (served *Served[Request, Response]) SetCancelTask(task eventloop.Task) {
	served.cancelTask = task
	served.Origin.SetCallback(func() { served.loop.Post(eventloop.TaskFunc(served.runCancelTask)) })
}

func (served *Served[Request, Response]) runCancelTask(loop *eventloop.Loop) {
	task := served.cancelTask
	served.cancelTask = nil
	if task != nil {
		task.RunOnLoop(loop)
	}
}

// RunHandler runs the function that Handle has registered for the method as a job, and sends its result.
//
// The responses of short jobs share the writes of a turn. A long job sends its own, which saves two hand-offs, and
// encrypts a large payload on the core that has just read it.
func (served *Served[Request, Response]) RunHandler(loop *eventloop.Loop, kind eventloop.JobKind) {
	served.cancelTask = nil
	job := (*handlerJob[Request, Response])(served)
	if kind == eventloop.JobLong {
		loop.StartWorker(job.runAndRespond)
	} else {
		loop.StartJob(job, kind)
	}
}

type handlerJob[Request, Response any] Served[Request, Response]

func (job *handlerJob[Request, Response]) RunOffLoop() {
	network := job.handler.network
	job.response, job.err = getFunction(network, job.handler.method)(network.ctx, job.Origin, &job.Request)
}

func (job *handlerJob[Request, Response]) RunOnLoop(loop *eventloop.Loop) {
	job.responder.SendResponse(loop, job.response, job.err)
}

func (job *handlerJob[Request, Response]) runAndRespond() {
	job.RunOffLoop()
	job.responder.SendResponse(nil, job.response, job.err)
}
