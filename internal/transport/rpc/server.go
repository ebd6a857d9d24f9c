package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/secrets"
)

const (
	// maxHandshakeCount and handshakeTimeout bound what unauthenticated clients can hold.
	maxHandshakeCount = 1024
	handshakeTimeout  = 20 * time.Second
	// maxHandlerCount bounds the requests that a process handles at once.
	maxHandlerCount = 1 << 15
	// acceptRetryInterval is the pause after a failed accept, for example without free descriptors.
	acceptRetryInterval = 100 * time.Millisecond
	// progressInterval is how often the arrival of a large request is reported to its sender, whose
	// pings wait behind that request in the network.
	progressInterval = 10 * time.Millisecond
)

var errOverloaded = fmt.Errorf("peer is overloaded: maxHandlerCount=%d", maxHandlerCount)

// Serve accepts TCP connections on listener and closes it. It returns nil after Close.
func (transport *Transport) Serve(listener net.Listener) error {
	// The error of closing a listener has no consequence.
	defer func() { _ = listener.Close() }()
	if !transport.addGoroutine() {
		return nil
	}
	defer transport.goroutines.Done()
	defer context.AfterFunc(transport.networkContext, func() { _ = listener.Close() })()
	handshakes := make(chan struct{}, maxHandshakeCount)
	for {
		accepted, err := listener.Accept()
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
	source := &inbound{connection: newConnection(transport), peerName: secrets.GetPeerName(established.tls.ConnectionState())}
	source.attachSession(established)
	source.resolveRegion()
	// A new goroutine, because the handshake has grown the stack of this one.
	if !transport.startGoroutine(source.run) {
		_ = accepted.Close()
	}
	if known := transport.findPeer(source.peerName); known != nil {
		known.probeIfDown()
	}
}

// inbound is the server side of a connection.
type inbound struct {
	*connection
	peerName       string
	cancels        CancelTable
	unstartedCount atomic.Int32 // requests whose worker has not run yet
	// State of the reading goroutine.
	isRegionKnown  bool
	unreportedTime time.Duration // for which large requests have been arriving since the latest report
}

func (source *inbound) run() {
	transport := source.transport
	transport.metrics.connections.Inc()
	defer transport.metrics.connections.Dec()
	defer context.AfterFunc(transport.networkContext, func() { _ = source.close(ErrClosed) })()
	if err := source.receiveMessages(source); errors.Is(err, errProtocol) {
		transport.options.Logger.Warn("inbound RPC connection failed", "peer", source.peerName, "error", err)
	}
}

// resolveRegion is repeated at every ping, because a new node may call before it is in the local map.
func (source *inbound) resolveRegion() {
	if source.isRegionKnown {
		return
	}
	route, ok := source.transport.options.Resolve(source.peerName)
	source.isRegionKnown = ok
	if ok && route.IsCrossRegion {
		source.session.socket.markCrossRegion()
	}
}

func (source *inbound) handleMessage(incoming message) error {
	switch incoming.frameType {
	case frameRequest:
		if incoming.method == methodCancel {
			source.cancels.Cancel(incoming.callID)
			source.dropMessage(incoming.callID)
			return nil
		}
		source.startHandler(incoming)
	case framePing:
		source.resolveRegion()
		source.sendPong(incoming.callID)
	default:
		return fmt.Errorf("%w: frameType=%d from a client", errProtocol, incoming.frameType)
	}
	return nil
}

func (source *inbound) handleProgress(transferTime time.Duration) {
	if source.unreportedTime += transferTime; source.unreportedTime >= progressInterval {
		source.sendPong(uint64(-source.unreportedTime))
		source.unreportedTime = 0
	}
}

func (source *inbound) sendPong(timestamp uint64) {
	source.enqueueControl(header{frameType: framePong, callID: timestamp, epoch: source.transport.incarnation})
	source.flush()
}

func (source *inbound) startHandler(request message) {
	transport := source.transport
	if transport.handlerCount.Add(1) > maxHandlerCount || !transport.addGoroutine() {
		transport.handlerCount.Add(-1)
		source.sendResponse(&request.header, nil, errOverloaded)
		return
	}
	source.unstartedCount.Add(1)
	transport.workers.Go(func() {
		defer transport.goroutines.Done()
		defer transport.handlerCount.Add(-1)
		source.answerRequest(request)
	})
}

func (source *inbound) answerRequest(request message) {
	source.unstartedCount.Add(-1)
	transport := source.transport
	body, err := transport.options.Handler(transport.handlerContext, Incoming{
		Peer: source.peerName, Method: request.method, Class: request.class, Epoch: request.epoch, Body: request.body,
		Cancellation: Cancellation{Table: &source.cancels, CallID: request.callID},
	})
	if transport.networkContext.Err() != nil {
		return // the caller sees a broken connection, not the handler's reaction to shutdown
	}
	if len(body) > MaxMessageBytes {
		err = fmt.Errorf("response is too large: bodyBytes=%d maxMessageBytes=%d", len(body), MaxMessageBytes)
	}
	source.sendResponse(&request.header, body, err)
}

func (source *inbound) sendResponse(request *header, body []byte, err error) {
	response := message{header{frameType: frameResponse, callID: request.callID, epoch: source.transport.options.GetEpoch()}, body}
	if err == nil {
		err = source.enqueueMessage(&response)
	}
	if err != nil {
		text := err.Error()
		response.frameType, response.body = frameError, []byte(text[:min(len(text), maxSmallBytes)])
		if err := source.enqueueMessage(&response); err != nil {
			_ = source.close(err) // the caller does not read its responses
			return
		}
	}
	source.scheduleFlush(source.unstartedCount.Load() > 0)
}
