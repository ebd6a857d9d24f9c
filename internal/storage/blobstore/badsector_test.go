package blobstore_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func newModelHarness(t cleanupT, disk *diskmodel.FileSystem, configure ...func(*blobstore.Options)) *harness {
	return startHarness(t, &harness{options: newOptions(disk, "/data")}, configure)
}

func (h *harness) expectFailedVolumeCount(expectedCount int) {
	h.t.Helper()
	if usage := h.GetUsage(); usage.Fast.FailedVolumeCount+usage.Capacity.FailedVolumeCount != expectedCount {
		h.t.Fatalf("usage=%+v expectedFailedVolumeCount=%d", usage, expectedCount)
	}
}

// splitBySector returns the records that overlap the sector at offset of their segment, and the others.
func (h *harness) splitBySector(records []blobstore.Record, offset int64) (inside, outside []blobstore.Record) {
	sectorStart := offset / diskmodel.SectorBytes * diskmodel.SectorBytes
	for _, record := range records {
		_, start := h.LocateRecord(record.Key)
		if end := start + blobstore.HeaderBytes + int64(len(record.Payload)) + 4; start < sectorStart+diskmodel.SectorBytes && sectorStart < end {
			inside = append(inside, record)
		} else {
			outside = append(outside, record)
		}
	}
	return inside, outside
}

func TestBadSectorCostsOnlyItsRecords(t *testing.T) {
	t.Parallel()
	records := storetest.NewRecords(0, 200, blobstore.KindFragment, 1000)
	for name, meetBadSector := range map[string]func(h *harness, disk *diskmodel.FileSystem, lost []blobstore.Record){
		"read": func(h *harness, _ *diskmodel.FileSystem, lost []blobstore.Record) {
			_, err := h.Read(lost[1].Key, 0, 0, -1)
			storetest.ExpectError(h.t, err, blobstore.ErrCorrupt)
		},
		"scrub": func(h *harness, _ *diskmodel.FileSystem, _ []blobstore.Record) {
			storetest.ExpectError(h.t, errors.Join(h.VerifyAll(storetest.ListKeys(records))...), blobstore.ErrCorrupt)
		},
		"compaction": func(h *harness, _ *diskmodel.FileSystem, _ []blobstore.Record) {
			garbage := storetest.NewRecord(1000, blobstore.KindFragment, 50_000)
			storetest.PutRecords(h.t, h, garbage)
			h.expectSuccess(h.Drop([]blobstore.Key{garbage.Key}))
		},
		"replay": func(h *harness, disk *diskmodel.FileSystem, _ []blobstore.Record) {
			image := disk.CloneAfterPowerLoss()
			image.AddBadSector(h.LocateRecord(records[100].Key))
			h.restartWith(func() { h.options.FileSystem = image })
			h.expectValue("") // An unreadable record may have been a tombstone.
		},
		"rebuild": func(h *harness, _ *diskmodel.FileSystem, _ []blobstore.Record) {
			h.restartWith(h.removeIndexes)
			h.expectValue("")
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := diskmodel.New()
			h := newModelHarness(t, disk)
			storetest.PutRecords(t, h, records...)
			h.expectSuccess(h.SetValue("name", []byte("value")))
			path, offset := h.LocateRecord(records[100].Key)
			lost, kept := h.splitBySector(records, offset)
			disk.AddBadSector(path, offset)
			meetBadSector(h, disk, lost)
			h.expectSuccess(h.ReclaimSpace())
			h.expectFailedVolumeCount(0)
			storetest.ExpectRecords(t, h, kept...)
			for _, record := range lost {
				// Compaction rewrites a record of which only the header is unreadable.
				if err := h.Verify(record.Key); !errors.Is(err, blobstore.ErrNotFound) {
					storetest.ExpectRecords(t, h, record)
				}
			}
			h.expectMissing(lost[1])
			storetest.PutRecords(t, h, lost...)
			h.restartWith(h.removeIndexes)
			storetest.ExpectRecords(t, h, records...)
		})
	}
}

// TestBadSectorInDeadRecordCostsNothing covers the updates in place: the erasure of a payload, and the voiding of a header.
func TestBadSectorInDeadRecordCostsNothing(t *testing.T) {
	for _, deadBytes := range []int{diskmodel.SectorBytes, 100_000} { // Only the large one is erased at once.
		disk := diskmodel.New()
		h := newModelHarness(t, disk)
		dead, kept := storetest.NewRecord(1, blobstore.KindFragment, deadBytes), storetest.NewRecord(2, blobstore.KindFragment, 2<<20)
		storetest.PutRecords(t, h, dead, kept)
		h.restartWith(func() {}) // The drop goes to another segment.
		disk.AddBadSector(h.LocateRecord(dead.Key))
		h.expectSuccess(errors.Join(h.Drop([]blobstore.Key{dead.Key}), h.ReclaimSpace()))
		h.expectFailedVolumeCount(0)
		image := disk.CloneAfterPowerLoss() // It has no bad sector.
		h.restartWith(func() {
			h.options.FileSystem = image
			h.removeIndexes()
		})
		storetest.ExpectRecords(t, h, kept)
		h.expectMissing(dead)
	}
}

func TestRepeatedPutReplacesUnreadableCopy(t *testing.T) {
	disk, record := diskmodel.New(), storetest.NewRecord(1, blobstore.KindFragment, 20_000)
	h := newModelHarness(t, disk)
	storetest.PutRecords(t, h, record)
	path, offset := h.LocateRecord(record.Key)
	disk.AddBadSector(path, offset+10_000)
	storetest.PutRecords(t, h, record)
	storetest.ExpectRecords(t, h, record)
	h.expectFailedVolumeCount(0)
}

func TestBadSectorInIndexCostsNoRecord(t *testing.T) {
	t.Parallel()
	disk, records := diskmodel.New(), storetest.NewRecords(0, 1000, blobstore.KindFragment, 10)
	h := newModelHarness(t, disk, blobstore.WithResidentLimit(1))
	storetest.PutRecords(t, h, records...)
	h.restartWith(func() {
		path := h.listFiles("/data/capacity/index", ".sst")[0]
		disk.AddBadSector(path, int64(len(h.readFile(path))/2))
	})
	testsupport.WaitUntil(t, time.Minute, "every record verifies", func() bool {
		return !slices.ContainsFunc(records, func(record blobstore.Record) bool { return h.Verify(record.Key) != nil })
	})
}

func TestTransientReadErrorCostsNothing(t *testing.T) {
	var shouldFail atomic.Bool
	h := newMemoryHarness(t, withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && shouldFail.Swap(false) {
			return syscall.EIO
		}
		return nil
	}))
	record := storetest.NewRecord(1, blobstore.KindFragment, 100)
	storetest.PutRecords(t, h, record)
	shouldFail.Store(true)
	storetest.ExpectRecords(t, h, record)
}

func TestDiskThatDiesDuringReplayLosesNothing(t *testing.T) {
	disk, records := diskmodel.New(), storetest.NewRecords(0, 10, blobstore.KindFragment, 1000)
	h := newModelHarness(t, disk)
	storetest.PutRecords(t, h, records...)
	h.restartWith(func() {
		h.removeIndexes()
		withInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
				disk.SetDeadDirectory("/data/capacity")
			}
			return nil
		})(&h.options)
	})
	h.expectFailedVolumeCount(1)
	h.restartWith(func() {
		h.options.FileSystem = disk
		disk.SetDeadDirectory("")
	})
	storetest.ExpectRecords(t, h, records...)
}

func TestTooManyBadSectorsFailVolume(t *testing.T) {
	t.Parallel()
	const sectorCount = 1100
	disk := diskmodel.New()
	h := newModelHarness(t, disk)
	record := storetest.NewRecord(1, blobstore.KindFragment, sectorCount*diskmodel.SectorBytes)
	storetest.PutRecords(t, h, record)
	path, _ := h.LocateRecord(record.Key)
	h.restartWith(func() {
		h.removeIndexes()
		for index := range int64(sectorCount) {
			disk.AddBadSector(path, index*diskmodel.SectorBytes)
		}
	})
	h.expectFailedVolumeCount(1)
}

func TestReplayKeepsReplicaThatUnreadableBlobWouldReplace(t *testing.T) {
	disk, record := diskmodel.New(), storetest.NewLargeReplica(1, 10_000)
	h := newModelHarness(t, disk)
	storetest.PutRecords(t, h, record)
	var image *diskmodel.FileSystem
	disk.InjectSyncError = func(string) error { // The last fsync is that of the old replica's drop.
		image = disk.CloneAfterPowerLoss()
		return nil
	}
	h.expectSuccess(storetest.StageRecord(h, record))
	disk.InjectSyncError = nil
	image.AddBadSector(h.listFiles("/data/fast", ".blob")[0], 0)
	storetest.ExpectRecords(t, newModelHarness(t, image), record)
}
