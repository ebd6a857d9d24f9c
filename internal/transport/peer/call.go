package peer

import (
	"context"
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options control one call.
type Options struct {
	Class       rpc.Class
	Timeout     time.Duration
	Delay       time.Duration // See rpc.Request, for HandlerTime too.
	HandlerTime time.Duration
	// WaitsUntilDown makes Broadcast keep waiting for a node that is only unresponsive.
	WaitsUntilDown bool
}

// Origin describes the caller to a handler.
type Origin struct {
	Name  string
	Epoch clustermap.Epoch
	Class rpc.Class
}

// handler serves one method: from another node through serve, and from this node through function.
type handler struct {
	serve    func(ctx context.Context, origin Origin, body []byte) (response any, err error)
	function any
}

// Handle registers the function that serves a method.
func Handle[Request, Response any](network *Network, method wire.Method[Request, Response],
	function func(ctx context.Context, origin Origin, request *Request) (*Response, error),
) {
	network.handlers[method] = handler{function: function, serve: func(ctx context.Context, origin Origin, body []byte) (any, error) {
		request, err := decodeMessage[Request](body)
		if err != nil {
			return nil, err
		}
		return function(ctx, origin, request)
	}}
}

// HandleRPC serves a request from another node.
func (network *Network) HandleRPC(ctx context.Context, request rpc.Incoming) ([]byte, error) {
	serve := network.handlers[request.Method].serve
	if serve == nil {
		return nil, fmt.Errorf("unknown method=%d", request.Method)
	}
	epoch := clustermap.Epoch(request.Epoch)
	if err := network.maps.CatchUp(ctx, request.Peer, epoch); err != nil {
		return nil, fmt.Errorf("fetch the caller's map: epoch=%d: %w", epoch, err)
	}
	response, err := serve(ctx, Origin{Name: request.Peer, Epoch: epoch, Class: request.Class}, request.Body)
	if err != nil {
		return nil, err
	}
	return appendMessage(request.BorrowBuffer(), response), nil
}

// Start calls a method on node, which may be this node, and passes the outcome to done exactly
// once. Neither Start nor done may block. The request must not change afterwards.
func Start[Request, Response any](view View, node clustermap.NodeIndex, method wire.Method[Request, Response],
	request *Request, options Options, done func(*Response, error),
) {
	network, name := view.network, view.Nodes[node].Name
	if node == view.Self {
		function := network.handlers[method].function.(func(context.Context, Origin, *Request) (*Response, error))
		go func() {
			done(function(network.ctx, Origin{Name: name, Epoch: view.Epoch, Class: options.Class}, request))
		}()
		return
	}
	network.caller.Send(rpc.Request{
		Peer: name, Method: uint8(method), Class: options.Class, Epoch: uint64(view.Epoch),
		Timeout: options.Timeout, Delay: options.Delay, HandlerTime: options.HandlerTime, Body: appendMessage(nil, request),
	}, func(response rpc.Response) {
		if response.Err != nil {
			done(nil, fmt.Errorf("call node=%s: %w", name, response.Err))
			return
		}
		if epoch := clustermap.Epoch(response.Epoch); epoch > network.maps.GetMap().Epoch {
			// A failure is harmless: the next response triggers another attempt.
			go func() { _ = network.maps.CatchUp(network.ctx, name, epoch) }()
		}
		done(decodeMessage[Response](response.Body))
	})
}

// Notify calls a method whose outcome does not matter.
func Notify[Request, Response any](view View, node clustermap.NodeIndex, method wire.Method[Request, Response], request *Request, options Options) {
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

func appendMessage(buffer []byte, message any) []byte {
	body, err := message.(msgp.Marshaler).MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode message: type=%T: %v", message, err))
	}
	return body
}

func decodeMessage[Message any](body []byte) (*Message, error) {
	message := new(Message)
	if _, err := any(message).(msgp.Unmarshaler).UnmarshalMsg(body); err != nil {
		return nil, fmt.Errorf("decode message: type=%T: %w", message, err)
	}
	return message, nil
}
