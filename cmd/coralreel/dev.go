package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

// devFlags are the flags of every dev subcommand.
type devFlags struct {
	directory string
	isJSON    bool
}

// clusterAction is a method of devcluster.Cluster that takes the arguments of a subcommand.
type clusterAction func(cluster *devcluster.Cluster, ctx context.Context, arguments ...string) error

func newDevCommand() *cobra.Command {
	flags := &devFlags{}
	hasTargets := cobra.MinimumNArgs(1)
	command := newGroupCommand("dev", "Run a three-region cluster on this machine and inject faults",
		newDevUpCommand(flags),
		flags.newActionCommand("down", "Stop every process and keep the data", "", cobra.NoArgs, stopCluster),
		flags.newActionCommand("kill TARGET...", "Send SIGKILL to processes or regions", "east-0 west", hasTargets, (*devcluster.Cluster).Kill),
		flags.newActionCommand("pause TARGET...", "Send SIGSTOP to processes or regions", "east-0", hasTargets, (*devcluster.Cluster).Pause),
		flags.newActionCommand("resume TARGET...", "Send SIGCONT to processes or regions", "east-0", hasTargets, (*devcluster.Cluster).Resume),
		flags.newActionCommand("wipe TARGET...", "Kill processes or regions and delete their data", "west east-0 central-0", hasTargets, (*devcluster.Cluster).Wipe),
		flags.newActionCommand("restart TARGET...", "Restart processes or regions; wiped ones start as replacements", "west", hasTargets, (*devcluster.Cluster).Restart),
		flags.newActionCommand("cut REGION [REGION]", "Silently stop the traffic of one region's links, or of one link", "east west", cobra.RangeArgs(1, 2), (*devcluster.Cluster).Cut),
		flags.newActionCommand("heal [REGION [REGION]]", "Restore all links, one region's links, or one link", "east", cobra.MaximumNArgs(2), (*devcluster.Cluster).Heal),
		newDevBandwidthCommand(flags),
		newDevDiskCommand(flags),
		newDevAddCommand(flags),
		flags.newActionCommand("remove NODE...", "Drain and remove nodes, and leave their processes running", "east-0", hasTargets, (*devcluster.Cluster).Remove),
		newDevNetworkCommand())
	command.Long = command.Short + `.

The regions are east, central and west. A TARGET is a process name, such as east-0 or
east-controller-0, or a region with its controllers. DIR/cluster.json lists the processes.`
	command.Example = "  coralreel dev up --detach\n  coralreel dev cut west\n  coralreel dev down"
	addDirectoryFlag(command, &flags.directory)
	command.PersistentFlags().BoolVar(&flags.isJSON, "json", false, "print the resulting cluster.json")
	return command
}

func stopCluster(cluster *devcluster.Cluster, ctx context.Context, _ ...string) error {
	return cluster.Down(ctx)
}

func (flags *devFlags) newActionCommand(use, short, exampleArguments string, checkArguments cobra.PositionalArgs, action clusterAction) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: checkArguments}
	command.Example = fmt.Sprintf("  coralreel dev %s %s", command.Name(), exampleArguments)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := devcluster.Open(resolveDirectory(flags.directory))
		if err != nil {
			return err
		}
		// The executable of 'dev up' may be gone, as it is after 'go run'.
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		if err := action(cluster.WithExecutable(executable), command.Context(), arguments...); err != nil || !flags.isJSON {
			return err
		}
		state, err := cluster.GetState()
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(state)
	}
	return command
}

func newDevAddCommand(flags *devFlags) *cobra.Command {
	var count int
	command := flags.newActionCommand("add REGION", "Add nodes to a region", "east --count 2", cobra.ExactArgs(1),
		func(cluster *devcluster.Cluster, ctx context.Context, arguments ...string) error {
			return cluster.Add(ctx, arguments[0], count)
		})
	command.Flags().IntVar(&count, "count", 1, "number of nodes")
	return command
}

func newDevBandwidthCommand(flags *devFlags) *cobra.Command {
	var bandwidth netsim.Bandwidth
	parseRate := func(_ *cobra.Command, arguments []string) error { return bandwidth.Set(arguments[0]) }
	return flags.newActionCommand("bandwidth RATE|unlimited", "Limit each direction of every link between regions", "200Mbit", cobra.MatchAll(cobra.ExactArgs(1), parseRate),
		func(cluster *devcluster.Cluster, ctx context.Context, _ ...string) error {
			return cluster.SetBandwidth(ctx, bandwidth)
		})
}

func newDevDiskCommand(flags *devFlags) *cobra.Command {
	var fault devcluster.DiskFault
	command := flags.newActionCommand("disk FAULT TARGET...", "Fill, damage, slow or stall the disks of nodes or regions", "full east-0 west", cobra.MinimumNArgs(2),
		func(cluster *devcluster.Cluster, ctx context.Context, arguments ...string) error {
			fault.Name = arguments[0]
			return cluster.SetDiskFault(ctx, fault, arguments[1:]...)
		})
	command.Long = command.Short + `.

A FAULT replaces the disk's previous one, and outlasts restarts:
  full          all free space is taken away, and a write that extends a file returns ENOSPC;
                the space of deleted files is reusable, but not that of holes
  bad-sectors   reads of 16 random sectors of the present files return EIO, ENODATA, EILSEQ or EBADMSG,
                until those files are deleted
  write-errors  every write returns EIO
  sync-errors   every fsync returns EIO
  dead          every operation returns EIO
  slow          every read, write and fsync takes --delay longer, even from the page cache
  stalled       every read, write and fsync blocks
  healthy       ends the fault; a volume that has failed returns when its node restarts`
	command.Flags().StringVar(&fault.Class, "class", "", "only the `DISK` fast, capacity, or capacity-N for one of several (default all)")
	command.Flags().DurationVar(&fault.Delay, "delay", 100*time.Millisecond, "added to each operation of a slow disk")
	return command
}

// newDevNetworkCommand is the entry point of the simulator process that devcluster starts.
func newDevNetworkCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "network CONFIG_FILE",
		Short:  "Run the network simulator",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return netsim.Run(command.Context(), arguments[0], slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		},
	}
}
