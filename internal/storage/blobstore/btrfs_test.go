//go:build external

package blobstore_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestFullBtrfsVolumeErases(t *testing.T) {
	root := os.Getenv("BTRFS_TEST_DIRECTORY")
	if root == "" {
		t.Skip("set BTRFS_TEST_DIRECTORY to the mount point of a small, empty btrfs, which this test fills")
	}
	harness := newDiskHarness(t, func(options *blobstore.Options) {
		options.CapacityDirectories, options.AllowsAnyFileSystem = []string{root}, true
	})
	runScript := func(script string) {
		command := exec.Command("sh", "-c", script)
		command.Dir = root
		harness.expectSuccess(command.Run())
	}
	records := storetest.NewRecords(0, 300, blobstore.KindFragment, 100_000)
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() { // The segments of an earlier release are copy-on-write.
		runScript(`chattr -C . && for name in *.segment; do cat "$name" | cat > copy && mv copy "$name"; done`)
	})
	harness.expectSuccess(harness.ReclaimSpace())
	runScript(`for name in filler-1 filler-2 filler-3; do dd if=/dev/urandom of=$name bs=4k; sync -f .; done`)
	for index := 0; index < 100; index += 7 {
		storetest.PutRecords(t, harness, storetest.NewRecord(index, blobstore.KindTombstone, 0))
	}
	for index := 0; index < 100; index += 7 {
		harness.expectErasure(t, records[index])
	}
	storetest.ExpectRecords(t, harness, records[100:]...)
}
