package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/head"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// resolverLimit leaves a new read half of its time for another resolver. It is long, because that hedge crosses
	// regions again.
	resolverLimit = StartTimeout / 2
	// localStartMargin is what a resolver gets for a first chunk from its own region, beyond the usual read of a shard. It
	// is short, because that hedge stays in the region, and reads pages that the holders have just been asked for.
	localStartMargin = 20 * time.Millisecond
	// MaxCoreWait outlasts a usual wait for a core. The start of a view waits that long for a silent node whose
	// replacement can cause a second rebuild.
	MaxCoreWait = 100 * time.Millisecond
)

// IsLocalStart reports whether a client waits for chunk 0 of a video whose heads or start shards put it in every region.
func IsLocalStart(request *wire.ReadChunksRequest) bool {
	return request.Range.First == 0 && request.Range.Count == 1 && request.Priority != wire.PriorityBackground &&
		head.HasHeads(request.Range.ID)
}

// isLocalStart includes the further chunks of this region's head, which a resolver reads together with chunk 0.
func (machine *Machine) isLocalStart() bool {
	request := &machine.goal.Request
	return IsLocalStart(request) || request.Range.First == 0 && request.Range.Count > 1 && machine.asksDisks() &&
		!request.IsHedge && !machine.isBackground() && request.Range.Count <= machine.getHeadChunkCount(machine.region)
}

// isHedgeLocal reports whether a second resolver would need no other region.
func (machine *Machine) isHedgeLocal() bool {
	return machine.answer.Route.IsCommitted && !machine.wasRefused && machine.isLocalStart()
}

// isResolverReplaceable reports whether a second rebuild costs so little that a silent resolver gets only MaxCoreWait.
// Any other is kept until it is unresponsive.
func (machine *Machine) isResolverReplaceable() bool {
	return machine.answer.Route.hasResolver && machine.goal.Request.Range.ID.GetChunkCount() == 1
}

// getResolverHandlerTime returns the time after which a silent resolver is pinged.
func (machine *Machine) getResolverHandlerTime() time.Duration {
	roundTrip := machine.driver.GetCrossRegionRoundTrip(machine.getGroup())
	switch {
	case machine.isHedgeLocal():
		return 0
	case !machine.isResolverReplaceable():
		return 2 * roundTrip
	case machine.isRangeRepeated(): // Its rebuild has usually ended.
		return 0
	}
	return roundTrip * 5 / 4 // The mean of a batched rebuild.
}

// listResolvers returns the node that a candidate has named, this region's candidates, and this node. Gateways that
// agree on the first healthy one share one rebuild.
func (machine *Machine) listResolvers() []clustermap.NodeIndex {
	route := &machine.answer.Route
	resolvers := machine.nodes[:0]
	if route.hasResolver {
		resolvers = append(resolvers, route.resolver)
	} else if machine.isHedgeLocal() {
		resolvers = append(resolvers, machine.self)
	}
	for _, candidate := range machine.getCandidates(machine.region) {
		resolvers = append(resolvers, candidate.Node)
	}
	resolvers = append(resolvers, machine.self)
	if route.hasLateResolver && slices.Contains(resolvers, route.lateResolver) {
		resolvers = slices.DeleteFunc(resolvers, func(node clustermap.NodeIndex) bool { return node == route.lateResolver })
		resolvers = append(resolvers, route.lateResolver)
	}
	machine.nodes = resolvers

	// Another resolver duplicates no fetch for a new request that begins beyond every earlier one.
	isShared := machine.goal.IsContinuation || route.MayBeHot || machine.goal.Request.Range.First < max(route.RepeatedEnd, 1)
	isShared = isShared && route.hasResolver && resolvers[0] == route.resolver
	firstHealth := machine.driver.GetResolverHealth(resolvers[0])
	if firstHealth >= health.Unresponsive || firstHealth == health.Suspect && !isShared {
		slices.SortStableFunc(resolvers, func(left, right clustermap.NodeIndex) int {
			return cmp.Compare(machine.driver.GetResolverHealth(left), machine.driver.GetResolverHealth(right))
		})
	}
	return resolvers
}

func (machine *Machine) planDelegate() {
	plan := &machine.plan
	handlerTime := machine.getResolverHandlerTime()
	machine.addParent(handlerTime)
	parentCount := len(plan.sources)
	for _, node := range machine.listResolvers() {
		machine.addSource(node, resolverLimit)
	}
	if parentCount == 0 {
		plan.latencies[machine.region].minimum += handlerTime
	}
	resolvers := plan.sources[parentCount:]
	isHedgeLocal := machine.isHedgeLocal()
	suspectLimit := ResolverTimeout
	if isHedgeLocal {
		suspectLimit = 0
	} else if machine.isResolverReplaceable() {
		suspectLimit = MaxCoreWait
	}
	for index := range resolvers {
		resolvers[index].suspectLimit = suspectLimit
	}
	switch {
	case len(resolvers) == 0:
	case resolvers[0].node == machine.self: // Its own fetch hedges whatever is late.
		resolvers[0].limit = ResolverTimeout
	case isHedgeLocal:
		shardLatency := machine.driver.EstimateLink(resolvers[0].node, machine.getShardBytes()).usualLatency
		resolvers[0].limit = min(shardLatency+localStartMargin, resolverLimit)
	case machine.isResolverReplaceable() && machine.answer.Route.IsCommitted && machine.goal.Request.Range.ID.GetSizeBytes() <= videoid.SmallBytes:
		machine.limitSlowResolver(resolvers)
	}
}

// limitSlowResolver hedges the first of resolvers, if it is slow, once a rebuild has usually ended. A rebuild waits for its
// resolver at least three times. If that costs more than a second rebuild, the video's first reader hedges at once.
func (machine *Machine) limitSlowResolver(resolvers []source) {
	first, latency := &resolvers[0], &machine.plan.latencies[machine.region]
	roundTrip := machine.driver.GetCrossRegionRoundTrip(machine.getGroup())
	first.isReplaceable = true
	latency.slowNodeLimit = roundTrip*7/4 + latency.limit
	if !machine.isRangeRepeated() && machine.driver.GetSlowLatency(first.node) > max(roundTrip/2, latency.limit) {
		latency.slowNodeLimit = 0
	}
	machine.rankSources(resolvers[1:])
}

// prepareDelegation completes the request to the resolver at index.
func (machine *Machine) prepareDelegation(index int, request *wire.ReadChunksRequest) peer.Options {
	asked := &machine.plan.sources[index]
	route := &machine.answer.Route
	// A candidate names no resolver for a local start while the owner is late. That owner may still name one.
	isUnassigned := !route.hasResolver && machine.isHedgeLocal()
	asked.isHedge = machine.wasRefused || machine.findActiveResolver(index) != nil
	request.Mode = wire.ReadModeResolve
	request.IsCommitted = route.IsCommitted
	request.IsHedge = asked.isHedge || isUnassigned
	if route.MayBeHot && !request.IsBatch {
		request.Priority = wire.PriorityStarted
		request.IsHot = true
	}
	// A member of a tree must cache the range for its children.
	request.CanJoinTree = request.CanJoinTree && !request.IsHedge && asked.node != machine.self &&
		(!route.IsCommitted || machine.isRangeRepeated())
	// A head would admit a refused view whatever the state of the links, so the next chunk must arrive too.
	if machine.wasRefused && route.IsCommitted && machine.isLocalStart() {
		request.Range.Count = 2
	}
	return peer.Options{Timeout: ResolverTimeout, HandlerTime: machine.getResolverHandlerTime()}
}

// findActiveResolver returns the source before index that still resolves the video for the region, or nil. A request
// to any further resolver is then a hedge. Only its receiver can tell a slow node from a full link, on which it refuses.
func (machine *Machine) findActiveResolver(index int) *source {
	failedHealth := health.Unresponsive
	if machine.isResolverReplaceable() {
		failedHealth = health.Suspect
	}
	for earlierIndex := range index {
		earlier := &machine.plan.sources[earlierIndex]
		if earlier.state == sourcePending && !earlier.isParent && !earlier.isHedge &&
			machine.driver.GetHealth(earlier.node) < failedHealth {
			return earlier
		}
	}
	return nil
}

// recordLateResolver follows the bytes of the resolver at index. The stream's later ranges avoid the one that it beat.
func (machine *Machine) recordLateResolver(index int) {
	route := &machine.answer.Route
	switch beaten := machine.findActiveResolver(index); {
	case machine.wasRefused:
		route.hasLateResolver = true
		route.lateResolver = machine.refusingResolver
	case beaten == nil:
	case machine.isHedgeLocal(): // That hedge is too early to justify a second rebuild of the rest.
		machine.driver.RecordBeatenResolver(beaten.node, beaten.sentAt)
	default:
		route.hasLateResolver = true
		route.lateResolver = beaten.node
	}
}

// applyResolverFailure takes the error of the resolver at index. isAnswered is false for the loss of that node.
func (machine *Machine) applyResolverFailure(now time.Duration, index int, err error, isAnswered bool) {
	failed := &machine.plan.sources[index]
	machine.receiveParts(now, index, 0)
	// A small video's resolver is overloaded for lack of cores. If this node lacks them too, so will the next resolver.
	isGeneralOverload := machine.goal.Request.Range.ID.GetSizeBytes() <= videoid.SmallBytes && machine.driver.LacksCores() ||
		machine.isBatchRead()
	switch {
	case !isRefusal(err):
		machine.lastErr = err
		if isAnswered && !failed.isHedge {
			machine.enforceTimeout()
		}
	case failed.isHedge && !machine.wasRefused: // The links are full, so the late resolver is not at fault.
		failed.state = sourceUnasked
		failed.isCharged = false
		machine.plan.hedgeAt = now + resolverLimit
	case machine.wasRefused || isGeneralOverload || failed.node == machine.self:
		machine.finishFetch(now, err)
	default:
		machine.wasRefused = true
		machine.refusingResolver = failed.node
		machine.excludedNodes = append(machine.excludedNodes, failed.node)
		machine.enterState(now, stateDelegate)
	}
}
