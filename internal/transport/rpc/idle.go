package rpc

import (
	"errors"
	"slices"
	"time"
)

// The connections that are not kept (preconnect.go) open on demand, and the monitor's sweep closes them when they are idle.
// Deletes, admin commands and uploads to other cells call nodes of every region, so without a limit on their number each
// node would in time be connected to every other.
const (
	// idleTimeout is long, because a handshake costs as much as a dozen calls, and two round trips.
	idleTimeout = 10 * time.Minute
	// Beyond the maxOnDemandCount most recently used connections outside the cell, shortIdleTimeout applies instead.
	maxOnDemandCount = 64
	shortIdleTimeout = 20 * time.Second
)

var errIdle = errors.New("connection was idle")

// isLimitedLocked reports whether the connection counts toward maxOnDemandCount.
func (target *outbound) isLimitedLocked() bool {
	return !target.peer.isPersistent && !target.peer.isKeptLocked(target.class)
}

// findEvictionCutoff returns the oldest use among the maxOnDemandCount most recently used connections.
func findEvictionCutoff(peers []*peer) instant {
	var useInstants []instant
	for _, known := range peers {
		known.mutex.Lock()
		for _, open := range known.connections {
			if open != nil && open.isLimitedLocked() {
				useInstants = append(useInstants, open.usedAt)
			}
		}
		known.mutex.Unlock()
	}
	if len(useInstants) <= maxOnDemandCount {
		return -never
	}
	slices.Sort(useInstants)
	return useInstants[len(useInstants)-maxOnDemandCount]
}

// closeIdleConnections applies shortIdleTimeout to the limited connections that were last used before evictionCutoff.
func (peer *peer) closeIdleConnections(evictionCutoff instant) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	for _, open := range peer.connections {
		if open == nil || peer.isKeptLocked(open.class) || open.calls.count > 0 || open.isAwaitingAnswer {
			continue
		}
		timeout := idleTimeout
		if open.isLimitedLocked() && open.usedAt < evictionCutoff {
			timeout = shortIdleTimeout
		}
		if peer.transport.readClock()-open.usedAt >= timeout {
			open.removeLocked(errIdle, nil)
		}
	}
}

// sweepPeers does the work that no call waits for.
func sweepPeers(peers []*peer) {
	evictionCutoff := findEvictionCutoff(peers)
	for _, known := range peers {
		known.closeIdleConnections(evictionCutoff)
		known.checkHealth(true)
	}
}
