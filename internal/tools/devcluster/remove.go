package devcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
)

const drainTimeout = 5 * time.Minute

// Remove drains the named nodes, removes them from the cluster map, and leaves their processes running.
// From then on only their own names select them as targets, and Up does not start them.
func (c *Cluster) Remove(ctx context.Context, names ...string) error {
	state, err := c.GetState()
	if err != nil {
		return err
	}
	var endpoints []string
	for _, node := range state.Nodes {
		switch isNamed := slices.Contains(names, node.Name); {
		case isNamed && node.PID == 0:
			return fmt.Errorf("%s is stopped, and cannot be drained: restart it first", node.Name)
		case !isNamed && !node.IsRemoved:
			endpoints = append(endpoints, node.AdminURL)
		}
	}
	client, err := membership.Connect(ctx, endpoints, state.Token)
	if err != nil {
		return err
	}
	// A node that has just restarted is still marked down, and cannot be drained yet.
	isActive := func(node membership.NodeOverview) bool { return node.State != clustermap.StateDown.String() }
	if err := waitForNodes(ctx, client, 0, names, isActive); err != nil {
		return err
	}
	plan, err := client.SubmitChange(ctx, protocol.ChangeRequest{Drain: names, Apply: true})
	if err != nil {
		return fmt.Errorf("drain nodes=%q: %w", names, err)
	}
	isDrained := func(node membership.NodeOverview) bool { return node.SlotCount+node.OutgoingMoveCount == 0 }
	if err := waitForNodes(ctx, client, plan.NextEpoch, names, isDrained); err != nil {
		return err
	}
	if _, err := client.SubmitChange(ctx, protocol.ChangeRequest{Remove: names, Apply: true}); err != nil {
		return fmt.Errorf("remove nodes=%q: %w", names, err)
	}
	return c.updateTargets(context.WithoutCancel(ctx), names, func(_ *manifest, nodes []*process) error {
		for _, node := range nodes {
			node.IsRemoved = true
		}
		return nil
	})
}

// waitForNodes waits for a map of at least minEpoch in which isReady accepts each of the named nodes.
func waitForNodes(ctx context.Context, client *membership.Client, minEpoch clustermap.Epoch, names []string, isReady func(membership.NodeOverview) bool) error {
	return retryUntilSuccess(ctx, drainTimeout, func(ctx context.Context) error {
		current, err := client.FetchMap(ctx)
		if err != nil {
			return err
		}
		if current.Epoch < minEpoch {
			return fmt.Errorf("the map has epoch=%d, expected at least %d", current.Epoch, minEpoch)
		}
		for _, node := range membership.DescribeMap(current).Nodes {
			if slices.Contains(names, node.Name) && !isReady(node) {
				return fmt.Errorf("%s has state=%s slotCount=%d outgoingMoveCount=%d", node.Name, node.State, node.SlotCount, node.OutgoingMoveCount)
			}
		}
		return nil
	})
}

// selectMembers leaves out the removed nodes.
func selectMembers(processes []*process) []*process {
	return selectProcesses(processes, func(p *process) bool { return !p.IsRemoved })
}
