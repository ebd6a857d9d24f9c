package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/transport/health"
)

const (
	// checkPeriod is the resolution of timeouts and health. It bounds the monitor's wake-ups.
	checkPeriod = 8 * time.Millisecond
	// sweepInterval is the period of the work that no call waits for.
	sweepInterval = 10 * time.Second
	// queueDelayHalfLife lets the health.QueueDelay decay, since pongs can be rare.
	queueDelayHalfLife = time.Second
	// timerSlack is the lateness of a timer in a process that is running normally.
	timerSlack = 2 * time.Millisecond
	// keepAliveInterval is the time without input after which a persistent connection without calls is pinged. It exceeds
	// the usual gap between two rounds of repair, whose calls make the ping unnecessary.
	keepAliveInterval = time.Minute
	// unusedPeerTimeout ends the probes of a peer that is down and not persistent.
	unusedPeerTimeout = time.Minute
)

var errResponseTimeout = fmt.Errorf("no answer for %v", health.DownTimeout)

// monitor does all timed work of the client side, on one timer: timeouts, pings, health and probes.
type monitor struct {
	alarm *alarm
	// pauseTotal sums the lateness of the timer: the time for which the process was stopped or starved.
	pauseTotal atomic.Int64
	// Each is a health.QueueDelay. A full link between regions must not delay the failover from a local peer.
	localQueueDelay, crossRegionQueueDelay atomic.Int64

	mutex sync.Mutex
	// added and active hold the peers with isActive, so that a wake-up costs by the outstanding calls and not by the cluster's size.
	added  []*peer
	active []*peer // only run uses it
}

func (monitor *monitor) getPauseTotal() time.Duration {
	return time.Duration(monitor.pauseTotal.Load())
}

func (monitor *monitor) scheduleCheck(deadline instant) {
	monitor.alarm.set(roundUp(deadline, checkPeriod))
}

func (monitor *monitor) addPeer(added *peer) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.added = append(monitor.added, added)
}

func (monitor *monitor) run(ctx context.Context, transport *Transport) {
	for previous := transport.readClock(); ; {
		monitor.scheduleCheck(roundUp(previous+1, sweepInterval))
		deadline, ok := monitor.alarm.wait(ctx)
		if !ok {
			return
		}
		now := transport.readClock()
		transport.expiry.recordMonitorRun(now)
		if lateness := now - deadline; lateness > timerSlack {
			monitor.pauseTotal.Add(int64(lateness))
		}
		if halvingCount := now/queueDelayHalfLife - previous/queueDelayHalfLife; halvingCount > 0 {
			monitor.localQueueDelay.Store(monitor.localQueueDelay.Load() >> halvingCount)
			monitor.crossRegionQueueDelay.Store(monitor.crossRegionQueueDelay.Load() >> halvingCount)
		}
		if now/sweepInterval > previous/sweepInterval {
			sweepPeers(transport.listPeers())
		}
		monitor.checkActivePeers(now)
		previous = now
	}
}

func (monitor *monitor) checkActivePeers(now instant) {
	monitor.mutex.Lock()
	monitor.active, monitor.added = append(monitor.active, monitor.added...), monitor.added[:0]
	monitor.mutex.Unlock()
	monitor.active = slices.DeleteFunc(monitor.active, func(known *peer) bool {
		if instant(known.checkAt.Load()) <= now {
			known.checkHealth(false)
		}
		known.mutex.Lock()
		defer known.mutex.Unlock()
		checkAt := instant(known.checkAt.Load())
		if known.isActive = checkAt != never; known.isActive {
			monitor.scheduleCheck(checkAt)
		}
		return !known.isActive
	})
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
	peer.checkAt.Store(int64(never))
	peer.scheduleCheckLocked(state.nextCheckAt)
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
	if target.isDialQueued {
		return
	}
	if isSweep && target.calls.count == 0 && !target.isAwaitingAnswer {
		target.calls.clearCalls()
		isPersistent := target.peer.isPersistent && target.class == ClassInteractive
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
	pingAt = never
	for pending := range target.calls.visitCalls {
		if !pending.timer.IsExpired(state.now, target.transferTime) {
			if pending.timer.StartHandlerCheck(state.now) {
				target.enqueueHandlerCheckLocked(pending)
				state.unflushed[target.class] = target
			}
			state.nextCheckAt = min(state.nextCheckAt, pending.timer.GetNextCheck(target.transferTime))
			pingAt = min(pingAt, target.getPingDeadlineLocked(*pending))
			continue
		}
		state.unflushed[target.class] = target
		if target.lastReceivedAt <= pending.sentAt {
			pingAt = state.now // otherwise calls with very short timeouts would never reveal a silent peer
		}
		state.failures = append(state.failures, failure{pending.done, target.newTimeoutError(pending.method, pending.timer.Timeout)})
		target.abandonCallLocked(pending.id)
	}
	return pingAt
}

func (target *outbound) enqueueHandlerCheckLocked(pending *call) {
	if target.session != nil {
		target.enqueueControl(header{frameType: frameExpire, method: pending.method, callID: pending.id, epoch: uint64(pending.timer.Timeout)})
	}
}

func (target *outbound) checkResponseTimeoutLocked(state *inspection) {
	peer := target.peer
	verdict, untilNextCheck := health.ClassifyWait(target.measureResponseWaitLocked(state.now), peer.GetRoundTrip())
	isOtherConnectionAlive := peer.lastReceivedAt > target.askedAt
	switch {
	case verdict <= peer.getHealth() && verdict != health.Down:
	case target.hasUnreadInput():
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
