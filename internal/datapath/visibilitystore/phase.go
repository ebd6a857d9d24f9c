package visibilitystore

import (
	"context"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// tally is the outcome of one phase for one video.
type tally struct {
	voterSlots, failedSlots clustermap.SlotSet
	// record merges the records of the voters, and refusedBallot is the highest promise that has refused the phase.
	record        visibility.Record
	refusedBallot visibility.Ballot
	clocks        visibility.ClockSamples
	failures      peer.Failures
	hasQuorum     bool
	hasTombstone  bool
	// isTransient means that a candidate is catching up, has a newer map, or has promised a higher ballot.
	isTransient bool
	isDecided   bool
}

// phase is one call to the candidates of videos, whose answers count under one map.
type phase[Request any] struct {
	method       wire.Method[Request, wire.VisibilityVotes]
	ids          []videoid.ID
	buildRequest func(node clustermap.NodeIndex, ids []videoid.ID, targets []peer.Target) *Request
	isQuorum     func(clusterMap *clustermap.Map, group uint32, slots clustermap.SlotSet) bool
	// awaitsAllVoters gives the other candidates a grace period after the quorum, for their clocks.
	awaitsAllVoters bool
	// onFirstVotes, if set, runs when every video has one vote.
	onFirstVotes func()
}

// buildRecordRequest returns the buildRequest that sends records[index] for the video at each index.
func buildRecordRequest(records []visibility.Record) func(clustermap.NodeIndex, []videoid.ID, []peer.Target) *wire.VisibilityRecords {
	return func(_ clustermap.NodeIndex, _ []videoid.ID, targets []peer.Target) *wire.VisibilityRecords {
		request := &wire.VisibilityRecords{Records: make([]visibility.Record, len(targets))}
		for position, target := range targets {
			request.Records[position] = records[target.Index]
		}
		return request
	}
}

// collectVotes runs the phase until each video has a quorum, a tombstone or no prospect of a quorum.
func (phase phase[Request]) collectVotes(ctx context.Context, view peer.View) []tally {
	tallies := make([]tally, len(phase.ids))
	var clockUnixMillis int64 // Of the response whose votes Scatter is yielding.
	batch := peer.Batch[Request, wire.VisibilityVotes, wire.VisibilityVote]{
		Method: phase.method, IDs: phase.ids, GetSlots: peer.SelectByGroup(phase.ids, view.GetCandidateSlots), BuildRequest: phase.buildRequest,
		GetResults: func(_ clustermap.NodeIndex, response *wire.VisibilityVotes) []wire.VisibilityVote {
			clockUnixMillis = response.ClockUnixMillis
			return response.Votes
		},
	}
	if phase.awaitsAllVoters {
		batch.IsSufficient = func(index int, acknowledged, pending clustermap.SlotSet) bool {
			group := phase.ids[index].GetGroup()
			return tallies[index].isDecided || view.HasGroup(group) && phase.isQuorum(view.Map, group, acknowledged)
		}
	}
	undecidedCount, unvotedCount := len(tallies), len(tallies)
	for target, vote := range batch.Scatter(ctx, view, peer.Options{Timeout: requestTimeout}) {
		current, group := &tallies[target.Index], phase.ids[target.Index].GetGroup()
		if vote.Status == wire.StatusOK && current.voterSlots == 0 {
			if unvotedCount--; unvotedCount == 0 && phase.onFirstVotes != nil {
				phase.onFirstVotes()
			}
		}
		current.addVote(view, group, target.Slot, vote, clockUnixMillis)
		current.hasQuorum = current.hasQuorum || vote.Status == wire.StatusOK && phase.isQuorum(view.Map, group, current.voterSlots)
		isImpossible := vote.Status != wire.StatusOK && !phase.isQuorum(view.Map, group, view.GetCandidateSlots(group)&^current.failedSlots)
		if !current.isDecided && (current.hasQuorum || current.hasTombstone || isImpossible) {
			current.isDecided = true
			undecidedCount--
		}
		if undecidedCount == 0 && !phase.awaitsAllVoters {
			break
		}
	}
	return tallies
}

func (current *tally) addVote(view peer.View, group uint32, slot int, vote wire.VisibilityVote, clockUnixMillis int64) {
	node := view.GetNode(group, slot)
	var record visibility.Record
	if vote.Record != nil {
		record = *vote.Record
	}
	if vote.Status == wire.StatusOK {
		region := view.Nodes[node].Region
		current.voterSlots, current.record = current.voterSlots.With(slot), visibility.MergeRecords(current.record, record)
		current.clocks[region] = append(current.clocks[region], clockUnixMillis)
		return
	}
	current.failedSlots = current.failedSlots.With(slot)
	current.failures.SetStatus(node, vote.Status)
	current.hasTombstone = current.hasTombstone || vote.Status == wire.StatusDeleted
	if vote.Status == wire.StatusBallotRefused {
		current.refusedBallot = max(current.refusedBallot, record.PromisedBallot)
	}
	current.isTransient = current.isTransient ||
		vote.Status == wire.StatusNotReady || vote.Status == wire.StatusStale || vote.Status == wire.StatusBallotRefused
}

// getError returns videoid.ErrDeleted, nil with a quorum, or failure with the failed candidates.
func (current *tally) getError(view peer.View, failure error) error {
	switch {
	case current.hasTombstone:
		return videoid.ErrDeleted
	case current.hasQuorum:
		return nil
	default:
		return current.failures.WrapError(view.Map, failure)
	}
}
