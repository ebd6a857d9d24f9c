package main

import (
	"context"
	"errors"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

// measureScrub lets the scrubbers of three nodes run without pauses.
func measureScrub(ctx context.Context, c *cluster) (rows table, err error) {
	names := c.listRegionNames("east")[:3]
	changeSetting := func(verb, setting string) (err error) {
		for _, name := range names {
			err = errors.Join(err, c.runCLI(ctx, "cluster", verb, setting, "--node", name, "--yes"))
		}
		return err
	}
	if err := changeSetting("set", "scrub.interval=1s"); err != nil {
		return nil, err
	}
	wait.Sleep(ctx, 2*time.Second)
	measured, err := c.measureInterval(ctx, func() error { wait.Sleep(ctx, c.duration); return ctx.Err() })
	readBytes, readSeconds, nodeCount := measured.sumUsage(getReadBytes, names...), measured.sumUsage(getReadSeconds, names...), float64(len(names))
	rows.addRow("disk s/GB; limit", "%.1f; %.1f", readSeconds/readBytes*1e9, 1e9/diskBytesPerSecond)
	rows.addRow("seeks per record", "%.2f", measured.sumUsage(getReadSeeks, names...)/measured.getIncrease("scrubbed_records_total", names...))
	rows.addRow("per node: MB/s; reading disks; of", "%.0f; %.2f; %d", readBytes/1e6/measured.modelSeconds/nodeCount, readSeconds/measured.modelSeconds/nodeCount, c.diskCount)
	measured.addResourceRows(&rows)
	return rows, errors.Join(err, changeSetting("unset", "scrub.interval"))
}
