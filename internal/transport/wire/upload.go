package wire

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// AddStatus records the outcome of the step on node.
func (response *WriteResponse) AddStatus(node clustermap.NodeIndex, status Status) {
	if status == StatusOK {
		response.Nodes = append(response.Nodes, node)
	} else {
		response.Failures = append(response.Failures, NodeStatus{Node: node, Status: status})
	}
}

// GetStatus returns the outcome of the step on node, or StatusFailed if the response has none.
func (response *WriteResponse) GetStatus(node clustermap.NodeIndex) Status {
	if slices.Contains(response.Nodes, node) {
		return StatusOK
	}
	for _, failure := range response.Failures {
		if failure.Node == node {
			return failure.Status
		}
	}
	return StatusFailed
}
