// Package localrun runs a benchmark on a cluster on this machine, which it can also pin and fail.
package localrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
)

const recoveryTimeout = time.Minute

// ClusterControl is the part of devcluster.Cluster that a benchmark uses.
type ClusterControl interface {
	GetState() (devcluster.State, error)
	Kill(ctx context.Context, targets ...string) error
	Pause(ctx context.Context, targets ...string) error
	Resume(ctx context.Context, targets ...string) error
	Restart(ctx context.Context, targets ...string) error
}

// Options describes what a run does to a cluster on this machine.
type Options struct {
	Cluster ClusterControl
	// FaultName is "kill", "pause" or empty.
	FaultName string
	// Cores, if not empty, receive all nodes and controllers. The generator and the network simulator
	// move to their other cores, if they have any.
	Cores []int
}

// Run is loadgen.Run with pinning, a fault, and the controllers' CPU time. It undoes the pinning and the
// fault before it returns, even after ctx ends.
func Run(ctx context.Context, options loadgen.Options, local Options) (result *loadgen.Result, err error) {
	state, err := local.Cluster.GetState()
	if err != nil {
		return nil, err
	}
	options.Target.ProcessIDs = map[string]int{}
	for _, controller := range state.Controllers {
		if controller.PID != 0 {
			options.Target.ProcessIDs[controller.Name] = controller.PID
		}
	}
	var failedNames []string
	if local.FaultName != "" {
		inject, undo := local.Cluster.Kill, local.Cluster.Restart
		if local.FaultName == "pause" {
			inject, undo = local.Cluster.Pause, local.Cluster.Resume
		}
		options.Fault = &loadgen.Fault{Name: local.FaultName, Inject: func(ctx context.Context, nodeName string) error {
			failedNames = append(failedNames, nodeName)
			return inject(ctx, nodeName)
		}}
		// This runs after the pinning is undone, because a restarted node inherits this process's cores.
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
			defer cancel()
			if len(failedNames) > 0 {
				err = errors.Join(err, undo(ctx, failedNames...))
			}
		}()
	}
	if len(local.Cores) > 0 {
		originalCores := map[int][]int{}
		defer func() {
			for processID, cores := range originalCores {
				_ = affinity.SetCores(processID, cores) // fails for a killed node
			}
		}()
		if err := pinCluster(state, local.Cores, originalCores); err != nil {
			return nil, fmt.Errorf("pin the cluster: %w", err)
		}
	}
	return loadgen.Run(ctx, options)
}

// pinCluster records the previous cores of each process in originalCores.
func pinCluster(state devcluster.State, serverCores []int, originalCores map[int][]int) error {
	isServerByProcessID := map[int]bool{os.Getpid(): false}
	for _, processID := range state.OtherPIDs {
		isServerByProcessID[processID] = false
	}
	for _, node := range state.Nodes {
		isServerByProcessID[node.PID] = true
	}
	for _, controller := range state.Controllers {
		isServerByProcessID[controller.PID] = true
	}
	delete(isServerByProcessID, 0) // stopped
	for processID, isServer := range isServerByProcessID {
		currentCores, err := affinity.GetCores(processID)
		if err != nil {
			return err
		}
		cores := serverCores
		if !isServer {
			if cores = affinity.ExcludeCores(currentCores, serverCores); len(cores) == 0 {
				continue
			}
		}
		originalCores[processID] = currentCores
		if err := affinity.SetCores(processID, cores); err != nil {
			return err
		}
	}
	return nil
}
