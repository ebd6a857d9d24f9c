package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const stateRefreshInterval = time.Second

func newDevUpCommand(flags *devFlags) *cobra.Command {
	var options devcluster.Options
	var isDetached bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or reopen a local cluster and start it",
		Long: `Start one process per node and controller on loopback, and wait until uploads succeed in
every region. An existing DIR is reopened with its stored data, shape and settings.`,
		Example: `  coralreel dev up
  coralreel dev up --s3
  coralreel dev up --detach --set heat.half_life=10s
  coralreel dev up --nodes-per-region 3 --set stripe.width=3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.NodesPerRegion < 1 || options.ControllersPerRegion < 1 {
				return newUsageError("--nodes-per-region and --controllers-per-region must be at least 1")
			}
			if command.Flags().Changed("s3-gateways") && options.S3.GatewayCount < 1 {
				return newUsageError("--s3-gateways must be at least 1")
			}
			if !options.S3.IsEnabled && slices.ContainsFunc([]string{"s3-database", "s3-gateways", "s3-set"}, command.Flags().Changed) {
				return newUsageError("--s3-database, --s3-gateways and --s3-set need --s3")
			}
			options.Directory = resolveDirectory(flags.directory)
			return runDevUp(command, options, isDetached, flags.isJSON)
		},
	}
	flagSet := command.Flags()
	flagSet.IntVar(&options.NodesPerRegion, "nodes-per-region", devcluster.DefaultNodesPerRegion, "nodes in each region; at least stripe.width")
	flagSet.IntVar(&options.ControllersPerRegion, "controllers-per-region", devcluster.DefaultControllersPerRegion, "controllers in each region")
	flagSet.IntVar(&options.CapacityDiskCount, "capacity-disks", 1, "capacity volumes of each node")
	flagSet.DurationVar(&options.RegionRoundTrip, "region-rtt", devcluster.DefaultRegionRoundTrip, "round trip between regions")
	flagSet.Var(&options.RegionBandwidth, "region-bandwidth", "limit of each direction of each link between regions, such as 200Mbit")
	flagSet.IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, "first port; each process uses 4 (0 picks a free range)")
	flagSet.StringVar(&options.AuthorityDirectory, "authority", "", authorityFlagUsage)
	flagSet.BoolVar(&options.UsesTLS, "tls", false, "serve the video API over HTTPS, under the cluster's CA")
	flagSet.StringArrayVar(&options.Settings, "set", nil, "setting of every process, as `KEY=VALUE` (repeatable)")
	flagSet.BoolVar(&options.S3.IsEnabled, "s3", false, "also start coralreel-s3, from beside this executable or from PATH")
	flagSet.StringVar(&options.S3.Database, "s3-database", "", "`URL` of a PostgreSQL database for the S3 index (default: embedded)")
	flagSet.IntVar(&options.S3.GatewayCount, "s3-gateways", 0, "S3 gateways; several need --s3-database (default 1)")
	flagSet.StringArrayVar(&options.S3.Settings, "s3-set", nil, "setting of every S3 gateway, as `KEY=VALUE` (repeatable)")
	flagSet.BoolVar(&isDetached, "detach", false, "return once the cluster is ready, and leave it running")
	return command
}

func runDevUp(command *cobra.Command, options devcluster.Options, isDetached, isJSON bool) error {
	ctx, stop := notifyOnHangup(command.Context())
	defer stop()
	warnAboutStoredShape(command, options.Directory)
	startTime := time.Now()
	cluster, err := devcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	state, err := cluster.GetState()
	if err == nil && isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(state)
	} else if err == nil {
		printClusterSummary(command.OutOrStdout(), state, options.Directory, time.Since(startTime), isDetached)
	}
	if isDetached {
		return err
	}
	if err == nil {
		err = watchCluster(ctx, cluster)
	}
	if err == nil && ctx.Err() == nil {
		return nil // 'dev down' has stopped it, and a later 'dev up' may own it by now.
	}
	command.PrintErrln("Stopping the cluster.")
	return errors.Join(err, cluster.Down(context.WithoutCancel(ctx)))
}

// notifyOnHangup also ends ctx when the terminal closes, and ignores a closed stdout.
// Either would otherwise kill this process before it stops its children.
func notifyOnHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	return notifyOnSIGHUP(ctx)
}

func notifyOnSIGHUP(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func warnAboutStoredShape(command *cobra.Command, directory string) {
	if _, err := devcluster.Open(directory); err != nil {
		return
	}
	for _, name := range []string{"nodes-per-region", "controllers-per-region", "capacity-disks", "region-rtt", "base-port", "authority", "tls"} {
		if command.Flags().Changed(name) {
			command.PrintErrf("--%s is ignored: the cluster in %s keeps the value that it was created with.\n", name, directory)
		}
	}
	if command.Flags().Changed("region-bandwidth") {
		command.PrintErrf("--region-bandwidth is ignored: the cluster in %s exists. Change its limit with 'coralreel dev bandwidth'.\n", directory)
	}
}

// watchCluster keeps cluster.json current until ctx ends or no process is left.
func watchCluster(ctx context.Context, cluster *devcluster.Cluster) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(stateRefreshInterval):
		}
		if state, err := cluster.GetState(); err != nil || state.CountRunningProcesses() == 0 {
			return err
		}
	}
}

func printClusterSummary(output io.Writer, state devcluster.State, directory string, elapsed time.Duration, isDetached bool) {
	directoryArgument := ""
	if directory != resolveDirectory("") {
		directoryArgument = fmt.Sprintf(" --dir %q", directory)
	}
	stopInstruction := "Ctrl-C"
	if isDetached {
		stopInstruction = "coralreel dev down" + directoryArgument
	}
	fmt.Fprintf(output, "%d nodes and %d controllers are ready after %.1f s.\n", len(state.Nodes), len(state.Controllers), elapsed.Seconds())
	fmt.Fprintf(output, "  Video API  %s\n", state.Nodes[0].URL)
	if state.CAFile != "" {
		fmt.Fprintf(output, "  CA         %s\n", state.CAFile)
	}
	fmt.Fprintf(output, "  Admin      %s, also the dashboard\n", state.Nodes[0].AdminURL)
	fmt.Fprintf(output, "  Token      in %s, with every node's URL\n", filepath.Join(directory, "cluster.json"))
	fmt.Fprintf(output, "  Logs       %s\n", filepath.Join(directory, "logs"))
	fmt.Fprintf(output, "  Upload     coralreel upload%s FILE\n", directoryArgument)
	if s3 := state.S3; s3 != nil {
		fmt.Fprintf(output, "  S3         export AWS_ENDPOINT_URL=%s AWS_DEFAULT_REGION=us-east-1\n", s3.URL)
		fmt.Fprintf(output, "             export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s\n", s3.AccessKey, s3.SecretKey)
		fmt.Fprintf(output, "             export CORALREEL_S3_CONFIG=%q\n", s3.Gateways[0].ConfigFile)
		fmt.Fprintf(output, "             aws --endpoint-url %s s3 mb s3://videos\n", s3.URL)
	}
	fmt.Fprintf(output, "  Stop       %s\n", stopInstruction)
}
