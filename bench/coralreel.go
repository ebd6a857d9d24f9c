//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
	"github.com/coralreel/coralreel/internal/tools/loadgen/localrun"
)

const (
	smallWriteConcurrency    = 4000
	demotionCoordinatorCount = 3
	// The three clusters of a row run at the same time.
	portsPerCluster = 320
)

// coralreelServer is a local cluster with default security and verification. Between runs it shares the
// client cores.
type coralreelServer struct {
	cluster     *devcluster.Cluster
	target      loadgen.Target
	serverCores []int
}

// startCoralreel uses all cores until the library is stored; the cluster inherits them from this process.
func (c *comparison) startCoralreel(ctx context.Context, r row, current *measuredSystem, directory string) (server, error) {
	if err := affinity.SetCores(os.Getpid(), slices.Sorted(slices.Values(slices.Concat(c.serverCores, c.clientCores)))); err != nil {
		return nil, err
	}
	if c.executable == "" {
		c.executable = filepath.Join(c.directory, "coralreel")
		if err := runProgram(exec.CommandContext(ctx, "go", "build", "-o", c.executable, "github.com/coralreel/coralreel/cmd/coralreel")); err != nil {
			return nil, err
		}
	}
	library, executable := current.library, c.executable
	basePort := c.basePort + portsPerCluster*slices.Index([]string{systemCoralreel, systemBaseline, systemRouted}, current.systemName)
	if current.systemName == systemBaseline {
		executable = c.baselineExecutable
	}
	// Each build creates its own cluster, because an older one cannot read a newer cluster map.
	command := exec.CommandContext(ctx, executable, "dev", "up", "--detach", "--dir", directory,
		"--nodes-per-region", strconv.Itoa(c.nodesPerRegion), "--base-port", strconv.Itoa(basePort))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // It then stops its processes.
	for _, setting := range slices.Concat(r.settings, c.settings) {
		command.Args = append(command.Args, "--set", setting)
	}
	if err := runProgram(command); err != nil {
		return nil, err
	}
	cluster, err := devcluster.Open(directory)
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
