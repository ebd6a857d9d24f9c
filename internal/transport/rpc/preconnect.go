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
			if peers[index].preconnect() && !wait.Sleep(transport.networkContext, preconnectInterval) {
				return
			}
		}
	}
}

// preconnect reports whether it has started a dial.
func (peer *peer) preconnect() bool {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if !peer.isPreconnected || peer.connections[ClassInteractive] != nil {
		return false
	}
	_, err := peer.getConnectionLocked(ClassInteractive, peer.transport.readClock())
	return err == nil
}
