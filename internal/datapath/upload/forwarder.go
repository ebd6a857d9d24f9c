package upload

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// route is one call of a step: to slot, which passes it on to forwarded.
type route struct {
	slot      int
	forwarded clustermap.SlotSet
}

// planRoutes addresses each target of ownRegion directly, and each other region through one forwarder.
// The responsive targets rotate as forwarders by chunkIndex, because one connection carries only one
// congestion window per round trip.
func planRoutes(clusterMap *clustermap.Map, ownRegion int, targets, responsive clustermap.SlotSet, chunkIndex int) (routes []route) {
	for region := range clustermap.RegionCount {
		regional := targets & clusterMap.GetRegionSlots(region)
		if region == ownRegion || regional == 0 {
			for slot := range regional.All() {
				routes = append(routes, route{slot: slot})
			}
			continue
		}
		forwarders := slices.Collect(cmp.Or(regional&responsive, regional).All())
		forwarder := forwarders[chunkIndex%len(forwarders)]
		routes = append(routes, route{slot: forwarder, forwarded: regional.Without(forwarder)})
	}
	return routes
}

// forwarderWatch tells a forwarder that has stopped from one whose step is queued behind a full link,
// where a second copy of the step would only add to the queue.
type forwarderWatch struct {
	step                    *step
	route                   route
	startedAt, responsiveAt time.Time
	isProbed                bool
	// The probe is a Ping call to each node of the route. Unlike a transport's ping it needs a handler.
	hasForwarderAnswered atomic.Bool
	forwardedAnsweredAt  atomic.Pointer[time.Time]
}

func newForwarderWatch(step *step, planned route) *forwarderWatch {
	now := time.Now()
	return &forwarderWatch{step: step, route: planned, startedAt: now, responsiveAt: now}
}

// isStalled reports whether the forwarder is silent, or has left a probe unanswered for peer.LagTimeout
// longer than a node behind it. It is polled while the forwarder's reply is outstanding.
func (watch *forwarderWatch) isStalled(now time.Time) bool {
	if watch.step.view.IsResponsive(watch.step.getNode(watch.route.slot)) {
		watch.responsiveAt = now
	}
	// A full link also makes a node unresponsive briefly, so a chunk is resent only after peer.LagTimeout, and a
	// whole video at once.
	if unresponsiveTime := now.Sub(watch.responsiveAt); unresponsiveTime > peer.LagTimeout || unresponsiveTime > 0 && watch.step.request.Step == wire.WriteStepWhole {
		return true
	}
	if !watch.isProbed && now.Sub(watch.startedAt) >= peer.LagTimeout {
		watch.isProbed = true
		watch.sendProbes()
	}
	answeredAt := watch.forwardedAnsweredAt.Load()
	return answeredAt != nil && !watch.hasForwarderAnswered.Load() && now.Sub(*answeredAt) >= peer.LagTimeout
}

func (watch *forwarderWatch) sendProbes() {
	for slot := range watch.route.forwarded.With(watch.route.slot).All() {
		peer.Start(watch.step.view, watch.step.getNode(slot), wire.Ping, &wire.PingRequest{}, peer.Options{Timeout: stepTimeout}, func(_ *wire.Empty, err error) {
			switch now := time.Now(); {
			case err != nil:
			case slot == watch.route.slot:
				watch.hasForwarderAnswered.Store(true)
			default:
				watch.forwardedAnsweredAt.CompareAndSwap(nil, &now)
			}
		})
	}
}
