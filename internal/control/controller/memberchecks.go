package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// errStillRunning keeps a plan from being applied, but not from being shown.
var errStillRunning = errors.New("stop a process before you apply its move")

// checkRunningMembers fails if the state of the running processes forbids the member change from current to next.
func (c *controller) checkRunningMembers(ctx context.Context, active *session, current, next *clustermap.Map) error {
	if slices.Equal(current.Controllers, next.Controllers) {
		return c.checkMovedNodes(ctx, current, next)
	}
	// The previous change is completed first, so that etcd differs from the map in at most one member.
	if err := c.reconcileMembers(ctx, active, current); err != nil {
		return err
	}
	replies := c.pollControllers(ctx, pollRequest{Generation: active.generation})
	if err := checkQuorumSurvives(current, next, active.ListVoters(), replies); err != nil {
		return err
	}
	// A running member keeps its connections, which would hide a mistyped address until the quorum depends on it.
	for _, controller := range next.Controllers {
		if _, isRunning := replies[controller.Name]; isRunning && !slices.Contains(current.Controllers, controller) {
			return fmt.Errorf("controller=%s is running: %w", controller.Name, errStillRunning)
		}
	}
	return nil
}

// reconcileMembers makes etcd's membership follow the controllers of current.
func (c *controller) reconcileMembers(ctx context.Context, active *session, current *clustermap.Map) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	return active.ReconcileMembers(ctx, current)
}

// checkMovedNodes returns errStillRunning if a node answers at its address in current, but not at that in next.
// Either the new address is mistyped, or a second process of that name is about to start beside the first.
func (c *controller) checkMovedNodes(ctx context.Context, current, next *clustermap.Map) (err error) {
	nextTransport, err := c.newTransport(func() *clustermap.Map { return next })
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nextTransport.Close()) }()
	names := listNodeNames(next)
	errs := make([]error, len(names))
	var probes sync.WaitGroup
	for index, name := range names {
		oldRoute, _ := c.resolveRoute(current, name)
		newRoute, _ := c.resolveRoute(next, name)
		if oldRoute == newRoute {
			continue
		}
		probes.Go(func() {
			if isAnswering(ctx, c.transport, name) && !isAnswering(ctx, nextTransport, name) {
				errs[index] = fmt.Errorf("node=%s runs at address=%s, and does not answer at newAddress=%s: %w",
					name, oldRoute.Address, newRoute.Address, errStillRunning)
			}
		})
	}
	probes.Wait()
	return errors.Join(errs...)
}

func isAnswering(ctx context.Context, caller rpc.Caller, name string) bool {
	_, err := protocol.Call[protocol.MapState](ctx, caller, name, protocol.MethodGetEpoch, pollTimeout, struct{}{})
	return err == nil
}
