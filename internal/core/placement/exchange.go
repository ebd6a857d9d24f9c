package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// AdvanceExchange returns the map of the next epoch, in which the first of current.Exchanges has its next phase or has ended.
// Otherwise it returns nil and what the exchange waits for, which is empty if there is no exchange. PlanChange starts the moves.
//
// It reads FreeBytes, StoredBytes, IsSilent, MassFailureRegions and PersistedEpochs of observations.
func AdvanceExchange(current *clustermap.Map, observations Change) (next *clustermap.Map, waitReason string) {
	if len(current.Exchanges) == 0 {
		return nil, ""
	}
	var err error
	switch current.Exchanges[0].Phase {
	case clustermap.ExchangeQueued:
		next, err = mergeExchange(current, observations)
	case clustermap.ExchangeMerged:
		next, err = startExchangeMoves(current, observations)
	case clustermap.ExchangeMoving:
		next, err = splitExchange(current)
	}
	if err != nil {
		return nil, err.Error()
	}
	return next, ""
}

func mergeExchange(current *clustermap.Map, observations Change) (*clustermap.Map, error) {
	if err := checkExchangeCanStart(current, current.Exchanges[0], observations); err != nil {
		return nil, err
	}
	next := current.Clone()
	next.Epoch++
	next.Exchanges[0].Phase, next.Exchanges[0].MergedAt, next.GatewayWeights = clustermap.ExchangeMerged, next.Epoch, nil
	// A starting holder learns from its peers only that the version of a group has changed.
	for _, group := range next.Exchanges[0].Groups {
		next.Groups[group].RaiseVersion(next.Epoch, 0)
	}
	mergeSides(next)
	return next, nil
}

func startExchangeMoves(current *clustermap.Map, observations Change) (*clustermap.Map, error) {
	if err := checkMergeIsPersisted(current, observations.PersistedEpochs); err != nil {
		return nil, err
	}
	if err := checkExchangeCanStart(current, current.Exchanges[0], observations); err != nil {
		return nil, err
	}
	next := current.Clone()
	next.Epoch++
	exchange := &next.Exchanges[0]
	exchange.Phase = clustermap.ExchangeMoving
	for _, group := range exchange.Groups {
		next.Groups[group].WasExchanged = true
	}
	exchange.DonorGroups = slices.DeleteFunc(exchange.DonorGroups, func(group uint32) bool { return slices.Contains(exchange.Groups, group) })
	return next, nil
}

// checkMergeIsPersisted is the guard MoveAwaitsMergedMap of spec/cells. A holder that starts with an earlier map asks only the donor's
// nodes for a newer one. So the merge must be on as many holders of each departing group as an acknowledged write would be.
func checkMergeIsPersisted(m *clustermap.Map, persistedEpochs map[clustermap.NodeIndex]clustermap.Epoch) error {
	exchange := m.GetActiveExchange()
	for _, group := range exchange.Groups {
		if informed := selectInformedSlots(m, group, exchange.MergedAt, persistedEpochs); !m.AreReplicasDurable(group, informed) {
			return fmt.Errorf("too few nodes of cell %d have stored the map of epoch=%d: group=%d informedHolderCount=%d",
				exchange.Donor, exchange.MergedAt, group, informed.Count())
		}
	}
	return nil
}

// checkExchangeCanStart fails if the moves of exchange could not end, or would add to a failure beyond the fault budget.
func checkExchangeCanStart(m *clustermap.Map, exchange clustermap.Exchange, observations Change) error {
	if len(observations.MassFailureRegions) > 0 {
		return fmt.Errorf("too many nodes are silent in regions=%q", observations.MassFailureRegions)
	}
	view := getSplitView(m).Clone()
	for index, group := range view.Groups {
		if group.Cell != exchange.Donor && group.Cell != exchange.Receiver {
			continue
		}
		if !view.IsWithinFaultBudget(uint32(index), selectSilentSlots(view, view, uint32(index), observations.IsSilent)) {
			return fmt.Errorf("more than one region plus two machines of group %d in cell %d are silent", index, group.Cell)
		}
	}
	if !hasActiveMachines(view, exchange.Receiver, view.UploadWidth) {
		return fmt.Errorf("cell %d lacks width=%d active machines in a region", exchange.Receiver, view.UploadWidth)
	}
	if err := checkExchangeSpace(getSplitView(m), exchange, observations); err != nil {
		return err
	}
	for _, group := range exchange.Groups {
		view.Groups[group].Cell = exchange.Receiver
	}
	// The machines of a cell may have nodes in the other one too.
	if err := checkSpareMachines(view); err != nil {
		return fmt.Errorf("cell %d lacks a spare machine for the groups of cell %d: %w", exchange.Receiver, exchange.Donor, err)
	}
	return nil
}

func splitExchange(current *clustermap.Map) (*clustermap.Map, error) {
	// This is the guard SplitAwaitsMoves of spec/cells.
	if slotCount := CountCrossingSlots(current); slotCount > 0 {
		return nil, fmt.Errorf("%d slots have yet to move between cells %d and %d", slotCount, current.Exchanges[0].Donor, current.Exchanges[0].Receiver)
	}
	next := getSplitView(current)
	next.Epoch++
	next.GatewayWeights = nil
	setExchanges(next, next.Exchanges[1:])
	return next, nil
}

// CountCrossingSlots returns the number of slots that must end their moves before the active exchange of m can split.
func CountCrossingSlots(m *clustermap.Map) (slotCount int) {
	for group := range uint32(len(m.Groups)) {
		slotCount += m.CountCrossingSlots(group)
	}
	return slotCount
}

// CancelRebalance returns the map of the next epoch without the queued exchanges. The groups that have arrived stay in their
// new cell, and the others of the active exchange return. It returns current if that exchange is already cancelled.
func CancelRebalance(current *clustermap.Map) (*clustermap.Map, error) {
	if len(current.Exchanges) == 0 {
		return nil, errors.New("cancel rebalance: no rebalance is in progress")
	}
	if current.Exchanges[0].IsCancelled {
		return current, nil
	}
	next := getSplitView(current).Clone()
	next.Epoch++
	exchange := next.Exchanges[0]
	if next.Exchanges = nil; exchange.Phase != clustermap.ExchangeMoving {
		if exchange.Phase == clustermap.ExchangeMerged {
			next.GatewayWeights = nil
		}
		return next, next.Validate()
	}
	var arrivedGroups []uint32
	for _, group := range exchange.Groups {
		if current.CountCrossingSlots(group) == 0 {
			arrivedGroups = append(arrivedGroups, group)
		} else {
			next.Groups[group].Cell = exchange.Donor
		}
	}
	if err := checkSpareMachines(next); err != nil {
		return nil, fmt.Errorf("cancel rebalance: %w", err)
	}
	exchange.Groups, exchange.IsCancelled = arrivedGroups, true
	next.Exchanges = []clustermap.Exchange{exchange}
	mergeSides(next)
	return next, next.Validate()
}
