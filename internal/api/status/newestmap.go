package status

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// extendToNewestMap returns the newest map that a node which has answered view has, and the reports of its members. If that map
// cannot be fetched, it returns those of view with the error.
func extendToNewestMap(ctx context.Context, view peer.View, known nodeReports) (peer.View, nodeReports, error) {
	newest, err := view.FetchNewestView(ctx)
	added := slices.DeleteFunc(newest.ListMembers(), func(node clustermap.NodeIndex) bool { return int(node) < len(view.Nodes) })
	reports := collectReports(ctx, newest, added)
	for _, member := range newest.ListMembers() {
		if report, isReachable := known[member]; isReachable {
			reports[member] = report
		}
	}
	return newest, reports, err
}
