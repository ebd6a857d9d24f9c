package protocol

import (
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// RebalanceRequest starts or cancels the move of whole groups from the fullest cells to the emptiest ones.
type RebalanceRequest struct {
	// DonorCount is the number of cells that fill one receiver. If it is nil, placement.DefaultDonorCount applies.
	DonorCount *int `json:"donors,omitempty"`
	Cancel     bool `json:"cancel,omitempty"`
}

// Rebalance describes the exchanges of a map, of which only the first can have started. All sizes are estimates.
type Rebalance struct {
	Exchanges []Exchange `json:"exchanges"`
	SizeBytes int64      `json:"size_bytes"`
	// NodeBytes is the sum, over the exchanges, of what a node of the smaller cell sends or receives. It bounds the duration.
	NodeBytes int64 `json:"node_bytes"`
}

// Exchange describes the move of groups from one cell to another.
type Exchange struct {
	Donor      int    `json:"donor"`
	Receiver   int    `json:"receiver"`
	Phase      string `json:"phase"`
	IsCanceled bool   `json:"is_canceled,omitempty"`
	GroupCount int    `json:"group_count"`
	SizeBytes  int64  `json:"size_bytes"`
	// RemainingSlotCount counts the slots that have yet to arrive, or to return after a cancellation.
	RemainingSlotCount int `json:"remaining_slot_count"`
}

// DescribeRebalance returns nil if current has no exchange.
func DescribeRebalance(current *clustermap.Map) *Rebalance {
	if len(current.Exchanges) == 0 {
		return nil
	}
	nodeCounts := make([]int64, current.GetCellCount())
	for index, node := range current.Nodes {
		if node.State.IsServing() {
			nodeCounts[current.GetNodeSide(clustermap.NodeIndex(index))]++
		}
	}
	rebalance := &Rebalance{}
	for _, exchange := range current.Exchanges {
		rebalance.Exchanges = append(rebalance.Exchanges, Exchange{
			Donor: exchange.Donor, Receiver: exchange.Receiver, Phase: exchange.Phase.String(), IsCanceled: exchange.IsCancelled,
			GroupCount: len(exchange.Groups), SizeBytes: exchange.SizeBytes, RemainingSlotCount: countRemainingSlots(current, exchange),
		})
		rebalance.SizeBytes += exchange.SizeBytes
		rebalance.NodeBytes += exchange.SizeBytes / max(1, min(nodeCounts[exchange.Donor], nodeCounts[exchange.Receiver]))
	}
	return rebalance
}

func countRemainingSlots(current *clustermap.Map, exchange clustermap.Exchange) (slotCount int) {
	if exchange.Phase == clustermap.ExchangeMoving {
		return placement.CountCrossingSlots(current)
	}
	for _, group := range exchange.Groups {
		slotCount += len(current.Groups[group].Slots)
	}
	return slotCount
}
