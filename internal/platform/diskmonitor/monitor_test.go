package diskmonitor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestMonitorReportsStallsAndLatencies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		var delay time.Duration
		file, err := monitor.WrapFileSystem(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			time.Sleep(delay)
			return nil
		}))).Create("file", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		expectAfter := func(duration time.Duration, areReadsStalled, areWritesStalled bool) {
			t.Helper()
			time.Sleep(duration)
			synctest.Wait()
			if readErr, writeErr := monitor.CheckReads(), monitor.CheckWrites(); (readErr != nil) != areReadsStalled || (writeErr != nil) != areWritesStalled {
				t.Fatalf("readErr=%v writeErr=%v", readErr, writeErr)
			}
		}
		delay = 2 * StallTimeout
		go func() { _ = file.Sync() }()
		expectAfter(StallTimeout-1, false, false)
		expectAfter(1, false, true)
		expectAfter(StallTimeout, false, false)

		delay = time.Millisecond
		for range MaxPendingCount {
			go func() { _, _ = file.ReadAt(make([]byte, 1), 0) }()
		}
		expectAfter(0, true, true)
		expectAfter(delay, false, false)
		if latency := monitor.GetSyncLatency(); latency != 0 {
			t.Fatalf("syncLatency=%v of too few samples", latency)
		}
		for range minSampleCount {
			_ = file.Sync()
		}
		if latency := monitor.GetSyncLatency(); latency != delay {
			t.Fatalf("syncLatency=%v, expected %v", latency, delay)
		}
		time.Sleep(maxSampleAge + 1)
		if latency := monitor.GetSyncLatency(); latency != 0 {
			t.Fatalf("syncLatency=%v of an idle disk", latency)
		}
	})
}
