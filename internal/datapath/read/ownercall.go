package read

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxOwnerCallRequestCount counts the request, its hedge, and its repetition after a parent has failed.
const maxOwnerCallRequestCount = 3

// ownerCall is a gateway's request for one range to its regional owner.
type ownerCall struct {
	view       peer.View
	chunkRange wire.ChunkRange
	owner      clustermap.NodeIndex
	options    peer.Options
	startedAt  time.Time
	replies    chan chunksReply // Buffers every reply, so that no callback blocks.

	canJoinTree bool // Whether the latest request to the owner allows a redirect.
	isHedged    bool
}

type chunksReply struct {
	node     clustermap.NodeIndex
	response *wire.ReadChunksResponse
	err      error
}

// askOwner waits for owner for as long as it is responsive. If it is suspect or slow, one of
// otherCandidates is asked for its replica only, so that a hedge never starts a second rebuild.
func (reader *Reader) askOwner(ctx context.Context, view peer.View, chunkRange wire.ChunkRange, owner clustermap.NodeIndex, otherCandidates clustermap.SlotSet) (localstore.Span, error) {
	call := ownerCall{
		view: view, chunkRange: chunkRange, owner: owner, options: reader.getOwnerCallOptions(view, chunkRange.ID),
		replies: make(chan chunksReply, maxOwnerCallRequestCount),
	}
	call.sendToOwner(reader.CanJoinTree)
	call.startedAt = time.Now()
	timer := time.NewTimer(call.options.HandlerTime + firstHealthCheck)
	defer timer.Stop()
	for {
		health := view.GetHealth(owner)
		if !call.isHedged && (health > rpc.HealthResponsive || call.isOverdue(reader.batcher)) {
			call.sendHedge(otherCandidates)
		}
		if health >= rpc.HealthUnresponsive {
			return localstore.Span{}, peer.ErrUnresponsive
		}
		select {
		case reply := <-call.replies:
			if span, isDone, err := call.handleReply(ctx, reply); isDone {
				return span, err
			}
		case <-timer.C:
			timer.Reset(max(healthCheckInterval, time.Since(call.startedAt)/2))
		case <-ctx.Done():
			return localstore.Span{}, ctx.Err()
		}
	}
}

// getOwnerCallOptions allows time for a rebuild if this gateway has not fetched the video recently.
// Such a video is not hot, and pinging the owner during its rebuild would take more messages than
// the rebuild does.
func (reader *Reader) getOwnerCallOptions(view peer.View, id videoid.ID) peer.Options {
	options := foreground.getOptions()
	if !reader.recentFetches.testAndAdd(id) {
		options.HandlerTime = 2 * view.GetCrossRegionRoundTrip(id.GetGroup())
	}
	return options
}

// isOverdue reports whether the owner is slow. A call that expects a rebuild is never overdue.
func (call *ownerCall) isOverdue(batcher *cellBatcher) bool {
	return call.options.HandlerTime == 0 && time.Since(call.startedAt) > 2*batcher.getSlowDelay()+getSlowTransferTime(call.chunkRange)
}

// handleReply follows a redirect, and reports whether the call has its result. A failed hedge is not one.
func (call *ownerCall) handleReply(ctx context.Context, reply chunksReply) (span localstore.Span, isDone bool, err error) {
	if !call.canJoinTree || reply.err != nil || reply.response.Status != wire.StatusRedirect {
		span, err = verifyResponse(call.chunkRange, reply.response, reply.err)
		return span, isFinal(err) || reply.node == call.owner, err
	}
	if span, err = askParent(ctx, call.view, reply.response.Parent, call.chunkRange); !isFinal(err) {
		call.sendToOwner(false)
	}
	return span, isFinal(err), err
}

func (call *ownerCall) sendToOwner(canJoinTree bool) {
	call.canJoinTree = canJoinTree
	call.sendRequest(call.owner, &wire.ReadChunksRequest{Range: call.chunkRange, Mode: wire.ReadModeResolve, CanJoinTree: canJoinTree})
}

// sendHedge asks the first responsive one of candidates for its replica.
func (call *ownerCall) sendHedge(candidates clustermap.SlotSet) {
	call.isHedged = true
	group := call.chunkRange.ID.GetGroup()
	for slot := range call.view.SelectSlots(group, candidates, rpc.HealthResponsive, 1).All() {
		call.sendRequest(call.view.GetNode(group, slot), &wire.ReadChunksRequest{Range: call.chunkRange, Mode: wire.ReadModeReplica})
	}
}

func (call *ownerCall) sendRequest(node clustermap.NodeIndex, request *wire.ReadChunksRequest) {
	replies := call.replies
	peer.Start(call.view, node, wire.ReadChunks, request, call.options, func(response *wire.ReadChunksResponse, err error) {
		replies <- chunksReply{node: node, response: response, err: err}
	})
}

// recentSet approximates the set of the last few thousand videos that were added. It has rare false
// positives and false negatives.
type recentSet [1 << 14]atomic.Uint32

func (set *recentSet) testAndAdd(id videoid.ID) (wasPresent bool) {
	hash := id.GetHash()
	return set[hash%uint64(len(set))].Swap(uint32(hash>>32)) == uint32(hash>>32)
}
