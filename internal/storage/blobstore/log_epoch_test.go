package blobstore_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestRestoreWithoutTemporaryFilesClearsValues(t *testing.T) {
	harness, tombstone := newDiskHarness(t), storetest.NewRecord(0, blobstore.KindTombstone, 0)
	directory := harness.options.CapacityDirectories[0]
	birthTime, identity := blobstore.GetBirthTime(directory), harness.readFile(directory+"/IDENTITY")
	if birthTime == 0 {
		t.Skip("the file system reports no birth times")
	}
	storetest.PutRecords(t, harness, tombstone)
	harness.expectSuccess(harness.SetValue("name", []byte("synced")))
	path, _ := harness.LocateRecord(tombstone.Key)
	harness.restartWith(func() {
		harness.removeIndexes()
		harness.expectSuccess(errors.Join(os.Remove(path), os.Remove(directory+"/checkpoint.tmp")))
		testsupport.WaitUntil(t, time.Minute, "IDENTITY has a new birth time", func() bool {
			harness.expectSuccess(errors.Join(os.Remove(directory+"/IDENTITY"), os.WriteFile(directory+"/IDENTITY", identity, 0o600)))
			return blobstore.GetBirthTime(directory) != birthTime
		})
	})
	harness.expectValue("")
}

func TestUpgradeOnFullDiskSavesLogEpochLater(t *testing.T) {
	var isFull atomic.Bool
	harness := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".tmp") {
			return syscall.ENOSPC
		}
		return nil
	}))
	harness.restartWith(func() {
		harness.expectSuccess(harness.memory.Remove("/data/capacity/checkpoint.tmp"))
		isFull.Store(true)
	})
	isFull.Store(false)
	tombstone := storetest.NewRecord(0, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, tombstone)
	harness.expectSuccess(harness.SetValue("name", []byte("synced")))
	path, _ := harness.LocateRecord(tombstone.Key)
	harness.restartWith(func() {
		harness.removeIndexes()
		harness.expectSuccess(harness.memory.Remove(path))
	})
	harness.expectValue("")
}
