// Package partialsum rebuilds fragments without decoding their videos, so that about one byte crosses between
// regions for each repaired byte. Package erasure has the arithmetic and its verification.
//
// For each batch, the rebuilding node picks a relay in a remote region and, normally, one in its own. Each reads its
// half of the sources with one call per holder, and returns their sums. So the reads and the coding are spread
// over the cell, and the holders need to know only wire.ReadShards.
package partialsum

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxCallBytes bounds the video bytes of one call. A relay holds about half as many in shards.
	maxCallBytes = 8 << 20
	// maxConcurrentCalls applies to one Rebuild, and maxConcurrentRelays to the calls that a node serves.
	maxConcurrentCalls  = 4
	maxConcurrentRelays = 8
	readTimeout         = 5 * time.Second
	relayTimeout        = 3 * readTimeout
)

// Task asks for the fragments of Targets, which are in this node's region. Sources have their own fragments.
type Task struct {
	ID               videoid.ID
	Sources, Targets clustermap.SlotSet
}

// Rebuilder rebuilds fragments for this node, and is a relay for the others. It is safe for concurrent use.
type Rebuilder struct {
	network *peer.Network
	logger  *slog.Logger
	relays  *semaphore.Weighted
}

// NewRebuilder returns a Rebuilder, and registers its handler.
func NewRebuilder(network *peer.Network, logger *slog.Logger) *Rebuilder {
	rebuilder := &Rebuilder{network: network, logger: logger, relays: semaphore.NewWeighted(maxConcurrentRelays)}
	peer.Handle(network, wire.SumShards, rebuilder.handleSumShards)
	return rebuilder
}

// output collects the ranges of one task.
type output struct {
	fragments          erasure.SummedFragments
	verifiedChunkCount atomic.Int64
}

// call is the ranges that one pair of relays sums. outputs[i] receives request.Ranges[i].
type call struct {
	request     wire.SumShardsRequest
	relayRegion int
	outputs     []*output
	sizeBytes   int64
}

// Rebuild returns the verified fragments of each task. An element is nil if its video must be decoded instead.
func (rebuilder *Rebuilder) Rebuild(ctx context.Context, view peer.View, tasks []Task) []erasure.SummedFragments {
	outputs := make([]output, len(tasks))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, planned := range rebuilder.planCalls(view, tasks, outputs) {
		calls.Go(func() error { rebuilder.runCall(ctx, view, planned); return nil })
	}
	_ = calls.Wait() // Each outcome is in outputs.
	results := make([]erasure.SummedFragments, len(tasks))
	for index, task := range tasks {
		if outputs[index].verifiedChunkCount.Load() == int64(task.ID.GetChunkCount()) {
			results[index] = outputs[index].fragments
		}
	}
	return results
}

func (rebuilder *Rebuilder) planCalls(view peer.View, tasks []Task, outputs []output) (calls []*call) {
	preferredRegion := (view.Region + 1 + rand.N(clustermap.RegionCount-1)) % clustermap.RegionCount
	var latestCalls [clustermap.RegionCount][clustermap.RegionCount]*call
	for index, task := range tasks {
		chosen, isUseful := choosePlan(view.Map, task, view.Region, preferredRegion)
		if !isUseful {
			continue
		}
		outputs[index].fragments = view.GetCodec(task.ID.GetGroup()).NewSummedFragments(task.ID, uint64(task.Targets))
		for chunkRange := range wire.SplitVideo(task.ID) {
			current := latestCalls[chosen.remoteRegion][chosen.relayRegion]
			if current == nil || current.sizeBytes+chunkRange.GetSizeBytes() > maxCallBytes {
				current = &call{request: wire.SumShardsRequest{RemoteRegion: chosen.remoteRegion}, relayRegion: chosen.relayRegion}
				calls, latestCalls[chosen.remoteRegion][chosen.relayRegion] = append(calls, current), current
			}
			current.request.Ranges = append(current.request.Ranges, wire.SumRange{
				ID: task.ID, FirstChunk: chunkRange.First, ChunkCount: chunkRange.Count, Sources: chosen.sources, Targets: task.Targets,
			})
			current.outputs, current.sizeBytes = append(current.outputs, &outputs[index]), current.sizeBytes+chunkRange.GetSizeBytes()
		}
	}
	return calls
}

func (rebuilder *Rebuilder) runCall(ctx context.Context, view peer.View, planned *call) {
	localRelay, remoteRelay := chooseRelay(view, planned.relayRegion), chooseRelay(view, planned.request.RemoteRegion)
	if localRelay == clustermap.NoNode || remoteRelay == clustermap.NoNode {
		return
	}
	requests := peer.BuildRequests([]clustermap.NodeIndex{localRelay, remoteRelay}, &planned.request)
	sums := map[clustermap.NodeIndex][]wire.PartialSum{}
	for reply := range peer.Broadcast(ctx, view, wire.SumShards, requests, peer.Options{Class: rpc.ClassBulk, Timeout: relayTimeout}) {
		if reply.Err != nil || len(reply.Response.Sums) != len(planned.outputs) {
			return
		}
		sums[reply.Node] = reply.Response.Sums
	}
	for index, sumRange := range planned.request.Ranges {
		local, remote, destination := sums[localRelay][index], sums[remoteRelay][index], planned.outputs[index]
		if len(local.Sum) == 0 || len(remote.Sum) == 0 {
			continue
		}
		codec := view.GetCodec(sumRange.ID.GetGroup())
		err := codec.CombineSums(destination.fragments, convertRange(sumRange), erasure.PartialSum(local), erasure.PartialSum(remote))
		if err != nil {
			rebuilder.logger.Warn("the video is decoded to find a wrong fragment", "error", err)
			continue
		}
		destination.verifiedChunkCount.Add(int64(sumRange.ChunkCount))
	}
}

// chooseRelay returns a random usable node of this node's cell in region, or clustermap.NoNode.
func chooseRelay(view peer.View, region int) clustermap.NodeIndex {
	nodes := slices.DeleteFunc(slices.Clone(view.GetCellNodes(view.Nodes[view.Self].Cell, region)), func(node clustermap.NodeIndex) bool {
		return !view.IsResponsive(node) || view.IsStalled(node) || !view.IsConnected(node)
	})
	if len(nodes) == 0 {
		return clustermap.NoNode
	}
	return nodes[rand.N(len(nodes))]
}

func convertRange(sumRange wire.SumRange) erasure.SumRange {
	return erasure.SumRange{
		ID: sumRange.ID, FirstChunk: sumRange.FirstChunk, ChunkCount: sumRange.ChunkCount,
		Sources: uint64(sumRange.Sources), Targets: uint64(sumRange.Targets),
	}
}
