package rpc

import "errors"

// Version is the version of the protocol between two processes: the frames, and the methods that they carry.
// TLS negotiates it through ALPN. Zero means that it is unknown.
type Version uint8

const (
	// Version1 is the protocol of release 0.2.0.
	Version1 Version = iota + 1
	// Version2 adds frameExpire.
	Version2

	// CurrentVersion is the version that two processes of this release use.
	CurrentVersion = Version2
)

const (
	// ProtocolName is the ALPN name of CurrentVersion.
	ProtocolName         = "coralreel-rpc/2"
	previousProtocolName = "coralreel-rpc/1"
)

// releaseCheckCallID belongs to no call. Release 0.1.0 also announces Version1, so a client cancels this ID on such a
// connection: release 0.2.0 ignores that, and release 0.1.0 answers with an error, because it lacks methodCancel.
const releaseCheckCallID = 0

var errUnsupportedRelease = errors.New("release 0.1.0 cannot run beside this release: " +
	"upgrade every process to 0.2.0 first, or stop the whole cluster and start it with this release")

func parseVersion(protocolName string) Version {
	switch protocolName {
	case ProtocolName:
		return CurrentVersion
	case previousProtocolName:
		return Version1
	}
	return 0
}

// refuse fails all calls to and from the peer, until another process answers under its name.
func (peer *peer) refuse() error {
	if !peer.isRefused.Swap(true) {
		peer.transport.options.Logger.Error("peer is refused", "peer", peer.name, "error", errUnsupportedRelease)
	}
	return errUnsupportedRelease
}

// checkRelease connects to a peer that has called with Version1, because only a client can tell the releases apart.
func (peer *peer) checkRelease() {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	// After an error the peer has no route, or is down, and then a probe connects.
	_, _ = peer.getConnectionLocked(ClassInteractive, peer.transport.readClock())
}
