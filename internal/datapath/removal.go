package datapath

import (
	"cmp"
	"errors"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// A removed node or a superseded process is not told of deletions, so it must serve nothing. Both states are final. It closes the
// cache, which then misses for good, so only the paths of a miss need a check.

// ErrRemoved is the answer of a node that has been removed from the cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster: use another node")

// CheckMembership returns ErrRemoved or peer.ErrSuperseded once the node's map says so, and otherwise the result of Options.CheckFence.
func (node *Node) CheckMembership() error { return cmp.Or(node.checkExclusion(), node.CheckFence()) }

// checkExclusion closes the cache before it fails, because HandleMapChange runs after the map is installed, and no cache hit may
// follow that error.
func (node *Node) checkExclusion() (err error) {
	switch view := node.Network.GetView(); {
	case view.Nodes[view.Self].State == clustermap.StateRemoved:
		err = ErrRemoved
	case view.GetIdentityStatus() == clustermap.IdentitySuperseded:
		err = peer.ErrSuperseded
	default:
		return nil
	}
	node.Cache.Close()
	return err
}

func (node *Node) closeCacheIfExcluded() {
	if node.checkExclusion() != nil {
		node.resolver.DropAllRebuilt()
	}
}

// checkServable returns the reason for which this node must not serve a video, if there is one.
func (node *Node) checkServable(id videoid.ID) error {
	return cmp.Or(node.CheckMembership(), node.CheckNotDeleted(id))
}
