//go:build external

package diskstore_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// newBtrfsHarness also returns a function that runs a shell script in the capacity directory.
func newBtrfsHarness(t *testing.T) (_ *harness, runScript func(script string)) {
	root := os.Getenv("BTRFS_TEST_DIRECTORY")
	if root == "" {
		t.Skip("set BTRFS_TEST_DIRECTORY to the mount point of a small, empty btrfs, which this test fills")
	}
	root, err := os.MkdirTemp(root, "volume")
	testsupport.RequireSuccess(t, err)
	t.Cleanup(func() { testsupport.RequireSuccess(t, os.RemoveAll(root)) })
	harness := newDiskHarness(t, func(options *diskstore.Options) {
		options.CapacityDirectories, options.AllowsAnyFileSystem = []string{root}, true
	})
	return harness, func(script string) {
		command := exec.Command("sh", "-c", script)
		command.Dir = root
		harness.expectSuccess(command.Run())
	}
}

const fillScript = `for name in filler-1 filler-2 filler-3; do dd if=/dev/urandom of=$name bs=4k; sync -f .; done`

// The directory's flag is cleared, so btrfs stands for a file system on which copy-on-write cannot be disabled.
func TestFullVolumeWithCopyOnWriteSegmentsErases(t *testing.T) {
	harness, runScript := newBtrfsHarness(t)
	harness.StopMaintenance()
	runScript(`chattr -C .`)
	records := storetest.NewRecords(0, 1000, blobstore.KindFragment, 100_000)
	storetest.PutRecords(t, harness, records...)
	harness.expectSuccess(harness.AssumeCopyOnWrite())
	runScript(fillScript)
	for index := 0; index < len(records); index += 37 {
		storetest.PutRecords(t, harness, storetest.NewRecord(index, blobstore.KindTombstone, 0))
		testsupport.WaitUntil(t, time.Minute, "the video is erased", func() bool {
			_ = harness.ReclaimSpace() // btrfs frees space only at its next commit.
			return !harness.hasPayloadBytes(records[index])
		})
		storetest.ExpectRecords(t, harness, records[index+1:min(index+37, len(records))]...)
	}
}

func TestFullBtrfsVolumeErases(t *testing.T) {
	harness, runScript := newBtrfsHarness(t)
	records := storetest.NewRecords(0, 300, blobstore.KindFragment, 100_000)
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() { // The segments of an earlier release are copy-on-write.
		runScript(`chattr -C . && for name in *.segment; do cat "$name" | cat > copy && mv copy "$name"; done`)
	})
	harness.expectSuccess(harness.ReclaimSpace())
	runScript(fillScript)
	for index := 0; index < 100; index += 7 {
		storetest.PutRecords(t, harness, storetest.NewRecord(index, blobstore.KindTombstone, 0))
	}
	for index := 0; index < 100; index += 7 {
		harness.expectErasure(t, records[index])
	}
	storetest.ExpectRecords(t, harness, records[100:]...)
}
