package summary

import (
	"context"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/latency"
	"github.com/coralreel/coralreel/internal/core/routing"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// memberTimeout is how long a relay waits for its cell, and relayTimeout how long the root waits for a relay.
	memberTimeout = 300 * time.Millisecond
	relayTimeout  = 400 * time.Millisecond
	// memberHandlerTime delays the transport's ping, but leaves it the time to find a silent node suspect.
	memberHandlerTime = memberTimeout / 2
)

func (service *Service) handlePoll(ctx context.Context, _ peer.Origin, request *wire.PollRequest) (*wire.PollResponse, error) {
	view := service.Network.GetView()
	report := wire.NodeReport{Node: view.Self, Condition: service.GetOwnCondition()}
	if request.Root == view.Self {
		report.Delay = time.Duration(service.roundDelay.Load())
		report.IsTimed = report.Delay > latency.GetLateLimit(0)
	} else {
		service.recordPoll(request.Root, view.Self)
		for _, summary := range request.Summaries {
			service.storeSummary(summary)
		}
	}
	response := &wire.PollResponse{Reports: []wire.NodeReport{report}, Samples: service.load.drainSamples(time.Now())}
	if request.IsRelayed {
		service.pollMembers(ctx, view, view.GetCellPeers(view.Region), *request, response)
	}
	return response, nil
}

type cellOutcome struct {
	*wire.PollResponse
	isRelayLate bool
}

// pollCell asks relay for the reports of cellNodes. If that fails, it asks each of them itself.
func (service *Service) pollCell(
	ctx context.Context, view peer.View, cellNodes []clustermap.NodeIndex, relay clustermap.NodeIndex, request wire.PollRequest,
) cellOutcome {
	relayCtx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	request.IsRelayed = true
	service.callCount.Inc()
	response, err := peer.Call(relayCtx, view, relay, wire.PollNodes, &request, peer.Options{Timeout: callTimeout, HandlerTime: memberTimeout})
	if err == nil {
		return cellOutcome{PollResponse: response}
	}
	outcome := cellOutcome{&wire.PollResponse{}, relayCtx.Err() != nil}
	service.pollMembers(ctx, view, cellNodes, request, outcome.PollResponse)
	return outcome
}

// pollMembers adds one report for each of members to response.
func (service *Service) pollMembers(
	ctx context.Context, view peer.View, members []clustermap.NodeIndex, request wire.PollRequest, response *wire.PollResponse,
) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	request.IsRelayed = false
	service.callCount.Add(float64(len(members)))
	startedAt, options := time.Now(), peer.Options{Timeout: callTimeout, HandlerTime: memberHandlerTime, WaitsUntilDown: true}
	for reply := range peer.Broadcast(ctx, view, wire.PollNodes, peer.BuildRequests(members, &request), options) {
		report := wire.NodeReport{Node: reply.Node, Delay: time.Since(startedAt), IsTimed: true}
		if reply.Err == nil && len(reply.Response.Reports) == 1 {
			own := reply.Response.Reports[0]
			report.Condition, report.Delay = own.Condition, max(report.Delay, own.Delay)
			response.Samples = append(response.Samples, reply.Response.Samples...)
		} else if ctx.Err() == nil || view.GetHealth(reply.Node) != health.Responsive {
			// The transport blames no peer for a pause of this process, or for a delay that all peers show.
			report.Condition = routing.Unreachable
		}
		response.Reports = append(response.Reports, report)
	}
	subtractCommonDelay(response.Reports)
	response.Samples = reduceSamples(response.Samples, maxCellSampleCount)
}

// subtractCommonDelay makes each delay relative to the cell's median. So neither a slow relay nor an overload of
// most nodes makes any node slow. A node that reports itself as slow counts as having timed out.
func subtractCommonDelay(reports []wire.NodeReport) {
	var delays []time.Duration
	for index := range reports {
		report := &reports[index]
		if report.Condition == routing.Slow {
			report.Delay, report.IsTimed = memberTimeout, true
		}
		if report.Condition != routing.Unreachable {
			delays = append(delays, report.Delay)
		}
	}
	if len(delays) == 0 {
		return
	}
	slices.Sort(delays)
	commonDelay := latency.GetLateLimit(delays[len(delays)/2]) - latency.GetLateLimit(0)
	for index := range reports {
		reports[index].Delay = max(reports[index].Delay-commonDelay, 0)
	}
}
