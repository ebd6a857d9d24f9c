package fetch

import (
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// batchIntervalShare is the time between two batches, as a share of the round trip that a rebuild takes anyway. At
	// 80 ms, two intervals cover a period of the resolvers' rotation.
	batchIntervalShare = 0.45
	// maxBatchInterval covers a round trip of seconds, which a handshake with a paused node has measured.
	maxBatchInterval = 50 * time.Millisecond
	// minBusyRebuildCount rebuilds without an idle interval predict that further ones follow the next.
	minBusyRebuildCount = 3
	// fullRebuildCount is two batches that are so long that waiting for more would save almost no calls.
	fullRebuildCount = 48
	// maxIntervalDivisor keeps the interval above the wait between two polls.
	maxIntervalDivisor = 3
)

// shardMessage is one request for shards, with the calls of one fetch or of a batch.
type shardMessage struct {
	fetcher    *Fetcher
	view       peer.View
	node       clustermap.NodeIndex
	sentAt     time.Duration
	shardBytes int64
	// calls have equally many of the request's ranges, in order. The elements beyond its length are reused.
	calls   []*call
	request wire.ReadShardsRequest
	pending peer.Pending[wire.ReadShardsResponse]
}

// batch collects the shard reads of one loop's small rebuilds, and sends each holder at most one message per interval.
type batch struct {
	messages      []*shardMessage
	messageByNode []*shardMessage
	timer         eventloop.Timer
	interval      time.Duration
	sendAt        time.Duration // 0 after an interval without a rebuild.
	rebuildCount  int           // Since sendAt was last 0.
}

func (fetch *Fetch) createShardMessage(node clustermap.NodeIndex) *shardMessage {
	message := fetch.fetcher.shardMessages.Get().(*shardMessage)
	message.node = node
	message.shardBytes = fetch.machine.getShardBytes()
	message.calls = message.calls[:0]
	message.request = wire.ReadShardsRequest{Ranges: message.request.Ranges[:0], Priority: wire.PriorityBackground}
	message.pending.Receiver = message
	return message
}

func (message *shardMessage) addRequest(fetch *Fetch, tag int, request *wire.ReadShardsRequest) *call {
	index := len(message.calls)
	message.calls = slices.Grow(message.calls, 1)[:index+1]
	if message.calls[index] == nil {
		message.calls[index] = new(call)
	}
	fetch.addCall(message.calls[index], tag, message.node)
	message.view = fetch.View
	message.request.Priority = min(message.request.Priority, fetch.machine.goal.Request.Priority)
	message.request.Ranges = append(message.request.Ranges, request.Ranges...)
	message.request.WantsTrace = message.request.WantsTrace || fetch.machine.goal.Request.WantsTrace
	return message.calls[index]
}

func (message *shardMessage) sendMessage(loop *eventloop.Loop, options peer.Options) {
	message.sentAt = loop.GetTime()
	peer.StartOnLoop(loop, message.view, message.node, wire.ReadShards, &message.request, options, &message.pending)
}

// HandleReply implements peer.ReplyReceiver.
func (message *shardMessage) HandleReply(loop *eventloop.Loop, _ int) {
	now := loop.GetTime()
	response := &message.pending.Response
	isAnswered := message.pending.Err == nil
	if isAnswered {
		message.view.RecordLatency(message.node, message.shardBytes, now-message.sentAt)
		message.view.RecordDiskBacklog(message.node, response.DiskBacklog)
	}
	rangeCount := len(message.request.Ranges) / len(message.calls)
	for index, ended := range message.calls {
		fetch := ended.fetch
		if fetch == nil {
			continue
		}
		fetch.removeCall(ended, now)
		ranges := message.request.Ranges[index*rangeCount:][:rangeCount]
		var results []wire.ShardResult
		if isAnswered && len(response.Results) == len(message.request.Ranges) {
			results = response.Results[index*rangeCount:][:rangeCount]
		}
		if needsAdvance := fetch.machine.applyShards(now, ended.tag, ranges, results); !needsAdvance {
			continue
		}
		if isAnswered {
			fetch.addPeerTrace(response.Trace)
		}
		fetch.finishStep()
	}
	if isAnswered {
		response.Release()
	}
	message.fetcher.shardMessages.Put(message)
}

// StartShardRead implements driver.
func (fetch *Fetch) StartShardRead(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest, options peer.Options) {
	message := fetch.createShardMessage(node)
	added := message.addRequest(fetch, tag, request)
	if request.Ranges[0].Range.Count > 1 {
		added.canceler = &message.pending
	}
	message.request.IsPrefetch = request.IsPrefetch
	message.sendMessage(fetch.loop, options)
}

// computeBatchInterval takes the rebuildCount of this node's previous period in the rotation. The interval shrinks at
// high rates, where the waits for cores use up the rest of a cold read's latency limit.
func computeBatchInterval(roundTrip time.Duration, rebuildCount int) time.Duration {
	interval := min(time.Duration(batchIntervalShare*float64(roundTrip)), maxBatchInterval)
	return max(interval*fullRebuildCount/time.Duration(max(rebuildCount, fullRebuildCount)), interval/maxIntervalDivisor)
}

// OpenBatch implements driver. After a quiet period the first batch waits only briefly, so it adds little latency.
func (fetch *Fetch) OpenBatch() time.Duration {
	next := &fetch.fetcher.batches[fetch.loop.GetIndex()]
	now := fetch.loop.GetTime()
	if next.sendAt == 0 {
		roundTrip := fetch.GetCrossRegionRoundTrip(fetch.machine.getGroup())
		next.interval = computeBatchInterval(roundTrip, next.rebuildCount)
		delay := next.interval
		if next.rebuildCount < minBusyRebuildCount {
			delay /= 32
		}
		next.rebuildCount = 0
		next.scheduleBatch(fetch.loop, delay)
	}
	next.rebuildCount++
	return max(next.sendAt-now, 0)
}

// AddToBatch implements driver. The gate bounds the length of a batch.
func (fetch *Fetch) AddToBatch(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest) {
	next := &fetch.fetcher.batches[fetch.loop.GetIndex()]
	if missingCount := len(fetch.Nodes) - len(next.messageByNode); missingCount > 0 {
		next.messageByNode = append(next.messageByNode, make([]*shardMessage, missingCount)...)
	}
	if next.messageByNode[node] == nil {
		next.messageByNode[node] = fetch.createShardMessage(node)
		next.messages = append(next.messages, next.messageByNode[node])
	}
	added := next.messageByNode[node].addRequest(fetch, tag, request)
	added.sentAt = next.sendAt
}

func (batch *batch) scheduleBatch(loop *eventloop.Loop, delay time.Duration) {
	batch.sendAt = loop.GetTime() + delay
	batch.timer.Task = batch
	loop.SetTimer(&batch.timer, batch.sendAt)
}

// RunOnLoop sends the batch.
func (batch *batch) RunOnLoop(loop *eventloop.Loop) {
	if len(batch.messages) == 0 {
		batch.sendAt = 0
		return
	}
	for _, message := range batch.messages {
		batch.messageByNode[message.node] = nil
		message.sendMessage(loop, peer.Options{Timeout: DiskTimeout})
	}
	batch.messages = batch.messages[:0]
	batch.scheduleBatch(loop, batch.interval)
}
