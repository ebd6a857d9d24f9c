package node

import (
	"context"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	uploadSearchTimeout = 2 * time.Second
	// A node's searches make maxSearchCallsPerSecond calls, after a burst that covers the planned fleet once.
	maxSearchCallsPerSecond = 500
	maxSearchCallBurst      = 2400
	maxFoundUploadCount     = 1024
)

// uploadSearch finds an upload on another node. A client's check cannot reach the node
// that has its upload once that node drains, or a load balancer's pool has changed.
type uploadSearch struct {
	network *peer.Network
	calls   *rate.Limiter
	seed    maphash.Seed
	// found has the nodes of recent uploads, by the hash of their key. A client repeats its check while its upload waits.
	// A collision only costs a search.
	found *[maxFoundUploadCount]atomic.Pointer[clustermap.NodeIndex]
}

func newUploadSearch(network *peer.Network) uploadSearch {
	return uploadSearch{
		network: network, calls: rate.NewLimiter(maxSearchCallsPerSecond, maxSearchCallBurst), seed: maphash.MakeSeed(),
		found: new([maxFoundUploadCount]atomic.Pointer[clustermap.NodeIndex]),
	}
}

// registerHandler answers the searches of other nodes.
func (search uploadSearch) registerHandler(isUploadWaiting func(attemptKey string) bool) {
	peer.HandleWithAnyMap(search.network, wire.FindUpload,
		func(_ context.Context, _ peer.Origin, request *wire.FindUploadRequest) (*wire.FindUploadResponse, error) {
			return &wire.FindUploadResponse{IsWaiting: isUploadWaiting(request.AttemptKey)}, nil
		})
}

// findWaitingUpload asks the node that had the upload before, then this node's region, to which it is connected, and
// then the other regions.
func (search uploadSearch) findWaitingUpload(ctx context.Context, attemptKey string) bool {
	found := &search.found[maphash.String(search.seed, attemptKey)%maxFoundUploadCount]
	previous := found.Load() // Before the view, which therefore has that node.
	view := search.network.GetView()
	if previous != nil && search.askNodes(ctx, view, attemptKey, *previous) != nil {
		return true
	}
	for _, isOwnRegion := range []bool{true, false} {
		nodes := slices.DeleteFunc(view.ListMembers(), func(node clustermap.NodeIndex) bool {
			return (view.Nodes[node].Region == view.Region) != isOwnRegion
		})
		if gateway := search.askNodes(ctx, view, attemptKey, nodes...); gateway != nil {
			found.Store(gateway)
			return true
		}
	}
	return false
}

// askNodes returns the one of nodes on which the upload waits, or nil.
func (search uploadSearch) askNodes(
	ctx context.Context, view peer.View, attemptKey string, nodes ...clustermap.NodeIndex,
) *clustermap.NodeIndex {
	budgetCtx, cancel := context.WithTimeout(ctx, uploadSearchTimeout)
	defer cancel()
	if err := search.calls.WaitN(budgetCtx, min(len(nodes), maxSearchCallBurst)); err != nil {
		return nil
	}
	requests := peer.BuildRequests(nodes, &wire.FindUploadRequest{AttemptKey: attemptKey})
	for reply := range peer.Broadcast(ctx, view, wire.FindUpload, requests, peer.Options{Timeout: uploadSearchTimeout}) {
		if reply.Err == nil && reply.Response.IsWaiting {
			return &reply.Node
		}
	}
	return nil
}
