package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

const (
	orderedBytesMetric = "storage_ordered_bytes_total"
	// orderingQuietTime outlasts the pause between two passes. The first pass only counts fragments.
	orderingQuietTime = 21 * time.Second
	// Each disk is probed once per probeInterval, whatever the load.
	probeInterval = 4 * time.Second
	// checkpointTime outlasts the checkpoints that follow a start.
	checkpointTime = 30 * time.Second
)

func (c *cluster) measureIdleCluster(ctx context.Context) (interval, error) {
	return c.measureInterval(ctx, func() error { wait.Sleep(ctx, 2*probeInterval); return ctx.Err() })
}

// addCostRows divides the disk work of the interval, less that of idle, by unitCount.
func (measured interval) addCostRows(rows *table, idle interval, unit string, unitCount float64) {
	getPerUnit := func(getValue func(diskUsage) float64) float64 {
		idleUsage := getQuantile(idle.listUsage(getValue), 0.1) * float64(len(idle.disks)) // Some disks write a late checkpoint.
		return (measured.sumUsage(getValue) - idleUsage*measured.seconds/idle.seconds) / unitCount
	}
	readCount := getPerUnit(getReadSeeks)
	writeCount := getPerUnit(func(usage diskUsage) float64 { return usage.Write.SeekCount })
	flushCount := getPerUnit(func(usage diskUsage) float64 { return usage.Flush.SeekCount })
	rows.addRow("per "+unit+": read seeks; write seeks; flushes; all; disk ms", "%.1f; %.1f; %.1f; %.1f; %.0f",
		readCount, writeCount, flushCount, readCount+writeCount+flushCount, 1000*getPerUnit(diskUsage.getBusySeconds))
	measured.addResourceRows(rows)
}

// measureOrdering waits until the disks have ordered their logs. A node knows a hard disk only by its reads.
func measureOrdering(ctx context.Context, c *cluster) (rows table, err error) {
	idle, err := c.measureIdleCluster(ctx)
	if err != nil {
		return nil, err
	}
	var orderedBytes float64
	startedAt, progressAt := time.Now(), time.Now()
	measured, err := c.measureInterval(ctx, func() error {
		return waitUntil(ctx, c.timeout+2*orderingQuietTime, "order the logs", func() (bool, error) {
			wait.Sleep(ctx, time.Second)
			current, err := c.readMetrics()
			if sum := current.sumSamples(orderedBytesMetric); sum != orderedBytes {
				orderedBytes, progressAt = sum, time.Now()
			}
			return time.Since(progressAt) >= orderingQuietTime && time.Since(startedAt) >= 2*orderingQuietTime, err
		})
	})
	if err != nil {
		return nil, err
	}
	movedBytes, liveBytes := measured.getIncrease(orderedBytesMetric), measured.after.sumSamples(liveBytesMetric)
	rows.addRow("MB: stored; moved before; moved; last move (s)", "%.0f; %.0f; %.0f; %.0f",
		liveBytes/1e6, (orderedBytes-movedBytes)/1e6, movedBytes/1e6, progressAt.Sub(startedAt).Seconds())
	measured.addCostRows(&rows, idle, "fragment", movedBytes/liveBytes*measured.after.sumSamples(fragmentCountMetric))
	return rows, nil
}

// measureSteadyWrites starts action for each of videos at -writes a second. It measures the last -duration of that.
func (c *cluster) measureSteadyWrites(ctx context.Context, videos []loadgen.Video, action func(context.Context, *loadgen.Video) error) (interval, error) {
	var actions errgroup.Group
	actions.Go(func() error {
		for index := range videos {
			actions.Go(func() error { return action(ctx, &videos[index]) })
			wait.Sleep(ctx, time.Duration(float64(time.Second)/c.writesPerSecond))
		}
		return nil
	})
	wait.Sleep(ctx, time.Duration(float64(len(videos))/c.writesPerSecond*float64(time.Second))-c.duration)
	measured, err := c.measureInterval(ctx, func() error { wait.Sleep(ctx, c.duration); return ctx.Err() })
	return measured, errors.Join(err, actions.Wait())
}

// measureWrites counts the disk work of new videos that the policy demotes, and then that of their deletes.
func measureWrites(ctx context.Context, c *cluster) (rows table, err error) {
	shape := loadgen.LibraryShape{HotCount: int(c.writesPerSecond * 2 * c.duration.Seconds())}
	videos := loadgen.NewLibrary(c.library.Seed, c.library.Size, shape, loadgen.Shard{Count: 1}).Videos
	writer, writerErr := c.newLibraryWriter()
	_, _ = c.disks.takeUsage(c.slowdown) // The delays start here. The next call reports an error.
	wait.Sleep(ctx, checkpointTime)
	idle, err := c.measureIdleCluster(ctx)
	if err := errors.Join(writerErr, err); err != nil {
		return nil, err
	}
	demoted, err := c.measureSteadyWrites(ctx, videos, writer.importVideo)
	if err != nil {
		return nil, fmt.Errorf("import the new videos: %w", err)
	}
	demoted.addCostRows(&rows, idle, "demotion", demoted.getIncrease("demotions_total"))
	if err := waitUntil(ctx, c.timeout, "demote the new videos", func() (bool, error) {
		current, err := c.readMetrics()
		return current.sumSamples(`storage_records{kind="replica"}`) == 0, err
	}); err != nil {
		return rows, err
	}
	deleted, err := c.measureSteadyWrites(ctx, videos, func(ctx context.Context, video *loadgen.Video) error {
		return writer.sendRequest(ctx, http.MethodPut, "/v1/tombstones/"+video.ID.String(), nil)
	})
	deleted.addCostRows(&rows, idle, "delete", c.writesPerSecond*deleted.seconds)
	return rows, err
}
