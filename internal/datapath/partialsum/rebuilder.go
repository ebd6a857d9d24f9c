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
	"sync"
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
	// MaxCallBytes bounds the sums of one call, and so what it reads from each source. It holds the fragments of 14
	// mean videos at width 9, which a source reads with one seek if they are adjacent.
	MaxCallBytes = 8 << 20
	// maxConcurrentCalls applies to one Rebuild.
	maxConcurrentCalls = 4
	// maxRelayedBytes bounds the shards that a node reads for the calls that it serves.
	maxRelayedBytes = 160 << 20
	// A busy source answers after maxDiskWait, so only a stalled one reaches readTimeout.
	maxDiskWait  = readTimeout / 2
	readTimeout  = 5 * time.Second
	relayTimeout = 3 * readTimeout
	// A call that meets a busy node is repeated, because a decode would take as much of the same disks' time. Each
	// repetition has a quarter of the ranges, from maxCallRangeCount on, and accepts one more crossing fragment to avoid that node.
	maxAttemptCount   = 8
	maxCallRangeCount = 64
	// busyPeriod is the time for which plans avoid a busy node.
	busyPeriod = 2 * readTimeout
)

// Task asks for the fragments of Targets, which are in this node's region. Sources have their own fragments.
type Task struct {
	ID               videoid.ID
	Sources, Targets clustermap.SlotSet
}

// Rebuilder rebuilds fragments for this node, and is a relay for the others. It is safe for concurrent use.
type Rebuilder struct {
	network      *peer.Network
	logger       *slog.Logger
	relayedBytes *semaphore.Weighted
	busySince    sync.Map // From clustermap.NodeIndex to the time.Time of its latest busy answer.
}

// NewRebuilder returns a Rebuilder, and registers its handler.
func NewRebuilder(network *peer.Network, logger *slog.Logger) *Rebuilder {
	rebuilder := &Rebuilder{network: network, logger: logger, relayedBytes: semaphore.NewWeighted(maxRelayedBytes)}
	peer.Handle(network, wire.SumShards, rebuilder.handleSumShards)
	return rebuilder
}

// output collects the ranges of one task.
type output struct {
	task               Task
	fragments          erasure.SummedFragments
	verifiedChunkCount atomic.Int64
}

// pendingRange is a range that output still needs.
type pendingRange struct {
	wire.ChunkRange
	output *output
}

// call is the ranges that one pair of relays sums. ranges is parallel to request.Ranges.
type call struct {
	request     wire.SumShardsRequest
	relayRegion int
	ranges      []pendingRange
	sizeBytes   int64
	// busyRanges is the result: the ranges that failed while a node was busy.
	busyRanges []pendingRange
}

// IsUseful reports whether task has a plan for partial sums that is better than a decode.
func IsUseful(view peer.View, task Task) bool {
	_, isUseful := choosePlan(view.Map, task, view.Region, (view.Region+1)%clustermap.RegionCount)
	return isUseful
}

// Rebuild returns the verified fragments of each task. An element is nil if its video must be decoded instead.
func (rebuilder *Rebuilder) Rebuild(ctx context.Context, view peer.View, tasks []Task) []erasure.SummedFragments {
	outputs := make([]output, len(tasks))
	var pending []pendingRange
	for index, task := range tasks {
		if !IsUseful(view, task) {
			continue
		}
		outputs[index].task, outputs[index].fragments = task, view.GetCodec(task.ID.GetGroup()).NewSummedFragments(task.ID, uint64(task.Targets))
		for chunkRange := range wire.SplitVideo(task.ID) {
			pending = append(pending, pendingRange{chunkRange, &outputs[index]})
		}
	}
	// Repetitions keep the region, whose sources may have loaded the ranges by then.
	preferredRegion := (view.Region + 1 + rand.N(clustermap.RegionCount-1)) % clustermap.RegionCount
	for attempt := 0; attempt < maxAttemptCount && len(pending) > 0 && ctx.Err() == nil; attempt++ {
		var running errgroup.Group
		running.SetLimit(max(1, maxConcurrentCalls>>attempt))
		calls := rebuilder.planCalls(view, pending, preferredRegion, attempt)
		for _, planned := range calls {
			running.Go(func() error { rebuilder.runCall(ctx, view, planned); return nil })
		}
		_ = running.Wait() // Each outcome is in outputs and in calls.
		pending = nil
		for _, finished := range calls {
			pending = append(pending, finished.busyRanges...)
		}
	}
	results := make([]erasure.SummedFragments, len(tasks))
	for index, task := range tasks {
		if outputs[index].verifiedChunkCount.Load() == int64(task.ID.GetChunkCount()) {
			results[index] = outputs[index].fragments
		}
	}
	return results
}

func (rebuilder *Rebuilder) isBusy(node clustermap.NodeIndex) bool {
	since, exists := rebuilder.busySince.Load(node)
	return exists && time.Since(since.(time.Time)) < busyPeriod
}

func (rebuilder *Rebuilder) planCalls(view peer.View, ranges []pendingRange, preferredRegion, attempt int) (calls []*call) {
	var latestCalls [clustermap.RegionCount][clustermap.RegionCount]*call
	for _, pending := range ranges {
		task, group := pending.output.task, pending.ID.GetGroup()
		task = omitSlowSources(view.Map, task, view.Region, preferredRegion, view.GetSlowSlots(group, task.Sources))
		var busySlots clustermap.SlotSet
		for slot := range task.Sources.All() {
			if rebuilder.isBusy(view.GetNode(group, slot)) {
				busySlots = busySlots.With(slot)
			}
		}
		chosen, _ := choosePlanAroundBusySlots(view.Map, task, view.Region, preferredRegion, busySlots, attempt)
		_, shardBytes := view.GetCodec(group).GetShardRange(task.ID, pending.First, pending.Count)
		sizeBytes := shardBytes * int64(task.Targets.Count())
		current := latestCalls[chosen.remoteRegion][chosen.relayRegion]
		if current == nil || current.sizeBytes+sizeBytes > MaxCallBytes || len(current.ranges) >= maxCallRangeCount>>(2*attempt) {
			current = &call{request: wire.SumShardsRequest{RemoteRegion: chosen.remoteRegion}, relayRegion: chosen.relayRegion}
			calls, latestCalls[chosen.remoteRegion][chosen.relayRegion] = append(calls, current), current
		}
		current.request.Ranges = append(current.request.Ranges, wire.SumRange{
			ID: task.ID, FirstChunk: pending.First, ChunkCount: pending.Count, Sources: chosen.sources, Targets: task.Targets,
		})
		current.ranges, current.sizeBytes = append(current.ranges, pending), current.sizeBytes+sizeBytes
	}
	return calls
}

func (rebuilder *Rebuilder) runCall(ctx context.Context, view peer.View, planned *call) {
	localRelay, remoteRelay := ChooseRelay(view, planned.relayRegion), ChooseRelay(view, planned.request.RemoteRegion)
	if localRelay == clustermap.NoNode || remoteRelay == clustermap.NoNode {
		return
	}
	requests := peer.BuildRequests([]clustermap.NodeIndex{localRelay, remoteRelay}, &planned.request)
	sums, hasBusyNode := map[clustermap.NodeIndex][]wire.PartialSum{}, false
	for reply := range peer.Broadcast(ctx, view, wire.SumShards, requests, peer.Options{Class: rpc.ClassBulk, Timeout: relayTimeout}) {
		if reply.Err != nil || len(reply.Response.Sums) != len(planned.ranges) {
			return
		}
		sums[reply.Node] = reply.Response.Sums
		for _, node := range reply.Response.BusyNodes {
			if hasBusyNode = true; int(node) < len(view.Nodes) {
				rebuilder.busySince.Store(node, time.Now())
			}
		}
	}
	for index, sumRange := range planned.request.Ranges {
		local, remote, destination := sums[localRelay][index], sums[remoteRelay][index], planned.ranges[index].output
		if len(local.Sum) == 0 || len(remote.Sum) == 0 {
			if hasBusyNode {
				planned.busyRanges = append(planned.busyRanges, planned.ranges[index])
			}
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

// ChooseRelay returns a random usable node of this node's cell in region, or clustermap.NoNode. It is a slow one
// only if all are.
func ChooseRelay(view peer.View, region int) clustermap.NodeIndex {
	nodes := slices.DeleteFunc(slices.Clone(view.GetCellNodes(view.Nodes[view.Self].Cell, region)), func(node clustermap.NodeIndex) bool {
		return !view.IsResponsive(node) || view.IsStalled(node) || !view.IsConnected(node)
	})
	if len(nodes) == 0 {
		return clustermap.NoNode
	}
	if fastNodes := slices.DeleteFunc(slices.Clone(nodes), view.IsSlow); len(fastNodes) > 0 {
		nodes = fastNodes
	}
	return nodes[rand.N(len(nodes))]
}

func convertRange(sumRange wire.SumRange) erasure.SumRange {
	return erasure.SumRange{
		ID: sumRange.ID, FirstChunk: sumRange.FirstChunk, ChunkCount: sumRange.ChunkCount,
		Sources: uint64(sumRange.Sources), Targets: uint64(sumRange.Targets),
	}
}
