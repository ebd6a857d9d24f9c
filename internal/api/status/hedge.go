package status

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// A comparison fails only once a holder that has stopped is declared down, and its repetition takes about as long again.
// So the repetition starts as soon as that holder is unresponsive, and its result is discarded if the holder answers after all.

const hedgePollInterval = 50 * time.Millisecond

// hedgedAttempt assesses the groups of silentNodes without those nodes.
type hedgedAttempt struct {
	silentNodes []clustermap.NodeIndex
	cancel      context.CancelFunc
	running     sync.WaitGroup
	result      attemptResult // Valid once running has ended.
}

// hedgeComparisons keeps an attempt without the unresponsive holders of groups running, until stopPolling returns that attempt.
// The attempts end with ctx.
func (attempt groupAttempt) hedgeComparisons(ctx context.Context, groups []wire.ComparedGroup) (stopPolling func() *hedgedAttempt) {
	groupsByNode := map[clustermap.NodeIndex][]uint32{}
	for _, group := range groups {
		for _, member := range group.Holders {
			if member.Summary != nil {
				groupsByNode[member.Node] = append(groupsByNode[member.Node], group.Group)
			}
		}
	}
	nodes, hedge := slices.Sorted(maps.Keys(groupsByNode)), &hedgedAttempt{cancel: func() {}}
	pollCtx, cancelPolls := context.WithCancel(ctx)
	var polls sync.WaitGroup
	polls.Go(func() {
		for wait.Sleep(pollCtx, hedgePollInterval) {
			if silentNodes := slices.DeleteFunc(slices.Clone(nodes), attempt.view.IsResponsive); !slices.Equal(silentNodes, hedge.silentNodes) {
				hedge.cancel()
				hedge = attempt.startHedge(ctx, silentNodes, groupsByNode)
			}
		}
	})
	return func() *hedgedAttempt {
		cancelPolls()
		polls.Wait()
		return hedge
	}
}

func (attempt groupAttempt) startHedge(ctx context.Context, silentNodes []clustermap.NodeIndex, groupsByNode map[clustermap.NodeIndex][]uint32) *hedgedAttempt {
	ctx, cancel := context.WithCancel(ctx)
	hedge := &hedgedAttempt{silentNodes: silentNodes, cancel: cancel}
	var groups []uint32
	attempt.askedNodes, attempt.delegates = maps.Clone(attempt.askedNodes), nil
	for _, node := range silentNodes {
		delete(attempt.askedNodes, node)
		groups = append(groups, groupsByNode[node]...)
	}
	slices.Sort(groups)
	hedge.running.Go(func() { hedge.result = attempt.assessGroups(ctx, slices.Compact(groups)) })
	return hedge
}

// replaceFailures gives the failed groups of result the healths of the hedge, if none of its silent nodes answers.
func (hedge *hedgedAttempt) replaceFailures(ctx context.Context, view peer.View, result *attemptResult) {
	if len(result.failedGroups) == 0 {
		return
	}
	for reply := range peer.Broadcast(ctx, view, wire.Ping, peer.BuildRequests(hedge.silentNodes, &wire.PingRequest{}), getCollectOptions()) {
		if reply.Err == nil {
			return
		}
	}
	hedge.running.Wait()
	result.failedGroups = slices.DeleteFunc(result.failedGroups, func(group uint32) bool {
		health, isAssessed := hedge.result.healths[group]
		if isAssessed = isAssessed && !slices.Contains(hedge.result.failedGroups, group); isAssessed {
			result.healths[group] = health
		}
		return isAssessed
	})
}
