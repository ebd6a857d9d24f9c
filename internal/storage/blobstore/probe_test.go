package blobstore_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

func TestProbesMeasureIdleDiskWithSlowSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 300 * time.Millisecond
		var isSlow atomic.Bool
		harness := newMemoryHarness(t, func(options *blobstore.Options) {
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
