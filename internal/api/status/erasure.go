package status

import (
	"cmp"
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Erasure tells which nodes have bytes of a video on a disk, in live records or dead ones.
type Erasure struct {
	// IsErased means that every node has answered, and that none has bytes.
	IsErased       bool       `json:"erased"`
	NodesWithBytes []Location `json:"nodes_with_bytes"`
	// UnknownNodes did not answer, have a failed volume, or have not finished their scan after a restart.
	UnknownNodes []Location `json:"unknown_nodes"`
}

// FindErasure asks every member, because any of them may have held one of the video's slots.
func FindErasure(ctx context.Context, view peer.View, id videoid.ID) Erasure {
	requests := map[clustermap.NodeIndex]*wire.IDList{}
	for index, node := range view.Nodes {
		if node.State != clustermap.StateRemoved {
			requests[clustermap.NodeIndex(index)] = &wire.IDList{IDs: []videoid.ID{id}}
		}
	}
	erasure := Erasure{NodesWithBytes: []Location{}, UnknownNodes: []Location{}}
	for reply := range peer.Broadcast(ctx, view, wire.FindBytes, requests, peer.Options{Timeout: callTimeout}) {
		answer := wire.StatusFailed
		if reply.Err == nil && len(reply.Response.Statuses) == 1 {
			answer = reply.Response.Statuses[0]
		}
		if answer == wire.StatusOK {
			erasure.NodesWithBytes = append(erasure.NodesWithBytes, locateNode(view.Map, reply.Node))
		} else if answer != wire.StatusMissing {
			erasure.UnknownNodes = append(erasure.UnknownNodes, locateNode(view.Map, reply.Node))
		}
	}
	for _, locations := range [][]Location{erasure.NodesWithBytes, erasure.UnknownNodes} {
		slices.SortFunc(locations, func(left, right Location) int { return cmp.Compare(left.Node, right.Node) })
	}
	erasure.IsErased = len(erasure.NodesWithBytes)+len(erasure.UnknownNodes) == 0
	return erasure
}
