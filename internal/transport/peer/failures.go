package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// GetCallStatus returns the status that describes the error of a call.
func GetCallStatus(err error) wire.Status {
	switch {
	case errors.Is(err, ErrUnresponsive), errors.Is(err, rpc.ErrPeerDown), errors.Is(err, rpc.ErrUnknownPeer):
		return wire.StatusUnreachable
	case errors.Is(err, context.DeadlineExceeded):
		return wire.StatusStalled
	case errors.Is(err, rpc.ErrQueueFull):
		return wire.StatusOverloaded
	}
	return wire.GetStatus(err)
}

// Failures holds the status of each node that failed its part of one operation. The zero value is empty.
type Failures map[clustermap.NodeIndex]wire.Status

// SetStatus records the latest status of a node. StatusOK removes an earlier failure.
func (failures *Failures) SetStatus(node clustermap.NodeIndex, status wire.Status) {
	if status == wire.StatusOK {
		delete(*failures, node)
		return
	}
	if *failures == nil {
		*failures = Failures{}
	}
	(*failures)[node] = status
}

// AddUnresponsive records the holders of slots that are not responsive, and so are not called.
func (failures *Failures) AddUnresponsive(view View, group uint32, slots clustermap.SlotSet) {
	for slot := range (slots &^ view.GetResponsiveSlots(group, slots)).All() {
		failures.SetStatus(view.GetNode(group, slot), wire.StatusUnreachable)
	}
}

// WrapError appends the failed nodes to summary, by status and region. The result also wraps the error
// of the most frequent status, which wire.GetStatus then returns as the reason.
func (failures Failures) WrapError(clusterMap *clustermap.Map, summary error) error {
	nodesByStatus := map[wire.Status][]clustermap.NodeIndex{}
	for _, node := range slices.Sorted(maps.Keys(failures)) {
		nodesByStatus[failures[node]] = append(nodesByStatus[failures[node]], node)
	}
	statuses := slices.Sorted(maps.Keys(nodesByStatus))
	slices.SortStableFunc(statuses, func(a, b wire.Status) int { return len(nodesByStatus[b]) - len(nodesByStatus[a]) })
	err := summary
	for index, status := range statuses {
		if nodes := formatNodes(clusterMap, nodesByStatus[status]); index == 0 {
			err = fmt.Errorf("%w: %w (%s)", err, status.GetError(), nodes)
		} else {
			err = fmt.Errorf("%w; %s (%s)", err, status.GetError().Error(), nodes)
		}
	}
	return err
}

// formatNodes returns, for example, "region=east nodes=east-0,east-4 region=west nodes=west-1".
func formatNodes(clusterMap *clustermap.Map, nodes []clustermap.NodeIndex) string {
	var names [clustermap.RegionCount][]string
	for _, node := range nodes {
		member := &clusterMap.Nodes[node]
		names[member.Region] = append(names[member.Region], member.Name)
	}
	var parts []string
	for region, regionNames := range names {
		if len(regionNames) > 0 {
			parts = append(parts, fmt.Sprintf("region=%s nodes=%s", clusterMap.Regions[region], strings.Join(regionNames, ",")))
		}
	}
	return strings.Join(parts, " ")
}
