package read

import (
	"context"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// relayTurn is how long one node of a cell relays all of its region's small ranges. It is
	// short, so that the work is even at the time scale of the kernel's scheduler.
	relayTurn = 64 * time.Millisecond
	// maxBatchedCellNodes is the largest cell, in nodes per region, whose small ranges share a relay.
	// In a larger one few ranges have a holder in common, and the relay only adds a hop and a burst
	// of messages (journal/scale.md).
	maxBatchedCellNodes = 24
)

// relayQueue is the state of the search for a region's relays.
type relayQueue struct {
	region       int
	position     int // Of the next node to consider.
	attemptCount int
}

// handleGatherCells acts as the relay: it returns the cells of up to request.Count slots of this region.
func (reader *Reader) handleGatherCells(ctx context.Context, origin peer.Origin, request *wire.GatherCellsRequest) (*wire.GatherResponse, error) {
	view := reader.Network.GetView()
	if err := request.Range.Validate(); err != nil {
		return nil, err
	}
	if !view.HasGroup(request.Range.ID.GetGroup()) {
		return nil, wire.ErrStale
	}
	gathering := reader.newGathering(view, request.Range, request.Count, purpose(origin.Class == rpc.ClassInteractive))
	gathering.localSlots = request.Slots & view.GetRegionSlots(view.Region)
	gathering.isRelay = true
	var tick time.Duration
	if gathering.batcher != nil {
		tick = gathering.batcher.getTick(gathering.roundTrip)
	}
	response := &wire.GatherResponse{Status: wire.GetStatus(gathering.run(ctx, tick)), Cells: make([][]byte, 0, view.Width)}
	for slot := range gathering.found.All() {
		if len(response.Cells) < request.Count {
			response.Found, response.Cells = response.Found.With(slot), append(response.Cells, gathering.cells[slot])
		}
	}
	return response, nil
}

// askRegion asks the next relay of a region for up to deficit fragments that are not expected from
// elsewhere, and returns the slots that it is likely to deliver.
func (gathering *gathering) askRegion(queue *relayQueue, expected clustermap.SlotSet, deficit int, now time.Time) clustermap.SlotSet {
	view, group := gathering.view, gathering.chunkRange.ID.GetGroup()
	allowed := view.GetRegionSlots(queue.region) &^ expected
	// A suspect holder is asked for, but not counted on: to replace it later would take another round trip.
	likely := gathering.selectSlots(allowed, rpc.HealthResponsive, deficit)
	count := gathering.selectSlots(allowed, rpc.HealthSuspect, deficit).Count()
	if count == 0 || queue.attemptCount == view.Width {
		return 0
	}
	options, arrivalAt := gathering.options, now.Add(gathering.roundTrip/2)
	options.HandlerTime = gathering.getBatchDelay()
	if queue.region == view.Region {
		arrivalAt = now
	}
	relay := gathering.takeRelay(queue, view.Groups[group], arrivalAt)
	if relay == clustermap.NoNode {
		return 0
	}
	started := gathering.addAttempt(attempt{node: relay, slots: likely, isRelayed: true, overdueAt: now.Add(gathering.roundTrip + 2*gathering.slowDelay)})
	request := &wire.GatherCellsRequest{Range: gathering.chunkRange, Slots: allowed, Count: count}
	peer.Start(view, relay, wire.GatherCells, request, options, func(response *wire.GatherResponse, err error) {
		if err != nil {
			response = &wire.GatherResponse{}
		}
		gathering.deliverReply(started, response.Status, response.Found, response.Cells)
	})
	return likely
}

// selectSlots returns the first limit of slots that have a holder, current or previous, no worse than health.
func (gathering *gathering) selectSlots(slots clustermap.SlotSet, health rpc.Health, limit int) (selected clustermap.SlotSet) {
	view := gathering.view
	holders := view.Groups[gathering.chunkRange.ID.GetGroup()].Slots
	for slot := range slots.All() {
		if selected.Count() == limit {
			break
		}
		if previous := holders[slot].Previous; view.GetHealth(holders[slot].Node) <= health || previous != clustermap.NoNode && view.GetHealth(previous) <= health {
			selected = selected.With(slot)
		}
	}
	return selected
}

// takeRelay returns the region's next relay: for a small range the healthy nodes of the cell from
// the one whose turn it is on arrival, and then, as for any range, the group's responsive holders.
func (gathering *gathering) takeRelay(queue *relayQueue, group clustermap.Group, arrivalAt time.Time) clustermap.NodeIndex {
	view := gathering.view
	var cellNodes []clustermap.NodeIndex
	if gathering.batcher != nil {
		cellNodes = view.GetCellNodes(group.Cell, queue.region)
	}
	for turn := int(arrivalAt.UnixNano() / int64(relayTurn)); queue.position < len(cellNodes)+view.Width; {
		var relay clustermap.NodeIndex
		maxHealth := rpc.HealthResponsive
		if queue.position < len(cellNodes) {
			relay = view.SelectCellNode(group.Cell, queue.region, turn+queue.position)
		} else {
			relay, maxHealth = group.Slots[queue.region*view.Width+queue.position-len(cellNodes)].Node, rpc.HealthSuspect
		}
		queue.position++
		if view.GetHealth(relay) <= maxHealth {
			queue.attemptCount++
			return relay
		}
	}
	return clustermap.NoNode
}
