package netsim

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Schedule holds, by source and destination region, the time in Unix nanoseconds at which the link
// will have transmitted every byte that it has accepted. Simulators that share it share their links.
type Schedule [RegionCount][RegionCount]atomic.Int64

// mapSchedule maps the file at path, which it creates if necessary, for the life of the process.
func mapSchedule(path string) (*Schedule, error) {
	const sizeBytes = unsafe.Sizeof(Schedule{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, fmt.Errorf("open link schedule: %w", err)
	}
	defer file.Close()
	truncateErr := file.Truncate(int64(sizeBytes))
	address, mapErr := unix.MmapPtr(int(file.Fd()), 0, nil, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateErr, mapErr); err != nil {
		return nil, fmt.Errorf("map link schedule: path=%q: %w", path, err)
	}
	return (*Schedule)(address), nil
}

// reserveTransmission queues a transmission behind all those that idleTime covers, and returns its end.
func reserveTransmission(idleTime *atomic.Int64, now time.Time, transmissionTime time.Duration) time.Time {
	for {
		previousEnd := idleTime.Load()
		end := max(previousEnd, now.UnixNano()) + int64(transmissionTime)
		if idleTime.CompareAndSwap(previousEnd, end) {
			return now.Add(time.Duration(end - now.UnixNano()))
		}
	}
}
