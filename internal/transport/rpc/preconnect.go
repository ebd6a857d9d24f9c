package rpc

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// preconnectInterval paces the dials that no call waits for. Each peer dials back, so a region of 800 is connected after 80 s.
const preconnectInterval = 200 * time.Millisecond

// Preconnect replaces the set of peers whose interactive connection is opened in the background, and is not closed when idle.
// Otherwise the first load after a start would open all of them at once. Unlike those of KeepConnected, they are not pinged.
func (transport *Transport) Preconnect(peerNames []string) {
	transport.selectPeers(peerNames, func(known *peer, isSelected bool) {
		route, _ := transport.options.Resolve(known.name)
		address, _ := netip.ParseAddrPort(route.Address)
		known.isPreconnected = isSelected
		known.isLoopback = address.Addr().IsLoopback()
	})
	transport.preconnectTrigger.Fire()
}

func (transport *Transport) runPreconnect() {
	ctx := transport.networkContext
	for transport.preconnectTrigger.WaitForRequest(ctx) {
		if transport.preconnectAny(ClassBulk) || transport.preconnectAny(ClassInteractive) {
			transport.preconnectTrigger.Fire()
			wait.Sleep(ctx, preconnectInterval)
		}
	}
}

// preconnectAny dials a random peer, because in a fixed order all processes would dial the same one at once.
func (transport *Transport) preconnectAny(class Class) bool {
	peers := transport.listPeers()
	return slices.ContainsFunc(rand.Perm(len(peers)), func(index int) bool { return peers[index].preconnect(class, false) })
}

// preconnect dials a connection that is kept but not open, and reports whether it did. After the peer has been down, that
// needs a sign of life: its interactive connection, or hasCalled.
func (peer *peer) preconnect(class Class, hasCalled bool) bool {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	mayBeUp := peer.IsConnected() || class == ClassInteractive && (peer.downErr == nil || hasCalled)
	// The processes of a local cluster would all pay for their connections on one machine, so they wait for the first call.
	waitsForCall := peer.isLoopback && !peer.isPersistent
	if !mayBeUp || waitsForCall || !peer.isKeptLocked(class) || peer.connections[class] != nil {
		return false
	}
	_, err := peer.getConnectionLocked(class, peer.transport.readClock())
	return err == nil
}

// selectClassLocked lets a bulk call use the interactive connection while the kept bulk one waits for its turn to open.
// Otherwise the repairs after a region's return would open all of them at once.
func (peer *peer) selectClassLocked(requested Class) Class {
	if bulk := peer.connections[ClassBulk]; requested == ClassBulk && peer.isKeptLocked(ClassBulk) && (bulk == nil || bulk.session == nil) {
		if bulk == nil && peer.getHealth() != health.Down {
			peer.transport.preconnectTrigger.Fire()
		}
		return ClassInteractive
	}
	return requested
}

// isKeptLocked reports whether a connection stays open without calls. A bulk one does only where its handshake would
// add two cross-region round trips to a cold read.
func (peer *peer) isKeptLocked(class Class) bool {
	if class == ClassBulk {
		return peer.isPersistent && peer.isCrossRegion
	}
	return peer.isPersistent || peer.isPreconnected
}
