package diskstore_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func newModelHarness(t cleanupT, disk *diskmodel.FileSystem, configure ...func(*diskstore.Options)) *harness {
	return startHarness(t, &harness{options: newOptions(disk, "/data")}, configure)
}

func (harness *harness) expectFailedVolumeCount(expectedCount int) {
	harness.t.Helper()
	if usage := harness.GetUsage(); usage.Fast.FailedVolumeCount+usage.Capacity.FailedVolumeCount != expectedCount {
		harness.t.Fatalf("usage=%+v expectedFailedVolumeCount=%d", usage, expectedCount)
	}
}

// splitBySector returns the records that overlap the sector at offset of their segment, and the others.
func (harness *harness) splitBySector(records []blobstore.Record, offset int64) (inside, outside []blobstore.Record) {
	sectorStart := offset / diskmodel.SectorBytes * diskmodel.SectorBytes
	for _, record := range records {
		_, start := harness.LocateRecord(record.Key)
		if end := start + diskstore.HeaderBytes + int64(len(record.Payload)) + 4; start < sectorStart+diskmodel.SectorBytes && sectorStart < end {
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
	for name, meetBadSector := range map[string]func(harness *harness, disk *diskmodel.FileSystem, lost []blobstore.Record){
		"read": func(harness *harness, _ *diskmodel.FileSystem, lost []blobstore.Record) {
			_, err := storetest.ReadRange(harness, lost[1].Key, 0, 0, -1)
			storetest.ExpectError(harness.t, err, blobstore.ErrCorrupt)
		},
		"scrub": func(harness *harness, _ *diskmodel.FileSystem, _ []blobstore.Record) {
			storetest.ExpectError(harness.t, errors.Join(harness.VerifyAll(storetest.ListKeys(records))...), blobstore.ErrCorrupt)
		},
		"scrub of the segment": func(harness *harness, _ *diskmodel.FileSystem, lost []blobstore.Record) {
			harness.scrubVolumes()
			harness.expectMissing(lost...)
		},
		"compaction": func(harness *harness, _ *diskmodel.FileSystem, _ []blobstore.Record) {
			garbage := storetest.NewRecord(1000, blobstore.KindFragment, 50_000)
			storetest.PutRecords(harness.t, harness, garbage)
			harness.expectSuccess(harness.Drop([]blobstore.Key{garbage.Key}))
		},
		"replay": func(harness *harness, disk *diskmodel.FileSystem, _ []blobstore.Record) {
			image := disk.CloneAfterPowerLoss()
			image.AddBadSector(harness.LocateRecord(records[100].Key))
			harness.restartWith(func() { harness.options.FileSystem = image })
			harness.expectValue("") // An unreadable record may have been a tombstone.
		},
		"rebuild": func(harness *harness, _ *diskmodel.FileSystem, _ []blobstore.Record) {
			harness.restartWith(harness.removeIndexes)
			harness.expectValue("")
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := diskmodel.New()
			harness := newModelHarness(t, disk)
			storetest.PutRecords(t, harness, records...)
			harness.expectSuccess(harness.SetValue("name", []byte("value")))
			path, offset := harness.LocateRecord(records[100].Key)
			lost, kept := harness.splitBySector(records, offset)
			disk.AddBadSector(path, offset)
			meetBadSector(harness, disk, lost)
			harness.expectSuccess(harness.ReclaimSpace())
			harness.expectFailedVolumeCount(0)
			storetest.ExpectRecords(t, harness, kept...)
			for _, record := range lost {
				// Compaction rewrites a record of which only the header is unreadable.
				if err := harness.Verify(record.Key); !errors.Is(err, blobstore.ErrNotFound) {
					storetest.ExpectRecords(t, harness, record)
				}
			}
			harness.expectMissing(lost[1])
			storetest.PutRecords(t, harness, lost...)
			harness.restartWith(harness.removeIndexes)
			storetest.ExpectRecords(t, harness, records...)
		})
	}
}

// TestBadSectorInDeadRecordCostsNothing covers the updates in place: the erasure of a payload, and the voiding of a header.
func TestBadSectorInDeadRecordCostsNothing(t *testing.T) {
	for _, deadBytes := range []int{diskmodel.SectorBytes, 100_000} { // Only the large one is erased at once.
		disk := diskmodel.New()
		harness := newModelHarness(t, disk)
		dead, kept := storetest.NewRecord(1, blobstore.KindFragment, deadBytes), storetest.NewRecord(2, blobstore.KindFragment, 2<<20)
		storetest.PutRecords(t, harness, dead, kept)
		harness.restartWith(func() {}) // The drop goes to another segment.
		disk.AddBadSector(harness.LocateRecord(dead.Key))
		harness.expectSuccess(errors.Join(harness.Drop([]blobstore.Key{dead.Key}), harness.ReclaimSpace()))
		harness.expectFailedVolumeCount(0)
		image := disk.CloneAfterPowerLoss() // It has no bad sector.
		harness.restartWith(func() {
			harness.options.FileSystem = image
			harness.removeIndexes()
		})
		storetest.ExpectRecords(t, harness, kept)
		harness.expectMissing(dead)
	}
}

func TestRepeatedPutReplacesUnreadableCopy(t *testing.T) {
	disk, record := diskmodel.New(), storetest.NewRecord(1, blobstore.KindFragment, 20_000)
	harness := newModelHarness(t, disk)
	storetest.PutRecords(t, harness, record)
	path, offset := harness.LocateRecord(record.Key)
	disk.AddBadSector(path, offset+10_000)
	storetest.PutRecords(t, harness, record)
	storetest.ExpectRecords(t, harness, record)
	harness.expectFailedVolumeCount(0)
}

func TestBadSectorInIndexCostsNoRecord(t *testing.T) {
	t.Parallel()
	disk, records := diskmodel.New(), storetest.NewRecords(0, 1000, blobstore.KindFragment, 10)
	harness := newModelHarness(t, disk, diskstore.WithResidentLimit(1))
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() {
		path := harness.listFiles("/data/capacity/index", ".sst")[0]
		disk.AddBadSector(path, int64(len(harness.readFile(path))/2))
	})
	testsupport.WaitUntil(t, time.Minute, "every record verifies", func() bool {
		return !slices.ContainsFunc(records, func(record blobstore.Record) bool { return harness.Verify(record.Key) != nil })
	})
}

func TestDiskThatDiesDuringReplayLosesNothing(t *testing.T) {
	disk, records := diskmodel.New(), storetest.NewRecords(0, 10, blobstore.KindFragment, 1000)
	harness := newModelHarness(t, disk)
	storetest.PutRecords(t, harness, records...)
	harness.restartWith(func() {
		harness.removeIndexes()
		withInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
				disk.SetDeadDirectory("/data/capacity")
			}
			return nil
		})(&harness.options)
	})
	harness.expectFailedVolumeCount(1)
	harness.restartWith(func() {
		harness.options.FileSystem = disk
		disk.SetDeadDirectory("")
	})
	storetest.ExpectRecords(t, harness, records...)
}

func TestTooManyBadSectorsFailVolume(t *testing.T) {
	t.Parallel()
	const sectorCount = 1100
	disk := diskmodel.New()
	harness := newModelHarness(t, disk)
	record := storetest.NewRecord(1, blobstore.KindFragment, sectorCount*diskmodel.SectorBytes)
	storetest.PutRecords(t, harness, record)
	path, _ := harness.LocateRecord(record.Key)
	harness.restartWith(func() {
		harness.removeIndexes()
		for index := range int64(sectorCount) {
			disk.AddBadSector(path, index*diskmodel.SectorBytes)
		}
	})
	harness.expectFailedVolumeCount(1)
}

func TestReplayKeepsReplicaThatUnreadableBlobWouldReplace(t *testing.T) {
	disk, record := diskmodel.New(), storetest.NewLargeReplica(1, 10_000)
	harness := newModelHarness(t, disk)
	storetest.PutRecords(t, harness, record)
	var image *diskmodel.FileSystem
	disk.InjectSyncError = func(string) error { // The last fsync is that of the old replica's drop.
		image = disk.CloneAfterPowerLoss()
		return nil
	}
	harness.expectSuccess(storetest.StageRecord(harness, record))
	disk.InjectSyncError = nil
	image.AddBadSector(harness.listFiles("/data/fast", ".blob")[0], 0)
	storetest.ExpectRecords(t, newModelHarness(t, image), record)
}
