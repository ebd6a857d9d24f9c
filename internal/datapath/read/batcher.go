package read

import (
	"math/bits"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxBatchedBytes is the largest range whose cost is its messages rather than its bytes.
	maxBatchedBytes = 64 << 10
	maxBatchLength  = 128
	// A tick lasts tickLatencyFactor times as long as holders have lately taken to answer, between
	// these fractions of the cross-region round trip. So an idle cluster adds little latency, and a
	// busy one, in which every message waits for a core, sends few messages.
	tickLatencyFactor = 16
	minTickDivisor    = 16
	maxTickDivisor    = 2
)

// cellRead is an attempt that asks for the cells of one slot.
type cellRead struct {
	gathering *gathering
	attempt   *attempt
	slot      int
}

// readCells sends reads to one holder in one message.
func readCells(view peer.View, node clustermap.NodeIndex, reads []cellRead, options peer.Options, onAnswer func()) {
	request := &wire.ReadCellsRequest{Ranges: make([]wire.CellRange, len(reads))}
	for index, read := range reads {
		request.Ranges[index] = wire.CellRange{Range: read.gathering.chunkRange, Fragment: read.slot}
	}
	peer.Start(view, node, wire.ReadCells, request, options, func(response *wire.ReadCellsResponse, err error) {
		if err != nil || len(response.Results) != len(reads) {
			response = &wire.ReadCellsResponse{Results: make([]wire.CellResult, len(reads))}
		} else if onAnswer != nil {
			onAnswer()
		}
		cells := make([][]byte, len(reads))
		for index, read := range reads {
			cells[index] = response.Results[index].Cells
			read.gathering.deliverReply(read.attempt, response.Results[index].Status, read.attempt.slots, cells[index:index+1])
		}
	})
}

// cellBatcher merges the small reads of concurrent gatherings into one message per holder and tick.
type cellBatcher struct {
	network *peer.Network

	mutex   sync.Mutex
	pending map[clustermap.NodeIndex][]cellRead // Nil while no tick is scheduled.
	latency time.Duration                       // Moving average of the holders' answers.
}

// add queues a read. roundTrip is the one across regions, which bounds the wait.
func (batcher *cellBatcher) add(node clustermap.NodeIndex, read cellRead, roundTrip time.Duration) {
	batcher.mutex.Lock()
	if batcher.pending == nil {
		batcher.pending = map[clustermap.NodeIndex][]cellRead{}
		tick := computeTick(batcher.latency, roundTrip)
		time.AfterFunc(time.Until(time.Now().Truncate(tick).Add(tick)), batcher.flush)
	}
	reads := append(batcher.pending[node], read)
	batcher.pending[node] = reads
	if len(reads) == maxBatchLength {
		delete(batcher.pending, node)
	}
	batcher.mutex.Unlock()
	if len(reads) == maxBatchLength {
		batcher.send(node, reads)
	}
}

// getSlowDelay returns the time after which a holder is slow, compared with the others.
func (batcher *cellBatcher) getSlowDelay() time.Duration {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	return slowHolderDelay + 4*batcher.latency
}

// getTick returns the current interval between two messages to a holder.
func (batcher *cellBatcher) getTick(roundTrip time.Duration) time.Duration {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	return computeTick(batcher.latency, roundTrip)
}

// computeTick returns a power of two in milliseconds, so that the ticks of all nodes coincide.
func computeTick(latency, roundTrip time.Duration) time.Duration {
	tick := min(max(tickLatencyFactor*latency, roundTrip/minTickDivisor), roundTrip/maxTickDivisor)
	return time.Millisecond << max(0, bits.Len64(uint64(tick.Milliseconds()))-1)
}

func (batcher *cellBatcher) flush() {
	batcher.mutex.Lock()
	pending := batcher.pending
	batcher.pending = nil
	batcher.mutex.Unlock()
	for node, reads := range pending {
		batcher.send(node, reads)
	}
}

func (batcher *cellBatcher) send(node clustermap.NodeIndex, reads []cellRead) {
	sentAt := time.Now()
	readCells(batcher.network.GetView(), node, reads, foreground.getOptions(), func() {
		batcher.mutex.Lock()
		defer batcher.mutex.Unlock()
		batcher.latency += (min(time.Since(sentAt), time.Second) - batcher.latency) / 32
	})
}
