package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster/netsim"
)

const (
	fragmentCountMetric = `storage_records{kind="fragment"}`
	liveBytesMetric     = `storage_live_bytes{class="capacity"}`
	// minBusyBytes is more than the probes of a disk that takes no part in a repair.
	minBusyBytes = 1e6
)

func (c *cluster) chooseNode(region string) string {
	c.faultCount++
	return region + "-" + strconv.Itoa(c.faultCount%c.nodesPerRegion)
}

func (c *cluster) listRegionNames(region string) (names []string) {
	for index := range c.nodesPerRegion {
		names = append(names, region+"-"+strconv.Itoa(index))
	}
	return names
}

func measureFailedDisk(ctx context.Context, c *cluster) (table, error) {
	name := c.chooseNode("west")
	return c.measureRepair(ctx, []string{name}, func() error {
		return c.runDev(ctx, "disk", "dead", name, "--class", "capacity-2")
	})
}

func (c *cluster) measureReplacedNodes(ctx context.Context, names []string) (table, error) {
	return c.measureRepair(ctx, names, func() error { return errors.Join(c.wipeNodes(ctx, names), c.runDev(ctx, "restart", names...)) })
}

func measureReplacement(ctx context.Context, c *cluster) (table, error) {
	return c.measureReplacedNodes(ctx, []string{c.chooseNode("west")})
}

func measureLostRegion(ctx context.Context, c *cluster) (table, error) {
	return c.measureReplacedNodes(ctx, c.listRegionNames("west"))
}

// measureLostMachine moves the slots of a machine to the rest of its region. The machine stays down, in a region
// that no other scenario repairs.
func measureLostMachine(ctx context.Context, c *cluster) (table, error) {
	name := c.chooseNode("central")
	if err := c.runCLI(ctx, "cluster", "set", "repair.delay=2s", "--yes"); err != nil {
		return nil, err
	}
	receivers := slices.DeleteFunc(c.listRegionNames("central"), func(other string) bool { return other == name })
	rows, err := c.measureRepair(ctx, receivers, func() error { return c.wipeNodes(ctx, []string{name}) })
	return rows, errors.Join(err, c.runCLI(ctx, "cluster", "unset", "repair.delay", "--yes"))
}

// queueLoss holds repair back with a low rate limit, injects the fault, and waits until receivers know of the loss.
// It returns the number of fragments that receivers have after the repair.
func (c *cluster) queueLoss(ctx context.Context, receivers []string, injectFault func() error) (expectedCount float64, err error) {
	initial, err := c.readMetrics()
	if err := errors.Join(err, c.runCLI(ctx, "cluster", "set", "repair.bytes_per_second=1KiB", "--yes")); err != nil {
		return 0, err
	}
	if err := injectFault(); err != nil {
		return 0, err
	}
	err = waitUntil(ctx, c.timeout, "queue the lost fragments", func() (bool, error) {
		wait.Sleep(ctx, time.Second)
		current, err := c.readMetrics()
		missingCount := initial.sumSamples(fragmentCountMetric) - current.sumSamples(fragmentCountMetric)
		expectedCount = current.sumSamples(fragmentCountMetric, receivers...) + missingCount
		return missingCount > 0 && missingCount <= 1.02*current.sumSamples("repair_queue_records", receivers...), err
	})
	wait.Sleep(ctx, 3*time.Second)
	return expectedCount, err
}

// progress is a sample of a repair.
type progress struct{ seconds, liveBytes float64 }

// measureRepair times the repair of the fragments that injectFault removes, without its detection.
func (c *cluster) measureRepair(ctx context.Context, receivers []string, injectFault func() error) (rows table, err error) {
	expectedCount, err := c.queueLoss(ctx, receivers, injectFault)
	if err := errors.Join(err, c.runDev(ctx, "bandwidth", new(netsim.Bandwidth(float64(c.linkBandwidth)/c.slowdown)).String())); err != nil {
		return nil, err
	}
	var samples []progress
	counts, finishSeconds := map[string]float64{}, map[string]float64{}
	measured, err := c.measureInterval(ctx, func() error {
		startedAt := time.Now()
		if err := c.runCLI(ctx, "cluster", "unset", "repair.bytes_per_second", "--yes"); err != nil {
			return err
		}
		return waitUntil(ctx, c.timeout, "repair the lost fragments", func() (bool, error) {
			current, err := c.readMetrics(receivers...)
			samples = append(samples, progress{time.Since(startedAt).Seconds(), current.sumSamples(liveBytesMetric)})
			for name, values := range current {
				if values[fragmentCountMetric] != counts[name] {
					counts[name], finishSeconds[name] = values[fragmentCountMetric], time.Since(startedAt).Seconds()
				}
			}
			return current.sumSamples(fragmentCountMetric) >= expectedCount, err
		})
	})
	var finishTimes []float64
	for name, seconds := range finishSeconds {
		if measured.getIncrease(fragmentCountMetric, name) > 0 {
			finishTimes = append(finishTimes, seconds)
		}
	}
	if slices.Sort(finishTimes); len(finishTimes) > 0 {
		rows = c.describeRepair(measured, receivers, samples, finishTimes)
	}
	return rows, errors.Join(err, c.runDev(ctx, "bandwidth", "unlimited"))
}

func (c *cluster) describeRepair(measured interval, receivers []string, samples []progress, finishTimes []float64) (rows table) {
	fragmentCount, repairedBytes := measured.getIncrease(fragmentCountMetric, receivers...), measured.getIncrease(liveBytesMetric, receivers...)
	findSample := func(remainingShare float64) progress {
		minBytes := samples[len(samples)-1].liveBytes - remainingShare*repairedBytes
		return samples[slices.IndexFunc(samples, func(sample progress) bool { return sample.liveBytes >= minBytes })]
	}
	countBusyDisks := func(values []float64) int {
		index, _ := slices.BinarySearch(values, minBusyBytes)
		return len(values) - index
	}
	getWrittenBytes := func(usage diskUsage) float64 { return usage.Write.SizeBytes }
	getWriteSeconds := func(usage diskUsage) float64 { return usage.getBusySeconds() - usage.Read.BusySeconds }
	early, late, crossingBytes := findSample(0.9), findSample(0.1), measured.getIncrease("cross_region_sent_bytes_total")
	// The limit is the sequential transfer of the bytes read and written on all disks, or one inbound byte per repaired byte.
	limitSeconds := (measured.sumUsage(getReadBytes) + repairedBytes) / diskBytesPerSecond / float64(len(measured.disks))
	limitSeconds = max(limitSeconds, repairedBytes/diskBytesPerSecond/float64(len(finishTimes)*c.diskCount))
	if c.linkBandwidth != netsim.Unlimited {
		limitSeconds = max(limitSeconds, 8*repairedBytes/(2*float64(c.linkBandwidth)))
	}
	rows.addRow("repaired: fragments; MB; nodes", "%.0f; %.0f; %d", fragmentCount, repairedBytes/1e6, len(finishTimes))
	rows.addRow("nodes done: half; 90%; last; limit (s)", "%.1f; %.1f; %.1f; %.1f",
		getQuantile(finishTimes, 0.5), getQuantile(finishTimes, 0.9), getQuantile(finishTimes, 1), limitSeconds*c.slowdown)
	rows.addRow("MB/s: whole; from 10% to 90%", "%.0f; %.0f", repairedBytes/1e6/measured.modelSeconds, (late.liveBytes-early.liveBytes)/1e6/(late.seconds-early.seconds)*c.slowdown)
	rows.addRow("per fragment: read seeks; writes; decodes; by the targets", "%.1f; %.2f; %.2f; %.2f", measured.sumUsage(getReadSeeks)/fragmentCount,
		measured.getIncrease("repaired_records_total")/fragmentCount, measured.getIncrease("repair_decodes_total")/fragmentCount,
		measured.getIncrease("repair_decodes_total", receivers...)/fragmentCount)
	rows.addRow("of those read seeks, the probes'", "%.1f", float64(len(measured.disks))*measured.seconds/probeInterval.Seconds()/fragmentCount)
	rows.addRow("bytes per byte: read; between regions", "%.2f; %.2f", measured.sumUsage(getReadBytes)/repairedBytes, crossingBytes/repairedBytes)
	for _, role := range []struct {
		name                 string
		getBytes, getSeconds func(diskUsage) float64
		nodes                []string
	}{{"sources", getReadBytes, getReadSeconds, nil}, {"targets", getWrittenBytes, getWriteSeconds, receivers}} {
		maxSeconds := getQuantile(measured.listUsage(role.getSeconds, role.nodes...), 1)
		rows.addRow(fmt.Sprintf("%s: disks; s/GB; busiest: s/GB; busy", role.name), "%d; %.1f; %.2f; %.0f%%", countBusyDisks(measured.listUsage(role.getBytes, role.nodes...)),
			measured.sumUsage(role.getSeconds, role.nodes...)/repairedBytes*1e9, maxSeconds/repairedBytes*1e9, 100*maxSeconds/measured.modelSeconds)
	}
	if c.linkBandwidth != netsim.Unlimited {
		rows.addRow("bytes between regions over two links' capacity", "%.0f%%", 100*8*crossingBytes/measured.modelSeconds/(2*float64(c.linkBandwidth)))
	}
	rows.addRow("node CPU s/GB", "%.0f", measured.getIncrease("process_cpu_seconds_total")/repairedBytes*1e9)
	measured.addResourceRows(&rows)
	return rows
}
