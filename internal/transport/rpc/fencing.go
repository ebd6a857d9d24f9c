package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// A certificate names a member, and a process that was moved or replaced still has it. The member is the one process that
// answers at its address. So a connection begins with the caller's incarnation, and a server handles its requests only once a
// connection that the server has dialed to that address has found the same incarnation (journal/fencing.md).
//
// Controllers always do this. Between nodes, the identity of the caller's disks replaces it (Route.HasIdentity).

const (
	// dialWaitTimeout is how long a verification leaves the answer to a dial in progress, besides the time of its handshake.
	dialWaitTimeout = 500 * time.Millisecond
	// verificationInterval follows a failed verification of a peer.
	verificationInterval = 200 * time.Millisecond
	// maxRepeatedWait bounds the wait of a request on a connection whose verification has failed before.
	maxRepeatedWait = 500 * time.Millisecond
	// maxFoundIncarnationCount bounds location.foundIncarnations.
	maxFoundIncarnationCount = 16
)

var (
	// ErrRefused reports that the peer does not find the calling process at its address. It is recognized by its text.
	ErrRefused = errors.New("the peer refuses this process, because it does not find it at its address in the cluster map")
	// ErrSuperseded is the ErrRefused of a peer whose dial has found another process there since the caller, which no overload can cause.
	ErrSuperseded = fmt.Errorf("%w: another process answers there", ErrRefused)
	// ErrFenced reports that SetFenced is in effect on either side of a call.
	ErrFenced = errors.New("the process is fenced, because another one runs at its address in the cluster map")

	errPeerReplaced = errors.New("another process answers at its address")
)

// IsRefusal reports whether a call has ended with ErrRefused or with the ErrFenced of either side, so that its handler never runs.
func IsRefusal(err error) bool {
	remote, isRemote := errors.AsType[*RemoteError](err)
	return errors.Is(err, ErrRefused) || errors.Is(err, ErrFenced) || isRemote && remote.Message == ErrFenced.Error()
}

// parseRefusal returns the refusal that has the given text, or nil.
func parseRefusal(text string) error {
	for _, refusal := range []error{ErrRefused, ErrSuperseded} {
		if text == refusal.Error() {
			return refusal
		}
	}
	return nil
}

// location is what the dials have found at a peer's address. The peer's mutex guards it.
type location struct {
	address  string
	dialedAt instant // start of the dial that found peer.locatedIncarnation at address
	// foundIncarnations are the processes that the dials have found, the latest last.
	foundIncarnations []uint64

	isRefreshing bool
	isVerifying  bool
	failedAt     instant       // start of the latest verification that did not find its caller
	refusal      error         // of that verification: ErrRefused or ErrSuperseded
	changes      chan struct{} // closed at the next change; nil while nobody waits
}

func (location *location) recordIncarnation(incarnation uint64) {
	earlier := slices.DeleteFunc(location.foundIncarnations, func(found uint64) bool { return found == incarnation })
	location.foundIncarnations = append(earlier[max(len(earlier)+1-maxFoundIncarnationCount, 0):], incarnation)
}

// hasSuccessor reports whether a dial has found another process after incarnation. That one may have stopped since.
func (location *location) hasSuccessor(incarnation uint64) bool {
	index := slices.Index(location.foundIncarnations, incarnation)
	return index >= 0 && index < len(location.foundIncarnations)-1
}

func (location *location) watchChanges() <-chan struct{} {
	if location.changes == nil {
		location.changes = make(chan struct{})
	}
	return location.changes
}

func (location *location) notifyChange() {
	if location.changes != nil {
		close(location.changes)
		location.changes = nil
	}
}

// SetFenced makes every call from or to this process fail with ErrFenced, except for Options.UnfencedMethods.
func (transport *Transport) SetFenced(isFenced bool) { transport.isFenced.Store(isFenced) }

func (transport *Transport) isMethodFenced(method uint8) bool {
	return transport.isFenced.Load() && !slices.Contains(transport.options.UnfencedMethods, method)
}

// CheckOwnAddress dials this process's address, and reports whether this process answers there, and not another with its name.
// It fails if none answers. Behind NAT that can also happen to the process that its peers find there.
func (transport *Transport) CheckOwnAddress(ctx context.Context) (isOwn bool, err error) {
	_, incarnation, err := transport.getPeer(transport.options.Credentials.GetName()).fetchIncarnation(ctx)
	return incarnation == transport.incarnation, err
}

// LocatePeer dials the peer's address. If another process answers there, later calls go to that one, and the one that was
// admitted so far is refused. A failed dial changes nothing.
func (transport *Transport) LocatePeer(ctx context.Context, peerName string) {
	peer := transport.getPeer(peerName)
	established, incarnation, err := peer.fetchIncarnation(ctx)
	if err != nil {
		return
	}
	peer.mutex.Lock()
	failures := peer.recordLocationLocked(established, incarnation)
	peer.mutex.Unlock()
	reportFailures(failures)
}

// RefreshLocation runs LocatePeer in the background, unless an earlier call is still doing so.
func (transport *Transport) RefreshLocation(peerName string) {
	peer := transport.getPeer(peerName)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.location.isRefreshing = peer.location.isRefreshing || transport.startGoroutine(func() {
		transport.LocatePeer(transport.networkContext, peerName)
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		peer.location.isRefreshing = false
	})
}

// fetchIncarnation uses a connection of its own, because an established one may lead to a former process.
func (peer *peer) fetchIncarnation(ctx context.Context) (*session, uint64, error) {
	route, isKnown := peer.transport.options.Resolve(peer.name)
	if !isKnown {
		return nil, 0, fmt.Errorf("%w: peer=%q", ErrUnknownPeer, peer.name)
	}
	connectCtx, cancelConnect := context.WithTimeout(ctx, probeTimeout)
	defer cancelConnect()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+handshakeGracePeriod)
	defer cancel()
	established, _, err := peer.dialUntil(connectCtx, ctx, route)
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = established.socket.Close() }()
	probe, pongs := newConnection(peer.transport), make(pongReceiver, 1)
	if !probe.attachSession(established, pongs) {
		return nil, 0, ErrClosed
	}
	probe.enqueueControl(header{frameType: framePing})
	probe.flush()
	var incarnation uint64
	select {
	case incarnation = <-pongs:
	case <-ctx.Done():
	}
	if incarnation == 0 {
		return nil, 0, fmt.Errorf("ping peer=%q address=%s: %w", peer.name, route.Address, cmp.Or(ctx.Err(), io.EOF))
	}
	return established, incarnation, nil
}

// pongReceiver receives the incarnation in a connection's first frame, and is closed at the connection's end.
type pongReceiver chan uint64

func (pongs pongReceiver) handleMessage(_ *eventloop.Loop, incoming message) error {
	pongs <- incoming.epoch
	return ErrClosed
}
func (pongReceiver) handleProgress(*eventloop.Loop, time.Duration) {}
func (pongs pongReceiver) handleEnd(error)                         { close(pongs) }

// recordLocationLocked takes the first pong on established, and closes the connections to any other process of the peer.
func (peer *peer) recordLocationLocked(established *session, incarnation uint64) (failures []failure) {
	established.incarnation = incarnation
	if established.dialedAt >= peer.location.dialedAt && !peer.hasMoved(established) {
		peer.location.address, peer.location.dialedAt = established.dialedAddress, established.dialedAt
		peer.locatedIncarnation.Store(incarnation)
		peer.location.recordIncarnation(incarnation)
		peer.location.notifyChange()
	}
	located := peer.locatedIncarnation.Load()
	for _, open := range peer.connections {
		if located != 0 && open != nil && open.session != nil && open.session.incarnation != 0 && open.session.incarnation != located {
			failures = open.removeLocked(newPeerDownError(peer.name, errPeerReplaced), failures)
			peer.isRecoveryDue = true
		}
	}
	return failures
}

// recordCall applies Options.MaxCallerSilence.
func (peer *peer) recordCall(now instant) {
	previousCallAt := instant(peer.calledAt.Swap(int64(now)))
	if limit := peer.transport.options.MaxCallerSilence; limit > 0 && now-previousCallAt > limit {
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		if now-peer.location.dialedAt > limit {
			peer.locatedIncarnation.Store(0)
		}
	}
}

// recordCaller takes the incarnation in the first ping of a connection.
func (source *inbound) recordCaller(incarnation uint64) {
	transport, peer := source.transport, source.peer
	if route, _ := transport.options.Resolve(peer.name); route.HasIdentity {
		source.hasIdentity.Store(true)
		// This process's own connections may lead to a machine that has lost power, and only a timeout would end them.
		if located := peer.locatedIncarnation.Load(); located != 0 && located != incarnation && peer.IsConnected() {
			transport.RefreshLocation(peer.name)
		}
	}
}

// isAdmitted reports whether the request may be handled without waitForAdmission.
func (handler *runningHandler) isAdmitted() bool {
	transport, incarnation := handler.source.transport, handler.source.incarnation.Load()
	isLocated := incarnation != 0 && incarnation == handler.source.peer.locatedIncarnation.Load() || incarnation == transport.incarnation
	return (isLocated || handler.source.hasIdentity.Load()) && !transport.isFenced.Load() || slices.Contains(transport.options.UnfencedMethods, handler.request.method)
}

// waitForAdmission returns ErrRefused once a verification that began after the request has not found its sender.
func (handler *runningHandler) waitForAdmission() error {
	source, peer, transport := handler.source, handler.source.peer, handler.source.transport
	timer := time.NewTimer(maxRepeatedWait)
	defer timer.Stop()
	for minFailedAt := handler.startedAt; ; {
		if transport.isMethodFenced(handler.request.method) {
			return ErrFenced
		}
		// A new member may call before it is in the local map.
		if route, isKnown := transport.options.Resolve(peer.name); !isKnown || route.HasIdentity {
			source.hasIdentity.Store(route.HasIdentity)
			return nil
		}
		peer.mutex.Lock()
		isAdmitted, hasFailed := handler.isAdmitted(), peer.location.failedAt >= minFailedAt
		if !isAdmitted && !hasFailed && !peer.location.isVerifying {
			peer.location.isVerifying = transport.startGoroutine(func() { peer.verifyCaller(source.incarnation.Load()) })
		}
		changes, refusal := peer.location.watchChanges(), peer.location.refusal
		peer.mutex.Unlock()
		if isAdmitted {
			return nil
		}
		if hasFailed {
			return refusal
		}
		select {
		case <-changes:
		case <-timer.C:
			minFailedAt = source.acceptedAt
		case <-transport.networkContext.Done():
			return ErrClosed
		}
	}
}

// verifyCaller dials the peer's address, unless a dial in progress finds expectedIncarnation there.
func (peer *peer) verifyCaller(expectedIncarnation uint64) {
	transport := peer.transport
	peer.mutex.Lock()
	delay, changes := peer.location.failedAt+verificationInterval-transport.readClock(), peer.location.watchChanges()
	open := peer.connections[ClassInteractive]
	isDialing := peer.probeCount > 0 || open != nil && (open.session == nil || open.session.incarnation == 0)
	hasFailed := peer.location.failedAt > 0
	peer.mutex.Unlock()
	if hasFailed {
		wait.Sleep(transport.networkContext, delay)
	}
	if isDialing && peer.locatedIncarnation.Load() != expectedIncarnation {
		select {
		case <-changes:
		case <-time.After(dialWaitTimeout):
			select {
			case <-changes:
			case <-time.After(instant(peer.answerDueAt.Load()) - transport.readClock()):
			}
		}
	}
	var established *session
	var incarnation uint64
	var failures []failure
	startedAt, needsDial := transport.readClock(), peer.locatedIncarnation.Load() != expectedIncarnation
	if needsDial {
		established, incarnation, _ = peer.fetchIncarnation(transport.networkContext) // Any failure refuses the caller.
	}
	peer.mutex.Lock()
	if established != nil {
		failures = peer.recordLocationLocked(established, incarnation)
	}
	if peer.locatedIncarnation.Load() != expectedIncarnation && needsDial {
		peer.location.failedAt, peer.location.refusal = startedAt, ErrRefused
		if incarnation != 0 && incarnation != expectedIncarnation || peer.location.hasSuccessor(expectedIncarnation) {
			peer.location.refusal = ErrSuperseded
		}
	}
	peer.location.isVerifying = false
	peer.location.notifyChange()
	peer.mutex.Unlock()
	reportFailures(failures)
}
