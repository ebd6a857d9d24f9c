package deletion

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	// extraCallsPerSecond is the long-term limit of each callBudget.
	extraCallsPerSecond = 0.5
	// extraCallBurstCount covers the confirmations that follow a cut between all regions, or the audit of one restart.
	extraCallBurstCount = 256
)

// callBudget limits the calls that a loop adds to its one call per pullInterval. Congested peers look like failed
// ones, so without a limit the reaction to failures would prolong the congestion.
type callBudget struct{ limiter *rate.Limiter }

func newCallBudget() callBudget {
	return callBudget{rate.NewLimiter(extraCallsPerSecond, extraCallBurstCount)}
}

// hasTokens reports whether a round of calls may start. A round always completes, and may overdraw the budget.
func (budget callBudget) hasTokens() bool { return budget.limiter.Tokens() > 0 }

func (budget callBudget) chargeCalls(callCount int) {
	for range callCount { // ReserveN would charge nothing for a callCount above the burst.
		budget.limiter.Reserve()
	}
}

func countResponsiveNodes(view peer.View, nodes []clustermap.NodeIndex) (nodeCount int) {
	for _, node := range nodes {
		if view.IsResponsive(node) {
			nodeCount++
		}
	}
	return nodeCount
}

// reachesOtherRegion reports whether one of nodes is responsive, and outside this node's region.
func reachesOtherRegion(view peer.View, nodes []clustermap.NodeIndex) bool {
	return slices.ContainsFunc(nodes, func(node clustermap.NodeIndex) bool {
		return view.Nodes[node].Region != view.Region && view.IsResponsive(node)
	})
}
