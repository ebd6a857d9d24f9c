// Package rpc carries calls between the processes of a cluster, and detects which peers answer.
//
// A caller opens one mutually authenticated TLS 1.3 connection per peer and Class, and multiplexes
// its calls on it. frame.go documents the wire format, and package health the failure detector.
//
// Invariants:
//   - Send never blocks, and the callback of each call runs exactly once, with no lock held. It may run on an
//     event loop, so it must not block.
//   - A request is sent at most once. After an error other than *RemoteError, the handler may or may
//     not have run, and may still run.
//   - A request is handled only if its sender is the process that answers at its address, or has Route.HasIdentity. See fencing.go.
//   - Calls are not ordered: handlers run concurrently, and small messages overtake large ones.
//   - Health only affects cost. It rises only while a ping or a handshake is unanswered and this
//     process is running, so neither a slow handler nor a local pause changes it.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// MaxMessageBytes is the largest body of a request or a response.
const MaxMessageBytes = 512 << 20

// BackgroundHandlerTime is the Request.HandlerTime of a call whose failover can wait. It is the default of ClassBulk.
const BackgroundHandlerTime = 200 * time.Millisecond

// Errors of calls, for errors.Is.
var (
	// ErrTimeout reports that Request.Timeout elapsed. It wraps context.DeadlineExceeded.
	ErrTimeout = fmt.Errorf("call timed out: %w", context.DeadlineExceeded)
	// ErrPeerDown reports that the peer is health.Down, or that the connection broke during the call.
	ErrPeerDown = errors.New("peer is down")
	// ErrUnknownPeer reports that Options.Resolve has no route to the peer.
	ErrUnknownPeer = errors.New("peer is unknown")
	// ErrQueueFull reports that too many calls or bytes are outstanding on the connection, or at the peer.
	ErrQueueFull = errors.New("send queue is full")
	// ErrInvalidRequest reports a Request field that is out of range.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrClosed reports that the Transport is closed.
	ErrClosed = errors.New("transport is closed")
)

// Class selects the connection of a call.
type Class uint8

const (
	// ClassInteractive is for reads, small writes and control messages.
	ClassInteractive Class = iota
	// ClassBulk is for large transfers and background work. It has its own TCP connection, so it
	// does not queue ahead of ClassInteractive once that is open.
	ClassBulk

	classCount = 2
)

// Request describes one call.
type Request struct {
	Peer   string
	Method uint8
	Class  Class
	// Epoch is the caller's map epoch.
	Epoch uint64
	// Timeout is required, and health.CallTimer defines it. A link that carries nothing makes the peer down instead.
	Timeout time.Duration
	// HandlerTime is how long the handler is expected to take. The peer is not pinged before then.
	HandlerTime time.Duration
	// Body must not be modified until the call has ended. It is never read afterwards.
	Body []byte
	// Message, if set, takes the place of Body. It is encoded before Send returns.
	Message any
	// Loop is the loop that calls Send, or nil. The requests of one turn share one write per connection.
	Loop *eventloop.Loop
}

// Encode appends the bytes of the request.
func (request *Request) Encode(vector *buffer.Vector) {
	if request.Message != nil {
		EncodeMessage(vector, request.Message)
	}
	vector.AppendPayload(request.Body, nil)
}

// EncodeMessage appends a message that has the method AppendTo or is a msgp.Marshaler.
func EncodeMessage(vector *buffer.Vector, message any) {
	if vectored, hasPayloads := message.(interface{ AppendTo(*buffer.Vector) }); hasPayloads {
		vectored.AppendTo(vector)
		return
	}
	var err error
	if vector.Fields, err = message.(msgp.Marshaler).MarshalMsg(vector.Fields); err != nil {
		panic(fmt.Sprintf("encode message: type=%T: %v", message, err))
	}
}

// Response is the outcome of one call.
type Response struct {
	// Body is valid until the receiver releases Owner, which it need not do.
	Body  []byte
	Owner *buffer.Buffer
	// Epoch is the responder's map epoch. It is also set with a *RemoteError.
	Epoch uint64
	Err   error
	// Loop is the loop that runs the callback. It is nil on any other goroutine, and inside Send and cancel.
	Loop *eventloop.Loop
}

// Incoming is a request as its Handler sees it.
type Incoming struct {
	// Peer is the process name in the caller's certificate.
	Peer   string
	Method uint8
	Class  Class
	Epoch  uint64
	// Body is valid until the handler releases Owner, which it need not do.
	Body  []byte
	Owner *buffer.Buffer
	// Response is empty. A handler may encode its response here instead of returning it.
	Response *buffer.Vector
	// Cancellation lets a long handler stop when its caller no longer waits.
	*Cancellation
}

// Handler answers a request. It may block, and ctx ends only at shutdown. The returned bytes must
// not be modified afterwards. The text of an error reaches the caller as a *RemoteError.
type Handler func(ctx context.Context, request Incoming) ([]byte, error)

// Responder ends a request that a Dispatcher has taken.
type Responder interface {
	// SendResponse must be called once, also after a cancellation. loop is the caller's, or nil on a worker. Unless err
	// is set, it takes over message, which EncodeMessage must accept, and the references of its payloads.
	SendResponse(loop *eventloop.Loop, message any, err error)
}

// Dispatcher sees each request first, on a loop, and must not block. Incoming.Response is nil. If it returns false,
// the Handler answers the request on a worker.
type Dispatcher func(loop *eventloop.Loop, request Incoming, responder Responder) (isTaken bool)

// RemoteError is an error that the peer returned.
type RemoteError struct{ Message string }

func (err *RemoteError) Error() string { return err.Message }

// Caller is the client side of a transport.
type Caller interface {
	// Send starts a call and never blocks. done runs exactly once, possibly before Send returns,
	// and must not block. cancel ends the call with context.Canceled, unless it has ended.
	Send(request Request, done func(Response)) (cancel func())
	// GetHealth is cheap enough to poll.
	GetHealth(peer string) health.State
	// GetRoundTrip estimates the minimum network round trip, or returns 0 if it is unknown.
	GetRoundTrip(peer string) time.Duration
}

// Peer is the Caller for one peer, which needs no lookup by name. Its queries are atomic loads.
type Peer interface {
	// Send ignores request.Peer.
	Send(request Request, done func(Response)) (cancel func())
	GetHealth() health.State
	GetRoundTrip() time.Duration
	// GetSilenceDuration returns the time since any bytes of an answer last arrived from the peer.
	GetSilenceDuration() time.Duration
	// GetBulkSilenceDuration is GetSilenceDuration for the connection that carries the calls of ClassBulk.
	GetBulkSilenceDuration() time.Duration
	// GetSendIdleDuration returns the time since the peer last reported that a large request is arriving.
	GetSendIdleDuration() time.Duration
	// GetCallIdleDuration returns the time since a request of the peer last arrived.
	GetCallIdleDuration() time.Duration
	// IsConnected reports whether the peer has answered on a connection that is still open.
	IsConnected() bool
}

// Directory finds peers.
type Directory interface {
	// GetPeer opens no connection. Its result stays valid.
	GetPeer(name string) Peer
}

// Call sends request and waits for its response. It cancels the call if ctx ends first.
func Call(ctx context.Context, caller Caller, request Request) Response {
	if err := ctx.Err(); err != nil {
		return Response{Err: err}
	}
	responses := make(chan Response, 1)
	cancel := caller.Send(request, func(response Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		cancel()
		return Response{Err: ctx.Err()}
	}
}

// Route describes how to reach a peer.
type Route struct {
	Address       string
	IsCrossRegion bool
	// HasIdentity means that the map names the peer's disks, so its calls need no verification of its address.
	HasIdentity bool
}

// Options configure a Transport. Credentials and Resolve are required.
type Options struct {
	Credentials *secrets.Credentials
	// SourceAddress is the local IP address of outgoing connections. Empty lets the kernel choose.
	SourceAddress string
	// Resolve must not block.
	Resolve func(peer string) (Route, bool)
	// GetEpoch returns the epoch for responses, and must not block.
	GetEpoch func() uint64
	// GetFormatVersion returns the version that every peer must support, and must not block. The default is the newest.
	GetFormatVersion func() clustermap.FormatVersion
	Handler          Handler
	Dispatcher       Dispatcher
	// Loops serve the connections, need sockets, and must outlive the Transport. By default it has one loop of its own.
	Loops *eventloop.Group
	// OnRecovery runs on its own goroutine when a peer answers again after health.Unresponsive or
	// health.Down, or has restarted.
	OnRecovery func(peer string)
	// OnRefusal runs when a call fails with ErrRefused, and must not block.
	OnRefusal func(peer string)
	// UnfencedMethods are served to any process of the cluster, whether or not it answers at its address.
	UnfencedMethods []uint8
	// MaxCallerSilence, if positive, is the time without a request after which a caller's address is verified again.
	MaxCallerSilence time.Duration
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}
