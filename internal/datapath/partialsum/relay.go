package partialsum

import (
	"bytes"
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// sourceReads is what a relay asks of the holders.
type sourceReads struct {
	requests map[clustermap.NodeIndex]*wire.ReadShardsRequest
	// rangeIndexes has, for each element of a request, the index of the wire.SumRange that needs it.
	rangeIndexes map[clustermap.NodeIndex][]int
	sizeBytes    int64 // Of all shards.
}

func (reads *sourceReads) addRead(view peer.View, rangeIndex int, chunkRange wire.ChunkRange, source int) {
	node := view.GetNode(chunkRange.ID.GetGroup(), source)
	if reads.requests[node] == nil {
		reads.requests[node] = &wire.ReadShardsRequest{Priority: wire.PriorityBackground, MaxDiskWait: maxDiskWait}
	}
	_, shardBytes := view.GetCodec(chunkRange.ID.GetGroup()).GetShardRange(chunkRange.ID, chunkRange.First, chunkRange.Count)
	reads.sizeBytes += shardBytes
	reads.requests[node].Ranges = append(reads.requests[node].Ranges, wire.ShardRange{Range: chunkRange, Fragment: source})
	reads.rangeIndexes[node] = append(reads.rangeIndexes[node], rangeIndex)
}

func planReads(view peer.View, request *wire.SumShardsRequest) (sourceReads, error) {
	reads := sourceReads{requests: map[clustermap.NodeIndex]*wire.ReadShardsRequest{}, rangeIndexes: map[clustermap.NodeIndex][]int{}}
	isRemote := view.Region == request.RemoteRegion
	for index, sumRange := range request.Ranges {
		id := sumRange.ID
		chunkRange := wire.ChunkRange{ID: id, First: sumRange.FirstChunk, Count: sumRange.ChunkCount}
		if chunkRange.Validate() != nil || chunkRange.Count == 0 || !view.HasGroup(id.GetGroup()) {
			return reads, fmt.Errorf("sum shards: invalid range: group=%d first=%d count=%d", id.GetGroup(), chunkRange.First, chunkRange.Count)
		}
		needsManifest := !isRemote && chunkRange.First == 0 && id.GetManifestBytes() > 0
		for source := range (sumRange.Sources & view.GetAllSlots(id.GetGroup())).All() {
			if (view.GetSlotRegion(id.GetGroup(), source) == request.RemoteRegion) != isRemote {
				continue
			}
			reads.addRead(view, index, chunkRange, source)
			if needsManifest {
				reads.addRead(view, index, wire.ChunkRange{ID: id}, source)
				needsManifest = false
			}
		}
	}
	return reads, nil
}

func (rebuilder *Rebuilder) handleSumShards(ctx context.Context, _ peer.Origin, request *wire.SumShardsRequest,
) (*wire.SumShardsResponse, error) {
	view := rebuilder.network.GetView()
	reads, err := planReads(view, request)
	if err != nil {
		return nil, err
	}
	response := &wire.SumShardsResponse{Sums: make([]wire.PartialSum, len(request.Ranges))}
	queueCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	reservedBytes := min(reads.sizeBytes, maxRelayedBytes)
	if rebuilder.relayedBytes.Acquire(queueCtx, reservedBytes) != nil {
		response.BusyNodes = []clustermap.NodeIndex{view.Self}
		return response, nil
	}
	defer rebuilder.relayedBytes.Release(reservedBytes)
	sums, hasFailed, busyNodes := sumSources(ctx, view, request.Ranges, reads)
	response.BusyNodes = busyNodes
	for index, sum := range sums {
		if view.Region == request.RemoteRegion {
			sum = sum.DigestControl()
		}
		if !hasFailed[index] {
			response.Sums[index] = wire.PartialSum(sum)
		}
	}
	return response, nil
}

// sumSources adds the shards of each holder as they arrive, and releases them.
func sumSources(ctx context.Context, view peer.View, ranges []wire.SumRange, reads sourceReads,
) (sums []erasure.PartialSum, hasFailed []bool, busyNodes []clustermap.NodeIndex) {
	sums, hasFailed = make([]erasure.PartialSum, len(ranges)), make([]bool, len(ranges))
	summers, summersByCodec := make([]*erasure.Summer, len(ranges)), map[*erasure.Codec]*erasure.Summer{}
	for index, sumRange := range ranges {
		codec := view.GetCodec(sumRange.ID.GetGroup())
		if summersByCodec[codec] == nil {
			summersByCodec[codec] = codec.NewSummer()
		}
		summers[index] = summersByCodec[codec]
	}
	for reply := range peer.Broadcast(ctx, view, wire.ReadShards, reads.requests, peer.Options{Class: rpc.ClassBulk, Timeout: readTimeout}) {
		parts := reads.requests[reply.Node].Ranges
		isAnswered := reply.Err == nil && len(reply.Response.Results) == len(parts)
		if isAnswered && reply.Response.Results[0].Status == wire.StatusOverloaded {
			busyNodes = append(busyNodes, reply.Node)
		}
		for position, index := range reads.rangeIndexes[reply.Node] {
			if !isAnswered || reply.Response.Results[position].Status != wire.StatusOK {
				hasFailed[index] = true
				continue
			}
			if shards := reply.Response.Results[position].Shards; parts[position].Range.Count == 0 {
				sums[index].Manifest = bytes.Clone(shards)
			} else if summers[index].AddTerms(&sums[index], convertRange(ranges[index]), parts[position].Fragment, shards) != nil {
				hasFailed[index] = true
			}
		}
		if reply.Err == nil {
			reply.Response.Release()
		}
	}
	return sums, hasFailed, busyNodes
}
