package read

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// A holder that answers pings is hedged around after slowHolderDelay, plus the time that its
	// bytes take at slowBytesPerSecond. A relay gets twice that, so that its own hedges come first.
	slowHolderDelay    = 150 * time.Millisecond
	slowBytesPerSecond = 8 << 20
	// minBatchedRoundTrip is the least cross-region round trip that leaves time for batching.
	minBatchedRoundTrip = 8 * time.Millisecond
)

// gathering collects the cells of one chunk range from enough slots. It reads local slots directly,
// and the remote ones of a small range with one request to a relay in their region, which hedges at
// local speed. direct.go explains why a large range has no relay.
//
// The cost of a small range is its 15 messages. So in a small cell all small ranges of a region,
// local ones too, go through the same relay, where they share one message per holder. The nodes take
// turns by the wall clock; nodes that disagree only batch less.
type gathering struct {
	view          peer.View
	chunkRange    wire.ChunkRange
	requiredCount int
	options       peer.Options
	roundTrip     time.Duration // To the other regions.
	slowDelay     time.Duration // After which an attempt is hedged.
	batcher       *cellBatcher  // Nil unless the range and the cell are small.
	isRelay       bool          // The caller has other sources, and can ask again.

	localSlots  clustermap.SlotSet // Not yet asked.
	remoteSlots clustermap.SlotSet // Not yet asked by askHolders.
	regions     []relayQueue       // In order of preference.

	cells          [][]byte
	found          clustermap.SlotSet
	attempts       []*attempt // Not yet answered.
	unusedAttempts []attempt

	// The callbacks wake run only if it has something to decide, not for each of many replies.
	replies          chan *attempt
	wake             wait.Trigger
	outstandingCount atomic.Int32
	deliveredCount   atomic.Int32
}

// attempt is one request. Its callback sets the outcome, and then passes it to run.
type attempt struct {
	node      clustermap.NodeIndex
	slots     clustermap.SlotSet // What it is expected to deliver.
	overdueAt time.Time
	isRelayed bool

	status wire.Status
	found  clustermap.SlotSet
	cells  [][]byte
}

func (reader *Reader) newGathering(view peer.View, chunkRange wire.ChunkRange, requiredCount int, purpose purpose) *gathering {
	created := &gathering{
		view: view, chunkRange: chunkRange, requiredCount: requiredCount, options: purpose.getOptions(),
		roundTrip: view.GetCrossRegionRoundTrip(chunkRange.ID.GetGroup()), cells: make([][]byte, view.GetAllSlots().Count()),
		// A region is asked through the two holders of each slot, or through at most Width relays.
		replies: make(chan *attempt, 2*clustermap.RegionCount*view.Width), wake: wait.NewTrigger(),
	}
	created.slowDelay = reader.batcher.getSlowDelay() + getSlowTransferTime(chunkRange)
	if purpose == background {
		created.slowDelay *= 4
	}
	isSmallCell := len(view.GetCellNodes(view.Groups[chunkRange.ID.GetGroup()].Cell, view.Region)) <= maxBatchedCellNodes
	if isSmallCell && chunkRange.GetSizeBytes() <= maxBatchedBytes && created.roundTrip >= minBatchedRoundTrip && purpose == foreground {
		created.batcher = reader.batcher
	}
	return created
}

// gatherStripe returns the cells of up to requiredCount fragments, indexed by fragment.
func (reader *Reader) gatherStripe(ctx context.Context, view peer.View, chunkRange wire.ChunkRange, requiredCount int, purpose purpose) ([][]byte, error) {
	gathering := reader.newGathering(view, chunkRange, requiredCount, purpose)
	seed := chunkRange.ID.GetHash()
	if gathering.batcher != nil {
		seed = uint64(view.Self) // The small ranges of one owner share their messages to and from one remote relay.
	}
	remoteRegions := orderRemoteRegions(view, chunkRange.ID.GetGroup(), seed)
	gathering.regions = []relayQueue{{region: view.Region}, {region: remoteRegions[0]}, {region: remoteRegions[1]}}
	if gathering.batcher == nil {
		gathering.localSlots, gathering.regions = view.GetRegionSlots(view.Region), gathering.regions[1:]
	}
	if isReadDirectly(chunkRange) {
		gathering.remoteSlots = view.GetAllSlots() &^ gathering.localSlots
	}
	return gathering.cells, gathering.run(ctx, gathering.roundTrip+gathering.getBatchDelay())
}

// run returns once it has requiredCount fragments or has run out of sources.
func (gathering *gathering) run(ctx context.Context, expectedLatency time.Duration) error {
	timer := time.NewTimer(expectedLatency + firstHealthCheck)
	defer timer.Stop()
	for gathering.startAttempts(); len(gathering.attempts) > 0; gathering.startAttempts() {
		select {
		case <-gathering.wake:
		case <-timer.C:
			timer.Reset(max(firstHealthCheck, gathering.slowDelay-slowHolderDelay))
			gathering.attempts = slices.DeleteFunc(gathering.attempts, func(pending *attempt) bool {
				return !gathering.view.IsResponsive(pending.node)
			})
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(gathering.replies) > 0 {
			answered := <-gathering.replies
			if answered.status == wire.StatusDeleted {
				return videoid.ErrDeleted
			}
			gathering.acceptReply(answered)
		}
		if gathering.found.Count() >= gathering.requiredCount || gathering.isRelay && gathering.isBlockedBySuspect() {
			break
		}
	}
	return nil
}

// isBlockedBySuspect reports whether some fragments have arrived, and one suspect holder is the only source left.
func (gathering *gathering) isBlockedBySuspect() bool {
	return gathering.found != 0 && gathering.localSlots == 0 && len(gathering.attempts) == 1 &&
		gathering.view.GetHealth(gathering.attempts[0].node) != rpc.HealthResponsive
}

// deliverReply is the callback of every attempt.
func (gathering *gathering) deliverReply(answered *attempt, status wire.Status, found clustermap.SlotSet, cells [][]byte) {
	if status != wire.StatusOK || found&^gathering.view.GetAllSlots() != 0 || found.Count() != len(cells) {
		found, cells = 0, nil
	}
	answered.status, answered.found, answered.cells = status, found, cells
	gathering.replies <- answered
	isEnough := int(gathering.deliveredCount.Add(int32(len(cells)))) >= gathering.requiredCount
	if gathering.outstandingCount.Add(-1) == 0 || isEnough || found != answered.slots {
		gathering.wake.Fire()
	}
}

func (gathering *gathering) acceptReply(answered *attempt) {
	gathering.attempts = slices.DeleteFunc(gathering.attempts, func(pending *attempt) bool { return pending == answered })
	position := 0
	for slot := range answered.found.All() {
		gathering.cells[slot] = answered.cells[position]
		position++
	}
	gathering.found |= answered.found
	if answered.isRelayed && answered.status == wire.StatusOK && answered.found == 0 {
		// The relay has waited for every holder in its region, so another relay would find no more.
		gathering.regions = slices.DeleteFunc(gathering.regions, func(queue relayQueue) bool {
			return queue.region == gathering.view.Nodes[answered.node].Region
		})
	}
}

// startAttempts sends requests until those that are not overdue would deliver enough.
func (gathering *gathering) startAttempts() {
	now, expected := time.Now(), gathering.found
	for _, pending := range gathering.attempts {
		if now.Before(pending.overdueAt) && gathering.view.GetHealth(pending.node) == rpc.HealthResponsive {
			expected |= pending.slots
		}
	}
	for slot := range (gathering.localSlots &^ expected).All() {
		if expected.Count() >= gathering.requiredCount {
			return
		}
		expected |= gathering.askSlot(slot, gathering.options, now.Add(gathering.slowDelay))
	}
	// A hedge goes to the region that was asked least: a silent relay may mean a cut link.
	slices.SortStableFunc(gathering.regions, func(left, right relayQueue) int { return left.attemptCount - right.attemptCount })
	for index := range gathering.regions {
		switch deficit := gathering.requiredCount - expected.Count(); {
		case deficit <= 0:
		case isReadDirectly(gathering.chunkRange):
			expected |= gathering.askHolders(&gathering.regions[index], deficit, now)
		default:
			expected |= gathering.askRegion(&gathering.regions[index], expected, deficit, now)
		}
	}
}

// askSlot asks a slot's holder, and during a move both. It returns the slot if one is healthy.
func (gathering *gathering) askSlot(slot int, options peer.Options, overdueAt time.Time) (expected clustermap.SlotSet) {
	view, slots := gathering.view, clustermap.SlotSet(0).With(slot)
	gathering.localSlots, gathering.remoteSlots = gathering.localSlots&^slots, gathering.remoteSlots&^slots
	holders := view.Groups[gathering.chunkRange.ID.GetGroup()].Slots[slot]
	for _, node := range [...]clustermap.NodeIndex{holders.Node, holders.Previous} {
		if node == clustermap.NoNode {
			continue
		}
		health := view.GetHealth(node)
		if health >= rpc.HealthUnresponsive {
			continue
		}
		if health == rpc.HealthResponsive {
			expected = slots
		}
		started := gathering.addAttempt(attempt{node: node, slots: slots, overdueAt: overdueAt})
		read := cellRead{gathering: gathering, attempt: started, slot: slot}
		if gathering.batcher != nil {
			gathering.batcher.add(node, read, gathering.roundTrip)
		} else {
			readCells(view, node, []cellRead{read}, options, nil)
		}
	}
	return expected
}

func (gathering *gathering) addAttempt(started attempt) *attempt {
	if len(gathering.unusedAttempts) == 0 {
		// One allocation usually serves every attempt: one per local slot that is needed, and two relays.
		count := min(gathering.localSlots.Count()+2, max(gathering.requiredCount, 1))
		gathering.unusedAttempts, gathering.attempts = make([]attempt, count), slices.Grow(gathering.attempts, count)
	}
	added := &gathering.unusedAttempts[0]
	*added, gathering.unusedAttempts = started, gathering.unusedAttempts[1:]
	gathering.attempts = append(gathering.attempts, added)
	gathering.outstandingCount.Add(1)
	return added
}

// getBatchDelay returns the longest time for which a read may wait for its batch.
func (gathering *gathering) getBatchDelay() time.Duration {
	if gathering.batcher == nil {
		return 0
	}
	return gathering.roundTrip / maxTickDivisor
}
