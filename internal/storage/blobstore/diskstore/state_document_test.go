package diskstore_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

func TestLateCopyIsReportedUntilValueIsRemoved(t *testing.T) {
	t.Parallel()
	harness := newRestorableHarness(t)
	directory, options := harness.options.CapacityDirectories[0], harness.options
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindFragment, 100)...)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.expectSuccess(harness.Close())
	time.Sleep(20 * time.Millisecond) // The kernel's file times advance once per scheduler tick.
	harness.expectSuccess(os.Rename(directory, directory+".old"))
	harness.expectSuccess(os.CopyFS(directory, os.DirFS(directory+".old")))
	// From the second start on, the volume is late but no longer detected as a copy.
	for startIndex, expected := range []string{blobstore.JoinedCopyValue, blobstore.JoinedCopyValue, ""} {
		resume, joined := make(chan struct{}), make(chan struct{}, 1)
		harness.options = options
		harness.options.MaxStartDelay, harness.options.OnVolumeChange = time.Millisecond, func() { joined <- struct{}{} }
		injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLock && strings.HasPrefix(op.Path, directory) {
				<-resume
			}
			return nil
		})
		harness.options.WrapFileSystem = func(base vfs.FS) vfs.FS { return errorfs.Wrap(base, injector) }
		harness.openStore()
		early, err := harness.GetValue(blobstore.IncompleteValueName)
		close(resume)
		if err != nil || early == nil || string(early) == blobstore.JoinedCopyValue {
			t.Fatalf("startIndex=%d: value=%q err=%v before the join", startIndex, early, err)
		}
		<-joined
		if actual, err := harness.GetValue(blobstore.IncompleteValueName); err != nil || string(actual) != expected {
			t.Fatalf("startIndex=%d: actual=%q expected=%q err=%v", startIndex, actual, expected, err)
		}
		if startIndex == 1 {
			harness.expectSuccess(harness.SetValue(blobstore.IncompleteValueName, nil))
		}
		harness.expectSuccess(harness.Close())
	}
}

// See journal/bugs/deletion/quorum-of-absent-volumes.md.
func TestValuesSurviveStartWithoutVolumeOfReplicas(t *testing.T) {
	harness := newMemoryHarness(t)
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 20, blobstore.KindReplica, 100)...)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.restartWithRename(harness.options.FastDirectories[0], "/unmounted")
	var err error
	if harness.getClaim() == "" {
		err = errors.New("the values do not count, although the absent volume has only replicas")
	}
	knownbug.ExpectFailure(t, err)
}
