package rebuild

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/chunkfetch"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// fetchedShards is the result of a fetch.
type fetchedShards struct {
	slots    clustermap.SlotSet
	shards   [][]byte // By slot; nil outside slots.
	manifest videoid.Manifest
}

func (fetched *fetchedShards) addShard(slot int, result wire.ShardResult) {
	if result.Status == wire.StatusOK {
		fetched.slots, fetched.shards[slot] = fetched.slots.With(slot), result.Shards
	}
}

// shardFetch reads the shards of one range straight from their holders: all of this region's, and the
// rest from one other region. So a rebuild takes one round trip, over one connection per holder.
// With usesStartShards, it asks the other regions only for what this region's holders fail to deliver.
type shardFetch struct {
	*search
	requiredCount   int
	isBatched       bool
	usesStartShards bool
	shardBytes      int64
	regions         [clustermap.RegionCount]int // In order of preference.
	links           [clustermap.RegionCount]peer.Link
	// wake fires only when run has something to decide, and not for each of many replies.
	wake wait.Trigger

	mutex         sync.Mutex
	unasked       clustermap.SlotSet
	pending       []*shardRead
	fetched       fetchedShards
	isDeleted     bool
	hasAnswered   [clustermap.RegionCount]bool
	failureCounts [clustermap.RegionCount]int
	// bareCount counts the reads that leave the manifest out. It stays below requiredCount, so every
	// sufficient set of replies has a manifest.
	bareCount int
}

// shardRead is one request to one holder.
type shardRead struct {
	fetch            *shardFetch
	node             clustermap.NodeIndex
	slot             int
	shards           clustermap.SlotSet // slot, and the source of the holder's start shard if that is requested too.
	includesManifest bool
	sentAt, lateAt   time.Time
	cancel           func() // Nil for a batched read.
}

// fetchShards returns the shards of requiredCount of slots, and the manifest. If it runs out of holders
// first, it returns what it has, and erasure.ErrTooFewFragments.
func (search *search) fetchShards(ctx context.Context, slots clustermap.SlotSet, requiredCount int) (fetchedShards, error) {
	view, id := search.view, search.chunkRange.ID
	fetch := &shardFetch{
		search: search, requiredCount: requiredCount, unasked: slots, wake: wait.NewTrigger(),
		isBatched:  search.priority != wire.PriorityBackground && search.chunkRange.Count > 0 && search.Batcher.IsBatched(view, id),
		shardBytes: search.chunkRange.GetSizeBytes() / int64(view.GetDataFragmentCount()),
		fetched:    fetchedShards{shards: make([][]byte, view.GetAllSlots().Count())},
	}
	fetch.usesStartShards = search.isLocalStart() && requiredCount == view.GetDataFragmentCount() && !fetch.isBatched
	seed := id.GetHash()
	if fetch.isBatched {
		seed = uint64(view.Self) // The reads of one resolver share their messages to one region.
	}
	remoteRegions := orderRemoteRegions(view, search.chunkRange, seed)
	fetch.regions = [...]int{view.Region, remoteRegions[0], remoteRegions[1]}
	for region := range fetch.links {
		fetch.links[region] = view.GetLink(view.GetNode(id.GetGroup(), region*view.Width))
	}
	err := fetch.run(ctx)
	fetch.abandonPending()
	return fetch.fetched, err
}

func (fetch *shardFetch) run(ctx context.Context) error {
	timer := time.NewTimer(chunkfetch.DiskTimeout)
	defer timer.Stop()
	// A client waits for its first chunk, so one spare shard is worth hiding a lost packet or a slow disk.
	spareCount := 0
	if fetch.chunkRange.Count == 1 && fetch.requiredCount > fetch.view.Width && fetch.priority == wire.PriorityNew && !fetch.isBatched && !fetch.usesStartShards {
		spareCount = 1
	}
	for ; ; spareCount = 0 {
		reads, checkDelay, err := fetch.planReads(spareCount)
		if err != nil || checkDelay == 0 {
			return err
		}
		for index := 0; index < len(reads) && !fetch.isBatched; index++ {
			fetch.sendRead(&reads[index])
		}
		timer.Reset(checkDelay)
		select {
		case <-fetch.wake:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// planReads returns the reads to send now, and when to plan again. That delay is 0 once the fetch is complete.
func (fetch *shardFetch) planReads(spareCount int) (reads []shardRead, checkDelay time.Duration, err error) {
	fetch.mutex.Lock()
	defer fetch.mutex.Unlock()
	if fetch.isDeleted {
		return nil, 0, videoid.ErrDeleted
	}
	receivedCount := fetch.fetched.slots.Count()
	if receivedCount >= fetch.requiredCount {
		return nil, 0, nil
	}
	now := time.Now()
	plan := shardPlan{requiredCount: fetch.requiredCount + spareCount, reliable: fetch.fetched.slots}
	// If reads of the preferred remote region fail or are late, the cause may be its link or all of its disks.
	isPreferredImpaired := fetch.failureCounts[fetch.regions[1]] > 0
	for _, read := range fetch.pending {
		outlook := read.classifyOutlook(now)
		plan.addRead(read.slot, read.shards, outlook)
		isPreferredImpaired = isPreferredImpaired || outlook != outlookOnTime && read.slot/fetch.view.Width == fetch.regions[1]
	}
	regions := fetch.regions
	if isPreferredImpaired {
		regions[1], regions[2] = regions[2], regions[1]
	}
	for _, region := range regions {
		for slot := range (fetch.unasked & fetch.view.GetRegionSlots(region)).All() {
			// All local holders are asked for a start. Their spare shards hide any one of them, and the rest of
			// the view needs the same disk reads.
			if plan.needsRead() && !plan.reliable.Has(slot) || fetch.usesStartShards && region == fetch.view.Region {
				reads = fetch.appendReadsLocked(slices.Grow(reads, max(plan.requiredCount-plan.reliable.Count(), 0)), &plan, slot, now)
			}
		}
	}
	for index := range reads {
		fetch.pending = append(slices.Grow(fetch.pending, len(reads)-index), &reads[index])
		if fetch.isBatched {
			fetch.addToBatchLocked(&reads[index])
		}
	}
	if len(fetch.pending) == 0 {
		return nil, 0, fmt.Errorf("fragmentCount=%d requiredCount=%d: %w", receivedCount, fetch.requiredCount, erasure.ErrTooFewFragments)
	}
	checkDelay = chunkfetch.DiskTimeout
	for _, read := range fetch.pending {
		checkDelay = min(checkDelay, chunkfetch.GetCheckDelay(now, read.sentAt, read.lateAt, read.getLink().RoundTrip))
	}
	return reads, checkDelay, nil
}

// appendReadsLocked adds a read for the holder of slot, and during a move for both holders.
func (fetch *shardFetch) appendReadsLocked(reads []shardRead, plan *shardPlan, slot int, now time.Time) []shardRead {
	view, id := fetch.view, fetch.chunkRange.ID
	fetch.unasked = fetch.unasked.Without(slot)
	holders := view.Groups[id.GetGroup()].Slots[slot]
	for _, node := range [...]clustermap.NodeIndex{holders.Node, holders.Previous} {
		if node == clustermap.NoNode || view.GetHealth(node) == health.Down {
			continue
		}
		read := shardRead{fetch: fetch, node: node, slot: slot, shards: clustermap.SlotSet(0).With(slot), sentAt: now}
		if source, exists := fetch.Codec.FindStartShard(id, slot); exists && fetch.usesStartShards && !read.isRemote() {
			read.shards = read.shards.With(source)
		}
		// The limit follows the median, but this read's connection may be new or idle, and so in slow start.
		slowStartTime := read.getLink().RoundTrip * time.Duration(bits.Len64(uint64(fetch.shardBytes/initialCongestionWindowBytes))-1)
		read.lateAt = now.Add(max(read.getLink().GetLatencyLimit(fetch.shardBytes), slowStartTime))
		if read.isRemote() && fetch.bareCount < fetch.requiredCount-1 {
			fetch.bareCount++
		} else {
			read.includesManifest = id.GetManifestBytes() > 0
		}
		plan.addRead(slot, read.shards, read.classifyOutlook(now))
		reads = append(reads, read)
	}
	return reads
}

// addToBatchLocked does not count the wait for the batch as the holder's latency.
func (fetch *shardFetch) addToBatchLocked(read *shardRead) {
	sendAt := fetch.Batcher.AddRead(fetch.view, read.node, wire.ShardRange{Range: fetch.chunkRange, Fragment: read.slot}, read)
	read.sentAt, read.lateAt = sendAt, sendAt.Add(read.lateAt.Sub(read.sentAt))
}

func (fetch *shardFetch) sendRead(read *shardRead) {
	part := wire.ShardRange{Range: fetch.chunkRange, Fragment: read.slot}
	request := &wire.ReadShardsRequest{Ranges: []wire.ShardRange{part}}
	if read.includesManifest && fetch.chunkRange.Count > 0 {
		request.Ranges = append(request.Ranges, wire.ShardRange{Range: wire.ChunkRange{ID: part.Range.ID}, Fragment: read.slot})
	}
	for source := range read.shards.Without(read.slot).All() {
		request.Ranges = append(request.Ranges, wire.ShardRange{Range: part.Range, Fragment: source})
	}
	read.cancel = peer.Start(fetch.view, read.node, wire.ReadShards, request, fetch.getCallOptions(read.isRemote()), func(response *wire.ReadShardsResponse, err error) {
		if err != nil || len(response.Results) != len(request.Ranges) {
			response = &wire.ReadShardsResponse{}
		}
		read.ReceiveShards(response.Results)
	})
}

// abandonPending ends the fetch: later replies no longer change fetch.fetched.
func (fetch *shardFetch) abandonPending() {
	fetch.mutex.Lock()
	abandoned := fetch.pending
	fetch.pending = nil
	fetch.mutex.Unlock()
	for _, read := range abandoned {
		if fetch.fetched.slots.Count() >= fetch.requiredCount && time.Now().After(read.lateAt) {
			fetch.view.RecordLateCall(read.node)
		}
		// A single shard costs less than the message that would cancel it.
		if read.cancel != nil && fetch.chunkRange.Count > 1 {
			read.cancel()
		}
	}
}

func (read *shardRead) isRemote() bool {
	return read.slot/read.fetch.view.Width != read.fetch.view.Region
}

func (read *shardRead) getLink() peer.Link { return read.fetch.links[read.slot/read.fetch.view.Width] }

func (read *shardRead) classifyOutlook(now time.Time) outlook {
	view := read.fetch.view
	switch {
	case view.GetHealth(read.node) != health.Responsive:
		return outlookLost
	case !now.Before(read.lateAt) || view.IsSlow(read.node):
		return outlookLate
	}
	return outlookOnTime
}

// ReceiveShards takes the shards and then, as far as the read includes them, the manifest and the start
// shard. A failed call has no results.
func (read *shardRead) ReceiveShards(results []wire.ShardResult) {
	fetch := read.fetch
	var startShard wire.ShardResult
	if last := len(results) - 1; read.shards.Count() > 1 && last > 0 {
		results, startShard = results[:last], results[last]
	}
	isValid := len(results) > 0 && !slices.ContainsFunc(results, func(result wire.ShardResult) bool { return result.Status != wire.StatusOK })
	fetch.mutex.Lock()
	defer fetch.mutex.Unlock()
	if isValid {
		fetch.recordLatencyLocked(read)
	}
	index := slices.Index(fetch.pending, read)
	if index < 0 {
		return
	}
	fetch.pending = slices.Delete(fetch.pending, index, index+1)
	fetch.isDeleted = fetch.isDeleted || len(results) > 0 && results[0].Status == wire.StatusDeleted
	if isValid && read.includesManifest && fetch.fetched.manifest == nil {
		manifest := results[len(results)-1].Shards
		if isValid = fetch.chunkRange.ID.VerifyManifest(manifest) == nil; isValid {
			fetch.fetched.manifest = manifest
		}
	}
	if isValid {
		fetch.fetched.addShard(read.slot, results[0])
		for source := range read.shards.Without(read.slot).All() {
			fetch.fetched.addShard(source, startShard)
		}
	} else if region := read.slot / fetch.view.Width; !fetch.isDeleted {
		// More failures than the durability rule allows machines mean that the region cannot serve its share.
		if fetch.failureCounts[region]++; fetch.failureCounts[region] > 2 {
			read.getLink().RecordOutage()
		}
	}
	if read.shards&^fetch.fetched.slots != 0 || fetch.fetched.slots.Count() >= fetch.requiredCount || len(fetch.pending) == 0 {
		fetch.wake.Fire()
	}
}

// recordLatencyLocked also extends the limits of a region's reads by its first reply. They share its link,
// whose queue can grow far faster than the median follows.
func (fetch *shardFetch) recordLatencyLocked(answered *shardRead) {
	region := answered.slot / fetch.view.Width
	link, regionSlots := answered.getLink(), fetch.view.GetRegionSlots(region)
	if !fetch.hasAnswered[region] {
		fetch.hasAnswered[region] = true
		limit := link.RoundTrip + health.GetLatencyLimit(time.Since(answered.sentAt)-link.RoundTrip)
		for _, read := range fetch.pending {
			if lateAt := read.sentAt.Add(limit); regionSlots.Has(read.slot) && lateAt.After(read.lateAt) {
				read.lateAt = lateAt
			}
		}
	}
	link.RecordResponse(answered.node, fetch.shardBytes, answered.sentAt, answered.lateAt)
}
