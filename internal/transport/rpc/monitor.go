package rpc

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// checkPeriod is the resolution of timeouts and health. It bounds the monitor's wake-ups.
	checkPeriod = 8 * time.Millisecond
	// sweepInterval is the period of the work that no call waits for.
	sweepInterval = time.Second
	// timerSlack is the lateness of a timer in a process that is running normally.
	timerSlack = 2 * time.Millisecond
	// keepAliveInterval is the time without input after which a persistent connection without calls is pinged. It exceeds
	// the usual gap between two rounds of repair, whose calls make the ping unnecessary.
	keepAliveInterval = time.Minute
	// idleTimeout closes an unused connection that is not persistent. It is long, because a gateway calls each of
	// hundreds of candidates only now and then, and a handshake costs as much as a dozen calls.
	idleTimeout = 10 * time.Minute
	// unusedPeerTimeout ends the probes of a peer that is down and not persistent.
	unusedPeerTimeout = time.Minute
)

var (
	errIdle            = fmt.Errorf("connection was idle for idleTimeout=%v", idleTimeout)
	errResponseTimeout = fmt.Errorf("no answer for %v", health.DownTimeout)
)

// monitor does all timed work of the client side, on one timer: timeouts, pings, health and probes.
type monitor struct {
	alarm *alarm
	// pauseTotal sums the lateness of the timer: the time for which the process was stopped or starved.
	pauseTotal atomic.Int64
	// Each is a health.QueueDelay, which every sweep halves, since pongs can be rare. A full link between
	// regions must not delay the failover from a local peer.
	localQueueDelay, crossRegionQueueDelay atomic.Int64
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
			monitor.localQueueDelay.Store(monitor.localQueueDelay.Load() / 2)
			monitor.crossRegionQueueDelay.Store(monitor.crossRegionQueueDelay.Load() / 2)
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
		if open := peer.connections[class]; open != nil && open != peer.timedOut {
			open.checkLocked(&state, isSweep)
		}
	}
	if peer.getHealth() == health.Down && !peer.isClosed {
		peer.checkProbeLocked(&state)
	}
	peer.checkAt.Store(int64(state.nextCheckAt))
	if isSweep {
		peer.openIfPersistentLocked(state.now)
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
	if !peer.isPersistent && state.now-instant(peer.neededAt.Load()) >= unusedPeerTimeout {
		peer.removeTimedOutLocked()
		peer.setHealthLocked(health.Responsive) // as if never contacted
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
		isPersistent := target.peer.isPersistent && target.class == ClassInteractive
		if !isPersistent && state.now-target.usedAt >= idleTimeout {
			target.removeLocked(errIdle, nil)
			return
		}
		if isPersistent && state.now-target.lastReceivedAt >= keepAliveInterval {
			pingAt = state.now
		}
	}
	if !target.isAwaitingAnswer && pingAt <= state.now {
		target.enqueuePingLocked(state.now)
		state.unflushed[target.class] = target
	}
	if target.isAwaitingAnswer {
		target.checkResponseTimeoutLocked(state)
	} else {
		state.nextCheckAt = min(state.nextCheckAt, pingAt)
	}
}

// expireCallsLocked fails the calls that are past their deadline, and returns when to ping.
func (target *outbound) expireCallsLocked(state *inspection) (pingAt instant) {
	pingAt, roundTrip := never, target.peer.GetRoundTrip()
	for callID, pending := range target.calls {
		if !pending.timer.IsExpired(state.now, target.transferTime) {
			if pending.timer.StartHandlerCheck(state.now) {
				target.calls[callID] = pending
				target.enqueueHandlerCheckLocked(callID, pending)
				state.unflushed[target.class] = target
			}
			state.nextCheckAt = min(state.nextCheckAt, pending.timer.GetNextCheck(target.transferTime))
			pingAt = min(pingAt, health.GetPingDeadline(pending.dueAt, target.lastReceivedAt, roundTrip))
			continue
		}
		target.abandonCallLocked(callID)
		state.unflushed[target.class] = target
		if target.lastReceivedAt <= pending.sentAt {
			pingAt = state.now // otherwise calls with very short timeouts would never reveal a silent peer
		}
		state.failures = append(state.failures, failure{pending.done, target.newTimeoutError(pending.method, pending.timer.Timeout)})
	}
	return pingAt
}

func (target *outbound) enqueueHandlerCheckLocked(callID uint64, pending call) {
	if target.session != nil && target.session.version >= Version2 {
		target.enqueueControl(header{frameType: frameExpire, method: pending.method, callID: callID, epoch: uint64(pending.timer.Timeout)})
	}
}

func (target *outbound) checkResponseTimeoutLocked(state *inspection) {
	peer := target.peer
	verdict, untilNextCheck := health.ClassifyWait(target.measureResponseWaitLocked(state.now), peer.GetRoundTrip())
	isOtherConnectionAlive := peer.lastReceivedAt > target.askedAt
	switch {
	case verdict <= peer.getHealth() && verdict != health.Down:
	case target.session != nil && target.session.socket.hasUnreadInput():
		untilNextCheck = checkPeriod // the answer has arrived, and this process is the slow one
	case verdict == health.Down && isOtherConnectionAlive:
		state.failures = target.removeLocked(newPeerDownError(peer.name, errResponseTimeout), state.failures)
		return
	case verdict == health.Down:
		peer.markTimedOutLocked(state)
		return
	case !isOtherConnectionAlive:
		peer.setHealthLocked(verdict)
	}
	state.nextCheckAt = min(state.nextCheckAt, state.now+untilNextCheck)
}
