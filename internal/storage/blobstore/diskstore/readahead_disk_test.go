package diskstore_test

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// countDiskReadBytes returns the bytes that the process has requested from block devices.
func countDiskReadBytes(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Inblock * 512
}

// TestFirstRangeOfFragmentLoadsTheRest is not parallel, because it counts the whole process's reads.
func TestFirstRangeOfFragmentLoadsTheRest(t *testing.T) {
	const payloadBytes, rangeBytes = 800_000, 20_000
	harness := newDiskHarness(t)
	fragment := storetest.NewRecord(1, blobstore.KindFragment, payloadBytes)
	storetest.PutRecords(t, harness, fragment)
	path, _ := harness.LocateRecord(fragment.Key)
	segment, err := os.Open(path)
	harness.expectSuccess(err)
	harness.expectSuccess(unix.Fadvise(int(segment.Fd()), 0, 0, unix.FADV_DONTNEED))
	harness.expectSuccess(segment.Close())

	initialBytes := countDiskReadBytes(t)
	actual, err := storetest.ReadRange(harness, fragment.Key, fragment.Profile, 0, rangeBytes)
	if err != nil || !slices.Equal(actual, fragment.Payload[:rangeBytes]) {
		t.Fatalf("read the first range: %v", err)
	}
	loadedBytes := countDiskReadBytes(t) - initialBytes
	if loadedBytes == 0 {
		t.Skip("the temporary directory is not on a block device")
	}
	if loadedBytes < payloadBytes {
		t.Errorf("loadedBytes=%d, expected at least payloadBytes=%d", loadedBytes, payloadBytes)
	}
}
