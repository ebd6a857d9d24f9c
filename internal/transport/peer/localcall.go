package peer

import (
	"context"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// localCall is a call of StartOnLoop to this node, with the timeout and the cancellation of a remote one.
type localCall[Request, Response any] struct {
	served       Served[Request, Response]
	cancellation rpc.Cancellation
	pending      *Pending[Response] // nil once the call has ended.
	timer        eventloop.Timer
	encoded      buffer.Vector
	storage      [128]byte // Of encoded, for a request for one range.
}

// A localCall is several tasks, each of which needs a type of its own.
type (
	localResponseTask[Request, Response any] localCall[Request, Response]
	localAbortTask[Request, Response any]    localCall[Request, Response]
)

func startLocalCall[Request, Response any](
	method wire.Method[Request, Response], request *Request, options Options, pending *Pending[Response],
) (cancel func()) {
	loop := pending.loop
	call := &localCall[Request, Response]{pending: pending}
	call.served = Served[Request, Response]{
		Origin: pending.view.getOwnOrigin(options, &call.cancellation), responder: call, loop: loop,
		handler: pending.view.network.handlers[method].onLoop.(*loopHandler[Request, Response]),
	}
	// The handler can outlast the call, so it gets a copy.
	call.encoded.Fields = call.storage[:0]
	rpc.EncodeMessage(&call.encoded, request)
	if options.Timeout > 0 {
		call.timer.Task = (*localAbortTask[Request, Response])(call)
		loop.SetTimer(&call.timer, loop.GetTime()+options.Timeout)
	}
	loop.Post(call)
	return func() {
		call.cancellation.Cancel()
		loop.Post((*localAbortTask[Request, Response])(call))
	}
}

// RunOnLoop starts the handler.
func (call *localCall[Request, Response]) RunOnLoop(*eventloop.Loop) {
	call.served.startHandler(call.encoded.Fields, nil)
}

// SendResponse implements rpc.Responder.
func (call *localCall[Request, Response]) SendResponse(_ *eventloop.Loop, response any, err error) {
	call.served.response = response.(*Response)
	call.served.err = err
	call.served.loop.Post((*localResponseTask[Request, Response])(call))
}

func (task *localResponseTask[Request, Response]) RunOnLoop(*eventloop.Loop) {
	response := task.served.response
	if task.cancellation.IsCanceled() {
		if response != nil {
			releasePayloads(response)
		}
		return
	}
	if response != nil {
		task.pending.Response = *response
	}
	(*localCall[Request, Response])(task).endCall(task.served.err)
}

// RunOnLoop follows the timeout or a cancellation.
func (task *localAbortTask[Request, Response]) RunOnLoop(*eventloop.Loop) {
	if task.pending == nil {
		return
	}
	cause := rpc.ErrTimeout
	if task.cancellation.IsCanceled() {
		cause = context.Canceled
	}
	task.cancellation.Cancel()
	err := task.pending.view.recordOutcome(task.pending.node, rpc.Response{Err: cause})
	(*localCall[Request, Response])(task).endCall(err)
}

func (call *localCall[Request, Response]) endCall(err error) {
	pending := call.pending
	call.pending = nil
	pending.loop.StopTimer(&call.timer)
	pending.finishCall(err)
}
