package fetch

import (
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// backupDelay is the wait after which candidates that still answer pings are no better than unresponsive ones.
	backupDelay = health.UnresponsiveTimeout
	// parentDelay is the time beyond its latency limit that a parent gets. It covers the levels above that parent, and
	// ends a cycle of gateways that are each other's parents in the trees of two nodes.
	parentDelay = 500 * time.Millisecond
	// backgroundLimit is the latency limit of background work, which fills links and disks, and delays no client.
	backgroundLimit = backgroundTimeout / 3
)

// getCandidates returns the slots of a region's replica candidates.
func (machine *Machine) getCandidates(region int) []clustermap.Slot {
	return machine.slots[region*machine.width:][:clustermap.CandidateCount]
}

func (machine *Machine) isKnownNode(node clustermap.NodeIndex) bool {
	return node >= 0 && int(node) < len(machine.clusterMap.Nodes)
}

// addSource appends a source of the whole range, unless the plan has or excludes it. limit is as in source.
func (machine *Machine) addSource(node clustermap.NodeIndex, limit time.Duration) {
	plan := &machine.plan
	if !machine.isKnownNode(node) || slices.Contains(machine.excludedNodes, node) {
		return
	}
	for index := range plan.sources {
		if plan.sources[index].node == node && !plan.sources[index].isParent {
			return
		}
	}
	region := machine.clusterMap.Nodes[node].Region
	plan.sources = append(plan.sources, source{parts: 1, node: node, region: uint8(region), limit: limit})
	if plan.latencies[region].limit == 0 {
		link := machine.driver.EstimateLink(node, machine.goal.Request.Range.GetSizeBytes())
		plan.latencies[region] = regionLatency{minimum: link.roundTrip, limit: link.latencyLimit}
	}
}

// addHolders adds the current holders of slots, and then their previous ones.
func (machine *Machine) addHolders(slots []clustermap.Slot) {
	for index := range slots {
		machine.addSource(slots[index].Node, 0)
	}
	for index := range slots {
		machine.addSource(slots[index].Previous, 0)
	}
}

// addParent makes the target of a redirect the first source of an empty plan. Its own source takes handlerTime.
func (machine *Machine) addParent(handlerTime time.Duration) {
	if !machine.hasParent {
		return
	}
	machine.hasParent = false
	link := machine.driver.EstimateLink(machine.parent, machine.goal.Request.Range.GetSizeBytes())
	machine.addSource(machine.parent, link.latencyLimit+handlerTime+parentDelay)
	if len(machine.plan.sources) > 0 {
		machine.plan.sources[0].isParent = true
	}
}

// planLocate lists this region's candidates. They answer from their own disks, so a hedge never starts a rebuild.
func (machine *Machine) planLocate() {
	machine.addParent(0)
	parentCount := len(machine.plan.sources)
	// A resolver's own records can have the commit marker or a tombstone.
	if machine.isBackground() {
		machine.addSource(machine.self, backgroundLimit)
	} else if machine.hasReplica || machine.asksDisks() {
		machine.addSource(machine.self, 0)
	}
	machine.addHolders(machine.getCandidates(machine.region))
	sources := machine.plan.sources[parentCount:]
	if !machine.asksDisks() { // The third candidate stays last, because it has no replica.
		machine.rankSources(sources[:min(len(sources), clustermap.PrimaryCount)])
	}
}

func (machine *Machine) needsBackups(now time.Duration) bool {
	sources := machine.plan.sources
	return machine.state == stateLocate && now-machine.stateStartedAt >= backupDelay && !machine.isBackground() &&
		int(sources[len(sources)-1].region) == machine.region
}

// addBackups adds the other regions' candidates to stateLocate, the primaries first.
func (machine *Machine) addBackups() {
	for region := range clustermap.RegionCount {
		machine.addHolders(machine.getCandidates(region)[:clustermap.PrimaryCount])
	}
	for region := range clustermap.RegionCount {
		machine.addHolders(machine.getCandidates(region)[clustermap.PrimaryCount:])
	}
}

// planSearch lists the hint, and then the other regions' candidates, alternating between the regions.
func (machine *Machine) planSearch() {
	var limit time.Duration
	if machine.isBackground() {
		limit = backgroundLimit
	}
	hint := machine.goal.Hint
	isHint := func(slot clustermap.Slot) bool { return slot.Node == hint || slot.Previous == hint }
	if machine.goal.HasHint && !slices.ContainsFunc(machine.getCandidates(machine.region), isHint) {
		machine.addSource(hint, limit)
	}
	regions := machine.orderRemoteRegions(uint64(machine.getGroup()))
	hintCount := len(machine.plan.sources)
	for position := range clustermap.CandidateCount {
		for _, region := range regions {
			machine.addSource(machine.getCandidates(region)[position].Node, limit)
		}
		if position == clustermap.PrimaryCount-1 {
			machine.rankSources(machine.plan.sources[hintCount:])
		}
	}
	for position := range clustermap.CandidateCount {
		for _, region := range regions {
			machine.addSource(machine.getCandidates(region)[position].Previous, limit)
		}
	}
}

// getDiskOptions puts background work, and read-ahead between regions, on the bulk connections. On the others they
// would fill TCP's congestion window ahead of the single chunks that clients wait for.
func (machine *Machine) getDiskOptions(isRemote bool) peer.Options {
	switch {
	case machine.isBackground():
		return peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout}
	case machine.isBatchRead() && machine.state == stateGather: // Its disk reads yield to those of viewers.
		return peer.Options{Class: rpc.ClassBulk, Timeout: backgroundTimeout, HandlerTime: rpc.BackgroundHandlerTime / 2}
	case machine.goal.Request.Range.Count > 1 && isRemote:
		// A client waits, so a cut link must show sooner than for other bulk calls.
		return peer.Options{Class: rpc.ClassBulk, Timeout: DiskTimeout, HandlerTime: rpc.BackgroundHandlerTime / 2}
	}
	return peer.Options{Timeout: DiskTimeout}
}

func (machine *Machine) requestChunks(now time.Duration, index int) {
	asked := &machine.plan.sources[index]
	goal := &machine.goal.Request
	request := &machine.chunkRequest
	*request = wire.ReadChunksRequest{Range: goal.Range, Priority: goal.Priority, FollowingChunks: goal.FollowingChunks}
	request.WantsTrace = goal.WantsTrace
	request.IsBatch = goal.IsBatch
	request.RemainingTime = machine.getRemainingTime(now)
	request.WaitTime = now - machine.stateStartedAt
	// A gateway joins one tree per range.
	request.CanJoinTree = goal.CanJoinTree && !goal.IsBatch && !machine.asksDisks() && machine.sentCount == 0 && !machine.isRedirected
	options := machine.getDiskOptions(machine.state == stateSearch)
	switch {
	case asked.isParent:
		request.Mode = wire.ReadModeParent
	case machine.state == stateDelegate:
		options = machine.prepareDelegation(index, request)
	default:
		request.NeedsResolver = machine.needsRouteFrom(asked)
		request.CanJoinTree = request.CanJoinTree && !machine.hasReplica
	}
	machine.driver.StartChunkRead(index, asked.node, request, options)
}

// needsRouteFrom reports whether asked is a candidate that may name a resolver. One of another region may not.
func (machine *Machine) needsRouteFrom(asked *source) bool {
	return machine.state == stateLocate && !machine.asksDisks() && int(asked.region) == machine.region
}

// applyChunks takes the outcome of a call of driver.StartChunkRead. It retains the buffers that it keeps.
func (machine *Machine) applyChunks(now time.Duration, tag int, response *wire.ReadChunksResponse, callErr error) {
	err := callErr
	if err == nil && response.Status != wire.StatusOK {
		err = response.Status.GetError()
	}
	switch {
	case errors.Is(err, videoid.ErrDeleted):
		machine.finishFetch(now, err)
	case tag == refreshTag:
		machine.applyRefresh(now, response, err)
	case err == nil:
		machine.receiveParts(now, tag, 1)
		machine.keepChunks(now, tag, response)
	case machine.plan.sources[tag].isParent:
		machine.receiveParts(now, tag, 0)
	case errors.Is(err, wire.ErrRedirect) && !machine.isRedirected:
		machine.receiveParts(now, tag, 1)
		machine.isRedirected = true
		machine.hasParent = machine.isKnownNode(response.Target)
		machine.parent = response.Target
		machine.enterState(now, machine.state)
	case machine.state == stateDelegate:
		machine.applyResolverFailure(now, tag, err, callErr == nil)
	case errors.Is(err, wire.ErrCommitted):
		machine.applyCommitMarker(now, tag, response)
	case isRefusal(err):
		machine.finishFetch(now, err)
	default:
		machine.lastErr = err
		machine.receiveParts(now, tag, 0)
	}
}

// applyCommitMarker takes the answer of a source that has released its replica, or has never had one.
//
// That ends a gateway's stateLocate, because its candidate names a resolver. A resolver takes only its own marker, or one
// from another region, as the end of the replicas: asking its other neighbors costs little, and can save a rebuild.
func (machine *Machine) applyCommitMarker(now time.Duration, index int, response *wire.ReadChunksResponse) {
	replied := &machine.plan.sources[index]
	machine.isCommitted = true
	machine.lastErr = wire.ErrCommitted
	switch {
	case machine.needsRouteFrom(replied):
		machine.receiveParts(now, index, 1)
		machine.keepRoute(now, response)
		machine.followRoute(now)
	case machine.asksDisks() && machine.gatherErr == nil && (machine.state == stateSearch || replied.node == machine.self):
		machine.receiveParts(now, index, 1)
		machine.leaveExhaustedState(now)
	default:
		machine.receiveParts(now, index, 0)
	}
}
