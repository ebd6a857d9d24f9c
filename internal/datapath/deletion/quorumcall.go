package deletion

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// lookupTimeout exceeds the timeout of a read, because a slow lookup still clears the stale mark for the next read.
	lookupTimeout = 10 * time.Second
	// hedgeDelay is the wait after which a lookup asks every candidate, even if the first ones answer pings.
	hedgeDelay = 500 * time.Millisecond
)

// statusReceiver takes the outcome of the lookup of the video at index, as quorumRead.getStatus defines it. record is the
// highest that a candidate has reported, or the zero value.
type statusReceiver func(index int, status wire.Status, record visibility.Record)

// groupLookup is the part of a batch that concerns one group.
type groupLookup struct {
	*quorumRead
	ids     []videoid.ID
	indexes []int // The index in the batch of each of ids.
}

// candidateCall is one request to a candidate, for all groups that need its answer.
type candidateCall struct {
	node    clustermap.NodeIndex
	groups  []*groupLookup
	ids     []videoid.ID
	answers []wire.TombstoneAnswer // One for each of ids, or nil.
}

// askCandidates runs the quorumRead of each group of ids. It calls receive once per video, as soon as its group is decided.
// With freshness.ScopeRegion it asks only this region, and waits for no slow node, because an isolated region must serve.
func (lookups *Lookups) askCandidates(
	ctx context.Context, view peer.View, ids []videoid.ID, scope freshness.Scope, receive statusReceiver,
) {
	groups, timeout := splitByGroup(view, ids, receive), lookupTimeout
	if scope == freshness.ScopeRegion {
		timeout = hedgeDelay
		for _, group := range groups {
			group.restrictToRegion(view.Region, func(node clustermap.NodeIndex) bool { return !view.IsResponsive(node) })
		}
	}
	// Unlike a call's own timeout, this one includes the wait behind large messages.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	healthTicker := time.NewTicker(health.DetectionDelay)
	defer healthTicker.Stop()
	startedAt := time.Now()
	endedCalls := make(chan *candidateCall)
	for {
		for _, call := range planCalls(view, groups, time.Since(startedAt) >= hedgeDelay) {
			go func() {
				call.answers = lookups.askCandidate(ctx, view, call.node, call.ids)
				select {
				case endedCalls <- call:
				case <-ctx.Done():
				}
			}()
		}
		groups = slices.DeleteFunc(groups, func(group *groupLookup) bool {
			if !group.isDecided && ctx.Err() == nil {
				return false
			}
			for position, index := range group.indexes {
				receive(index, group.getStatus(position), group.records[position])
			}
			return true
		})
		if len(groups) == 0 {
			return
		}
		select {
		case call := <-endedCalls:
			call.recordReplies()
		case <-healthTicker.C:
			if scope == freshness.ScopeQuorum && lookups.Feed.Freshness.IsIsolated() {
				cancel()
			}
		case <-ctx.Done():
		}
	}
}

// splitByGroup fails the videos of groups that only a newer map has.
func splitByGroup(view peer.View, ids []videoid.ID, receive statusReceiver) (groups []*groupLookup) {
	groupsByNumber := map[uint32]*groupLookup{}
	for index, id := range ids {
		if !view.HasGroup(id.GetGroup()) {
			receive(index, wire.StatusStale, visibility.Record{})
			continue
		}
		group := groupsByNumber[id.GetGroup()]
		if group == nil {
			group = &groupLookup{}
			groupsByNumber[id.GetGroup()] = group
			groups = append(groups, group)
		}
		group.ids = append(group.ids, id)
		group.indexes = append(group.indexes, index)
	}
	for _, group := range groups {
		group.quorumRead = newQuorumRead(view.Map, group.ids[0].GetGroup(), len(group.ids), view.Region, int(view.Self))
	}
	return groups
}

// planCalls advances each group, and merges their requests into one call per node.
func planCalls(view peer.View, groups []*groupLookup, isOverdue bool) (calls []*candidateCall) {
	for _, group := range groups {
		for _, node := range group.advance(view.GetHealth, isOverdue) {
			index := slices.IndexFunc(calls, func(call *candidateCall) bool { return call.node == node })
			if index < 0 {
				index = len(calls)
				calls = append(calls, &candidateCall{node: node})
			}
			calls[index].groups = append(calls[index].groups, group)
			calls[index].ids = append(calls[index].ids, group.ids...)
		}
	}
	return calls
}

func (call *candidateCall) recordReplies() {
	answers := call.answers
	for _, group := range call.groups {
		answerCount := min(len(answers), len(group.ids))
		group.recordReply(call.node, answers[:answerCount])
		answers = answers[answerCount:]
	}
}

// askCandidate returns the answer of node for each of ids, or nil.
func (lookups *Lookups) askCandidate(
	ctx context.Context, view peer.View, node clustermap.NodeIndex, ids []videoid.ID,
) []wire.TombstoneAnswer {
	response, err := peer.Call(ctx, view, node, wire.ReadTombstones, &wire.IDList{IDs: ids}, peer.Options{Timeout: lookupTimeout, WaitsUntilDown: true})
	if err != nil || len(response.Answers) != len(ids) {
		return nil
	}
	if lookups.CheckOwnSequence(response.CallerSequence) { // The read may have counted this node's own answer.
		return slices.Repeat([]wire.TombstoneAnswer{{Status: wire.StatusStale}}, len(ids))
	}
	if lookups.IsDiskOutdated(node, response.DiskSequence) {
		for index := range response.Answers {
			response.Answers[index].IsSynced = false
		}
	}
	return response.Answers
}
