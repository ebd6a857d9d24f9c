package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// headDiskAllowance is about four reads of a hard disk. A hedge takes a round trip between regions, so an earlier one
// would rarely win, and would add a seek.
const headDiskAllowance = 40 * time.Millisecond

// headOutcome is the source of a range that a head covers.
type headOutcome uint8

const (
	headUnused headOutcome = iota
	headLocal
	headRemote
	headMissed // The stripe replaces the heads.

	headOutcomeCount
)

// getHeadChunkCount returns the length of the video's head in region, or 0 if it has none.
func (machine *Machine) getHeadChunkCount(region int) int {
	id := &machine.goal.Request.Range.ID
	if !head.HasHeads(*id) || !machine.clusterMap.AllowsFormat(clustermap.FormatVersion4) {
		return 0
	}
	return machine.headLayout.GetChunkCount(*id, region)
}

func (machine *Machine) getMaxHeadChunkCount() int {
	return max(machine.getHeadChunkCount(0), machine.getHeadChunkCount(1), machine.getHeadChunkCount(2))
}

// enterColdState follows the decision that no replica serves the range. A probe needs the fragments themselves.
func (machine *Machine) enterColdState(now time.Duration) {
	chunkRange := &machine.goal.Request.Range
	if chunkRange.Count > 0 && !machine.goal.IsProbe && chunkRange.GetEnd() <= machine.getMaxHeadChunkCount() {
		machine.enterState(now, stateHead)
	} else {
		machine.enterState(now, stateGather)
	}
}

// planHead lists the holders of the heads that cover the range, this region's first. During a move the plan asks both
// holders of a slot.
func (machine *Machine) planHead() {
	plan := &machine.plan
	plan.readsCapacityDisks = true
	plan.maxLateCount = clustermap.RegionCount - 1 // The last head costs one seek, and the stripe one per data fragment.
	chunkRange := &machine.goal.Request.Range
	remoteRegions := machine.orderShardRegions()
	for _, region := range [...]int{machine.region, remoteRegions[0], remoteRegions[1]} {
		if chunkRange.GetEnd() > machine.getHeadChunkCount(region) {
			continue
		}
		slot := region*machine.width + head.GetPosition(chunkRange.ID)
		holders := &machine.slots[slot]
		for _, node := range [...]clustermap.NodeIndex{holders.Node, holders.Previous} {
			if node != clustermap.NoNode && !slices.Contains(machine.excludedNodes, node) {
				joinsPrevious := node == holders.Previous && !slices.Contains(machine.excludedNodes, holders.Node)
				plan.sources = append(plan.sources, source{parts: 1, node: node, region: uint8(region), slot: uint8(slot), joinsPrevious: joinsPrevious})
			}
		}
		link := machine.driver.EstimateLink(holders.Node, chunkRange.GetSizeBytes())
		diskAllowance := headDiskAllowance + machine.getDiskAllowance(region)
		if machine.isBackground() || machine.isBatchRead() {
			diskAllowance = backgroundLimit
		}
		plan.latencies[region] = regionLatency{minimum: link.roundTrip, limit: link.latencyLimit + diskAllowance, diskAllowance: diskAllowance}
	}
}

func (machine *Machine) requestHead(index int) {
	asked := &machine.plan.sources[index]
	chunkRange := machine.goal.Request.Range
	request := &machine.shardRequest
	*request = wire.ReadShardsRequest{IsHead: true, Ranges: append(request.Ranges[:0],
		wire.ShardRange{Range: chunkRange, Fragment: int(asked.slot)},
		wire.ShardRange{Range: wire.ChunkRange{ID: chunkRange.ID}, Fragment: int(asked.slot)})}
	machine.driver.StartShardRead(index, asked.node, request, machine.getDiskOptions(int(asked.region) != machine.region))
}

// applyHead is applyShards in stateHead. results are nil, or have the chunks and the manifest.
func (machine *Machine) applyHead(now time.Duration, index int, results []wire.ShardResult) {
	replied := &machine.plan.sources[index]
	status := wire.StatusFailed
	if len(results) > 0 {
		status = results[0].Status
	}
	switch {
	case status == wire.StatusDeleted:
		machine.finishFetch(now, videoid.ErrDeleted)
	case status == wire.StatusOK:
		machine.receiveParts(now, index, 1)
		machine.keepHead(&results[0], results[1].Shards)
		machine.verifiedIndex = index
		machine.startVerification(now)
	// The stripe predates the layout, so the other regions probably lack heads too, and it may have start shards.
	// The backfill knows that of its own fragment, and so asks one other region.
	case status == wire.StatusNoHead && (!machine.isBackground() || replied.node != machine.self):
		machine.leaveHeads(now)
	default:
		if status != wire.StatusMissing && status != wire.StatusNoHead {
			machine.driver.RecordFailedRead(replied.node)
		}
		machine.receiveParts(now, index, 0)
	}
}

// keepHead makes the chunks of result the answer's span, which fails its verification if they are too few or too many.
func (machine *Machine) keepHead(result *wire.ShardResult, manifest []byte) {
	span := &machine.answer.Span
	span.Manifest = bytes.Clone(manifest)
	span.Generation = cache.StaleGeneration
	if result.Freshness == wire.FreshnessVisible { // A node that has just got the head's slot may lack the visibility record.
		span.Generation = machine.generation
	}
	for chunk := range slices.Chunk(result.Shards, videoid.ChunkBytes) {
		span.Chunks = append(span.Chunks, chunk)
		span.Owners = append(span.Owners, result.Owner.Retain())
	}
}

// shouldLeaveHeads reports whether every head has failed or is late, and enough holders respond for a rebuild.
func (machine *Machine) shouldLeaveHeads(now time.Duration) bool {
	for index := range machine.plan.sources {
		if asked := &machine.plan.sources[index]; asked.state == sourceUnasked || asked.state == sourcePending && !machine.plan.isLate(now, asked) {
			return false
		}
	}
	usableCount := 0
	for region := range clustermap.RegionCount {
		usableCount += machine.countUsableHolders(region, machine.width)
	}
	return usableCount >= machine.getDataFragmentCount()
}

// leaveHeads turns to the stripe. The holders whose heads are late would be late with their shards too.
func (machine *Machine) leaveHeads(now time.Duration) {
	for index := range machine.plan.sources {
		if asked := &machine.plan.sources[index]; asked.state == sourcePending && machine.plan.isLate(now, asked) {
			machine.driver.RecordFailedRead(asked.node)
		}
	}
	machine.headOutcome = headMissed
	machine.enterState(now, stateGather)
}

// applyVerifiedHead follows the verification of the head of the source at verifiedIndex, which has failed unless err is nil.
func (machine *Machine) applyVerifiedHead(err error) {
	switch replied := &machine.plan.sources[machine.verifiedIndex]; {
	case err != nil:
		machine.driver.ReportWrongHead(replied.node, int(replied.slot))
	case int(replied.region) == machine.region:
		machine.headOutcome = headLocal
	default:
		machine.headOutcome = headRemote
	}
}
