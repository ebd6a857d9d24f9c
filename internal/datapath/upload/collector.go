package upload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A video shorter than a chunk costs messages and fsyncs rather than bytes, so frequent uploads share
// them. Within one window of the wall clock, gateways draw the same group. Each sends its video to the
// group's first target in its region, the collector, which stores the window's videos as one batch.
// Skewed clocks and differing views only make batches smaller. See journal/small-writes.md.
const (
	batchWindow = 14 * time.Millisecond
	// collectionLag lets the last uploads of a window reach the collector.
	collectionLag = time.Millisecond
	// minBatchedRoundTrip is the cross-region round trip below which a window adds too much latency.
	minBatchedRoundTrip = 4 * batchWindow
	maxBatchBytes       = 1 << 20
	// A gateway batches from minBatchedRate short uploads per second, at which a batch has two videos.
	minBatchedRate = 16
	// About laneGatewayCount gateways per region share a draw, for at most maxSharedDrawCount uploads
	// each. That bounds the burst that one group receives.
	laneGatewayCount   = 10
	maxSharedDrawCount = 16
)

// sharedDraws decides which short uploads of a gateway are batched. It needs external locking.
type sharedDraws struct {
	recentStarts [minBatchedRate]time.Time // a ring
	oldestIndex  int
	window       int64
	drawCount    int // in window
}

// startUpload returns the random numbers from which the other gateways of this lane draw their group
// at this time, or nil if the upload is not to be batched.
func (draws *sharedDraws) startUpload(view peer.View, now time.Time) *rand.Rand {
	isFrequent := now.Sub(draws.recentStarts[draws.oldestIndex]) < time.Second
	draws.recentStarts[draws.oldestIndex], draws.oldestIndex = now, (draws.oldestIndex+1)%minBatchedRate
	if window := now.UnixNano() / int64(batchWindow); window != draws.window {
		draws.window, draws.drawCount = window, 0
	}
	if !isFrequent || draws.drawCount == maxSharedDrawCount {
		return nil
	}
	draws.drawCount++
	cell := view.Nodes[view.Self].Cell
	laneCount := max(1, len(view.GetCellNodes(cell, view.Region))/laneGatewayCount)
	lane := uint64(cell)<<32 | uint64(int(view.Self)%laneCount)
	return rand.New(rand.NewPCG(uint64(draws.window), lane))
}

// storeThroughCollector is runStep for a whole video. It returns false, having sent nothing, if the
// regions are too close or this one has no target.
func (transfer *transfer) storeThroughCollector(ctx context.Context, request wire.WriteReplicaRequest, timeout time.Duration) bool {
	view, group := transfer.view, transfer.fields.Group
	roundTrip, collector := view.GetCrossRegionRoundTrip(group), clustermap.NoNode
	request.Step = wire.WriteStepCollect
	for slot := range transfer.targets.All() {
		if node := view.GetNode(group, slot); collector == clustermap.NoNode && slot/view.Width == view.Region {
			collector = node
		} else {
			request.Forward = append(request.Forward, node)
		}
	}
	if collector == clustermap.NoNode || roundTrip < minBatchedRoundTrip {
		return false
	}
	options := peer.Options{Timeout: timeout + batchWindow + collectionLag + roundTrip, HandlerTime: roundTrip + 3*batchWindow}
	acknowledged, _ := transfer.sendRequests(ctx, peer.Address([]clustermap.NodeIndex{collector}, &request), options)
	transfer.targets &= acknowledged
	return true
}

// batchKey is what the videos of one batch have in common.
type batchKey struct {
	epoch   clustermap.Epoch
	group   uint32
	targets clustermap.SlotSet
}

type batch struct {
	videos    []wire.Video
	sizeBytes int
	done      chan struct{}
	stored    clustermap.SlotSet // The targets that have fsynced all videos. Set before done is closed.
}

// batchTable holds the batches that still accept videos.
type batchTable struct {
	mutex   sync.Mutex
	batches map[batchKey]*batch
}

// addVideo returns the video's batch. The caller that gets isFirst must close and store it.
func (table *batchTable) addVideo(key batchKey, video wire.Video) (joined *batch, isFirst bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	joined = table.batches[key]
	if isFirst = joined == nil || joined.sizeBytes+len(video.Data) > maxBatchBytes; isFirst {
		joined = &batch{done: make(chan struct{})}
		table.batches[key] = joined
	}
	joined.videos, joined.sizeBytes = append(joined.videos, video), joined.sizeBytes+len(video.Data)
	return joined, isFirst
}

func (table *batchTable) closeBatch(key batchKey, closed *batch) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.batches[key] == closed {
		delete(table.batches, key)
	}
}

// collectVideo stores a video, with the others of its window, on this node and on request.Forward.
// It returns the nodes that have fsynced it.
func (uploader *Uploader) collectVideo(ctx context.Context, view peer.View, request *wire.WriteReplicaRequest) []clustermap.NodeIndex {
	group := request.ID.GetGroup()
	if !view.HasGroup(group) {
		return nil
	}
	key := batchKey{epoch: view.Epoch, group: group, targets: findSlots(view, group, request.Forward) | findSlots(view, group, []clustermap.NodeIndex{view.Self})}
	joined, isFirst := uploader.batches.addVideo(key, wire.Video{ID: request.ID, Data: request.Data})
	if isFirst {
		wait.Sleep(ctx, batchWindow-time.Duration(time.Now().Add(-collectionLag).UnixNano())%batchWindow)
		uploader.batches.closeBatch(key, joined)
		shared := &transfer{uploader: uploader, view: view, targets: key.targets}
		shared.fields.Group = group
		step := wire.WriteReplicaRequest{Step: wire.WriteStepBatch, ID: request.ID, Videos: joined.videos}
		shared.runStep(ctx, step, peer.Options{Timeout: finishTimeout / 2})
		joined.stored = shared.targets
		close(joined.done)
	}
	<-joined.done // runStep ends with its timeout or its context.
	var nodes []clustermap.NodeIndex
	for slot := range joined.stored.All() {
		nodes = append(nodes, view.GetNode(group, slot))
	}
	return nodes
}
