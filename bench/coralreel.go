//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
	"github.com/coralreel/coralreel/internal/tools/loadgen/localrun"
)

const (
	smallWriteConcurrency    = 4000
	demotionCoordinatorCount = 3
)

// coralreelServer is a local cluster with default security and verification. Between runs it shares the
// client cores.
type coralreelServer struct {
	cluster     *devcluster.Cluster
	target      loadgen.Target
	serverCores []int
}

// startCoralreel uses all cores until the library is stored; the cluster inherits them from this process.
func (c *comparison) startCoralreel(ctx context.Context, r row, library *loadgen.Library, directory string) (server, error) {
	if err := affinity.SetCores(os.Getpid(), slices.Sorted(slices.Values(slices.Concat(c.serverCores, c.clientCores)))); err != nil {
		return nil, err
	}
	if c.executable == "" {
		c.executable = filepath.Join(c.directory, "coralreel")
		if err := runProgram(exec.CommandContext(ctx, "go", "build", "-o", c.executable, "github.com/coralreel/coralreel/cmd/coralreel")); err != nil {
			return nil, err
		}
	}
	cluster, err := devcluster.Up(ctx, devcluster.Options{
		Directory: directory, Executable: c.executable, NodesPerRegion: c.nodesPerRegion, BasePort: c.basePort,
		RegionRoundTrip: devcluster.DefaultRegionRoundTrip, Settings: slices.Concat(r.settings, c.settings),
	})
	if err != nil {
		return nil, err
	}
	s := &coralreelServer{cluster: cluster, serverCores: c.serverCores}
	if r.usesTLS {
		certificatePath, keyPath := c.getCertificatePaths()
		if err := cluster.EnableTLS(ctx, certificatePath, keyPath); err != nil {
			return s, err
		}
	}
	state, err := cluster.GetState()
	if err != nil {
		return s, err
	}
	s.target.Token = state.Token
	for _, node := range state.Nodes {
		if r.usesTLS {
			node.URL = strings.Replace(node.URL, "http:", "https:", 1)
		}
		s.target.Nodes = append(s.target.Nodes, loadgen.Node{Name: node.Name, Region: node.Region, URL: node.URL, AdminURL: node.AdminURL})
	}
	batch := loadgen.Batch{Target: s.target, Library: library, Concurrency: getConcurrency(library, smallWriteConcurrency), Logger: c.logger}
	if err := batch.UploadVideos(ctx); err != nil {
		return s, err
	}
	// A few coordinators fill their batches, which many would not.
	batch.Target.Nodes = s.target.Nodes[:demotionCoordinatorCount]
	if err := batch.DemoteVideos(ctx); err != nil {
		return s, err
	}
	if err := warmCaches(ctx, s.target, library); err != nil {
		return s, err
	}
	return s, pinAllProcesses(state, c.clientCores)
}

// pinAllProcesses includes this process.
func pinAllProcesses(state devcluster.State, cores []int) (err error) {
	processIDs := append([]int{os.Getpid()}, state.OtherPIDs...)
	for _, node := range state.Nodes {
		processIDs = append(processIDs, node.PID)
	}
	for _, controller := range state.Controllers {
		processIDs = append(processIDs, controller.PID)
	}
	for _, processID := range processIDs {
		err = errors.Join(err, affinity.SetCores(processID, cores))
	}
	return err
}

func (s *coralreelServer) runWorkload(ctx context.Context, options loadgen.Options, shouldFailNode bool) (*loadgen.Result, error) {
	options.Target = s.target
	local := localrun.Options{Cluster: s.cluster, Cores: s.serverCores}
	if shouldFailNode {
		local.FaultName = "kill"
	}
	return localrun.Run(ctx, options, local)
}

func (s *coralreelServer) stopServer() error { return s.cluster.Down(context.Background()) }
