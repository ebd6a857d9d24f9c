package diskstore_test

import (
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
)

func TestProbesMeasureIdleDiskWithSlowSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 300 * time.Millisecond
		var isSlow atomic.Bool
		harness := newMemoryHarness(t, func(options *diskstore.Options) {
			options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isSlow.Load() && op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "capacity") {
					time.Sleep(delay)
				}
				return nil
			}))
		})
		go harness.RunProbes()
		for _, expectedLatencies := range []map[string]time.Duration{{"capacity": delay}, nil} {
			isSlow.Store(expectedLatencies != nil)
			time.Sleep(10 * time.Second)
			for _, disk := range harness.ListDisks() {
				if disk.WriteLatency != expectedLatencies[disk.Class] || disk.ReadLatency != 0 {
					t.Errorf("disk=%+v expectedLatencies=%v", disk, expectedLatencies)
				}
			}
		}
		harness.expectSuccess(harness.Close())
		time.Sleep(time.Minute)
	})
}

func TestProbesFailIdleVolumeThatCannotWrite(t *testing.T) {
	for name, fault := range map[string]struct {
		kind                errorfs.OpKind
		err                 error
		errorCount          int64
		expectedFailedCount int
	}{
		"write errors":       {errorfs.OpFileWriteAt, syscall.EIO, math.MaxInt64, 1},
		"sync errors":        {errorfs.OpFileSyncData, syscall.EIO, math.MaxInt64, 1},
		"one bad sector":     {errorfs.OpFileSyncData, syscall.EIO, 1, 0},
		"shortage of space":  {errorfs.OpFileWriteAt, syscall.ENOSPC, math.MaxInt64, 0},
		"shortage of memory": {errorfs.OpFileWriteAt, syscall.ENOMEM, math.MaxInt64, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var remainingCount atomic.Int64
				harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
					if op.Kind == fault.kind && strings.Contains(op.Path, "capacity") && remainingCount.Add(-1) >= 0 {
						return fault.err
					}
					return nil
				}))
				defer time.Sleep(time.Minute)
				defer func() { harness.expectSuccess(harness.Close()) }()
				remainingCount.Store(fault.errorCount)
				go harness.RunProbes()
				time.Sleep(10 * time.Second)
				harness.expectFailedVolumeCount(fault.expectedFailedCount)
			})
		})
	}
}
