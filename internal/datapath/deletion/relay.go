package deletion

import (
	"context"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A node has no connections to the remote nodes of other cells. For their videos, a candidate of its own region reads the
// quorum as its relay.

// selectRelay returns the relay for a video, or this node.
func selectRelay(view peer.View, id videoid.ID) clustermap.NodeIndex {
	group := id.GetGroup()
	if view.HasGroup(group) && view.Groups[group].Cell != view.Nodes[view.Self].Cell {
		for slot := range view.GetOwnerSlot(group, view.Region).All() {
			return view.GetNode(group, slot)
		}
	}
	return view.Self
}

// readThroughRelay is askCandidates on relay. This node repeats each lookup that has no definite answer, because only
// its own pings may permit a read without a quorum.
func (lookups *Lookups) readThroughRelay(
	ctx context.Context, view peer.View, relay clustermap.NodeIndex, ids []videoid.ID, receive statusReceiver,
) {
	statuses := make([]wire.Status, len(ids))
	records := map[videoid.ID]visibility.Record{}
	if relay != view.Self {
		options := peer.Options{Timeout: lookupTimeout + announceTimeout}
		options.HandlerTime = view.GetCrossRegionRoundTrip(ids[0].GetGroup())
		if response, err := peer.Call(ctx, view, relay, wire.RelayLookup, &wire.IDList{IDs: ids}, options); err == nil {
			copy(statuses, response.Statuses)
			for _, record := range response.Records {
				records[record.ID] = record
			}
		}
	}
	var remainingIDs []videoid.ID
	var remainingIndexes []int
	for index, status := range statuses {
		if isDefinite(status) {
			receive(index, status, records[ids[index]])
		} else {
			remainingIDs = append(remainingIDs, ids[index])
			remainingIndexes = append(remainingIndexes, index)
		}
	}
	lookups.askCandidates(ctx, view, remainingIDs, freshness.ScopeQuorum, func(index int, status wire.Status, record visibility.Record) {
		receive(remainingIndexes[index], status, record)
	})
}

func isDefinite(status wire.Status) bool {
	return status == wire.StatusOK || status == wire.StatusDeleted
}

func (lookups *Lookups) handleRelayLookup(ctx context.Context, _ peer.Origin, request *wire.IDList) (*wire.RelayedLookups, error) {
	if len(request.IDs) > maxLookupBatchSize {
		return nil, fmt.Errorf("relay a lookup: videoCount=%d exceeds maxLookupBatchSize=%d", len(request.IDs), maxLookupBatchSize)
	}
	response := &wire.RelayedLookups{Statuses: make([]wire.Status, len(request.IDs))}
	view := lookups.Feed.Network.GetView()
	lookups.askCandidates(ctx, view, request.IDs, freshness.ScopeQuorum, func(index int, status wire.Status, record visibility.Record) {
		if isDefinite(status) {
			response.Statuses[index] = status
		}
		if record.AcceptedBallot != 0 {
			response.Records = append(response.Records, record)
		}
	})
	return response, nil
}
