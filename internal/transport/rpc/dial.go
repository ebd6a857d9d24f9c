package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/coralreel/coralreel/internal/platform/congestion"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// handshakeGracePeriod is how long a handshake continues after its dial was given up. Both sides have
// paid for it by then, and an overloaded peer would never finish one that is cancelled and repeated.
const handshakeGracePeriod = 12 * time.Second

// maxLimitedDialCount bounds the dials in progress to the region's nodes outside the cell. After a restart of a large
// cluster, the first cache misses call hundreds of those, and slow handshakes must lower the rate of further ones.
// Dials within the cell, to controllers and to other regions never wait, and an unreachable region takes no slot.
const maxLimitedDialCount = 32

// runHandshake authenticates raw, and closes it on failure. newTLS is tls.Client or tls.Server.
func (transport *Transport) runHandshake(ctx context.Context, raw net.Conn, isCrossRegion bool,
	newTLS func(net.Conn, *tls.Config) *tls.Conn, configuration *tls.Config,
) (established *session, err error) {
	defer func() {
		if err != nil {
			_ = raw.Close()
		}
	}()
	tcp, ok := raw.(*net.TCPConn)
	if !ok {
		return nil, fmt.Errorf("connectionType=%T expectedType=*net.TCPConn", raw)
	}
	below, err := newSocket(tcp, transport)
	if err != nil {
		return nil, err
	}
	if isCrossRegion {
		below.markCrossRegion()
	}
	configuration.NextProtos = ListProtocolNames(transport.options.GetFormatVersion())
	secured := newTLS(below, configuration)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	formatVersion, err := parseProtocolName(secured.ConnectionState().NegotiatedProtocol, configuration.NextProtos)
	if err != nil {
		return nil, err
	}
	below.startBuffering()
	return &session{tls: secured, socket: below, formatVersion: formatVersion}, nil
}

// dial connects until ctx ends. It also returns the duration of the TLS handshake, which is an upper bound of the round trip.
func (peer *peer) dial(ctx context.Context, route Route) (*session, time.Duration, error) {
	handshakeCtx, cancel := context.WithCancel(peer.transport.networkContext)
	defer cancel()
	defer context.AfterFunc(ctx, func() { wait.Sleep(handshakeCtx, handshakeGracePeriod); cancel() })()
	return peer.dialUntil(ctx, handshakeCtx, route)
}

// dialUntil is dial with separate contexts for the TCP connection and for the handshake.
func (peer *peer) dialUntil(ctx, handshakeCtx context.Context, route Route) (*session, time.Duration, error) {
	transport, dialedAt := peer.transport, peer.transport.readClock()
	dialer := net.Dialer{KeepAlive: -1} // newSocket sets it
	if sourceAddress := transport.options.SourceAddress; sourceAddress != "" {
		source, err := netip.ParseAddr(sourceAddress)
		if err != nil {
			return nil, 0, fmt.Errorf("parse source address: %w", err)
		}
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		if !route.IsCrossRegion {
			congestion.AvoidPacing(raw)
		}
		return deferPortSelection(raw)
	}
	raw, err := dialer.DialContext(ctx, "tcp", route.Address)
	if err != nil {
		return nil, 0, err
	}
	startedAt := transport.readClock()
	peer.answerDueAt.Store(int64(startedAt + slowProbeInterval))
	defer peer.answerDueAt.CompareAndSwap(int64(startedAt+slowProbeInterval), 0)
	established, err := transport.runHandshake(handshakeCtx, raw, route.IsCrossRegion, tls.Client,
		transport.options.Credentials.NewClientTLSConfig(peer.name))
	if err != nil {
		return nil, 0, err
	}
	established.dialedAddress, established.dialedAt = route.Address, dialedAt
	return established, transport.readClock() - startedAt, nil
}

// openLocked creates the connection of class and dials it in the background. The dial has no timer,
// which would expire during a pause of this process: the failure detector cancels it.
func (peer *peer) openLocked(class Class, now instant) (*outbound, error) {
	transport := peer.transport
	route, ok := transport.options.Resolve(peer.name)
	if !ok {
		return nil, fmt.Errorf("%w: peer=%q", ErrUnknownPeer, peer.name)
	}
	ctx, cancel := context.WithCancel(transport.networkContext)
	opened := newOutbound(peer, class, now)
	opened.cancelDial = cancel
	isLimited := peer.isPreconnected && !peer.isPersistent && !route.IsCrossRegion
	isQueued := isLimited && !transport.limitedDials.TryAcquire(1)
	isStarted := transport.startGoroutine(func() {
		defer cancel()
		if isQueued && !opened.waitForDialSlot(ctx) {
			return
		}
		if isLimited {
			defer transport.scheduleDialSlotRelease()()
		}
		dialedAt := transport.readClock()
		established, roundTrip, err := peer.dial(ctx, route)
		if !route.IsCrossRegion && (err == nil || ctx.Err() != nil) { // A refused connection measures no handshake.
			transport.dialDurations.addSample(transport.readClock() - dialedAt)
		}
		if err != nil {
			opened.handleEnd(err)
			return
		}
		peer.installSession(opened, established, roundTrip)
	})
	if !isStarted {
		cancel()
		return nil, ErrClosed
	}
	peer.connections[class], peer.isCrossRegion = opened, route.IsCrossRegion
	if opened.isDialQueued = isQueued; !isQueued {
		opened.startHandshakeTimerLocked(now)
	}
	return opened, nil
}

func (target *outbound) startHandshakeTimerLocked(now instant) {
	target.startResponseTimerLocked(now, health.GetHandshakeAllowance(target.peer.GetRoundTrip(), target.peer.isCrossRegion))
}

// waitForDialSlot returns false if ctx ends first, which means that the connection was removed or the transport closed.
func (target *outbound) waitForDialSlot(ctx context.Context) bool {
	if target.transport.limitedDials.Acquire(ctx, 1) != nil {
		return false
	}
	target.peer.mutex.Lock()
	defer target.peer.mutex.Unlock()
	target.isDialQueued = false
	if target.session == nil { // A probe may have installed one.
		target.startHandshakeTimerLocked(target.transport.readClock())
	}
	return true
}

// installSession attaches established to target. If target is nil or was given up, the session becomes
// the interactive connection, unless there is one that has not timed out.
func (peer *peer) installSession(target *outbound, established *session, roundTrip time.Duration) {
	now := peer.transport.readClock()
	peer.mutex.Lock()
	// The check holds the mutex, so either it or DisconnectMovedPeers sees a route that changed during the dial.
	if peer.hasMoved(established) {
		peer.mutex.Unlock()
		_ = established.socket.Close()
		if target != nil {
			target.handleEnd(errPeerMoved)
		}
		return
	}
	if (target == nil || peer.connections[target.class] != target) && peer.needsConnectionLocked() {
		peer.removeTimedOutLocked()
		target = newOutbound(peer, ClassInteractive, now)
		peer.connections[ClassInteractive] = target
	}
	isInstalled := target != nil && peer.connections[target.class] == target && target.attachSession(established, target)
	if isInstalled {
		if target.class == ClassBulk {
			established.socket.tuneForBulk()
		}
		peer.lowerRoundTripLocked(roundTrip)
		// In TLS 1.3 the server checks the client last, so only the pong proves that calls will work.
		target.enqueuePingLocked(now)
	}
	peer.mutex.Unlock()
	if !isInstalled {
		_ = established.socket.Close()
		return
	}
	target.flush()
}
