package diskstore_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestFilesLeaveHalfOfTheFreeSpaceAndTheReserve(t *testing.T) {
	t.Parallel()
	const limitBytes, reserveBytes, directory = 16 << 20, 1 << 20, "/data/fast"
	harness := newMemoryHarness(t, func(options *diskstore.Options) { options.FastLimitBytes = limitBytes })
	freeBytes := harness.GetUsage().Fast.MaxReplicaBytes
	release, err := harness.ReserveFileBytes(directory, freeBytes/2, false)
	harness.expectSuccess(err)
	_, err = harness.ReserveFileBytes(directory, 1, false)
	storetest.ExpectError(t, err, blobstore.ErrFull)
	releaseExisting, err := harness.ReserveFileBytes(directory, 1, true)
	harness.expectSuccess(err)
	if remainingBytes := harness.GetUsage().Fast.MaxReplicaBytes; remainingBytes != freeBytes-freeBytes/2-1 {
		t.Errorf("remainingBytes=%d freeBytes=%d", remainingBytes, freeBytes)
	}
	release()
	releaseExisting()
	if remainingBytes := harness.GetUsage().Fast.MaxReplicaBytes; remainingBytes != freeBytes {
		t.Errorf("remainingBytes=%d after the release, expected %d", remainingBytes, freeBytes)
	}
	harness.expectSuccess(harness.CheckFileBytes(directory, freeBytes))
	storetest.ExpectError(t, harness.CheckFileBytes(directory, limitBytes-reserveBytes+1), blobstore.ErrFull)
	storetest.ExpectError(t, harness.CheckFileBytes("/data/other", 1), blobstore.ErrUnavailable)
}
