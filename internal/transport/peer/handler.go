package peer

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Origin describes the caller to a handler.
type Origin struct {
	Name  string
	Epoch clustermap.Epoch
	Class rpc.Class
	*rpc.Cancellation
}

func getOrigin(request rpc.Incoming) Origin {
	return Origin{
		Name: request.Peer, Epoch: clustermap.Epoch(request.Epoch), Class: request.Class, Cancellation: request.Cancellation,
	}
}

// handler serves one method: from another node through serve, and from this node through function.
type handler struct {
	serve            func(ctx context.Context, origin Origin, incoming rpc.Incoming) (response any, err error)
	function         any
	isMapIndependent bool
	// onLoop, if set, is a *loopHandler. It gets every request, and may pass it to function.
	onLoop requestDispatcher
}

// Handle registers the function that serves a method.
func Handle[Request, Response any](network *Network, method wire.Method[Request, Response],
	function func(ctx context.Context, origin Origin, request *Request) (*Response, error),
) {
	serve := func(ctx context.Context, origin Origin, incoming rpc.Incoming) (any, error) {
		request, err := decodeMessage[Request](incoming.Body, incoming.Owner)
		if err != nil {
			return nil, err
		}
		return function(ctx, origin, request)
	}
	network.handlers[method].function = function
	network.handlers[method].serve = serve
}

// getFunction returns what Handle has registered for method.
func getFunction[Request, Response any](network *Network, method wire.Method[Request, Response],
) func(context.Context, Origin, *Request) (*Response, error) {
	return network.handlers[method].function.(func(context.Context, Origin, *Request) (*Response, error))
}

// HandleWithAnyMap is Handle for a method that must be served even if this node cannot install the caller's map.
func HandleWithAnyMap[Request, Response any](network *Network, method wire.Method[Request, Response],
	function func(ctx context.Context, origin Origin, request *Request) (*Response, error),
) {
	Handle(network, method, function)
	network.handlers[method].isMapIndependent = true
}

// HandleRPC is the rpc.Handler of the registered methods. It encodes into request.Response, and returns no bytes.
func (network *Network) HandleRPC(ctx context.Context, request rpc.Incoming) ([]byte, error) {
	serve := network.handlers[request.Method].serve
	if network.handlers[request.Method].onLoop != nil {
		serve = network.serveThroughLoop
	}
	if serve == nil {
		return nil, fmt.Errorf("unknown method=%d", request.Method)
	}
	epoch := clustermap.Epoch(request.Epoch)
	if !network.handlers[request.Method].isMapIndependent {
		if err := network.maps.CatchUp(ctx, request.Peer, epoch); err != nil {
			return nil, fmt.Errorf("fetch the caller's map: epoch=%d: %w", epoch, err)
		}
	}
	if network.GetView().GetIdentityStatus() == clustermap.IdentitySuperseded {
		return nil, ErrSuperseded
	}
	if err := network.verifyAddressFor(request); err != nil {
		return nil, err
	}
	response, err := serve(ctx, getOrigin(request), request)
	if err != nil {
		return nil, err
	}
	rpc.EncodeMessage(request.Response, response)
	releasePayloads(response)
	return nil, nil
}
