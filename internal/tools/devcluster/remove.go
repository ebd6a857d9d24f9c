package devcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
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
		if !node.IsRemoved && !slices.Contains(names, node.Name) {
			endpoints = append(endpoints, node.AdminURL)
		}
	}
	client, err := membership.Connect(ctx, endpoints, state.Token)
	if err != nil {
		return err
	}
	plan, err := client.SubmitChange(ctx, protocol.ChangeRequest{Drain: names, Apply: true})
	if err != nil {
		return fmt.Errorf("drain nodes=%q: %w", names, err)
	}
	if err := retryUntilSuccess(ctx, drainTimeout, func(ctx context.Context) error { return checkDrained(ctx, client, plan, names) }); err != nil {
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

func checkDrained(ctx context.Context, client *membership.Client, drain protocol.ChangePlan, names []string) error {
	current, err := client.FetchMap(ctx)
	if err != nil {
		return err
	}
	if current.Epoch < drain.NextEpoch {
		return fmt.Errorf("the map has epoch=%d, and the drain starts at epoch=%d", current.Epoch, drain.NextEpoch)
	}
	for _, node := range membership.DescribeMap(current).Nodes {
		if slices.Contains(names, node.Name) && node.SlotCount+node.OutgoingMoveCount > 0 {
			return fmt.Errorf("%s is not drained: slotCount=%d outgoingMoveCount=%d", node.Name, node.SlotCount, node.OutgoingMoveCount)
		}
	}
	return nil
}

// selectMembers leaves out the removed nodes.
func selectMembers(processes []*process) []*process {
	return selectProcesses(processes, func(p *process) bool { return !p.IsRemoved })
}
