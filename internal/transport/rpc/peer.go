package rpc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/transport/health"
)

// peer is the client state for one other process. It lives as long as the Transport.
// Lock order: peer.mutex, then connection.mutex, monitor.mutex or Transport.mutex.
type peer struct {
	transport *Transport
	name      string

	// Written under mutex, and read without it.
	health      atomic.Uint32
	roundTrip   atomic.Int64
	isConnected atomic.Bool
	checkAt     atomic.Int64 // the instant at which the monitor must call check, besides its sweeps

	// locatedIncarnation is that of the process at the peer's address, or 0 if it is unknown. It is written under mutex.
	locatedIncarnation atomic.Uint64
	// calledAt is the instant of the latest request from the peer.
	calledAt atomic.Int64
	// sendProgressAt is the instant of the latest report that a large request is arriving at the peer.
	sendProgressAt atomic.Int64
	// neededAt is the instant of the latest call or health query while the peer was down.
	neededAt atomic.Int64
	// answerDueAt is the instant until which probes wait for a handshake in progress or for the timed-out
	// connection, or 0 if there is neither.
	answerDueAt atomic.Int64

	mutex          sync.Mutex
	connections    [classCount]*outbound // while the peer is down, at most the interactive one
	timedOut       *outbound             // the connection that has received nothing since the peer went down, if any
	isPersistent   bool
	isPreconnected bool
	isLoopback     bool // as of the latest Preconnect
	isActive       bool // the monitor looks at checkAt
	isCrossRegion  bool // as of the latest dial
	isClosed       bool
	lastReceivedAt instant // on either connection
	incarnation    uint64  // 0 until the first pong
	isRecoveryDue  bool    // the next answer triggers Options.OnRecovery
	downErr        error   // for calls while the peer is down
	downAt         instant // from which the backoff of probes grows
	nextProbeAt    instant
	probeCount     int
	location       location
}

func newPeerDownError(peerName string, cause error) error {
	// The cause is text only: an io.EOF or a timeout of the connection is not one of the call.
	return fmt.Errorf("%w: peer=%q: %s", ErrPeerDown, peerName, cause.Error())
}

// getQueueDelayLocked returns the health.QueueDelay that this peer shares with the others at its distance.
func (peer *peer) getQueueDelayLocked() *atomic.Int64 {
	if peer.isCrossRegion {
		return &peer.transport.monitor.crossRegionQueueDelay
	}
	return &peer.transport.monitor.localQueueDelay
}

func (peer *peer) getHealth() health.State { return health.State(peer.health.Load()) }

// GetHealth implements Peer. A peer that is down is probed for as long as it is persistent, called or
// queried. A minute later it counts as never contacted.
func (peer *peer) GetHealth() health.State {
	state := peer.getHealth()
	if state == health.Down {
		peer.neededAt.Store(int64(peer.transport.readClock()))
	}
	return state
}

// IsConnected implements Peer.
func (peer *peer) IsConnected() bool { return peer.isConnected.Load() }

func (peer *peer) GetSilenceDuration() time.Duration {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.transport.readClock() - peer.lastReceivedAt
}

// GetBulkSilenceDuration implements Peer.
func (peer *peer) GetBulkSilenceDuration() time.Duration {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if bulk := peer.connections[ClassBulk]; bulk != nil && bulk.session != nil {
		return peer.transport.readClock() - bulk.lastReceivedAt
	}
	return peer.transport.readClock() - peer.lastReceivedAt
}

// GetSendIdleDuration implements Peer.
func (peer *peer) GetSendIdleDuration() time.Duration {
	return peer.transport.readClock() - instant(peer.sendProgressAt.Load())
}

// GetCallIdleDuration implements Peer.
func (peer *peer) GetCallIdleDuration() time.Duration {
	return peer.transport.readClock() - instant(peer.calledAt.Load())
}

// GetRoundTrip implements Peer.
func (peer *peer) GetRoundTrip() time.Duration { return time.Duration(peer.roundTrip.Load()) }

// lowerRoundTripLocked takes a sample that includes more than the network's time.
func (peer *peer) lowerRoundTripLocked(upperBound time.Duration) {
	if estimate := peer.GetRoundTrip(); estimate == 0 || upperBound < estimate {
		peer.roundTrip.Store(int64(max(upperBound, 1)))
	}
}

// Send implements Peer.
func (peer *peer) Send(request Request, done func(Response)) (cancel func()) {
	cancel, err := peer.startCall(&request, done)
	if err != nil {
		done(Response{Err: err})
		return func() {}
	}
	return cancel
}

// startCall returns an error only if done will never run.
func (peer *peer) startCall(request *Request, done func(Response)) (cancel func(), err error) {
	if peer.transport.isMethodFenced(request.Method) {
		return nil, ErrFenced
	}
	body := peer.transport.buffers.getVector()
	request.Encode(body)
	if request.Timeout <= 0 || request.Method == methodCancel || request.Class >= classCount || body.GetSizeBytes() > MaxMessageBytes {
		return nil, fmt.Errorf("%w: timeout=%v (must be positive) method=%d class=%d bodyBytes=%d (at most %d)",
			ErrInvalidRequest, request.Timeout, request.Method, request.Class, body.GetSizeBytes(), MaxMessageBytes)
	}
	now := peer.transport.readClock()
	peer.mutex.Lock()
	target, err := peer.getConnectionLocked(peer.selectClassLocked(request.Class), now)
	if err != nil {
		peer.mutex.Unlock()
		peer.transport.buffers.putVector(body)
		return nil, err
	}
	callID, err := target.addCallLocked(request, body, done, now)
	peer.mutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("send request: peer=%q method=%d: %w", peer.name, request.Method, err)
	}
	target.scheduleFlush(request.Loop)
	return func() { target.cancelCall(callID) }, nil
}

func (peer *peer) getConnectionLocked(class Class, now instant) (*outbound, error) {
	switch {
	case peer.isClosed:
		return nil, ErrClosed
	case peer.getHealth() == health.Down:
		peer.neededAt.Store(int64(now))
		return nil, peer.downErr
	case peer.connections[class] != nil:
		return peer.connections[class], nil
	}
	return peer.openLocked(class, now)
}

func (peer *peer) openIfPersistentLocked(now instant) {
	if peer.isPersistent {
		// After an error, the next probe or sweep tries again.
		_, _ = peer.getConnectionLocked(ClassInteractive, now)
	}
}

func (peer *peer) scheduleCheckLocked(deadline instant) {
	if int64(deadline) < peer.checkAt.Load() {
		peer.checkAt.Store(int64(deadline))
		if !peer.isActive {
			peer.isActive = true
			peer.transport.monitor.addPeer(peer)
		}
		peer.transport.monitor.scheduleCheck(deadline)
	}
}

func (peer *peer) markResponsiveLocked(now instant) {
	peer.lastReceivedAt = now
	if previous := peer.getHealth(); previous != health.Responsive {
		if previous == health.Down && peer.isPersistent {
			peer.transport.startGoroutine(peer.transport.endProbeBackoff)
		}
		peer.setHealthLocked(health.Responsive)
		peer.timedOut = nil
		peer.answerDueAt.Store(0)
	}
	if peer.isRecoveryDue {
		peer.isRecoveryDue = false
		peer.transport.startGoroutine(func() {
			peer.transport.options.Logger.Debug("peer recovered", "peer", peer.name)
			peer.transport.options.OnRecovery(peer.name)
		})
	}
	for _, open := range peer.connections {
		if open != nil && (open.calls.count > 0 || open.isAwaitingAnswer) {
			return
		}
	}
	peer.checkAt.Store(int64(never))
}

func (peer *peer) setHealthLocked(state health.State) {
	if previous := health.State(peer.health.Swap(uint32(state))); previous != state {
		peer.transport.metrics.healthChanges.WithLabelValues(state.String()).Inc()
	}
	peer.isRecoveryDue = peer.isRecoveryDue || state >= health.Unresponsive
}

// markDownLocked closes both connections and appends their calls to failures.
func (peer *peer) markDownLocked(cause error, failures []failure) []failure {
	now := peer.transport.readClock()
	peer.downErr = newPeerDownError(peer.name, cause)
	if !errors.Is(cause, errResponseTimeout) {
		peer.answerDueAt.Store(0)
	}
	if peer.getHealth() != health.Down {
		peer.neededAt.Store(int64(now))
		peer.downAt = now
		peer.setHealthLocked(health.Down)
		if peer.transport.downLogLimiter.Allow() {
			peer.transport.startGoroutine(func() { peer.transport.options.Logger.Info("peer is down", "peer", peer.name, "error", cause) })
		}
	}
	peer.scheduleCheckLocked(max(now, peer.nextProbeAt))
	return peer.removeConnectionsLocked(peer.downErr, failures)
}

func (peer *peer) removeConnectionsLocked(cause error, failures []failure) []failure {
	for _, open := range peer.connections {
		if open != nil {
			failures = open.removeLocked(cause, failures)
		}
	}
	return failures
}

func (peer *peer) close() {
	peer.mutex.Lock()
	peer.isClosed = true
	failures := peer.removeConnectionsLocked(ErrClosed, nil)
	peer.mutex.Unlock()
	reportFailures(failures)
}
