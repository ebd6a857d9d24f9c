package datapath

import (
	"cmp"
	"errors"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A removed node is not told of deletions, so it must serve nothing. Removal is final. It closes the
// cache, which then misses for good, so only the paths of a miss need a check.

// ErrRemoved is the answer of a node that has been removed from the cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster: use another node")

// CheckMembership returns ErrRemoved once the node's map lists it as removed, and otherwise the result of Options.CheckFence.
// It closes the cache first, because HandleMapChange runs after the map is installed, and no cache hit may follow that error.
func (node *Node) CheckMembership() error {
	if view := node.Network.GetView(); view.Nodes[view.Self].State == clustermap.StateRemoved {
		node.Cache.Close()
		return ErrRemoved
	}
	return node.CheckFence()
}

func (node *Node) closeCacheIfRemoved() {
	if errors.Is(node.CheckMembership(), ErrRemoved) {
		node.resolver.DropAllRebuilt()
	}
}

// checkServable returns the reason for which this node must not serve a video, if there is one.
func (node *Node) checkServable(id videoid.ID) error {
	return cmp.Or(node.CheckMembership(), node.CheckNotDeleted(id))
}
