package controller

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// maxDiskLimitBytes caps the reported size of the data directory's disk, so that a large shared disk with ample free space is not full.
const maxDiskLimitBytes = 10 << 30

// runSpaceSampling has its own goroutine, because it can block on a stalled disk.
func (c *controller) runSpaceSampling(ctx context.Context) {
	for {
		disk := c.directory.sampleDisk()
		if previous := c.diskSpace.Swap(disk); disk.Failure != "" && (previous == nil || previous.Failure == "") {
			c.logger.Error("the disk of controller.data_directory has failed", "error", disk.Failure)
		}
		if !wait.Sleep(ctx, protocol.FreeSpaceInterval) {
			return
		}
	}
}

// sampleDisk also writes to the lock file, because an idle controller writes nothing else, and so would not notice a failed disk.
func (d *dataDirectory) sampleDisk() *protocol.DiskSpace {
	_, writeErr := d.lock.WriteAt([]byte("\n"), 0)
	syncErr := d.lock.Sync()
	usage, usageErr := vfs.Default.GetDiskUsage(d.path)
	disk := &protocol.DiskSpace{
		Directory: d.path, LimitBytes: int64(min(usage.TotalBytes, maxDiskLimitBytes)), AvailableBytes: int64(min(usage.AvailBytes, maxDiskLimitBytes)),
	}
	if err := cmp.Or(writeErr, syncErr, usageErr); err != nil {
		disk.Failure = err.Error()
	}
	return disk
}
