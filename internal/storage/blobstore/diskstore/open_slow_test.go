package diskstore_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestStartDoesNotWaitForFrozenOrSlowVolume(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		kind  errorfs.OpKind
		delay time.Duration
	}{"frozen": {errorfs.OpLock, time.Minute}, "slow replay": {errorfs.OpFileReadAt, time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness, fragments := newMemoryHarness(t, withSecondCapacityVolume), storetest.NewRecords(0, 200, blobstore.KindFragment, 30_000)
			harness.StopMaintenance()
			storetest.PutRecords(t, harness, fragments[:20]...)
			harness.expectSuccess(harness.WriteCheckpoints())
			storetest.PutRecords(t, harness, fragments[20:]...)
			image, resumed := harness.cloneCrashImage(0, 0), make(chan struct{})
			resume := sync.OnceFunc(func() { close(resumed) })
			defer resume()
			harness.restartWith(func() {
				harness.options.MaxStartDelay = time.Millisecond
				harness.options.FileSystem = errorfs.Wrap(image, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == fault.kind && strings.HasPrefix(op.Path, secondDirectory) {
						select {
						case <-resumed:
						case <-time.After(fault.delay):
						}
					}
					return nil
				}))
			})
			harness.waitUntilFailedCount(t, 1)
			wasOpening := harness.HasOpeningVolume()
			resume()
			if harness.waitUntilFailedCount(t, 0); !wasOpening || harness.HasOpeningVolume() {
				t.Errorf("wasOpening=%t isOpening=%t, expected true and false", wasOpening, harness.HasOpeningVolume())
			}
			storetest.ExpectRecords(t, harness, fragments...)
		})
	}
}
