package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
)

// cluster is a local cluster with a cold library on modelled disks.
type cluster struct {
	*options
	directory, server string
	cores             []int // on which this process could run at its start
	disks             diskArray
	library           *loadgen.Library
	feedLibrary       *loadgen.Library // library with a hot set; nil until the scenario target has run
	hasViews          bool             // The current scenario runs beside views.
	faultCount        int              // It rotates the targets of the faults.
}

func runCommand(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %s: arguments=%q output=%q: %w", name, arguments, output, err)
	}
	return nil
}

func runConcurrently[Item any](items []Item, action func(Item) error) error {
	var actions errgroup.Group
	actions.SetLimit(32)
	for _, item := range items {
		actions.Go(func() error { return action(item) })
	}
	return actions.Wait()
}

// waitUntil polls isDone until it reports true or fails.
func waitUntil(ctx context.Context, timeout time.Duration, description string, isDone func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for wait.Sleep(ctx, 200*time.Millisecond) {
		if hasFinished, err := isDone(); hasFinished || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: timeout=%s: %w", description, timeout, ctx.Err())
}

func (c *cluster) runCLI(ctx context.Context, arguments ...string) error {
	return runCommand(ctx, c.server, append(arguments, "--dir", filepath.Join(c.directory, "cluster"))...)
}

func (c *cluster) start(ctx context.Context) error {
	// The short half-life demotes at once, and the small cache makes each view a cold one.
	arguments := []string{"dev", "up", "--detach", "--nodes-per-region", strconv.Itoa(c.nodesPerRegion), "--capacity-disks", strconv.Itoa(c.diskCount)}
	for _, setting := range append([]string{"heat.half_life=2s", "cache.memory_bytes=32MiB"}, c.settings...) {
		arguments = append(arguments, "--set", setting)
	}
	if c.usesTLS {
		arguments = append(arguments, "--tls")
	}
	if err := c.runCLI(ctx, arguments...); err != nil || !c.usesTLS {
		return err
	}
	state, err := devcluster.ReadState(filepath.Join(c.directory, "cluster"))
	return errors.Join(err, os.Setenv("SSL_CERT_FILE", state.CAFile)) // crypto/x509 reads it at the first handshake.
}

// runDev runs a subcommand of dev on targets. The server's own binary does it, so that it may be of an earlier release.
func (c *cluster) runDev(ctx context.Context, subcommand string, targets ...string) error {
	return c.runCLI(ctx, append([]string{"dev", subcommand}, targets...)...)
}

func (c *cluster) create(ctx context.Context) (err error) {
	if c.directory, err = os.MkdirTemp(c.parentDirectory, "coldtier"); err != nil {
		return err
	}
	c.server = c.servers[0]
	if c.cores, err = affinity.GetCores(os.Getpid()); err != nil {
		return err
	}
	if err := c.start(ctx); err != nil {
		return err
	}
	if err := c.runDev(ctx, "down"); err != nil {
		return err
	}
	if err := c.disks.mountVolumes(ctx, c.directory, c.modelPath); err != nil {
		return err
	}
	if err := c.start(ctx); err != nil {
		return err
	}
	log.Printf("preparing the library: videoCount=%d", c.videoCount)
	if err := c.writeLibrary(ctx); err != nil {
		return err
	}
	wait.Sleep(ctx, 5*time.Second) // The released replicas are erased meanwhile.
	return runCommand(ctx, "sync", append([]string{"--file-system"}, c.disks.volumes...)...)
}

// switchServer restarts the cluster with another binary, which also ends all faults.
func (c *cluster) switchServer(ctx context.Context, server string) error {
	if server == c.server {
		return nil
	}
	if err := c.runDev(ctx, "down"); err != nil {
		return err
	}
	c.server = server
	return c.start(ctx)
}

func (c *cluster) remove(ctx context.Context) (err error) {
	err = c.runDev(ctx, "down")
	if c.logDirectory != "" {
		err = errors.Join(err, os.CopyFS(c.logDirectory, os.DirFS(filepath.Join(c.directory, "cluster", "logs"))))
	}
	return errors.Join(err, c.disks.unmountVolumes(ctx), os.RemoveAll(c.directory))
}

// listNodes returns the running nodes of regions, or of all regions.
func (c *cluster) listNodes(regions ...string) ([]devcluster.NodeState, error) {
	state, err := devcluster.ReadState(filepath.Join(c.directory, "cluster"))
	return slices.DeleteFunc(state.Nodes, func(node devcluster.NodeState) bool {
		return node.PID == 0 || len(regions) > 0 && !slices.Contains(regions, node.Region)
	}), err
}

// wipeNodes kills nodes, and leaves them empty disks.
func (c *cluster) wipeNodes(ctx context.Context, names []string) error {
	if err := c.runDev(ctx, "kill", names...); err != nil {
		return err
	}
	return c.disks.replaceDisks(ctx, names, func() error { return c.runDev(ctx, "wipe", names...) })
}
