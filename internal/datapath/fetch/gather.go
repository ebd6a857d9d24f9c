package fetch

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// initialCongestionWindowBytes is what Linux sends in the first round trip of a new or idle connection.
	initialCongestionWindowBytes = 10 * 1400
	// slowNeighborLimit delays the hedge of a slow local holder for a range of several chunks. One short pause makes a
	// holder slow, and each hedge sends a shard of the range across regions.
	slowNeighborLimit = 20 * time.Millisecond
	// maxUrgentChunks is the longest range that a viewer usually waits for. Longer ones are read ahead, several at once, so
	// their local replies queue behind each other.
	maxUrgentChunks = 4
	// maxQueueingDelay is the latency of a rebuild, beyond its round trips, that signals congestion. A rebuild crosses
	// about six run queues and a hot read one or two, so hot reads are then waiting too.
	maxQueueingDelay = 120 * time.Millisecond
	// maxBatchedCellNodeCount is the largest cell, in nodes per region, in which rebuilds have enough holders in common
	// to share their writes (journal/scale.md).
	maxBatchedCellNodeCount = 24
)

// IsBatched reports whether the rebuilds of a video in region wait for each other to share their messages. Such a
// rebuild costs its messages, and not its bytes. clusterMap must have the video's group.
func IsBatched(clusterMap *clustermap.Map, region int, id videoid.ID) bool {
	return id.GetSizeBytes() <= videoid.SmallBytes &&
		len(clusterMap.GetCellNodes(clusterMap.Groups[id.GetGroup()].Cell, region)) <= maxBatchedCellNodeCount
}

// computeSlowStartLatency returns the latency of a response on a connection that doubles its bytes in each round trip.
func computeSlowStartLatency(sizeBytes int64, roundTrip time.Duration) time.Duration {
	return roundTrip * time.Duration(bits.Len64(uint64(sizeBytes/initialCongestionWindowBytes+1)))
}

func (machine *Machine) getDataFragmentCount() int {
	return machine.clusterMap.GetDataFragmentCount(machine.getGroup())
}

func (machine *Machine) getShardBytes() int64 {
	return machine.goal.Request.Range.GetSizeBytes() / int64(machine.getDataFragmentCount())
}

func (machine *Machine) describeOperation() admission.Operation {
	request := &machine.goal.Request
	roundTrip := machine.driver.GetCrossRegionRoundTrip(machine.getGroup())
	operation := admission.Operation{
		Priority: request.Priority, SizeBytes: request.Range.GetSizeBytes(), IsLocal: machine.isLocalStart(),
		TargetLatency: computeSlowStartLatency(machine.getShardBytes(), roundTrip) + maxQueueingDelay,
	}
	if request.IsBatch {
		operation.TargetLatency = computeBatchLatency(operation.SizeBytes, roundTrip)
	}
	if request.Priority == wire.PriorityNew && (request.Range.Count == 1 || operation.IsLocal) {
		operation.FollowingBytes = max(request.Range.ID.GetSizeBytes()-int64(request.Range.GetEnd())*videoid.ChunkBytes, 0)
	}
	return operation
}

func (machine *Machine) isBatched() bool {
	return !machine.isBackground() && IsBatched(machine.clusterMap, machine.region, machine.goal.Request.Range.ID)
}

// orderShardRegions returns the other two regions in the order in which a rebuild asks them.
func (machine *Machine) orderShardRegions() [2]int {
	if machine.isBatched() {
		return machine.orderRemoteRegions(uint64(machine.self)) // All of this node's batched rebuilds use one remote region.
	}
	return machine.orderRemoteRegions(machine.goal.Request.Range.ID.GetHash())
}

// orderRemoteRegions returns the other two regions, the better one first. Between equals seed decides, which spreads
// the traffic over both links.
func (machine *Machine) orderRemoteRegions(seed uint64) [2]int {
	first := (machine.region + 1 + int(seed%2)) % clustermap.RegionCount
	second := clustermap.RegionCount - machine.region - first
	firstNode := machine.slots[first*machine.width].Node
	shardBytes := machine.getShardBytes()
	firstLink := machine.driver.EstimateLink(firstNode, shardBytes)
	secondLink := machine.driver.EstimateLink(machine.slots[second*machine.width].Node, shardBytes)
	// A link that is avoided yields no measurements, so it is tried again once they are old.
	isFirstFull := firstLink.usualLatency > secondLink.latencyLimit+secondLink.roundTrip &&
		machine.driver.IsLinkMeasured(firstNode)
	// A region needs only enough holders for its share of a rebuild, and one to spare.
	neededCount := machine.width - 2
	firstCount := machine.countUsableHolders(first, neededCount)
	if firstCount < neededCount && machine.countUsableHolders(second, neededCount) > firstCount ||
		isFirstFull && machine.countUsableHolders(second, neededCount) == neededCount {
		return [2]int{second, first}
	}
	return [2]int{first, second}
}

func (machine *Machine) countUsableHolders(region, maxCount int) (usableCount int) {
	for slot := region * machine.width; slot < (region+1)*machine.width && usableCount < maxCount; slot++ {
		node := machine.slots[slot].Node
		if machine.driver.GetHealth(node) == health.Responsive && !machine.isSlow(node) {
			usableCount++
		}
	}
	return usableCount
}

func (machine *Machine) getRequiredFragmentCount() int {
	switch {
	case machine.firstShards.fragments != 0:
		return len(machine.slots)
	case machine.goal.Request.Range.Count == 0 && !machine.goal.IsProbe:
		return 1
	}
	return machine.getDataFragmentCount()
}

// planGather lists all holders, region by region. The plan then takes all of this region's shards, and the rest from
// the next, in one round trip.
func (machine *Machine) planGather() {
	plan := &machine.plan
	chunkRange := &machine.goal.Request.Range
	plan.requiredCount = machine.getRequiredFragmentCount()
	plan.failedHealth = health.Down
	plan.readsCapacityDisks = true
	plan.usesBulkConnections = machine.getDiskOptions(true).Class == rpc.ClassBulk
	machine.shards.resetShards(*chunkRange, plan.requiredCount, len(machine.slots), machine.generation)
	isBatched := machine.isBatched()
	if isBatched {
		machine.shards.isBatched = true
		plan.waitsInDiskQueues = true
		plan.localBatchDelay, plan.remoteBatchDelay = machine.driver.OpenBatch()
	}
	machine.addShardSources(machine.region)
	if machine.mayHaveStartShards() && machine.firstShards.fragments == 0 {
		machine.addStartShards()
	} else if machine.isRefusable() && chunkRange.Count == 1 && plan.requiredCount > machine.width && !isBatched {
		plan.spareCount = 1 // A client waits for its first chunk, so a shard is worth hiding a lost packet or a slow disk.
	}
	remoteRegions := machine.orderShardRegions()
	localCount := len(plan.sources)
	machine.addShardSources(remoteRegions[0])
	machine.deferBusyHolders(plan.sources[localCount:])
	machine.addShardSources(remoteRegions[1])
	machine.rankSources(plan.sources[localCount:])
	if machine.isTimed() && chunkRange.Count > 0 {
		machine.addSpareShards(remoteRegions[1])
	}
	if chunkRange.Count > 1 {
		plan.latencies[machine.region].slowNodeLimit = slowNeighborLimit
	}
	if chunkRange.Count > maxUrgentChunks && plan.requiredCount > machine.width {
		// A local holder delays nothing until the remote shards can have arrived.
		local, roundTrip := &plan.latencies[machine.region], plan.latencies[remoteRegions[0]].minimum
		local.diskAllowance += max(roundTrip-local.limit, 0) // Otherwise overdueFactor would multiply that round trip.
		local.limit, local.slowNodeLimit = max(local.limit, roundTrip), max(local.slowNodeLimit, roundTrip)
	}
}

// deferSlots moves the sources of slots behind the others, and otherwise keeps their order.
func deferSlots(sources []source, slots clustermap.SlotSet) {
	if slots != 0 {
		slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(slots>>a.slot&1, slots>>b.slot&1) })
	}
}

// addShardSources appends the holders of a region. During a move the plan asks both holders of a slot.
func (machine *Machine) addShardSources(region int) {
	plan := &machine.plan
	for slot := region * machine.width; slot < (region+1)*machine.width; slot++ {
		holders := &machine.slots[slot]
		added := source{parts: 1 << slot, node: holders.Node, region: uint8(region), slot: uint8(slot)}
		plan.sources = append(plan.sources, added)
		if holders.Previous != clustermap.NoNode {
			added.node = holders.Previous
			added.joinsPrevious = true
			plan.sources = append(plan.sources, added)
		}
	}
	shardBytes := machine.getShardBytes()
	link := machine.driver.EstimateLink(machine.slots[region*machine.width].Node, shardBytes)
	diskAllowance := machine.getDiskAllowance(region)
	latency := regionLatency{minimum: link.roundTrip, limit: link.latencyLimit + diskAllowance, diskAllowance: diskAllowance}
	// The limit follows the median, but this request's connection may be in slow start.
	if slowStartLimit := computeSlowStartLatency(shardBytes, link.roundTrip) - link.roundTrip; slowStartLimit > latency.limit {
		latency.limit = slowStartLimit
		latency.allowsSlowStart = !machine.isBackground() && region != machine.region
	}
	plan.latencies[region] = latency
}

// mayHaveStartShards reports whether the range is chunk 0 of a video that an older release may have given start shards.
// Repair needs them only for a head.
func (machine *Machine) mayHaveStartShards() bool {
	chunkRange := &machine.goal.Request.Range
	_, exists := machine.codec.FindStartShard(chunkRange.ID, 0)
	return exists && chunkRange.First == 0 && chunkRange.Count == 1 && (!machine.isBackground() || machine.headOutcome == headMissed)
}

// addStartShards makes the sources so far, which are this region's, deliver their start shards too. All of them are
// asked: their spare shards hide any one holder, and the rest of the view needs the same disk reads.
func (machine *Machine) addStartShards() {
	for index := range machine.plan.sources {
		holder := &machine.plan.sources[index]
		if fragment, exists := machine.codec.FindStartShard(machine.goal.Request.Range.ID, int(holder.slot)); exists {
			holder.parts = holder.parts.With(fragment)
		}
		holder.joinsPrevious = index > 0
	}
}

func (machine *Machine) requestShards(index int) {
	asked := &machine.plan.sources[index]
	goal := &machine.goal.Request
	isRemote := int(asked.region) != machine.region
	if isRemote {
		machine.shards.remoteCount++
		if machine.shards.remoteCount > machine.plan.requiredCount-machine.width {
			machine.extraShardBytes += machine.getShardBytes()
		}
	}
	request := &machine.shardRequest
	request.Ranges = machine.shards.appendRanges(request.Ranges[:0], asked)
	request.IsHead = false
	request.IsPrefetch = goal.FollowingChunks == 0 && (machine.headOutcome == headMissed || !machine.isBackground() && goal.Range.GetEnd() == 1)
	if machine.shards.isBatched {
		machine.driver.AddToBatch(index, asked.node, request)
	} else {
		machine.driver.StartShardRead(index, asked.node, request, machine.getDiskOptions(isRemote))
	}
}

// applyShards takes the results for the ranges of a call of driver.StartShardRead, which are nil after a failure. It
// retains the buffers that it keeps. advanceState need not follow unless it returns true.
func (machine *Machine) applyShards(
	now time.Duration, tag int, ranges []wire.ShardRange, results []wire.ShardResult,
) (needsAdvance bool) {
	if machine.state == stateHead {
		machine.applyHead(now, tag, results)
		return true
	}
	fragments, isDeleted := checkResults(ranges, results)
	if isDeleted {
		machine.finishFetch(now, videoid.ErrDeleted)
		return true
	}
	if fragments != 0 {
		machine.shards.addResults(ranges, results, fragments)
	} else if len(results) == 0 || results[0].Status != wire.StatusMissing {
		machine.driver.RecordFailedRead(machine.plan.sources[tag].node)
	}
	needsAdvance = machine.receiveParts(now, tag, fragments)
	if machine.plan.isComplete() {
		machine.endGather(now)
	}
	return needsAdvance
}

// endGather follows the last useful reply. After wrong shards, any number of them is worth a decode.
func (machine *Machine) endGather(now time.Duration) {
	switch {
	case !machine.plan.isComplete() && machine.firstShards.fragments == 0:
		machine.failGather(now, fmt.Errorf("fragmentCount=%d requiredCount=%d: %w",
			machine.shards.fragments.Count(), machine.plan.requiredCount, erasure.ErrTooFewFragments))
	case machine.goal.Request.Range.Count == 0: // checkResults has verified the manifest.
		machine.answer.Span.Manifest = machine.shards.manifest
		machine.answer.Span.Generation = machine.getShardGeneration()
		machine.finishFetch(now, nil)
	default:
		machine.startVerification(now)
	}
}

func (machine *Machine) failGather(now time.Duration, err error) {
	machine.gatherErr = fmt.Errorf("rebuild video=%s: %w", machine.goal.Request.Range.ID.GetLabel(), err)
	machine.releaseTicket(err)
	machine.shards.releaseShards()
	machine.firstShards.releaseShards()
	machine.enterState(now, stateLocate)
}
