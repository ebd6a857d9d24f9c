package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// probeInterval separates the dials to a peer that is down. They overlap, so one that was lost in
	// a partition does not delay recovery, and one to a slow peer still has probeTimeout to finish.
	probeInterval = 600 * time.Millisecond
	probeTimeout  = 4 * time.Second
	maxProbeCount = 8
	// slowProbeInterval applies instead while the peer's machine answers and its process does not. That
	// process is paused or overloaded, unless a proxy answers for it, and a handshake adds to its load.
	slowProbeInterval = 3 * time.Second
	// The next probe is put off by a random time of up to a quarter of the outage so far. A persistent peer has the higher
	// limit, because it dials first when it returns, and its whole region is probed as soon as one node of it answers.
	probeBackoffDivisor       = 4
	maxProbeBackoff           = 5 * time.Second
	maxPersistentProbeBackoff = 30 * time.Second
	// After longOutage, a process probes only maxOutageProbeCount of its cell's peers in other regions at a time. Once one
	// answers, the others follow at recoveryProbeInterval, because all their handshakes at once would delay requests.
	longOutage            = 2 * time.Second
	maxOutageProbeCount   = 3
	recoveryProbeInterval = 100 * time.Millisecond
	// probeSpreadPerPeer, times the number of known peers, is the most by which the next probe of a
	// local peer that is not persistent is put off. Every gateway of a region probes a restarted node, and
	// hundreds of handshakes at once time each other out indefinitely (journal/scale.md).
	probeSpreadPerPeer = 20 * time.Millisecond
	maxProbeSpread     = 16 * time.Second
	// maxTotalProbeCount bounds the probes of a process, and beyond maxOverlappingProbeCount each peer
	// gets one, or none if its machine still answers on the timed-out connection. Without that,
	// the handshakes of a large cluster that starts at once time each other out.
	maxTotalProbeCount       = 32
	maxOverlappingProbeCount = 8
)

// markTimedOutLocked marks the peer down, and appends its calls to failures. The interactive connection
// stays open as peer.timedOut: a peer that was only slow or paused recovers on it, without a handshake.
func (peer *peer) markTimedOutLocked(state *inspection) {
	interactive := peer.connections[ClassInteractive]
	hasSession := interactive != nil && interactive.session != nil
	if peer.answerDueAt.Load() != 0 || hasSession && interactive.session.socket.isOutputAcknowledged() {
		peer.answerDueAt.Store(int64(state.now + slowProbeInterval))
	}
	if !hasSession {
		state.failures = peer.markDownLocked(errResponseTimeout, state.failures)
		return
	}
	peer.connections[ClassInteractive] = nil // hides it from markDownLocked
	state.failures = peer.markDownLocked(errResponseTimeout, state.failures)
	peer.connections[ClassInteractive], peer.timedOut = interactive, interactive
	for pending := range interactive.calls.visitCalls {
		state.failures = append(state.failures, failure{pending.done, peer.downErr})
		interactive.abandonCallLocked(pending.id)
	}
	interactive.calls.clearCalls()
	if !interactive.isAwaitingAnswer {
		interactive.enqueuePingLocked(state.now)
	}
	state.unflushed[ClassInteractive] = interactive
}

// needsConnectionLocked reports whether the interactive connection is missing or has timed out.
func (peer *peer) needsConnectionLocked() bool {
	open := peer.connections[ClassInteractive]
	return !peer.isClosed && (open == nil || open == peer.timedOut)
}

func (peer *peer) removeTimedOutLocked() {
	if peer.timedOut != nil && peer.timedOut == peer.connections[ClassInteractive] {
		peer.timedOut.removeLocked(errResponseTimeout, nil) // it has no calls
	}
	peer.timedOut = nil
}

// probeIfDown dials at once, because the peer has just connected to this process.
func (peer *peer) probeIfDown() {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.getHealth() == health.Down {
		peer.downAt = peer.transport.readClock()
		peer.startProbeLocked(peer.downAt)
	}
}

// startProbeLocked dials a peer that is down. The peer recovers at the pong on the new connection.
func (peer *peer) startProbeLocked(now instant) {
	transport := peer.transport
	route, ok := transport.options.Resolve(peer.name)
	// All peers share the ticks, so that one wake-up starts many probes.
	peer.nextProbeAt = roundUp(now+probeInterval/2, probeInterval) + rand.N(peer.getMaxProbeDelayLocked(route, now)+1).Truncate(probeInterval)
	if !ok || !peer.needsConnectionLocked() || now < instant(peer.answerDueAt.Load()) || peer.exceedsProbeLimitLocked(route) {
		return
	}
	isLongOutage := peer.isPersistent && route.IsCrossRegion && now-peer.downAt >= longOutage
	if isLongOutage && !transport.outageProbes.TryAcquire(1) {
		return
	}
	peer.probeCount++
	transport.probeCount.Add(1)
	transport.startGoroutine(func() {
		if peer.runProbe(route); isLongOutage {
			transport.outageProbes.Release(1)
		}
	})
}

func (peer *peer) getMaxProbeDelayLocked(route Route, now instant) time.Duration {
	backoff := max(now-peer.downAt, 0) / probeBackoffDivisor
	if peer.isPersistent {
		return min(backoff, maxPersistentProbeBackoff)
	}
	if backoff = min(backoff, maxProbeBackoff); route.IsCrossRegion {
		return backoff
	}
	return max(backoff, min(time.Duration(len(peer.transport.listPeers()))*probeSpreadPerPeer, maxProbeSpread))
}

// endProbeBackoff probes the persistent peers soon, because one has returned and their outages may have had one cause.
func (transport *Transport) endProbeBackoff() {
	now, peers := transport.readClock(), transport.listPeers()
	probeAt := now
	for _, index := range rand.Perm(len(peers)) {
		known := peers[index]
		known.mutex.Lock()
		if known.isPersistent && known.getHealth() == health.Down && now-known.downAt >= longOutage {
			probeAt += recoveryProbeInterval
			known.nextProbeAt, known.downAt = probeAt, probeAt
			known.scheduleCheckLocked(known.nextProbeAt)
		}
		known.mutex.Unlock()
	}
}

func (peer *peer) exceedsProbeLimitLocked(route Route) bool {
	totalCount := peer.transport.probeCount.Load()
	switch {
	case peer.probeCount >= maxProbeCount:
		return true
	case totalCount < maxOverlappingProbeCount:
		return false
	case peer.probeCount > 0 || peer.timedOut != nil && peer.timedOut.session.socket.isOutputAcknowledged():
		return true
	}
	// The probes of an unreachable region must not hold up those of the local part of the cell.
	return totalCount >= maxTotalProbeCount && (route.IsCrossRegion || !peer.isPersistent)
}

func (peer *peer) runProbe(route Route) {
	ctx, cancel := context.WithTimeout(peer.transport.networkContext, probeTimeout)
	defer cancel()
	defer func() {
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		peer.probeCount--
		peer.transport.probeCount.Add(-1)
	}()
	established, roundTrip, err := peer.dial(ctx, route)
	if err == nil {
		peer.installSession(nil, established, roundTrip)
		return
	}
	if ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
		return
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.downErr = newPeerDownError(peer.name, err)
	if peer.isPersistent && route.IsCrossRegion {
		// Its process is gone, and the next one will dial first. Each probe costs a ClientHello of 1.5 KB if a proxy accepts it.
		peer.downAt -= maxPersistentProbeBackoff
	}
}
