package rpc

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// preconnectInterval paces the dials that no call waits for. Each peer dials back, so a region of 800 is connected after 80 s.
const preconnectInterval = 200 * time.Millisecond

// Preconnect replaces the set of peers whose interactive connection is opened in the background, and is not closed when idle.
// Otherwise the first load after a start would open all of them at once. Unlike those of KeepConnected, they are not pinged.
func (transport *Transport) Preconnect(peerNames []string) {
	transport.selectPeers(peerNames, func(known *peer, isSelected bool) {
		// The processes of a local cluster would all pay for their connections on one machine.
		route, _ := transport.options.Resolve(known.name)
		address, _ := netip.ParseAddrPort(route.Address)
		known.isPreconnected = isSelected && !address.Addr().IsLoopback()
	})
	transport.preconnectTrigger.Fire()
}

func (transport *Transport) runPreconnect() {
	for transport.preconnectTrigger.WaitForRequest(transport.networkContext) {
		peers := transport.listPeers()
		// In the same order, all processes would dial one peer at once.
		for _, index := range rand.Perm(len(peers)) {
			if peers[index].preconnect(false) && !wait.Sleep(transport.networkContext, preconnectInterval) {
				return
			}
		}
	}
}

// preconnect dials one connection that is kept but not open, and reports whether there was one. A peer that has been
// down is not dialed again unless hasCalled.
func (peer *peer) preconnect(hasCalled bool) bool {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	class := ClassInteractive
	if peer.GetVersion() != 0 && peer.connections[class] != nil {
		class = ClassBulk
	} else if peer.downErr != nil && !hasCalled {
		return false
	}
	if !peer.isKeptLocked(class) || peer.connections[class] != nil {
		return false
	}
	_, err := peer.getConnectionLocked(class, peer.transport.readClock())
	return err == nil
}

// isKeptLocked reports whether a connection stays open without calls. A bulk one does only where its handshake would
// add two cross-region round trips to a cold read.
func (peer *peer) isKeptLocked(class Class) bool {
	if class == ClassBulk {
		return peer.isPersistent && peer.isCrossRegion
	}
	return peer.isPersistent || peer.isPreconnected
}
