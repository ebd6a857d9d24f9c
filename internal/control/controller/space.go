package controller

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// maxDiskLimitBytes caps the reported size of the data directory's disk, so that a large shared disk with ample free space is not full.
const maxDiskLimitBytes = 10 << 30

// runSpaceSampling has its own goroutine, because statfs can block on a stalled disk.
func (c *controller) runSpaceSampling(ctx context.Context) {
	for {
		if usage, err := vfs.Default.GetDiskUsage(c.directory.path); err != nil {
			c.logger.Warn("cannot measure the free space of controller.data_directory", "error", err)
		} else {
			c.diskSpace.Store(&protocol.DiskSpace{
				Directory: c.directory.path, LimitBytes: int64(min(usage.TotalBytes, maxDiskLimitBytes)), AvailableBytes: int64(min(usage.AvailBytes, maxDiskLimitBytes)),
			})
		}
		if !wait.Sleep(ctx, protocol.FreeSpaceInterval) {
			return
		}
	}
}
