package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
	"github.com/coralreel/coralreel/internal/tools/loadgen/affinity"
	"github.com/coralreel/coralreel/internal/tools/loadgen/localrun"
)

// The peak of the fleet, per hard disk and second.
const (
	fleetDiskCount        = 19_200.0
	fleetColdReadsPerDisk = 30_000 * (prefetchesPerView + 1) / fleetDiskCount
	fleetUploadsPerDisk   = 1400 / fleetDiskCount
)

const (
	// viralShare is the final rate of the viral video over that of the other reads that are not cold.
	viralShare   = 1.0 / 3
	targetWarmUp = 2 * loadgen.HotAge
	// downNode is in a region that the scenario does not repair.
	downNode = "central-0"
)

// targetOptions are those of the scenario target.
type targetOptions struct {
	load, coldShare, slowShare float64
	scanCount                  int
	hasRepair, hasDownNode     bool
	pageLifetime               time.Duration
	serverCores                []int
}

func (parsed *targetOptions) addFlags() {
	flag.Float64Var(&parsed.load, "load", 1, "target: cold reads and uploads per disk, as a `factor` of the fleet's peak")
	flag.Float64Var(&parsed.coldShare, "cold-share", 0.05, "target: `share` of the reads that are cold; a higher one omits hot reads, which need the cores")
	flag.Float64Var(&parsed.slowShare, "slow-share", 0.1, "target: `share` of the nodes that are starved")
	flag.IntVar(&parsed.scanCount, "scans", 16, "target: concurrent batch reads")
	flag.BoolVar(&parsed.hasRepair, "repair", true, "target: a node is refilled")
	flag.BoolVar(&parsed.hasDownNode, "down", true, "target: a node is down, from then on")
	flag.DurationVar(&parsed.pageLifetime, "page-lifetime", 6*time.Second, "target: time for which the page cache keeps a fragment")
	flag.Func("cores", "target: `list` of the nodes' cores, such as 0-19; the clients and the models get the others", func(list string) (err error) {
		parsed.serverCores, err = affinity.ParseCores(list)
		return err
	})
}

// prepareFeed imports the hot set and its reserve, and moves the disk model off the nodes' cores.
func (c *cluster) prepareFeed(ctx context.Context) error {
	library := loadgen.NewLibrary(c.library.Seed, c.library.Size, loadgen.LibraryShape{HotCount: 24, ReserveCount: 20}, loadgen.Shard{Count: 1})
	writer, err := c.newLibraryWriter()
	for index := 0; index < len(library.Videos) && err == nil; index++ {
		err = writer.importVideo(ctx, &library.Videos[index])
	}
	library.Videos, c.feedLibrary = append(library.Videos, c.library.Videos...), library
	return errors.Join(err, affinity.SetCores(c.disks.model.Process.Pid, affinity.ExcludeCores(c.cores, c.target.serverCores)))
}

// injectFaults leaves downNode down, and replaces a node whose repair a low rate limit then holds back.
func (c *cluster) injectFaults(ctx context.Context) (replacedNode string, err error) {
	if c.target.hasDownNode {
		err = c.runDev(ctx, "kill", downNode)
	}
	if err != nil || !c.target.hasRepair {
		return "", err
	}
	replacedNode = c.chooseNode("west")
	return replacedNode, errors.Join(c.runCLI(ctx, "cluster", "set", "repair.bytes_per_second=1KiB", "--yes"),
		c.wipeNodes(ctx, []string{replacedNode}), c.runDev(ctx, "restart", replacedNode))
}

// sendFeed sends the steered and capped feed with a viral video, whose warm-up begins at startAt.
func (c *cluster) sendFeed(ctx context.Context, startAt time.Time) (*loadgen.Result, error) {
	control, err := devcluster.Open(filepath.Join(c.directory, "cluster"))
	if err != nil {
		return nil, err
	}
	state, err := control.GetState()
	if err != nil {
		return nil, err
	}
	target := loadgen.Target{Token: state.Token}
	for _, node := range state.Nodes {
		target.Nodes = append(target.Nodes, loadgen.Node{Name: node.Name, Region: node.Region, URL: node.URL, AdminURL: node.AdminURL})
	}
	scale := c.target.load * float64(len(c.disks.volumes))
	rate := scale * fleetColdReadsPerDisk / c.target.coldShare
	return localrun.Run(ctx, loadgen.Options{
		Target: target, Library: c.feedLibrary, Shard: loadgen.Shard{Count: 1}, StartAt: startAt, Logger: slog.Default(),
		Workload: loadgen.Workload{
			Pattern: loadgen.PatternFeed, IsSteered: true, IsCapped: true, WarmUp: targetWarmUp, Duration: c.duration,
			Rate: rate, ColdShare: c.target.coldShare, UploadRate: scale * fleetUploadsPerDisk,
			Viral: loadgen.Viral{VideoCount: 1, Rate: viralShare * (1 - c.target.coldShare) * rate, Ramp: c.duration},
		},
	}, localrun.Options{Cluster: control, SlowShare: c.target.slowShare, SlowSeed: uint64(c.faultCount), Cores: c.target.serverCores})
}

// waitForRepair returns the time until the repair queue of node is empty.
func (c *cluster) waitForRepair(ctx context.Context, node string) (time.Duration, error) {
	startedAt := time.Now()
	if err := c.runCLI(ctx, "cluster", "unset", "repair.bytes_per_second", "--yes"); err != nil {
		return 0, err
	}
	err := waitUntil(ctx, c.duration+c.timeout, "refill "+node, func() (bool, error) {
		wait.Sleep(ctx, time.Second)
		current, err := c.readMetrics(node)
		return current.sumSamples("repair_queue_records") == 0, err
	})
	return time.Since(startedAt), err
}

// measureTarget runs the feed beside slow nodes, a node that is down, a repair and a scan. The last two start after the warm-up.
func measureTarget(ctx context.Context, c *cluster) (rows table, err error) {
	if c.feedLibrary == nil {
		if err := c.prepareFeed(ctx); err != nil {
			return nil, err
		}
	}
	replacedNode, err := c.injectFaults(ctx)
	_, diskErr := c.disks.takeUsage(c.slowdown) // The delays start here.
	if err := errors.Join(err, diskErr); err != nil {
		return nil, err
	}
	evictionCtx, stopEviction := context.WithCancel(ctx)
	var eviction sync.WaitGroup
	eviction.Go(func() { c.disks.expirePages(evictionCtx, c.target.pageLifetime) })
	defer eviction.Wait()
	defer stopEviction()

	var result *loadgen.Result
	var repairTime time.Duration
	var scan scanCounts
	startAt := time.Now().Add(5 * time.Second) // The generator opens its connections meanwhile.
	jobs, jobCtx := errgroup.WithContext(ctx)
	jobs.Go(func() (err error) { result, err = c.sendFeed(jobCtx, startAt); return err })
	wait.Sleep(jobCtx, time.Until(startAt.Add(targetWarmUp)))
	measured, err := c.sampleInterval(ctx, func() error {
		if replacedNode != "" {
			jobs.Go(func() (err error) { repairTime, err = c.waitForRepair(jobCtx, replacedNode); return err })
		}
		scanCtx, stopScan := context.WithDeadline(jobCtx, startAt.Add(targetWarmUp+c.duration))
		defer stopScan()
		jobs.Go(func() error { return c.scanLibrary(scanCtx, &scan) })
		<-scanCtx.Done()
		return nil
	})
	if err = errors.Join(err, jobs.Wait()); result == nil {
		return nil, err
	}
	rows.addRow("load; cold share; slow share; scans", "%g; %g; %g; %d", c.target.load, c.target.coldShare, c.target.slowShare, c.target.scanCount)
	if replacedNode != "" {
		rows.addRow("repair: MB/s beside the feed; records left; done (s)", "%.1f; %.0f; %.0f", measured.getIncrease(liveBytesMetric, replacedNode)/1e6/measured.seconds,
			measured.after.sumSamples("repair_queue_records", replacedNode), repairTime.Seconds())
	}
	rows.addRow("repair per second: records; decodes", "%.1f; %.1f", measured.getIncrease("repaired_records_total")/measured.seconds, measured.getIncrease("repair_decodes_total")/measured.seconds)
	rows.addRow("scan: MB/s; refused; failed", "%.0f; %d; %d", float64(scan.sizeBytes.Load())/1e6/measured.seconds, scan.refusedCount.Load(), scan.failedCount.Load())
	measured.addTargetRows(&rows, result)
	fmt.Print("\n", loadgen.FormatReport(result))
	return rows, errors.Join(err, result.CheckIntegrity())
}

// labelSyntax matches the label directory, and the names and delimiters of the other labels.
var labelSyntax = regexp.MustCompile(`directory="[^"]*",?|\w+=|["{}]`)

// formatIncreases lists the samples of one metric that have risen, by the values of their labels, over all nodes and disks.
func (measured interval) formatIncreases(metricName string, divisor float64) string {
	increases := map[string]float64{}
	for node, samples := range measured.after {
		for name, value := range samples {
			if labels, hasPrefix := strings.CutPrefix(name, metricName); hasPrefix && value > measured.before[node][name] {
				increases[labelSyntax.ReplaceAllString(labels, "")] += value - measured.before[node][name]
			}
		}
	}
	var texts []string
	for _, labels := range slices.Sorted(maps.Keys(increases)) {
		texts = append(texts, fmt.Sprintf("%s %.1f", labels, increases[labels]/divisor))
	}
	return strings.Join(texts, "; ")
}

// addTargetRows says where the time of the disks and of the cores went.
func (measured interval) addTargetRows(rows *table, result *loadgen.Result) {
	diskSeconds := measured.seconds * float64(len(measured.disks))
	for _, kind := range []struct {
		name         string
		getOperation func(diskUsage) operationUsage
	}{
		{"reads", func(usage diskUsage) operationUsage { return usage.Read }},
		{"writes", func(usage diskUsage) operationUsage { return usage.Write }},
		{"flushes", func(usage diskUsage) operationUsage { return usage.Flush }},
	} {
		rows.addRow(kind.name+" per disk: seeks/s; MB/s; busy", "%.1f; %.1f; %.0f%%",
			measured.sumUsage(func(usage diskUsage) float64 { return kind.getOperation(usage).SeekCount })/diskSeconds,
			measured.sumUsage(func(usage diskUsage) float64 { return kind.getOperation(usage).SizeBytes })/diskSeconds/1e6,
			100*measured.sumUsage(func(usage diskUsage) float64 { return kind.getOperation(usage).BusySeconds })/diskSeconds)
	}
	measured.addResourceRows(rows)
	rows.addRow("disk time, %", "%s", measured.formatIncreases("disk_busy_seconds_total", diskSeconds/100))
	for _, name := range []string{"head_reads_total", "admission_refusals_total", "http_failed_requests_total", "operation_failures_total"} {
		rows.addRow(name+" per second", "%s", measured.formatIncreases(name, measured.seconds))
	}
	rows.addRow("cores: nodes; clients", "%.1f; %.1f", measured.getIncrease("process_cpu_seconds_total")/measured.seconds, result.Client.CPUSeconds/measured.seconds)
	rows.addRow("share of the clients' cores that the host withheld", "%.2f", result.StealShares)
}
