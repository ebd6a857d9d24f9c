package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// roundInterval is the mean time between periodic rounds, which find what no event has announced.
	// A round calls most of the cell, so above roundIntervalNodeCount nodes the interval grows with
	// the cell, and the rate of calls does not.
	roundInterval          = 20 * time.Second
	roundIntervalNodeCount = 30
	// retryDelay is the time after which a requested round is repeated, for the writes that were in
	// flight during it, and after which an unfinished handoff is.
	retryDelay = 2 * time.Second
	// Rounds are at least minRoundGap apart, and minReadyRoundGap once every group is served. Until
	// then, retries back off from minRoundGap to minReadyRoundGap.
	minRoundGap      = 100 * time.Millisecond
	minReadyRoundGap = time.Second
	// maxUnjitteredNodeCount is the largest cell in which a requested round starts without jitter.
	maxUnjitteredNodeCount = 45
	// A median latency above congestedLatency delays the next round by congestionFactor times the excess.
	congestedLatency   = 250 * time.Millisecond
	congestionFactor   = 16
	maxCongestionDelay = 10 * time.Second
)

// runSync pulls tombstones, opens groups for reads, and starts the other loops' rounds.
func (repairer *Repairer) runSync(ctx context.Context) {
	backoff, isRequested := minRoundGap, true
	var previousLatency time.Duration
	var idle idleState
	for ctx.Err() == nil {
		unreadyCount := repairer.syncTombstones(ctx)
		repairer.scanTrigger.Fire()
		repairer.handoffTrigger.Fire()
		repairer.recordRound(&idle, repairer.latestRound.Load())
		// One slow round is no evidence of congestion: this process may have been paused during it.
		latency := repairer.latestRound.Load().medianLatency
		congestionEnd := time.Now().Add(computeCongestionDelay(min(latency, previousLatency)))
		previousLatency = latency
		if unreadyCount > 0 {
			wait.Sleep(ctx, backoff)
			repairer.syncTrigger.Clear() // The retry also serves a pending request.
			backoff, isRequested = min(2*backoff, minReadyRoundGap), true
		} else {
			hasStaleRecords := repairer.countGroupsExcept(repairer.Freshness.AreRecordsCurrent) > 0
			backoff, isRequested = minRoundGap, repairer.waitForNextRound(ctx, isRequested || hasStaleRecords)
			for !isRequested && !hasStaleRecords && repairer.skipRound(&idle) {
				isRequested = repairer.waitForNextRound(ctx, false)
			}
		}
		repairer.delayRound(ctx, congestionEnd)
		if isRequested {
			repairer.delayRound(ctx, time.Now().Add(rand.N(computeMaxJitter(repairer.Network.GetView().CountCellNodes())+1)))
		}
	}
}

// waitForNextRound waits for a request or for the periodic round, and reports which it was.
// wasRequested tells the same of the round that has just ended.
func (repairer *Repairer) waitForNextRound(ctx context.Context, wasRequested bool) (isRequested bool) {
	interval := computeRoundInterval(repairer.Network.GetView().CountCellNodes())
	timeout := interval/2 + rand.N(interval)
	if wasRequested {
		timeout = retryDelay
	}
	wait.Sleep(ctx, minRoundGap)
	startedAt := time.Now()
	if !repairer.syncTrigger.Wait(ctx, timeout) {
		return false
	}
	isRequested = time.Since(startedAt) < timeout
	if repairer.countUnreadyGroups() == 0 {
		wait.Sleep(ctx, minReadyRoundGap-minRoundGap-time.Since(startedAt))
	}
	return isRequested
}

// delayRound waits until startAt, unless a group waits to be served.
//
// A round calls most of the cell, and one event reaches all of its nodes at once. Without jitter and
// backoff, a large cell's rounds congest the network, and each peer that times out and recovers in
// that congestion requests more rounds (journal/scale.md).
func (repairer *Repairer) delayRound(ctx context.Context, startAt time.Time) {
	for time.Until(startAt) > 0 && repairer.countUnreadyGroups() == 0 {
		if !repairer.syncTrigger.Wait(ctx, time.Until(startAt)) {
			return
		}
	}
}

func computeCongestionDelay(medianLatency time.Duration) time.Duration {
	return min(congestionFactor*max(0, medianLatency-congestedLatency), maxCongestionDelay)
}

// computeMaxJitter allows minRoundGap for each node of the cell beyond maxUnjitteredNodeCount.
func computeMaxJitter(cellNodeCount int) time.Duration {
	return min(time.Duration(max(0, cellNodeCount-maxUnjitteredNodeCount))*minRoundGap, roundInterval)
}

func computeRoundInterval(cellNodeCount int) time.Duration {
	return roundInterval * time.Duration(max(cellNodeCount, roundIntervalNodeCount)) / roundIntervalNodeCount
}
