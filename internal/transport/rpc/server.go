package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/congestion"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/secrets"
)

const (
	// maxHandshakeCount and handshakeTimeout bound what unauthenticated clients can hold.
	maxHandshakeCount = 1024
	handshakeTimeout  = 20 * time.Second
	// acceptRetryInterval is the pause after a failed accept, for example without free descriptors.
	acceptRetryInterval = 100 * time.Millisecond
	// progressInterval is how often the arrival of a large request is reported to its sender, whose
	// pings wait behind that request in the network.
	progressInterval = 10 * time.Millisecond
)

// Serve accepts TCP connections on listener and closes it. It returns nil after Close.
func (transport *Transport) Serve(listener net.Listener) error {
	// The error of closing a listener has no consequence.
	defer func() { _ = listener.Close() }()
	if !transport.addActivity() {
		return nil
	}
	defer transport.activities.Done()
	defer context.AfterFunc(transport.networkContext, func() { _ = listener.Close() })()
	accepting := congestion.WrapListener(listener)
	handshakes := make(chan struct{}, maxHandshakeCount)
	for {
		accepted, err := accepting.Accept()
		switch {
		case err == nil:
			handshakes <- struct{}{} // every handshake ends by its timeout or at Close
			if !transport.startGoroutine(func() { transport.acceptConnection(accepted); <-handshakes }) {
				_ = accepted.Close()
				return nil
			}
		case transport.networkContext.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept RPC connection: address=%s: %w", listener.Addr(), err)
		default:
			transport.options.Logger.Warn("accept RPC connection failed", "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
}

func (transport *Transport) acceptConnection(accepted net.Conn) {
	ctx, cancel := context.WithTimeout(transport.networkContext, handshakeTimeout)
	defer cancel()
	established, err := transport.runHandshake(ctx, accepted, false, tls.Server, transport.options.Credentials.NewServerTLSConfig())
	if err != nil {
		transport.metrics.failedHandshakes.Inc()
		transport.options.Logger.Debug("inbound RPC handshake failed", "address", accepted.RemoteAddr(), "error", err)
		return
	}
	source := &inbound{
		connection: newConnection(transport), peer: transport.getPeer(secrets.GetPeerName(established.tls.ConnectionState())),
		handlers: map[uint64]*runningHandler{}, acceptedAt: transport.readClock(),
	}
	source.input.admitRequest = source.admitRequest
	source.resolveRegion(established.socket)
	source.stopWatchingClose = context.AfterFunc(transport.networkContext, func() { _ = source.close(ErrClosed) })
	if !source.attachSession(established, source) {
		_ = established.socket.Close()
	}
	source.peer.probeIfDown()
	source.peer.preconnect(ClassInteractive, true)
}

// inbound is the server side of a connection.
type inbound struct {
	*connection
	peer        *peer
	acceptedAt  instant
	incarnation atomic.Uint64 // of the caller, from its first ping
	hasIdentity atomic.Bool   // see Route.HasIdentity

	handlerMutex sync.Mutex
	handlers     map[uint64]*runningHandler // by call ID

	stopWatchingClose func() bool
	// State of the read side.
	isRegionKnown  bool
	unreportedTime time.Duration // for which large requests have been arriving since the latest report
}

func (source *inbound) handleEnd(cause error) {
	source.stopWatchingClose()
	if errors.Is(cause, errProtocol) {
		source.transport.startGoroutine(func() {
			source.transport.options.Logger.Warn("inbound RPC connection failed", "peer", source.peer.name, "error", cause)
		})
	}
	source.cancelHandlers()
}

// resolveRegion is repeated at every ping, because a new node may call before it is in the local map.
func (source *inbound) resolveRegion(socket *socket) {
	if source.isRegionKnown {
		return
	}
	route, ok := source.transport.options.Resolve(source.peer.name)
	source.isRegionKnown = ok
	if ok && route.IsCrossRegion {
		socket.markCrossRegion()
	}
}

func (source *inbound) handleMessage(loop *eventloop.Loop, incoming message) error {
	if err := source.transport.checkFormatVersion(source.session); err != nil {
		incoming.releaseBudget()
		return err
	}
	switch incoming.frameType {
	case frameRequest:
		if incoming.method == methodCancel {
			source.cancelHandler(incoming.callID, 0)
			source.dropMessage(incoming.callID)
			return nil
		}
		now := source.transport.readClock()
		if source.transport.expiry.hasExpired(source.acceptedAt, now) {
			incoming.releaseBudget()
			return errConnectionExpired
		}
		source.startHandler(loop, incoming, now)
	case frameExpire:
		if source.cancelHandler(incoming.callID, time.Duration(incoming.epoch)) {
			source.enqueueControl(incoming.header)
			source.scheduleFlush(loop)
		}
	case framePing:
		if source.incarnation.CompareAndSwap(0, incoming.epoch) {
			source.recordCaller(incoming.epoch)
		}
		source.resolveRegion(source.session.socket)
		source.sendPong(loop, incoming.callID)
	default:
		return fmt.Errorf("%w: frameType=%d from a client", errProtocol, incoming.frameType)
	}
	return nil
}

func (source *inbound) handleProgress(loop *eventloop.Loop, transferTime time.Duration) {
	if source.unreportedTime += transferTime; source.unreportedTime >= progressInterval {
		source.sendPong(loop, uint64(-source.unreportedTime))
		source.unreportedTime = 0
	}
}

func (source *inbound) sendPong(loop *eventloop.Loop, timestamp uint64) {
	source.enqueueControl(header{frameType: framePong, callID: timestamp, epoch: source.transport.incarnation})
	source.scheduleFlush(loop)
}
