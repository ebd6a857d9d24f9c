package controller

import (
	"cmp"
	"errors"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
)

// planRebalance is planChange for a request that has only Rebalance.
func planRebalance(current *clustermap.Map, request protocol.RebalanceRequest, round *pollRound) (*clustermap.Map, protocol.ChangePlan, error) {
	var next *clustermap.Map
	var err error
	switch {
	case request.Cancel && request.DonorCount != nil:
		err = errors.New("rebalance takes either donors or cancel")
	case request.Cancel:
		next, err = placement.CancelRebalance(current)
	default:
		donorCount := cmp.Or(request.DonorCount, new(placement.DefaultDonorCount))
		next, err = placement.PlanRebalance(current, *donorCount, round.addObservations(current, placement.Change{}))
	}
	if errors.Is(err, placement.ErrBalanced) {
		next = current
	} else if err != nil {
		return nil, protocol.ChangePlan{}, err
	}
	summary := summarizePlan(current, next, placement.Plan{}, placement.Plan{})
	summary.Rebalance = protocol.DescribeRebalance(next)
	return next, summary, nil
}

// planExchange returns nil unless the first exchange of current can take its next step. It keeps no state that a step needs, so
// another leader continues.
func (l *leader) planExchange(current *clustermap.Map, round leaderRound) *clustermap.Map {
	next, waitReason := placement.AdvanceExchange(current, round.addObservations(current, placement.Change{}))
	l.rebalanceWaitReason.Store(&waitReason)
	if next != nil {
		exchange := current.Exchanges[0]
		l.logger.Info("advancing the rebalance", "donor", exchange.Donor, "receiver", exchange.Receiver, "ended_phase", exchange.Phase.String(),
			"remaining_exchange_count", len(next.Exchanges))
	}
	return next
}
