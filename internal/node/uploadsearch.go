package node

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const uploadSearchTimeout = 2 * time.Second

// uploadSearch finds an upload on another node. A client's check cannot reach the node
// that has its upload once that node drains, or a load balancer's pool has changed.
type uploadSearch struct{ network *peer.Network }

// registerHandler answers the searches of other nodes.
func (search uploadSearch) registerHandler(isUploadWaiting func(attemptKey string) bool) {
	peer.HandleWithAnyMap(search.network, wire.FindUpload,
		func(_ context.Context, _ peer.Origin, request *wire.FindUploadRequest) (*wire.FindUploadResponse, error) {
			return &wire.FindUploadResponse{IsWaiting: isUploadWaiting(request.AttemptKey)}, nil
		})
}

// findWaitingUpload asks this node's region first, because it is connected to those nodes.
func (search uploadSearch) findWaitingUpload(ctx context.Context, attemptKey string) bool {
	view := search.network.GetView()
	for _, isOwnRegion := range []bool{true, false} {
		nodes := slices.DeleteFunc(view.ListMembers(), func(node clustermap.NodeIndex) bool {
			return (view.Nodes[node].Region == view.Region) != isOwnRegion
		})
		requests := peer.BuildRequests(nodes, &wire.FindUploadRequest{AttemptKey: attemptKey})
		for reply := range peer.Broadcast(ctx, view, wire.FindUpload, requests, peer.Options{Timeout: uploadSearchTimeout}) {
			if reply.Err == nil && reply.Response.IsWaiting {
				return true
			}
		}
	}
	return false
}
