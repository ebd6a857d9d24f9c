// Package smallobject makes the rebuilds of kilobyte videos share their messages. Such a rebuild costs
// its 15 messages, and not its bytes. No video of real size comes here.
//
// One node of a cell at a time resolves all small videos of its region (rotation.go), and it sends each
// holder at most one message per interval (batcher.go). journal/one-data-path.md has the measurements.
package smallobject

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/datapath/rebuild"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxCellNodeCount is the largest cell, in nodes per region, in which rebuilds have enough holders in
	// common (journal/scale.md).
	maxCellNodeCount = 24
	// intervalShare is the wait for a batch, as a share of the round trip that a rebuild takes anyway. At 80 ms
	// two intervals cover a rotationPeriod.
	intervalShare = 0.45
	// maxInterval covers a round trip of seconds, which a handshake with a paused node has measured.
	maxInterval = 50 * time.Millisecond
	// minBusyReadCount is the reads of about three rebuilds.
	minBusyReadCount = 40
)

// Batcher implements rebuild.Batcher. It is safe for concurrent use.
type Batcher struct {
	network *peer.Network

	mutex sync.Mutex
	// batches is nil while the batcher is idle. Otherwise a timer will call flush.
	batches   map[clustermap.NodeIndex]*batch
	interval  time.Duration
	flushAt   time.Time
	readCount int // Since the batcher was last idle.
	// batchCapacity is the length of the longest recent batch, so that a batch rarely grows.
	batchCapacity int
}

// batch is the next message to one holder.
type batch struct {
	request wire.ReadShardsRequest
	reads   []pendingRead // One for each range of request.
}

type pendingRead struct {
	receiver rebuild.ShardReceiver
	index    int
}

// NewBatcher returns an idle Batcher.
func NewBatcher(network *peer.Network) *Batcher { return &Batcher{network: network} }

// IsBatched implements rebuild.Batcher.
func (batcher *Batcher) IsBatched(view peer.View, id videoid.ID) bool {
	return id.GetSizeBytes() <= videoid.SmallBytes && view.HasGroup(id.GetGroup()) &&
		len(view.GetCellNodes(view.Groups[id.GetGroup()].Cell, view.Region)) <= maxCellNodeCount
}

// OpenBatch implements rebuild.Batcher.
func (batcher *Batcher) OpenBatch(view peer.View, id videoid.ID) time.Duration {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if batcher.batches == nil {
		batcher.startLocked(view.GetCrossRegionRoundTrip(id.GetGroup()))
	}
	return max(time.Until(batcher.flushAt), 0)
}

// AddRead implements rebuild.Batcher. The resolver's window bounds the length of a batch.
func (batcher *Batcher) AddRead(
	view peer.View, node clustermap.NodeIndex, part wire.ShardRange, receiver rebuild.ShardReceiver, index int,
) {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if batcher.batches == nil {
		batcher.startLocked(view.GetCrossRegionRoundTrip(part.Range.ID.GetGroup()))
	}
	batcher.readCount++
	next := batcher.batches[node]
	if next == nil {
		next = &batch{reads: make([]pendingRead, 0, batcher.batchCapacity)}
		next.request.Ranges = make([]wire.ShardRange, 0, batcher.batchCapacity)
		batcher.batches[node] = next
	}
	next.request.Ranges, next.reads = append(next.request.Ranges, part), append(next.reads, pendingRead{receiver, index})
}

// startLocked ends an idle period. Unless the period before it was busy, the first batch waits only for
// the other reads of its rebuild, so a quiet cluster adds little latency.
func (batcher *Batcher) startLocked(roundTrip time.Duration) {
	batcher.interval = min(time.Duration(intervalShare*float64(roundTrip)), maxInterval)
	delay := batcher.interval
	if batcher.readCount < minBusyReadCount {
		delay /= 32
	}
	batcher.batches, batcher.readCount = map[clustermap.NodeIndex]*batch{}, 0
	batcher.scheduleFlushLocked(delay)
}

func (batcher *Batcher) scheduleFlushLocked(delay time.Duration) {
	batcher.flushAt = time.Now().Add(delay)
	time.AfterFunc(delay, batcher.flush)
}

func (batcher *Batcher) flush() {
	batcher.mutex.Lock()
	batches := batcher.batches
	batcher.batchCapacity -= batcher.batchCapacity / 8
	for _, next := range batches {
		batcher.batchCapacity = max(batcher.batchCapacity, len(next.reads))
	}
	if batcher.batches = nil; len(batches) > 0 {
		batcher.batches = make(map[clustermap.NodeIndex]*batch, len(batches))
		batcher.scheduleFlushLocked(batcher.interval)
	}
	batcher.mutex.Unlock()
	view := batcher.network.GetView()
	for node, next := range batches {
		next.send(view, node)
	}
}

func (next *batch) send(view peer.View, node clustermap.NodeIndex) {
	sentAt, options := time.Now(), peer.Options{Timeout: chunkfetch.DiskTimeout}
	peer.Start(view, node, wire.ReadShards, &next.request, options, func(response *wire.ReadShardsResponse, err error) {
		isValid := err == nil && len(response.Results) == len(next.reads)
		for position, read := range next.reads {
			var results []wire.ShardResult
			if isValid {
				results = response.Results[position : position+1]
			}
			read.receiver.ReceiveShards(read.index, next.request.Ranges[position:position+1], results)
		}
		if isValid {
			view.RecordLatency(node, 0, time.Since(sentAt))
			response.Release()
		}
	})
}
