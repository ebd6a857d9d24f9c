package diskstore_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func (harness *harness) waitUntilFailedCount(t *testing.T, expectedCount int) {
	t.Helper()
	testsupport.WaitUntil(t, time.Minute, "the expected number of volumes has failed", func() bool {
		usage := harness.GetUsage()
		return usage.Fast.FailedVolumeCount+usage.Capacity.FailedVolumeCount == expectedCount
	})
}

func TestDiskAtTwoPathsOpensOnce(t *testing.T) {
	t.Parallel()
	harness, records := newDiskHarness(t), storetest.NewRecords(0, 10, blobstore.KindFragment, 70_000)
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() {
		directory := harness.options.CapacityDirectories[0]
		harness.expectSuccess(os.Symlink(directory, directory+"-alias"))
		harness.options.CapacityDirectories = []string{directory, directory + "-alias"}
	})
	harness.expectSuccess(harness.ReclaimSpace())
	storetest.ExpectRecords(t, harness, records...)
	harness.expectFailedVolumeCount(1)
}

// A rename has the effect of a lazy unmount, and needs no root.
func TestVolumeWritesOnlyToDirectoryThatItOpened(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t)
	directory := harness.options.FastDirectories[0]
	small, large := storetest.NewRecord(0, blobstore.KindReplica, 100), storetest.NewLargeReplica(1, 300_000)
	storetest.PutRecords(t, harness, small)
	harness.expectSuccess(errors.Join(os.Rename(directory, directory+"-unmounted"), os.Mkdir(directory, 0o700)))

	harness.expectSuccess(errors.Join(storetest.StageRecord(harness, large), harness.SetValue("name", []byte("value")), harness.WriteCheckpoints()))
	harness.expectSuccess(harness.GetFileSystem().MkdirAll(directory+"/map", 0o700))
	go harness.RunProbes()
	harness.waitUntilFailedCount(t, 1)
	storetest.ExpectError(t, harness.GetFileSystem().MkdirAll(directory+"/map", 0o700), blobstore.ErrUnavailable)

	harness.restartWith(func() {
		harness.expectSuccess(os.Remove(directory)) // It fails unless the directory is empty.
		harness.expectSuccess(os.Rename(directory+"-unmounted", directory))
	})
	storetest.ExpectRecords(t, harness, small, large)
}

func TestForeignVolumeAtPathFailsVolumeAndStaysIntact(t *testing.T) {
	t.Parallel()
	harness, foreign := newDiskHarness(t), newDiskHarness(t)
	directory, foreignDirectory := harness.options.FastDirectories[0], foreign.options.FastDirectories[0]
	record, foreignRecord := storetest.NewLargeReplica(0, 300_000), storetest.NewLargeReplica(1, 300_000)
	harness.expectSuccess(storetest.StageRecord(foreign, foreignRecord))
	foreign.restartWith(func() {
		harness.expectSuccess(errors.Join(os.Rename(directory, directory+"-covered"), os.Symlink(foreignDirectory, directory)))
		harness.expectSuccess(storetest.StageRecord(harness, record))
		go harness.RunProbes()
		harness.waitUntilFailedCount(t, 1)
	})
	storetest.ExpectRecords(t, foreign, foreignRecord)
}

func TestCheckDirectoriesRefusesTwoPathsOfOneDirectory(t *testing.T) {
	options := newOptions(nil, t.TempDir())
	storetest.ExpectError(t, errors.Join(os.Mkdir(options.FastDirectories[0], 0o700), diskstore.CheckDirectories(options)), nil)
	storetest.ExpectError(t, os.Symlink(options.FastDirectories[0], options.CapacityDirectories[0]), nil)
	storetest.ExpectError(t, diskstore.CheckDirectories(options), blobstore.ErrInvalid)
}

func TestFailedVolumeCountsTowardLocatorBytes(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t, diskstore.WithResidentLimit(1))
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 10, blobstore.KindFragment, 100)...)
	expectedBytes := harness.EstimateLocatorBytes()
	directory := harness.options.CapacityDirectories[0]
	harness.expectSuccess(os.Rename(directory, directory+"-unmounted"))
	go harness.RunProbes()
	harness.waitUntilFailedCount(t, 1)
	if actualBytes := harness.EstimateLocatorBytes(); actualBytes == 0 || actualBytes != expectedBytes {
		t.Errorf("actualBytes=%d expectedBytes=%d", actualBytes, expectedBytes)
	}

	harness.restartWith(func() {})
	if actualBytes := harness.EstimateLocatorBytes(); actualBytes != 0 {
		t.Errorf("actualBytes=%d for a volume that was never opened", actualBytes)
	}
}
