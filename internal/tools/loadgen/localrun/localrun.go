// Package localrun runs a benchmark on a cluster on this machine, which it can also pin and fail.
package localrun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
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
	// SlowShare of each region's nodes is starved at any time, from the warm-up on. SlowSeed selects them.
	SlowShare float64
	SlowSeed  uint64
	// Cores, if not empty, receive all nodes and controllers. The generator and the network simulator
	// move to their other cores, if they have any.
	Cores []int
}

// Run is loadgen.Run with pinning, faults, and the controllers' CPU time. It undoes the pinning and the
// faults before it returns, even after ctx ends.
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
	slowNodes := newStarver(state, local.SlowShare, local.SlowSeed)
	var failedNames []string
	if local.FaultName != "" {
		inject, undo := local.Cluster.Kill, local.Cluster.Restart
		if local.FaultName == "pause" {
			inject, undo = local.Cluster.Pause, local.Cluster.Resume
		}
		options.Fault = &loadgen.Fault{Name: local.FaultName, Inject: func(ctx context.Context, nodeName string) error {
			failedNames = append(failedNames, nodeName)
			slowNodes.excludeNode(nodeName)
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
	var starving sync.WaitGroup
	defer starving.Wait()
	starvingContext, stopStarving := context.WithCancel(ctx)
	defer stopStarving()
	starving.Go(func() { slowNodes.starveNodes(starvingContext, state) })
	if result, err = loadgen.Run(ctx, options); err == nil {
		result.SlowShare = local.SlowShare
	}
	return result, err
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
