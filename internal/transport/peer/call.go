package peer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options control one call.
type Options struct {
	Class       rpc.Class
	Timeout     time.Duration // Optional only in a call to this node.
	HandlerTime time.Duration // See rpc.Request.
	// WaitsUntilDown makes Broadcast keep waiting for a node that is only unresponsive.
	WaitsUntilDown bool
	// IsTimed says that the call is small and that its handler waits for nothing, so its duration shows whether the node is slow.
	IsTimed bool
}

// Start calls a method on node, which may be this node, and passes the outcome to done exactly
// once. Neither Start nor done may block. The request must not change afterwards. cancel ends the
// call with context.Canceled, unless it has ended.
func Start[Request, Response any](view View, node clustermap.NodeIndex, method wire.Method[Request, Response],
	request *Request, options Options, done func(*Response, error),
) (cancel func()) {
	if node == view.Self {
		return startLocally(view, method, request, options, done)
	}
	call := view.newRequest(uint8(method), options)
	call.Message = request
	if options.IsTimed {
		done = startTiming(view, node, done)
	}
	return view.getPeer(node).Send(call, func(response rpc.Response) {
		if err := view.recordOutcome(node, response); err != nil {
			done(nil, err)
			return
		}
		done(decodeMessage[Response](response.Body, response.Owner))
	})
}

// startTiming returns done with the record of the call's duration. That of a call which has to dial is no sample.
func startTiming[Response any](view View, node clustermap.NodeIndex, done func(*Response, error)) func(*Response, error) {
	if !view.IsConnected(node) {
		return done
	}
	view.RecordRequest(node)
	sentAt := view.readClock()
	return func(response *Response, err error) {
		if err == nil {
			view.RecordDuration(node, view.readClock()-sentAt, false)
		} else {
			view.RecordEnd(node)
		}
		done(response, err)
	}
}

func (view View) newRequest(method uint8, options Options) rpc.Request {
	return rpc.Request{
		Method: method, Class: options.Class, Epoch: uint64(view.Epoch),
		Timeout: options.Timeout, HandlerTime: options.HandlerTime,
	}
}

// recordOutcome takes what response shows about node and its map, and returns the error of the call.
func (view View) recordOutcome(node clustermap.NodeIndex, response rpc.Response) error {
	network, name := view.network, view.Nodes[node].Name
	epoch := clustermap.Epoch(response.Epoch)
	view.recordEpoch(name, epoch) // A refusal such as wire.ErrStale names the newer map too.
	if response.Err != nil {
		if errors.Is(response.Err, rpc.ErrTimeout) {
			view.RecordStatus(node, wire.StatusStalled)
		}
		return fmt.Errorf("call node=%s: %w", name, response.Err)
	}
	if epoch > network.maps.GetMap().Epoch {
		// A failure is harmless: the next response triggers another attempt.
		go func() { _ = network.maps.CatchUp(network.ctx, name, epoch) }()
	}
	return nil
}

func (view View) getOwnOrigin(options Options, cancellation *rpc.Cancellation) Origin {
	return Origin{Name: view.Nodes[view.Self].Name, Epoch: view.Epoch, Class: options.Class, Cancellation: cancellation}
}

// startLocally runs the handler without encoding, under the same timeout and cancellation as a remote one.
func startLocally[Request, Response any](view View, method wire.Method[Request, Response],
	request *Request, options Options, done func(*Response, error),
) (cancel func()) {
	origin := view.getOwnOrigin(options, &rpc.Cancellation{})
	var hasEnded atomic.Bool
	end := func(response *Response, err error) {
		if !hasEnded.Swap(true) {
			done(response, err)
		} else if response != nil {
			releasePayloads(response)
		}
	}
	if payloads, hasPayloads := any(request).(wire.PayloadRequest); hasPayloads {
		payloads.Retain()
	}
	var timer *time.Timer
	if options.Timeout > 0 {
		timer = time.AfterFunc(options.Timeout, func() {
			view.RecordStatus(view.Self, wire.StatusStalled)
			end(nil, fmt.Errorf("call node=%s: %w", origin.Name, rpc.ErrTimeout))
			origin.Cancel()
		})
	}
	respond := func(response *Response, err error) {
		if timer != nil {
			timer.Stop()
		}
		end(response, err)
	}
	if onLoop, isOnLoop := view.network.handlers[method].onLoop.(*loopHandler[Request, Response]); isOnLoop {
		onLoop.postRequest(origin, request, respond)
	} else {
		function := getFunction(view.network, method)
		view.network.Workers.Go(func() { respond(function(view.network.ctx, origin, request)) })
	}
	return func() {
		end(nil, context.Canceled)
		origin.Cancel()
	}
}

// Notify calls a method whose outcome does not matter, and which so need not reveal a silent peer quickly.
func Notify[Request, Response any](view View, node clustermap.NodeIndex, method wire.Method[Request, Response],
	request *Request, options Options,
) {
	options.HandlerTime = rpc.BackgroundHandlerTime
	Start(view, node, method, request, options, func(*Response, error) {})
}

// Call calls a method on one node, and waits as Broadcast does.
func Call[Request, Response any](ctx context.Context, view View, node clustermap.NodeIndex,
	method wire.Method[Request, Response], request *Request, options Options,
) (response *Response, err error) {
	for reply := range Broadcast(ctx, view, method, map[clustermap.NodeIndex]*Request{node: request}, options) {
		response, err = reply.Response, reply.Err
	}
	return response, err
}

// decodeMessage takes over the reference to owner, which holds body.
func decodeMessage[Message any](body []byte, owner *buffer.Buffer) (*Message, error) {
	message := new(Message)
	if err := decodeInto(message, body, owner); err != nil {
		return nil, err
	}
	return message, nil
}

// decodeInto is decodeMessage for a message that has its zero value.
func decodeInto(message any, body []byte, owner *buffer.Buffer) error {
	defer owner.Release()
	if _, err := message.(msgp.Unmarshaler).UnmarshalMsg(body); err != nil {
		return fmt.Errorf("decode message: type=%T: %w", message, err)
	}
	if payloads, hasPayloads := message.(wire.PayloadMessage); hasPayloads {
		payloads.SetOwner(owner)
	}
	return nil
}

func releasePayloads(message any) {
	if payloads, hasPayloads := message.(wire.PayloadMessage); hasPayloads {
		payloads.Release()
	}
}
