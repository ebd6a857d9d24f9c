package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/prefetch"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// batchIntervalShare is the time between two batches, as a share of the round trip that a rebuild takes anyway. At
	// 80 ms, two intervals cover a period of the resolvers' rotation.
	batchIntervalShare = 0.45
	// localIntervalShare is the most that the reads in the resolver's own region wait, as a share of that round trip.
	localIntervalShare = 0.9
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
	isTimed    bool // Its duration is a sample of the latency model.
	// calls have equally many of the request's ranges, in order. The elements beyond its length are reused.
	calls   []*call
	request wire.ReadShardsRequest
	pending peer.Pending[wire.ReadShardsResponse]
}

var batchOptions = peer.Options{Timeout: DiskTimeout}

// messageKey separates the batch reads from those of viewers, because a message has one priority and one reply.
type messageKey struct {
	node        clustermap.NodeIndex
	isBatchRead bool
}

// batch collects shard reads, and sends one message for each messageKey.
type batch struct {
	messages []*shardMessage
	keys     []messageKey // Of messages.
	timer    eventloop.Timer
	sendAt   time.Duration
	isOpen   bool
}

// batchSet has the shard reads of one loop's small rebuilds. Those in its own region take no round trip between
// regions, so in a busy period they wait longer than the remote ones. Hedges leave at the end of their turn.
type batchSet struct {
	local, remote, hedges   batch
	interval, localInterval time.Duration
	rebuildCount            int // Since the last interval without a rebuild.
	// localReadTime is the disk time of this region's latest reply, or 0 before the first. The link's latency is no
	// substitute, because most of its samples are answers from memory.
	localReadTime time.Duration
}

func (fetch *Fetch) createShardMessage(node clustermap.NodeIndex) *shardMessage {
	message := fetch.fetcher.shardMessages.Get().(*shardMessage)
	message.node = node
	message.shardBytes = fetch.machine.getShardBytes()
	message.isTimed = fetch.machine.isTimed() && fetch.IsConnected(node)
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
	message.request.Priority = min(message.request.Priority, fetch.machine.getDiskPriority())
	message.request.Ranges = append(message.request.Ranges, request.Ranges...)
	message.request.WantsTrace = message.request.WantsTrace || fetch.machine.goal.Request.WantsTrace
	return message.calls[index]
}

func (message *shardMessage) sendMessage(loop *eventloop.Loop, options peer.Options) {
	message.sentAt = loop.GetTime()
	if message.request.Priority == wire.PriorityBackground { // It waits behind every viewer, and a timeout marks its holder as stalled.
		options.Timeout = backgroundTimeout
	}
	peer.StartOnLoop(loop, message.view, message.node, wire.ReadShards, &message.request, options, &message.pending)
}

// HandleReply implements peer.ReplyReceiver.
func (message *shardMessage) HandleReply(loop *eventloop.Loop, _ int) {
	now := loop.GetTime()
	response := &message.pending.Response
	isAnswered := message.pending.Err == nil
	if isAnswered {
		latency := now - message.sentAt
		if message.request.IsHead { // Its seek would count as transfer time, and so delay the hedges of replicas.
			latency -= response.DiskTime
		}
		message.view.RecordLatency(message.node, message.shardBytes, latency)
		if message.isTimed {
			if response.DiskBacklog > 0 { // The backlog has its own estimate.
				latency -= response.DiskTime
			}
			message.view.RecordDuration(message.node, latency, true)
		}
		message.view.RecordDiskBacklog(message.node, response.DiskBacklog)
		if message.view.Nodes[message.node].Region == message.view.Region && message.request.Priority != wire.PriorityBackground {
			message.fetcher.batches[loop.GetIndex()].localReadTime = max(response.DiskTime, time.Nanosecond)
		}
	}
	message.prefetchMachines()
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
			fetch.machine.recordDiskTime(response.DiskTime)
		}
		fetch.runEventStep(func() {
			if needsAdvance := fetch.machine.applyShards(now, ended.tag, ranges, results); !needsAdvance {
				return
			}
			if isAnswered {
				fetch.addPeerTrace(response.Trace)
			}
			fetch.advanceMachine()
		})
	}
	if isAnswered {
		response.Release()
	}
	message.fetcher.shardMessages.Put(message)
}

// prefetchMachines loads the state that HandleReply changes. A round trip has evicted it from the processor's cache.
func (message *shardMessage) prefetchMachines() {
	for _, ended := range message.calls {
		prefetch.LoadValue(ended)
	}
	for _, ended := range message.calls {
		if ended.fetch != nil {
			prefetch.LoadValue(ended.fetch)
		}
	}
	for _, ended := range message.calls {
		if fetch := ended.fetch; fetch != nil {
			prefetch.LoadValue(fetch.calls[len(fetch.calls)-1])
			prefetch.LoadValue(&fetch.machine.plan.sources[ended.tag])
		}
	}
}

// StartShardRead implements driver.
func (fetch *Fetch) StartShardRead(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest, options peer.Options) {
	// A late holder makes every rebuild of its batch hedge in the same turn.
	if options == batchOptions && IsBatched(fetch.Map, fetch.Region, request.Ranges[0].Range.ID) {
		hedges := &fetch.getBatches().hedges
		if !hedges.isOpen {
			hedges.isOpen = true
			hedges.sendAt = fetch.loop.GetTime()
			fetch.loop.Defer(hedges)
		}
		hedges.addRequest(fetch, tag, node, request)
		return
	}
	message := fetch.createShardMessage(node)
	added := message.addRequest(fetch, tag, request)
	if request.Ranges[0].Range.Count > 1 {
		added.canceler = &message.pending
	}
	message.request.IsPrefetch = request.IsPrefetch
	if message.request.IsHead = request.IsHead; request.IsHead {
		message.shardBytes = request.Ranges[0].Range.GetSizeBytes()
	}
	message.sendMessage(fetch.loop, options)
}

// computeBatchInterval takes the rebuildCount of this node's previous period in the rotation. The interval shrinks at
// high rates, where the waits for cores use up the rest of a cold read's latency limit.
func computeBatchInterval(roundTrip time.Duration, rebuildCount int) time.Duration {
	interval := min(time.Duration(batchIntervalShare*float64(roundTrip)), maxBatchInterval)
	return max(interval*fullRebuildCount/time.Duration(max(rebuildCount, fullRebuildCount)), interval/maxIntervalDivisor)
}

// OpenBatch implements driver. After a quiet period the first batch waits only briefly, so it adds little latency.
func (fetch *Fetch) OpenBatch() (localDelay, remoteDelay time.Duration) {
	next := fetch.getBatches()
	now := fetch.loop.GetTime()
	if !next.remote.isOpen {
		sendAt := next.remote.sendAt + next.interval
		if sendAt <= now { // An interval has passed without a rebuild.
			roundTrip := fetch.GetCrossRegionRoundTrip(fetch.machine.getGroup())
			sendAt = now + next.startPeriod(roundTrip, cmp.Or(next.localReadTime, roundTrip)) // Unmeasured disks count as slow.
		}
		next.remote.scheduleBatch(fetch.loop, sendAt)
	}
	local := fetch.selectBatch(fetch.Region)
	if !local.isOpen {
		local.scheduleBatch(fetch.loop, max(now+next.localInterval, next.remote.sendAt))
	}
	next.rebuildCount++
	return max(local.sendAt-now, 0), max(next.remote.sendAt-now, 0)
}

// startPeriod sets the intervals, and returns the wait of the first batch. localReadTime is that of a shard in this region.
// Reads from slow disks wait longer only at a high rate, because their responses report the start of an overload.
func (batches *batchSet) startPeriod(roundTrip, localReadTime time.Duration) time.Duration {
	rebuildCount := batches.rebuildCount
	batches.rebuildCount = 0
	batches.interval = computeBatchInterval(roundTrip, rebuildCount)
	batches.localInterval = 0
	if rebuildCount >= fullRebuildCount/2 || rebuildCount >= minBusyRebuildCount && 4*localReadTime < roundTrip {
		batches.localInterval = min(maxIntervalDivisor*batches.interval, time.Duration(localIntervalShare*float64(roundTrip)))
	}
	if rebuildCount < minBusyRebuildCount {
		return batches.interval / 32
	}
	return batches.interval
}

func (fetch *Fetch) getBatches() *batchSet { return &fetch.fetcher.batches[fetch.loop.GetIndex()] }

// selectBatch gives the longer wait only to a rebuild that also needs another region, which one of width 3 does not.
func (fetch *Fetch) selectBatch(region int) *batch {
	if group := fetch.machine.getGroup(); region == fetch.Region && fetch.GetDataFragmentCount(group) > fetch.GetWidth(group) {
		return &fetch.getBatches().local
	}
	return &fetch.getBatches().remote
}

// AddToBatch implements driver. The gate bounds the length of a batch.
func (fetch *Fetch) AddToBatch(tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest) {
	fetch.selectBatch(fetch.Nodes[node].Region).addRequest(fetch, tag, node, request)
}

func (batch *batch) addRequest(fetch *Fetch, tag int, node clustermap.NodeIndex, request *wire.ReadShardsRequest) {
	key := messageKey{node, fetch.machine.isBatchRead()}
	index := slices.Index(batch.keys, key)
	if index < 0 {
		index = len(batch.keys)
		batch.keys = append(batch.keys, key)
		batch.messages = append(batch.messages, fetch.createShardMessage(node))
	}
	added := batch.messages[index].addRequest(fetch, tag, request)
	added.sentAt = batch.sendAt
}

func (batch *batch) scheduleBatch(loop *eventloop.Loop, sendAt time.Duration) {
	batch.isOpen = true
	batch.sendAt = sendAt
	batch.timer.Task = batch
	loop.SetTimer(&batch.timer, sendAt)
}

// RunOnLoop sends the batch.
func (batch *batch) RunOnLoop(loop *eventloop.Loop) {
	for _, message := range batch.messages {
		message.sendMessage(loop, batchOptions)
	}
	batch.messages = batch.messages[:0]
	batch.keys = batch.keys[:0]
	batch.isOpen = false
}
