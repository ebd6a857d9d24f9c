package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// checkPeriod is the resolution of timeouts and health. It bounds the monitor's wake-ups.
	checkPeriod = 8 * time.Millisecond
	// sweepInterval is the period of the work that no call waits for.
	sweepInterval = time.Second
	// timerSlack is the lateness of a timer in a process that is running normally.
	timerSlack = 2 * time.Millisecond
	// keepAliveInterval is the silence after which a kept connection without calls is pinged. It exceeds
	// the usual gap between two rounds of repair, whose calls make the ping unnecessary.
	keepAliveInterval = time.Minute
	// idleTimeout closes an unused connection that is not kept. It is long, because a gateway calls
	// each of hundreds of owners only now and then, and a handshake costs as much as a dozen calls.
	idleTimeout = 10 * time.Minute
	// unusedPeerTimeout ends the probes of a peer that is down and not kept.
	unusedPeerTimeout = time.Minute
)

var (
	errIdle   = errors.New("connection was idle")
	errSilent = fmt.Errorf("no answer for %v", downSilence)
)

// monitor does all timed work of the client side, on one timer: timeouts, pings, health and probes.
type monitor struct {
	alarm *alarm
	// pauseTotal sums the lateness of the timer: the time for which the process was stopped or starved.
	pauseTotal atomic.Int64
	// congestion is the average of updateCongestion. Each sweep halves it, since pongs can be rare.
	congestion atomic.Int64
}

func (monitor *monitor) getPauseTotal() time.Duration {
	return time.Duration(monitor.pauseTotal.Load())
}

func (monitor *monitor) scheduleCheck(deadline instant) {
	monitor.alarm.set(roundUp(deadline, checkPeriod))
}

func (monitor *monitor) run(ctx context.Context, transport *Transport) {
	nextSweepAt := roundUp(transport.readClock()+1, sweepInterval)
	for nextCheckAt := nextSweepAt; ; {
		monitor.scheduleCheck(nextCheckAt)
		deadline, ok := monitor.alarm.wait(ctx)
		if !ok {
			return
		}
		now := transport.readClock()
		if lateness := now - deadline; lateness > timerSlack {
			monitor.pauseTotal.Add(int64(lateness))
		}
		isSweep := now >= nextSweepAt
		if isSweep {
			nextSweepAt = roundUp(now+1, sweepInterval)
			monitor.congestion.Store(monitor.congestion.Load() / 2)
		}
		nextCheckAt = nextSweepAt
		for _, known := range transport.listPeers() {
			if isSweep || instant(known.checkAt.Load()) <= now {
				known.checkHealth(isSweep)
			}
			nextCheckAt = min(nextCheckAt, instant(known.checkAt.Load()))
		}
	}
}

// inspection is the state of one check of a peer.
type inspection struct {
	now         instant
	nextCheckAt instant
	failures    []failure
	unflushed   [classCount]*outbound
}

// checkHealth does the peer's timed work and sets the time of its next check.
func (peer *peer) checkHealth(isSweep bool) {
	peer.mutex.Lock()
	state := inspection{now: peer.transport.readClock(), nextCheckAt: never}
	for class := range peer.connections {
		// Read again for each class, because a failure of one connection can remove both.
		if open := peer.connections[class]; open != nil && open != peer.overdue {
			open.checkLocked(&state, isSweep)
		}
	}
	if peer.getHealth() == HealthDown && !peer.isClosed {
		peer.checkProbeLocked(&state)
	}
	peer.checkAt.Store(int64(state.nextCheckAt))
	if isSweep {
		peer.openIfKeptLocked(state.now)
	}
	peer.mutex.Unlock()
	for _, open := range state.unflushed {
		if open != nil {
			open.flush()
		}
	}
	reportFailures(state.failures)
}

func (peer *peer) checkProbeLocked(state *inspection) {
	if !peer.isKept && state.now-instant(peer.neededAt.Load()) >= unusedPeerTimeout {
		peer.removeOverdueLocked()
		peer.setHealthLocked(HealthResponsive) // as if never contacted
		return
	}
	if state.now >= peer.nextProbeAt {
		peer.startProbeLocked(state.now)
	}
	state.nextCheckAt = min(state.nextCheckAt, peer.nextProbeAt)
}

func (target *outbound) checkLocked(state *inspection, isSweep bool) {
	pingAt := target.expireCallsLocked(state)
	if isSweep && len(target.calls) == 0 && !target.isAwaitingAnswer {
		target.calls = nil // a map never shrinks
		isKept := target.peer.isKept && target.class == ClassInteractive
		if !isKept && state.now-target.usedAt >= idleTimeout {
			target.removeLocked(errIdle, nil)
			return
		}
		if isKept && state.now-target.heardAt >= keepAliveInterval {
			pingAt = state.now
		}
	}
	if !target.isAwaitingAnswer && pingAt <= state.now {
		target.enqueuePingLocked(state.now)
		state.unflushed[target.class] = target
	}
	if target.isAwaitingAnswer {
		target.checkSilenceLocked(state)
	} else {
		state.nextCheckAt = min(state.nextCheckAt, pingAt)
	}
}

// expireCallsLocked fails the calls that are past their deadline, and returns when to ping.
func (target *outbound) expireCallsLocked(state *inspection) (pingAt instant) {
	pingAt, roundTrip := never, target.peer.getRoundTrip()
	for callID, pending := range target.calls {
		if pending.deadline > state.now {
			state.nextCheckAt = min(state.nextCheckAt, pending.deadline)
			pingAt = min(pingAt, getPingDeadline(pending.dueAt, target.heardAt, roundTrip))
			continue
		}
		delete(target.calls, callID)
		if pending.isLarge {
			target.cancel(callID)
			state.unflushed[target.class] = target
		}
		if target.heardAt <= pending.sentAt {
			pingAt = state.now // otherwise calls with very short timeouts would never reveal a silent peer
		}
		state.failures = append(state.failures, failure{pending.done, fmt.Errorf("%w: peer=%q method=%d timeout=%v",
			ErrTimeout, target.peer.name, pending.method, pending.deadline-pending.sentAt)})
	}
	return pingAt
}

func (target *outbound) checkSilenceLocked(state *inspection) {
	peer := target.peer
	health, untilNextCheck := classifySilence(target.measureSilenceLocked(state.now), peer.getRoundTrip())
	isOtherConnectionAlive := peer.heardAt > target.askedAt
	switch {
	case health <= peer.getHealth() && health != HealthDown:
	case target.session != nil && target.session.socket.hasUnreadInput():
		untilNextCheck = checkPeriod // the answer has arrived, and this process is the slow one
	case health == HealthDown && isOtherConnectionAlive:
		state.failures = target.removeLocked(newPeerDownError(peer.name, errSilent), state.failures)
		return
	case health == HealthDown:
		peer.markSilentLocked(state)
		return
	case !isOtherConnectionAlive:
		peer.setHealthLocked(health)
	}
	state.nextCheckAt = min(state.nextCheckAt, state.now+untilNextCheck)
}
