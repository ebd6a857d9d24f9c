package peer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// healthPollInterval is how often a waiting caller checks the peers that have not answered.
	healthPollInterval = 250 * time.Millisecond
	// bulkPollInterval is longer, because abandoning bulk work on a starved peer wastes more.
	bulkPollInterval = time.Second
)

// ErrUnresponsive reports a call that was abandoned because its peer went silent.
var ErrUnresponsive = errors.New("peer is unresponsive")

// Reply is the outcome of one call of a Broadcast.
type Reply[Response any] struct {
	Node     clustermap.NodeIndex
	Response *Response
	Err      error
}

// Broadcast starts every request at once, and yields exactly one reply per node as it arrives.
// It stops waiting for a node that becomes unresponsive; that call's outcome is unknown.
func Broadcast[Request, Response any](ctx context.Context, view View, method wire.Method[Request, Response],
	requests map[clustermap.NodeIndex]*Request, options Options,
) iter.Seq[Reply[Response]] {
	replies := make(chan Reply[Response], len(requests))
	pending := slices.Sorted(maps.Keys(requests))
	for _, node := range pending {
		Start(view, node, method, requests[node], options, func(response *Response, err error) {
			replies <- Reply[Response]{Node: node, Response: response, Err: err}
		})
	}
	return func(yield func(Reply[Response]) bool) {
		pollInterval := healthPollInterval
		if options.Class == rpc.ClassBulk {
			pollInterval = bulkPollInterval
		}
		ticker := time.NewTicker(pollInterval)
		defer ticker.Stop()
		if options.WaitsUntilDown {
			ticker.Stop() // The transport fails the calls to a node that is down.
		}
		for len(pending) > 0 {
			for _, reply := range awaitReplies(ctx, view, replies, ticker.C, pending) {
				index := slices.Index(pending, reply.Node)
				if index < 0 {
					continue
				}
				pending = slices.Delete(pending, index, index+1)
				if !yield(reply) {
					return
				}
			}
		}
	}
}

// awaitReplies returns the next reply, or failures for the pending nodes that are not worth waiting for.
func awaitReplies[Response any](ctx context.Context, view View, replies <-chan Reply[Response],
	poll <-chan time.Time, pending []clustermap.NodeIndex,
) []Reply[Response] {
	cause := ErrUnresponsive
	select {
	case reply := <-replies:
		return []Reply[Response]{reply}
	case <-poll:
	case <-ctx.Done():
		cause = ctx.Err()
	}
	var failures []Reply[Response]
	for _, node := range pending {
		if ctx.Err() != nil || !view.IsResponsive(node) {
			failures = append(failures, Reply[Response]{Node: node, Err: fmt.Errorf("call node=%s: %w", view.Nodes[node].Name, cause)})
		}
	}
	return failures
}

// BuildRequests returns the requests that send one message to each of nodes.
func BuildRequests[Request any](nodes []clustermap.NodeIndex, request *Request) map[clustermap.NodeIndex]*Request {
	requests := make(map[clustermap.NodeIndex]*Request, len(nodes))
	for _, node := range nodes {
		requests[node] = request
	}
	return requests
}
