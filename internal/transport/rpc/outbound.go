package rpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// failure is a call that has ended with an error. Its callback runs after the peer's mutex is released.
type failure struct {
	done func(Response)
	err  error
}

func reportFailures(failures []failure) {
	for _, failed := range failures {
		failed.done(Response{Err: failed.err})
	}
}

// outbound is the client side of a connection. The peer's mutex guards its mutable fields.
type outbound struct {
	*connection
	peer       *peer
	class      Class
	cancelDial context.CancelFunc
	// isDialQueued is set while the dial waits for one of maxLimitedDialCount. The peer is not blamed for that time.
	isDialQueued bool

	calls          callTable
	usedAt         instant // start of the latest call
	lastReceivedAt instant
	// transferTime sums the time during which a large message was under way, in either direction.
	transferTime time.Duration

	// The state of an unanswered ping or handshake.
	isAwaitingAnswer bool
	askedAt          instant
	waitingSince     instant       // askedAt plus the pauses of this process
	allowance        time.Duration // the part of the wait that a healthy peer needs too
	countedPauses    time.Duration // the monitor's total at the last adjustment of waitingSince
}

func newOutbound(owner *peer, class Class, now instant) *outbound {
	created := &outbound{connection: newConnection(owner.transport), peer: owner, class: class, usedAt: now, lastReceivedAt: now}
	if class == ClassBulk {
		created.inputClass = workclass.Started
	}
	created.enqueueControl(header{frameType: framePing, epoch: owner.transport.incarnation}) // It precedes every request.
	return created
}

// addCallLocked takes over body, and enqueues the request.
func (target *outbound) addCallLocked(
	request *Request, body *buffer.Vector, done func(Response), now instant,
) (callID uint64, err error) {
	if target.calls.count >= maxCallCount {
		target.transport.buffers.putVector(body)
		return 0, fmt.Errorf("%w: callCount=%d", ErrQueueFull, target.calls.count)
	}
	added := call{
		done: done, method: request.Method, sentAt: now, dueAt: now + request.HandlerTime,
		timer: health.StartCallTimer(min(request.Timeout, never/2), now, target.transferTime),
	}
	if request.Class == ClassBulk && request.HandlerTime == 0 {
		added.dueAt = now + BackgroundHandlerTime
	}
	callID = target.calls.addCall(added)
	requestHeader := header{
		frameType: frameRequest, method: request.Method, class: request.Class, callID: callID, epoch: request.Epoch,
	}
	if err := target.enqueueMessage(requestHeader, body); err != nil {
		target.calls.removeCall(callID)
		return 0, err
	}
	target.usedAt = now
	pingAt := target.getPingDeadlineLocked(added)
	target.peer.scheduleCheckLocked(min(added.timer.GetNextCheck(target.transferTime), pingAt))
	return callID, nil
}

// getPingDeadlineLocked returns when a call makes its connection ping. A ping is put off while the peer shows on another
// connection that it is running, and by the delay for which no peer is blamed, so pings do not add to an overload.
func (target *outbound) getPingDeadlineLocked(pending call) instant {
	peer := target.peer
	runningAt := max(peer.lastReceivedAt, instant(peer.calledAt.Load()))
	runningAt = min(runningAt, max(pending.dueAt, target.lastReceivedAt)+health.UnresponsiveTimeout)
	allowance := health.QueueDelay(peer.getQueueDelayLocked().Load()).GetAllowance()
	return health.GetPingDeadline(pending.dueAt, runningAt, peer.GetRoundTrip()) + allowance
}

func (target *outbound) handleMessage(loop *eventloop.Loop, incoming message) error {
	if err := target.transport.checkFormatVersion(target.session); err != nil {
		return err
	}
	switch incoming.frameType {
	case frameResponse:
		target.completeCall(loop, incoming.callID, Response{Body: incoming.body, Owner: incoming.owner, Epoch: incoming.epoch})
	case frameExpire:
		target.completeCall(loop, incoming.callID, Response{Err: target.newTimeoutError(incoming.method, time.Duration(incoming.epoch))})
	case frameError:
		var err error = &RemoteError{Message: string(incoming.body)}
		if err.Error() == errRequestBudget.Error() {
			err = errRequestBudget
			target.dropMessage(incoming.callID)
			target.scheduleFlush(loop)
		} else if refusal := parseRefusal(err.Error()); refusal != nil {
			err = refusal
			if errors.Is(refusal, ErrSuperseded) {
				target.transport.ExpireInboundConnections()
			}
			target.transport.options.OnRefusal(target.peer.name)
		} else if err.Error() == ErrFenced.Error() {
			target.transport.RefreshLocation(target.peer.name)
		}
		target.completeCall(loop, incoming.callID, Response{Epoch: incoming.epoch, Err: err})
	case framePong:
		reportFailures(target.handlePong(instant(incoming.callID), incoming.epoch))
	default:
		return fmt.Errorf("%w: frameType=%d from a server", errProtocol, incoming.frameType)
	}
	return nil
}

func (target *outbound) newTimeoutError(method uint8, timeout time.Duration) error {
	return fmt.Errorf("%w: peer=%q method=%d timeout=%v", ErrTimeout, target.peer.name, method, timeout)
}

// completeCall ignores the response to a call that has ended.
func (target *outbound) completeCall(loop *eventloop.Loop, callID uint64, response Response) {
	now, peer := target.transport.readClock(), target.peer
	peer.mutex.Lock()
	completed, ok := target.calls.removeCall(callID)
	if ok {
		peer.lowerRoundTripLocked(now - completed.sentAt)
	}
	target.recordAnswerLocked(now)
	peer.mutex.Unlock()
	if ok {
		response.Loop = loop
		completed.done(response)
	} else {
		response.Owner.Release()
	}
}

func (target *outbound) handlePong(pingSentAt instant, incarnation uint64) (failures []failure) {
	now, peer := target.transport.readClock(), target.peer
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if target.session.incarnation == 0 {
		failures = peer.recordLocationLocked(target.session, incarnation)
	}
	if peer.connections[target.class] != target {
		return failures
	}
	if pingSentAt > 0 {
		queueDelay := peer.getQueueDelayLocked()
		queueDelay.Store(int64(health.QueueDelay(queueDelay.Load()).AddSample(now - pingSentAt - peer.GetRoundTrip())))
		peer.roundTrip.Store(int64(health.UpdateRoundTrip(peer.GetRoundTrip(), now-pingSentAt)))
	} else if pingSentAt < 0 {
		target.transferTime -= pingSentAt
		peer.sendProgressAt.Store(int64(now))
	}
	if peer.incarnation != 0 && peer.incarnation != incarnation {
		peer.isRecoveryDue = true
	}
	peer.incarnation = incarnation
	peer.isConnected.Store(true)
	if peer.isKeptLocked(ClassBulk) && peer.connections[ClassBulk] == nil {
		peer.transport.preconnectTrigger.Fire()
	}
	target.recordAnswerLocked(now)
	return failures
}

func (target *outbound) handleProgress(_ *eventloop.Loop, transferTime time.Duration) {
	now := target.transport.readClock()
	target.peer.mutex.Lock()
	defer target.peer.mutex.Unlock()
	target.transferTime += transferTime
	target.recordAnswerLocked(now)
}

func (target *outbound) recordAnswerLocked(now instant) {
	if target.peer.connections[target.class] == target {
		target.lastReceivedAt, target.isAwaitingAnswer = now, false
		target.peer.markResponsiveLocked(now)
	}
}

// handleEnd marks the peer down, unless the peer has already given up this connection.
func (target *outbound) handleEnd(cause error) {
	peer := target.peer
	var failures []failure
	peer.mutex.Lock()
	if peer.connections[target.class] == target {
		failures = peer.markDownLocked(cause, failures)
	}
	peer.mutex.Unlock()
	reportFailures(failures)
}

// removeLocked closes the connection and appends its calls to failures.
func (target *outbound) removeLocked(cause error, failures []failure) []failure {
	target.peer.connections[target.class] = nil
	if target.peer.connections == [classCount]*outbound{} {
		target.peer.isConnected.Store(false) // the next connection may reach another process
	}
	_ = target.close(cause)
	if target.cancelDial != nil {
		target.cancelDial()
	}
	for failed := range target.calls.visitCalls {
		failures = append(failures, failure{failed.done, cause})
	}
	target.calls.clearCalls()
	return failures
}

func (target *outbound) enqueuePingLocked(now instant) {
	target.enqueueControl(header{frameType: framePing, callID: uint64(now)})
	target.startResponseTimerLocked(now, 0)
}

func (target *outbound) startResponseTimerLocked(now instant, allowance time.Duration) {
	target.isAwaitingAnswer, target.askedAt, target.waitingSince, target.allowance = true, now, now, allowance
	target.countedPauses = target.transport.monitor.getPauseTotal()
	_, untilNextCheck := health.ClassifyWait(-allowance, target.peer.GetRoundTrip())
	target.peer.scheduleCheckLocked(now + untilNextCheck)
}

// measureResponseWaitLocked returns for how long this process has been running without an answer.
func (target *outbound) measureResponseWaitLocked(now instant) time.Duration {
	pauseTotal := target.transport.monitor.getPauseTotal()
	target.waitingSince = min(target.waitingSince+pauseTotal-target.countedPauses, now)
	target.countedPauses = pauseTotal
	return now - target.waitingSince - target.allowance - health.QueueDelay(target.peer.getQueueDelayLocked().Load()).GetAllowance()
}
