package summary

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// roundJitter keeps the rounds from sampling a periodic stall at one phase.
	roundJitter = roundInterval / 10
	// takeoverTimeout is the time without a poll after which the first successor becomes the root. A silent relay delays a poll by less.
	takeoverTimeout = roundInterval + roundJitter + relayTimeout
	// takeoverStep is added for each doubling of a successor's rank, so the loss of a whole rack delays a takeover little.
	takeoverStep = 120 * time.Millisecond
	// maxFailedRoundCount is the rootState.failedRoundCount at which a root resigns, because the delay is probably its own.
	maxFailedRoundCount = 2
)

// rootState is what a node remembers while it is the root. A successor starts without it.
type rootState struct {
	startedAt  time.Time
	roundCount int
	// failedRoundCount is the number of consecutive rounds in which most relays were late.
	failedRoundCount int
	delays           delayTracker
	popularity       popularity
	links            [clustermap.RegionCount]regionLink
}

// Run takes over as the root whenever the polls stop, until ctx ends. It sends nothing while the map allows nodes of release 0.6.0.
func (service *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		service.expireSummaries()
		view := service.Network.GetView()
		if !canBeRoot(view) {
			service.recordPoll(clustermap.NoNode, view.Self)
			wait.SleepUntilTick(ctx, time.Second)
		} else if remaining := service.getTimeUntilTakeover(view); remaining > 0 {
			wait.Sleep(ctx, remaining)
		} else {
			service.runRounds(ctx)
		}
	}
}

func canBeRoot(view peer.View) bool {
	return view.AllowsFormat(clustermap.FormatVersion4) && view.Nodes[view.Self].State.IsServing()
}

func (service *Service) recordPoll(root, self clustermap.NodeIndex) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.root, service.polledAt = root, time.Now()
	service.hasPrecedingRoot = root < self || root > self && service.hasPrecedingRoot
}

// getTimeUntilTakeover orders the successors of the root by index, with the avoided nodes and the root itself last.
func (service *Service) getTimeUntilTakeover(view peer.View) time.Duration {
	service.mutex.Lock()
	root, silence := service.root, time.Since(service.polledAt)
	service.mutex.Unlock()
	if silence < takeoverTimeout {
		return takeoverTimeout - silence
	}
	summary, rank := service.getSummary(view.Region), 0
	isLast := root == view.Self || findCondition(&summary, view.Self) != routing.Healthy
	for _, node := range service.getRankerOfMap(view.Map).GetRegionNodes(view.Region) {
		if node != root && (isLast || node < view.Self && findCondition(&summary, node) == routing.Healthy) {
			rank++
		}
	}
	return takeoverTimeout + time.Duration(math.Log2(float64(1+rank))*float64(takeoverStep)) - silence
}

// runRounds returns once this node should no longer be the root. An avoided root first tells the region that it is.
func (service *Service) runRounds(ctx context.Context) {
	state := &rootState{startedAt: time.Now()}
	service.roundDelay.Store(0)
	for {
		view, startedAt := service.Network.GetView(), time.Now()
		service.recordPoll(view.Self, view.Self)
		service.expireSummaries()
		previous := service.getSummary(view.Region)
		summary := service.runRound(ctx, view, state, &previous)
		service.storeSummary(summary)
		state.exchangeSummaries(service, view, &summary)
		if state.failedRoundCount == maxFailedRoundCount {
			wait.Sleep(ctx, summaryLifetime) // Its late polls delay the successors.
			return
		}
		isAvoided := findCondition(&previous, view.Self) != routing.Healthy && findCondition(&summary, view.Self) != routing.Healthy
		dueAt := time.Now().Add(max(roundInterval-roundJitter+rand.N(2*roundJitter)-time.Since(startedAt), 0))
		if isAvoided || !wait.Sleep(ctx, time.Until(dueAt)) || service.isSuperseded() {
			return
		}
		service.roundDelay.Store(int64(time.Since(dueAt)))
	}
}

// isSuperseded reports whether a root with a lower index is active, or this node no longer serves.
func (service *Service) isSuperseded() bool {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	return service.hasPrecedingRoot || !canBeRoot(service.Network.GetView())
}

// runRound delivers the current summaries to the region, and returns the successor of previous.
func (service *Service) runRound(ctx context.Context, view peer.View, state *rootState, previous *wire.RegionSummary) wire.RegionSummary {
	request := wire.PollRequest{Root: view.Self}
	for region := range service.summaries {
		if summary := service.summaries[region].Load(); summary != nil {
			request.Summaries = append(request.Summaries, summary.RegionSummary)
		}
	}
	state.roundCount++
	now := time.Since(state.startedAt) + roundInterval
	isSuspect := func(node clustermap.NodeIndex) bool {
		return findCondition(previous, node) != routing.Healthy || state.delays.wasLate(node, now)
	}
	outcomes, cellCount := make(chan cellOutcome), 0
	for cell := range view.GetCellCount() {
		if cellNodes := view.GetCellNodes(cell, view.Region); len(cellNodes) > 0 {
			cellCount++
			relay := selectRelay(cellNodes, isSuspect, state.roundCount)
			go func() { outcomes <- service.pollCell(ctx, view, cellNodes, relay, request) }()
		}
	}
	var all wire.PollResponse
	lateCount := 0
	for range cellCount {
		outcome := <-outcomes
		all.Reports, all.Samples = append(all.Reports, outcome.Reports...), append(all.Samples, outcome.Samples...)
		if outcome.isRelayLate {
			lateCount++
		}
	}
	if state.failedRoundCount++; 2*lateCount <= cellCount {
		state.failedRoundCount = 0
	}
	summary := wire.RegionSummary{Region: view.Region, Root: view.Self}
	summary.Nodes = state.delays.listAvoidedNodes(all.Reports, previous, now)
	nodeCount := max(len(all.Reports), 1)
	state.popularity.addRound(all.Samples, nodeCount)
	summary.Videos = state.popularity.listPopularVideos(nodeCount, service.GetCacheBytes())
	return summary
}

// selectRelay rotates among the nodes of a cell that are not suspect, so that each node is timed by the others.
func selectRelay(cellNodes []clustermap.NodeIndex, isSuspect func(clustermap.NodeIndex) bool, roundCount int) clustermap.NodeIndex {
	relays := slices.DeleteFunc(slices.Clone(cellNodes), isSuspect)
	if len(relays) == 0 {
		relays = cellNodes
	}
	return relays[roundCount%len(relays)]
}
