package rpc

import "errors"

// A certificate names a process, but not its address. So a process that was replaced at another address can still answer
// on its established connections, and would acknowledge writes that its replacement never receives.

var errPeerMoved = errors.New("its address has changed")

// DisconnectMovedPeers closes the connections to each peer that Options.Resolve now finds at another address, and fails
// their calls with ErrPeerDown. Their requests are refused until they answer there. Call it after every change of the routes.
func (transport *Transport) DisconnectMovedPeers() {
	for _, known := range transport.listPeers() {
		reportFailures(known.disconnectIfMoved())
	}
}

func (peer *peer) disconnectIfMoved() []failure {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if route, _ := peer.transport.options.Resolve(peer.name); route.Address != peer.location.address {
		peer.locatedIncarnation.Store(0)
	}
	for _, open := range peer.connections {
		if open != nil && open.session != nil && peer.hasMoved(open.session) {
			return peer.markDownLocked(errPeerMoved, nil)
		}
	}
	return nil
}

func (peer *peer) hasMoved(established *session) bool {
	route, isKnown := peer.transport.options.Resolve(peer.name)
	return isKnown && route.Address != established.dialedAddress
}
