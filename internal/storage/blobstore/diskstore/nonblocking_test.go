package diskstore_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// supportsTryRead is false if every TryReadPayload fails: without cachestat, and on overlayfs, which lacks RWF_NOWAIT.
func supportsTryRead(t *testing.T) bool {
	var status unix.Statfs_t
	if err := unix.Statfs(t.TempDir(), &status); err != nil {
		t.Fatal(err)
	}
	return status.Type != unix.OVERLAYFS_SUPER_MAGIC &&
		errors.Is(unix.Cachestat(math.MaxInt32, &unix.CachestatRange{}, &unix.Cachestat_t{}, 0), unix.EBADF)
}

func (harness *harness) expectTryRead(record blobstore.Record, expectedIsRead bool) {
	harness.t.Helper()
	actual := make([]byte, len(record.Payload))
	// Maintenance can hold the index's lock for a moment.
	isRead := harness.TryReadPayload(record.Key, record.Profile, actual)
	for deadline := time.Now().Add(time.Minute); expectedIsRead && !isRead && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		isRead = harness.TryReadPayload(record.Key, record.Profile, actual)
	}
	if isRead != expectedIsRead || isRead && !bytes.Equal(actual, record.Payload) {
		harness.t.Fatalf("%s payloadBytes=%d: isRead=%t expectedIsRead=%t", record.GetLabel(), len(actual), isRead, expectedIsRead)
	}
}

func TestTryReadPayloadReturnsOnlyWholeVerifiedPayloads(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t)
	for index, payloadBytes := range []int{2, 4095, 4096, 4097, 8300, videoid.SmallBytes} {
		record := storetest.NewRecord(index, blobstore.Kind(index%2), payloadBytes)
		harness.expectTryRead(record, false)
		storetest.PutRecords(t, harness, record)
		storetest.ExpectRecords(t, harness, record) // This opens the segment.
		harness.expectTryRead(record, supportsTryRead(t))

		shorter := record
		shorter.Payload = record.Payload[:payloadBytes-1]
		harness.expectTryRead(shorter, false)
		otherProfile := record
		otherProfile.Profile++
		harness.expectTryRead(otherProfile, false)

		switch index / 2 {
		case 0:
			storetest.PutRecords(t, harness, blobstore.Record{Key: blobstore.Key{ID: record.ID, Kind: blobstore.KindTombstone}})
		case 1:
			harness.expectSuccess(harness.Drop([]blobstore.Key{record.Key}))
		default:
			harness.flipByte(record.Key, int64(payloadBytes))
		}
		harness.expectTryRead(record, false)
	}
}

// Release 0.6.0 chose other volumes, and so does a store with another list of disks.
func TestRecordsOutsideTheirPreferredVolumeAreRead(t *testing.T) {
	t.Parallel()
	harness := newDiskHarness(t, func(options *diskstore.Options) {
		options.CapacityDirectories = append(options.CapacityDirectories, t.TempDir(), t.TempDir())
	})
	var records []blobstore.Record
	for index := range 20 {
		records = append(records, storetest.NewRecord(index, blobstore.KindFragment, 500))
	}
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() {
		directories := harness.options.CapacityDirectories
		harness.options.CapacityDirectories = append(directories[1:], directories[0])
	})
	storetest.ExpectRecords(t, harness, records...)
	for _, record := range records {
		harness.expectTryRead(record, supportsTryRead(t))
	}
}
