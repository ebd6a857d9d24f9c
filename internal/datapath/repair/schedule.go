package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// Periodic rounds find what no event has announced. A round calls most of the cell, so the mean
	// interval grows with the cell, within these bounds, and the rate of calls does not.
	syncIntervalPerNode = 2 * time.Second / 3
	minSyncInterval     = 20 * time.Second
	maxSyncInterval     = 2 * time.Minute
	// followUpDelay repeats a round that an event started, for the writes that were in flight.
	followUpDelay = 3 * time.Second
	// Rounds are at least minSyncGap apart, and minReadySyncGap once every group is served. Until then,
	// retries back off from the one to the other.
	minSyncGap      = 100 * time.Millisecond
	minReadySyncGap = time.Second
	// A requested round starts at a random time within spreadPerNode for each node of the cell
	// beyond unspreadNodeCount, and within maxRoundDelay.
	spreadPerNode     = 100 * time.Millisecond
	maxRoundDelay     = 20 * time.Second
	unspreadNodeCount = 45
	// Answers that take longer than congestedLatency put the next round off by congestionFactor
	// times the excess, up to maxCongestionDelay.
	congestedLatency   = 250 * time.Millisecond
	congestionFactor   = 16
	maxCongestionDelay = 10 * time.Second
)

// runSync pulls tombstones, opens groups for reads, and starts the other loops' rounds.
func (repairer *Repairer) runSync(ctx context.Context) {
	retryDelay, isRequested := minSyncGap, true
	var previousLatency time.Duration
	for ctx.Err() == nil {
		unreadyCount := repairer.syncTombstones(ctx)
		repairer.refillTrigger.Fire()
		repairer.handoffTrigger.Fire()
		// One slow round is no evidence: this process may have been paused during it.
		latency := repairer.latestSurvey.Load().medianLatency
		wait.Sleep(ctx, getCongestionDelay(min(latency, previousLatency)))
		previousLatency = latency
		if unreadyCount > 0 {
			wait.Sleep(ctx, retryDelay)
			repairer.syncTrigger.Clear() // The retry also serves a pending request.
			retryDelay, isRequested = min(2*retryDelay, minReadySyncGap), true
		} else {
			retryDelay, isRequested = minSyncGap, repairer.waitForNextRound(ctx, isRequested)
		}
		if isRequested {
			repairer.spreadRound(ctx)
		}
	}
}

// waitForNextRound waits for a request or for the periodic round, and reports which it was.
// wasRequested tells the same of the round that has just ended.
func (repairer *Repairer) waitForNextRound(ctx context.Context, wasRequested bool) (isRequested bool) {
	interval := getSyncInterval(repairer.Network.GetView().CountCellNodes())
	timeout := interval/2 + rand.N(interval)
	if wasRequested {
		timeout = followUpDelay
	}
	wait.Sleep(ctx, minSyncGap)
	startedAt := time.Now()
	if !repairer.syncTrigger.Wait(ctx, timeout) {
		return false
	}
	isRequested = time.Since(startedAt) < timeout
	if repairer.countUnreadyGroups() == 0 {
		wait.Sleep(ctx, minReadySyncGap-minSyncGap-time.Since(startedAt))
	}
	return isRequested
}

// spreadRound delays a requested round by a random time, unless a group waits to be served.
//
// A round calls most of the cell, and one event reaches all of its nodes at once. Without the
// delay, a large cell's rounds congest the network, and each peer that goes silent and recovers in
// that congestion requests more rounds (journal/scale.md).
func (repairer *Repairer) spreadRound(ctx context.Context) {
	startAt := time.Now().Add(rand.N(getMaxRoundDelay(repairer.Network.GetView().CountCellNodes()) + 1))
	for time.Until(startAt) > 0 && repairer.countUnreadyGroups() == 0 {
		if !repairer.syncTrigger.Wait(ctx, time.Until(startAt)) {
			return
		}
	}
}

func getMaxRoundDelay(cellNodeCount int) time.Duration {
	return min(time.Duration(max(0, cellNodeCount-unspreadNodeCount))*spreadPerNode, maxRoundDelay)
}

func getSyncInterval(cellNodeCount int) time.Duration {
	return min(max(time.Duration(cellNodeCount)*syncIntervalPerNode, minSyncInterval), maxSyncInterval)
}

// getCongestionDelay returns the pause after a round whose median answer took latency. In a congested
// cluster peers keep going silent and recovering, and each recovery requests another round.
func getCongestionDelay(latency time.Duration) time.Duration {
	return min(congestionFactor*max(0, latency-congestedLatency), maxCongestionDelay)
}
