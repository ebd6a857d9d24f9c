// Command coldtier measures the cold tier and its repair on a local cluster whose capacity disks are modelled hard
// disks. It prints one table per scenario. bench/README.md describes the scenarios and the figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

// namespaceVariable is set in the process that runs in private namespaces, so that no mount or port outlives it.
const namespaceVariable = "COLDTIER_HAS_NAMESPACES"

// scenario measures one job. It leaves the cluster ready for the next one.
type scenario func(ctx context.Context, c *cluster) (table, error)

var scenarios = map[string]scenario{
	"views": measureViews, "scrub": measureScrub, "disk": measureFailedDisk, "replacement": measureReplacement,
	"machine": measureLostMachine, "region": measureLostRegion, "ordering": measureOrdering, "writes": measureWrites,
	"feed": measureFeed, "starts": measureStarts, "slow-viewers": measureSlowViewers, "target": measureTarget,
}

type options struct {
	servers                                  []string
	modelPath, logDirectory, parentDirectory string
	nodesPerRegion, diskCount, videoCount    int
	groupCount, bucketCount                  int
	writesPerSecond                          float64
	settings                                 []string
	slowdown, viewsPerSecond                 float64
	linkBandwidth                            netsim.Bandwidth
	duration, timeout                        time.Duration
	seed                                     uint64
	usesTLS                                  bool
	target                                   targetOptions
}

// table is a list of names and formatted values.
type table [][2]string

func (rows *table) addRow(name, format string, values ...any) {
	*rows = append(*rows, [2]string{name, fmt.Sprintf(format, values...)})
}

func printTable(title string, rows table) error {
	writer := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(writer, "\n== %s\n", title)
	for _, row := range rows {
		fmt.Fprintf(writer, "%s\t%s\n", row[0], row[1])
	}
	return writer.Flush()
}

func runScenarios(ctx context.Context, parsed *options, names []string) (err error) {
	c := &cluster{options: parsed}
	defer func() { err = errors.Join(err, c.remove(context.WithoutCancel(ctx))) }()
	if err := c.create(ctx); err != nil {
		return err
	}
	for _, name := range names {
		if flagName, value, isAssignment := strings.Cut(name, "="); isAssignment {
			if err := flag.Set(flagName, value); err != nil {
				return fmt.Errorf("argument=%q: %w", name, err)
			}
			continue
		}
		for _, server := range parsed.servers {
			if err := c.switchServer(ctx, server); err != nil {
				return err
			}
			log.Printf("scenario=%s", name)
			var scenarioName string
			scenarioName, c.hasViews = strings.CutSuffix(name, "+views")
			rows, err := scenarios[scenarioName](ctx, c)
			if err := errors.Join(err, printTable(name+" "+server, rows)); err != nil {
				return fmt.Errorf("scenario=%s server=%s: %w", name, server, err)
			}
		}
	}
	return nil
}

func enterNamespaces(ctx context.Context) error {
	if os.Getenv(namespaceVariable) != "" {
		return runCommand(ctx, "ip", "link", "set", "lo", "up")
	}
	path, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(path, append([]string{path, "--mount", "--net"}, os.Args...), append(os.Environ(), namespaceVariable+"=1"))
}

func main() {
	parsed := options{servers: []string{"bin/coralreel"}}
	flag.Func("server", "comma-separated `binaries`; the first writes the library, and each runs every scenario (default bin/coralreel)", func(list string) error {
		parsed.servers = strings.Split(list, ",")
		return nil
	})
	flag.StringVar(&parsed.modelPath, "model", "bin/harddisk", "`path` of the built ./bench/harddisk")
	flag.StringVar(&parsed.logDirectory, "logs", "", "new `directory` that keeps the nodes' logs")
	flag.StringVar(&parsed.parentDirectory, "directory", "/dev/shm", "`directory` for the cluster and the images of its disks")
	flag.IntVar(&parsed.nodesPerRegion, "nodes", 10, "nodes per region")
	flag.IntVar(&parsed.diskCount, "disks", 1, "capacity disks per node")
	flag.IntVar(&parsed.videoCount, "videos", 500, "cold videos of 8.3 MB on average")
	flag.IntVar(&parsed.groupCount, "groups", 0, "groups that get videos, or 0 for all")
	flag.IntVar(&parsed.bucketCount, "buckets", videoid.BucketCount, "inventory buckets per group that get videos; few emulate the full ones of a large library")
	flag.Float64Var(&parsed.writesPerSecond, "writes", 2, "new videos, and then deletes, per second in the scenario writes")
	flag.Func("set", "`KEY=VALUE` of a setting (repeatable)", func(setting string) error {
		parsed.settings = append(parsed.settings, setting)
		return nil
	})
	flag.Float64Var(&parsed.slowdown, "slowdown", 1, "`factor` by which disks and links are slower, so that they bind before the cores")
	flag.Float64Var(&parsed.viewsPerSecond, "views", 20, "cold views per second, in the scenario views and with the suffix +views")
	flag.Var(&parsed.linkBandwidth, "links", "`bandwidth` of each link between regions during a repair, before the slowdown")
	flag.DurationVar(&parsed.duration, "duration", 15*time.Second, "length of the scenarios that have no end")
	flag.DurationVar(&parsed.timeout, "timeout", 2*time.Minute, "timeout of a repair")
	flag.Uint64Var(&parsed.seed, "seed", 1, "seed of the videos' sizes and bytes")
	flag.BoolVar(&parsed.usesTLS, "tls", false, "serve the video API over TLS")
	parsed.target.addFlags()
	flag.Parse()
	isUnknown := func(name string) bool {
		return scenarios[strings.TrimSuffix(name, "+views")] == nil && !strings.Contains(name, "=")
	}
	if flag.NArg() == 0 || parsed.bucketCount < 1 || parsed.writesPerSecond <= 0 || slices.ContainsFunc(flag.Args(), isUnknown) {
		log.Fatalf("usage: coldtier [flags] (SCENARIO[+views] | FLAG=VALUE)...; buckets and writes must be positive; scenarios=%v", slices.Sorted(maps.Keys(scenarios)))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := enterNamespaces(ctx); err != nil {
		log.Fatal(err)
	}
	if err := runScenarios(ctx, &parsed, flag.Args()); err != nil {
		log.Fatal(err)
	}
}
