package chunkfetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// DiskTimeout bounds a call whose handler only reads its node's disks. Transfer time does not count.
const DiskTimeout = 3500 * time.Millisecond

// IsFinal reports whether trying another source after err would be wrong or harmful.
func IsFinal(err error) bool {
	return err == nil || errors.Is(err, videoid.ErrDeleted) || errors.Is(err, wire.ErrOverloaded)
}

// Answer is the outcome of a request for chunks.
type Answer struct {
	// Span is verified, and its receiver releases it. It is set only if Err is nil.
	Span localstore.Span
	Err  error
	// Parent is the gateway that serves the range instead, if Err is wire.ErrRedirect.
	Parent clustermap.NodeIndex
	Route  Route
	// IsUnanswered says that Err is the loss of a node, and not what a node has answered.
	IsUnanswered bool
}

// Route is what a candidate without a replica says of a video. Its fields are those of wire.ReadChunksResponse.
type Route struct {
	IsCommitted, HasResolver, IsStripeUnreachable bool
	// MayBeHot says that the video is popular, or that a primary, which may have a replica, has yet to answer.
	MayBeHot    bool
	Resolver    clustermap.NodeIndex
	RepeatedEnd int
}

// Call asks nodes for a range of chunks, in order, until one answer is decisive.
type Call struct {
	View    peer.View
	Timer   *Timer
	Request wire.ReadChunksRequest
	Options peer.Options
	// Generation is this node's, from before Run. The answer has it unless its source marks it stale.
	Generation cache.Generation
	// StopsIfCommitted makes wire.ErrCommitted decisive, as are a redirect and every final answer.
	StopsIfCommitted bool
	// StopsIfSuspect gives up on a node as soon as it is suspect, and not only once it is unresponsive.
	StopsIfSuspect bool
	// HedgeDelay extends the latency limit.
	HedgeDelay time.Duration
	// HedgeBudget is optional, and as in Plan.
	HedgeBudget *health.HedgeBudget
	// HasRemoteBackups adds the candidates of the other regions, once the nodes have been slow for backupDelay.
	HasRemoteBackups bool
}

// callExchange is the state of a Call that its replies share, in one allocation.
type callExchange struct {
	Exchange
	sources    [clustermap.CandidateCount]Source
	request    wire.ReadChunksRequest
	generation cache.Generation
	sentCount  int
	nodeCount  int // The sources after these are backups.
	// corruptNodes have returned wrong bytes in earlier exchanges of the call.
	corruptNodes []clustermap.NodeIndex

	// The best reply so far.
	node       clustermap.NodeIndex
	response   *wire.ReadChunksResponse
	err        error
	isDecisive bool
}

// Run returns the first decisive answer. Without one, the error is wire.ErrCommitted if any node answered
// so, and otherwise the last one.
func (call *Call) Run(ctx context.Context, nodes ...clustermap.NodeIndex) Answer {
	return call.runWithout(ctx, nodes, nil)
}

// runWithout is Run after corruptNodes, which nodes omits, have returned wrong bytes. They are no backups either,
// so each repetition has one source fewer.
func (call *Call) runWithout(ctx context.Context, nodes, corruptNodes []clustermap.NodeIndex) Answer {
	exchange := call.planExchange(nodes)
	exchange.corruptNodes = corruptNodes
	if err := exchange.Run(ctx, func(index int) func() { return call.sendRequest(exchange, index) }); err != nil {
		exchange.parseResponse().Span.Release()
		return Answer{Err: err}
	}
	answer := exchange.parseResponse()
	if answer.Err != nil {
		return answer
	}
	if answer.Span.Verify(call.Request.Range) != nil {
		answer.Span.Release()
		// Unless a gateway asks, the holder verifies its replica itself, and discards it if the bytes on its disk are wrong.
		peer.Notify(call.View, exchange.node, wire.ReadChunks, &wire.ReadChunksRequest{Range: call.Request.Range}, call.Options)
		isCorrupt := func(node clustermap.NodeIndex) bool { return node == exchange.node }
		return call.runWithout(ctx, slices.DeleteFunc(slices.Clone(nodes), isCorrupt), append(corruptNodes, exchange.node))
	}
	return answer
}

func (call *Call) planExchange(nodes []clustermap.NodeIndex) *callExchange {
	exchange := &callExchange{request: call.Request, generation: call.Generation, err: wire.ErrFailed, nodeCount: len(nodes)}
	exchange.View, exchange.Timer = call.View, call.Timer
	exchange.IsFromDisk = call.Request.Mode == wire.ReadModeReplica
	plan := &exchange.Plan
	plan.Sources, plan.RequiredCount, plan.FailedHealth = exchange.sources[:0], 1, health.Unresponsive
	if call.StopsIfSuspect {
		plan.FailedHealth = health.Suspect
	}
	if plan.HedgeBudget = call.HedgeBudget; plan.HedgeBudget != nil {
		plan.HedgeBudget.AddRequest()
	}
	exchange.addSources(nodes, call.Options.HandlerTime, call.HedgeDelay)
	if call.HasRemoteBackups {
		exchange.addBackups = exchange.addRemoteCandidates
	}
	return exchange
}

func (exchange *callExchange) addRemoteCandidates() {
	view, group := exchange.View, exchange.request.Range.ID.GetGroup()
	remote := view.GetCandidateSlots(group) &^ view.GetRegionSlots(group, view.Region)
	exchange.addSources(view.GetHolders(group, remote&view.GetPrimarySlots(group)), 0, 0)
	exchange.addSources(view.GetHolders(group, remote&^view.GetPrimarySlots(group)), 0, 0)
}

func (exchange *callExchange) addSources(nodes []clustermap.NodeIndex, handlerTime, hedgeDelay time.Duration) {
	plan := &exchange.Plan
	for _, node := range nodes {
		if slices.Contains(exchange.corruptNodes, node) {
			continue
		}
		region := exchange.View.Nodes[node].Region
		plan.Sources = append(plan.Sources, Source{Node: node, Region: uint8(region), Parts: 1})
		if plan.Latencies[region].Limit == 0 {
			plan.Latencies[region] = EstimateLatency(exchange.View.GetLink(node), exchange.request.Range.GetSizeBytes(), handlerTime)
			plan.Latencies[region].Limit += hedgeDelay
		}
	}
}

// EstimateLatency describes a request for sizeBytes over link, which is known to wait for waitTime.
func EstimateLatency(link peer.Link, sizeBytes int64, waitTime time.Duration) Latency {
	return Latency{Minimum: waitTime + link.RoundTrip, Limit: waitTime + link.GetLatencyLimit(sizeBytes)}
}

func (call *Call) sendRequest(exchange *callExchange, index int) (cancel func()) {
	node, request, stopsIfCommitted := exchange.Plan.Sources[index].Node, &exchange.request, call.StopsIfCommitted
	if exchange.sentCount++; exchange.sentCount > 1 {
		request = new(*request)
		request.WaitTime = time.Since(exchange.startedAt)
		request.CanJoinTree = false      // A gateway joins one tree per range.
		if index >= exchange.nodeCount { // Another region does not choose this one's resolver.
			request.NeedsResolver, stopsIfCommitted = false, false
		}
	}
	return peer.Start(call.View, node, wire.ReadChunks, request, call.Options, func(response *wire.ReadChunksResponse, err error) {
		if err == nil {
			err = response.Status.GetError()
		}
		var parts clustermap.SlotSet
		if IsFinal(err) || errors.Is(err, wire.ErrRedirect) || stopsIfCommitted && errors.Is(err, wire.ErrCommitted) {
			parts = 1
		}
		isKept := false
		latency := exchange.Receive(index, parts, func() {
			if isKept = !exchange.isDecisive && (parts != 0 || !errors.Is(exchange.err, wire.ErrCommitted)); isKept {
				exchange.node, exchange.response, exchange.err, exchange.isDecisive = node, response, err, parts != 0
			}
		})
		if response != nil && !isKept {
			response.Release()
		}
		if response != nil && exchange.IsFromDisk {
			var sizeBytes int64
			if err == nil {
				sizeBytes = exchange.request.Range.GetSizeBytes()
			}
			exchange.View.RecordLatency(node, sizeBytes, latency)
		}
	})
}

func (exchange *callExchange) parseResponse() Answer {
	answer, response := Answer{Err: exchange.err}, exchange.response
	if answer.IsUnanswered = response == nil; answer.IsUnanswered {
		return answer
	}
	isTargetKnown := response.Target >= 0 && int(response.Target) < len(exchange.View.Nodes)
	switch {
	case response.Status == wire.StatusOK:
		answer.Span = localstore.Span{Manifest: response.Manifest, Chunks: response.Chunks, Owners: response.Owners}
		answer.Span.Generation = freshness.GetReceivedGeneration(response.Freshness, exchange.generation)
	case response.Status == wire.StatusCommitted:
		answer.Route = Route{
			IsCommitted: true, HasResolver: response.HasResolver && isTargetKnown, Resolver: response.Target,
			IsStripeUnreachable: response.IsStripeUnreachable, RepeatedEnd: response.RepeatedEnd,
			MayBeHot: response.IsPopular || exchange.sentCount > clustermap.PrimaryCount && exchange.Plan.hasPendingRequest(),
		}
	case response.Status == wire.StatusRedirect && isTargetKnown:
		answer.Parent = response.Target
	case response.Status == wire.StatusRedirect:
		answer.Err = wire.ErrStale
	}
	return answer
}
