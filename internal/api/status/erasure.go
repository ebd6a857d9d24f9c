package status

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Erasure tells which nodes have bytes of a video in a file, in live records or dead ones. It says nothing of freed blocks.
type Erasure struct {
	// IsErased means that every member has answered, and that none has bytes.
	IsErased       bool       `json:"erased"`
	NodesWithBytes []Location `json:"nodes_with_bytes"`
	// UnknownNodes did not answer, have a failed volume, or have not finished their scan after a restart.
	UnknownNodes []Location `json:"unknown_nodes"`
	// FailedDisks and the disks of RemovedNodes may have had bytes, and erase nothing any more.
	FailedDisks  []DiskLocation `json:"failed_disks"`
	RemovedNodes []Location     `json:"removed_nodes"`
}

// DiskLocation names one volume.
type DiskLocation struct {
	Location
	Directory string `json:"directory"`
}

// FindErasure asks every member, because any of them may have held one of the video's slots.
func FindErasure(ctx context.Context, view peer.View, id videoid.ID) Erasure {
	view = view.TrackEpochs()
	erasure := Erasure{NodesWithBytes: []Location{}, UnknownNodes: []Location{}, RemovedNodes: []Location{}}
	requests := map[clustermap.NodeIndex]*wire.IDList{}
	for index, node := range view.Nodes {
		if node.State != clustermap.StateRemoved {
			requests[clustermap.NodeIndex(index)] = &wire.IDList{IDs: []videoid.ID{id}}
		} else {
			erasure.RemovedNodes = append(erasure.RemovedNodes, locateNode(view.Map, clustermap.NodeIndex(index)))
		}
	}
	var unconfirmedNodes []clustermap.NodeIndex
	for reply := range peer.Broadcast(ctx, view, wire.FindBytes, requests, peer.Options{Timeout: callTimeout}) {
		answer := wire.StatusFailed
		if reply.Err == nil && len(reply.Response.Statuses) == 1 {
			answer = reply.Response.Statuses[0]
		}
		if reply.Err == nil && answer != wire.StatusMissing {
			unconfirmedNodes = append(unconfirmedNodes, reply.Node)
		}
		if answer == wire.StatusOK {
			erasure.NodesWithBytes = append(erasure.NodesWithBytes, locateNode(view.Map, reply.Node))
		} else if answer != wire.StatusMissing {
			erasure.UnknownNodes = append(erasure.UnknownNodes, locateNode(view.Map, reply.Node))
		}
	}
	if newest, err := view.FetchNewestView(ctx); err != nil { // This node stands for those that only the newer map has.
		erasure.UnknownNodes = append(erasure.UnknownNodes, locateNode(view.Map, view.Self))
	} else if len(newest.Nodes) > len(view.Nodes) {
		return FindErasure(ctx, newest, id)
	}
	for _, locations := range [][]Location{erasure.NodesWithBytes, erasure.UnknownNodes} {
		slices.SortFunc(locations, func(left, right Location) int { return cmp.Compare(left.Node, right.Node) })
	}
	erasure.IsErased = len(erasure.NodesWithBytes)+len(erasure.UnknownNodes) == 0
	erasure.FailedDisks = findFailedDisks(ctx, view, unconfirmedNodes)
	return erasure
}

func findFailedDisks(ctx context.Context, view peer.View, nodes []clustermap.NodeIndex) []DiskLocation {
	failedDisks, reports := []DiskLocation{}, collectReports(ctx, view, nodes)
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		for _, disk := range reports[node].Disks {
			if disk.Failure != "" {
				failedDisks = append(failedDisks, DiskLocation{locateNode(view.Map, node), disk.Directory})
			}
		}
	}
	return failedDisks
}
