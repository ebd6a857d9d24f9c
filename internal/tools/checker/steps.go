package checker

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

func (r *runner) runSteps(ctx context.Context, steps []step) error {
	for _, current := range steps {
		if !wait.Sleep(ctx, current.delay) {
			return ctx.Err()
		}
		event := current.buildEvent()
		event.Start = r.client.getTime()
		description := strings.TrimSpace(fmt.Sprintf("%s %v %s %s", event.Operation, event.Targets, event.DiskFault, event.DiskClass))
		fmt.Fprintf(r.Progress, "%8v %s\n", event.Start.Round(time.Second), description)
		if err := r.runCommand(ctx, &event); err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
		event.End = r.client.getTime()
		r.recorder.add(event)
	}
	return nil
}

func (r *runner) runCommand(ctx context.Context, event *Event) (err error) {
	switch event.Operation {
	case OperationDisk:
		return r.Cluster.SetDiskFault(ctx, devcluster.DiskFault{Name: event.DiskFault, Class: event.DiskClass, Delay: slowDiskDelay},
			event.Targets...)
	case OperationLimit:
		return r.Cluster.SetBandwidth(ctx, limitedBandwidth)
	case OperationUnlimit:
		return r.Cluster.SetBandwidth(ctx, netsim.Unlimited)
	case OperationAdd:
		event.Node, err = r.addNode(ctx, event.Targets[0])
		return err
	case OperationRemove:
		return r.removeNode(ctx, event.Targets[0])
	}
	commands := map[Operation]func(context.Context, ...string) error{
		OperationKill: r.Cluster.Kill, OperationWipe: r.Cluster.Wipe, OperationRestart: r.Cluster.Restart,
		OperationPause: r.Cluster.Pause, OperationResume: r.Cluster.Resume, OperationCut: r.Cluster.Cut, OperationHeal: r.Cluster.Heal,
	}
	return commands[event.Operation](ctx, event.Targets...)
}

func (r *runner) addNode(ctx context.Context, region string) (name string, err error) {
	if err := r.Cluster.Add(ctx, region, 1); err != nil {
		return "", err
	}
	state, err := r.Cluster.GetState()
	if err != nil {
		return "", err
	}
	added := state.Nodes[len(state.Nodes)-1]
	r.regions[added.Name] = region
	r.client.nodes.addNode(added)
	return added.Name, nil
}

// removeNode leaves the node among those at which clients enter.
func (r *runner) removeNode(ctx context.Context, name string) error {
	if err := r.Cluster.Remove(ctx, name); err != nil {
		return err
	}
	delete(r.regions, name)
	r.healthChecks.Go(func() {
		if wait.Sleep(ctx, deleteTimeout) {
			r.recorder.add(r.client.getHealth(ctx, name))
		}
	})
	return nil
}
