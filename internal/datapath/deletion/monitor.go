package deletion

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/platform/clock"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// runMonitor tells the freshness state of the time, of suspends and of isolation, until ctx ends. It waits for no
// call, so only a pause of the process delays it.
func (feed *Feed) runMonitor(ctx context.Context) {
	var remotePeers []clustermap.NodeIndex
	var peerEpoch clustermap.Epoch
	wasCatchingUp := false
	mayBeFlapping := false
	previous := feed.Clock.GetInstant()
	for timeout := time.Duration(0); feed.monitorTrigger.Wait(ctx, timeout); {
		feed.Clock.WaitUntilResumed()
		now := feed.Clock.GetInstant()
		// The monotonic clock, which measures the coverage and the age of each lookup, has stood still.
		if clock.GetSuspendedTime(previous, now) > pullInterval {
			feed.handleGap(time.Now())
		}
		previous = now

		view := feed.Network.GetView()
		if peerEpoch != view.Epoch {
			peerEpoch = view.Epoch
			remotePeers = listRemotePeers(view)
		}
		isolatedDuration := measureIsolation(view, remotePeers, mayBeFlapping)
		var lateAt time.Time
		feed.Freshness.UpdateState(func(state *freshness.State) {
			state.Advance(time.Now(), isolatedDuration)
			lateAt = state.GetLateTime()
			mayBeFlapping = !lateAt.IsZero() && state.WasRecentlyIsolated(time.Now())
		})
		if !wasCatchingUp && !lateAt.IsZero() {
			feed.pullTrigger.Fire()
		}
		wasCatchingUp = !lateAt.IsZero()

		timeout = computeTimeUntilTick(pullInterval)
		if untilLate := time.Until(lateAt); untilLate > 0 {
			timeout = min(timeout, untilLate)
		}
		if mayBeFlapping && isolatedDuration <= freshness.IsolationDelay {
			timeout = min(timeout, lookupRetryDelay)
		}
		if isolatedDuration > 0 && isolatedDuration < freshness.IsolationDelay {
			timeout = min(timeout, freshness.IsolationDelay-isolatedDuration+time.Millisecond)
		}
	}
}

// listRemotePeers returns the nodes of other regions that a confirmation calls if none of them answers.
func listRemotePeers(view peer.View) []clustermap.NodeIndex {
	peers := listRemoteSenders(view.Map, view.Self)
	for offset := 1; offset < clustermap.RegionCount; offset++ {
		peers = append(peers, view.GetCellPeers((view.Region+offset)%clustermap.RegionCount)...)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// measureIsolation returns the isolatedDuration of freshness.State.Advance. A full link can delay every ping, but it
// still delivers bytes. With mayBeFlapping this node is catching up, so it expects bytes without a ping of every peer.
func measureIsolation(view peer.View, remotePeers []clustermap.NodeIndex, mayBeFlapping bool) time.Duration {
	silenceDuration := time.Duration(math.MaxInt64)
	for _, node := range remotePeers {
		silenceDuration = min(silenceDuration, view.GetSilenceDuration(node))
	}
	if !reachesOtherRegion(view, remotePeers) {
		return silenceDuration
	}
	if mayBeFlapping && silenceDuration > health.UnresponsiveTimeout {
		return min(silenceDuration, freshness.IsolationDelay) // Only pings may extend the flapping.
	}
	return 0
}
