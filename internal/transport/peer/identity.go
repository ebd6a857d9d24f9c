package peer

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Every call carries its caller's epoch, and the receiver installs that map first. So a process learns that it was replaced
// from the first current caller, whatever address that caller has dialed, and before it answers.

// ErrSuperseded is the answer of a process whose node has other disks in the map.
var ErrSuperseded = errors.New("the cluster map names other disks for this node, because another process runs at its new address " +
	"or has replaced this one: stop this process, or start it with --replace if that one is gone")

// SetIdentity replaces the identity of this process's disks.
func (network *Network) SetIdentity(identity clustermap.DiskIdentity) {
	network.identity.Store(&identity)
}

// GetIdentity returns the last argument of SetIdentity, or the identity of a node's first disks.
func (network *Network) GetIdentity() clustermap.DiskIdentity {
	if identity := network.identity.Load(); identity != nil {
		return *identity
	}
	return clustermap.DiskIdentity{Origin: clustermap.OriginFirst}
}

// GetIdentityStatus returns the status of this process's disks under the view's map.
func (view View) GetIdentityStatus() clustermap.IdentityStatus {
	return view.Map.GetIdentityStatus(view.Self, view.network.GetIdentity())
}

// CheckIdentity fails unless the map names this process's disks. Every answer that counts toward a quorum passes it.
func (view View) CheckIdentity() error {
	switch view.GetIdentityStatus() {
	case clustermap.IdentityPending:
		return fmt.Errorf("epoch=%d: %w", view.Epoch, wire.ErrUncommitted)
	case clustermap.IdentitySuperseded:
		return ErrSuperseded
	}
	return nil
}
