package diskstore_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

type recordPosition struct {
	path   string
	offset int64
}

// storeOnBothVolumes returns a closed store with a copy of each record on each of its two capacity
// volumes, as repair leaves them when one volume was absent.
func storeOnBothVolumes(t *testing.T, disk *diskmodel.FileSystem, records []blobstore.Record) (harness *harness, positions [2][]recordPosition) {
	directories := []string{"/data/first", "/data/second"}
	for index, directory := range directories {
		harness = newModelHarness(t, disk, func(options *diskstore.Options) {
			options.FastDirectories, options.CapacityDirectories = nil, []string{directory}
		})
		storetest.PutRecords(t, harness, records...)
		for _, record := range records {
			path, offset := harness.LocateRecord(record.Key)
			positions[index] = append(positions[index], recordPosition{path, offset})
		}
		harness.expectSuccess(harness.Close())
	}
	harness.options.CapacityDirectories = directories
	return harness, positions
}

func TestReconciliationKeepsIntactCopy(t *testing.T) {
	t.Parallel()
	const payloadBytes = 3 * diskmodel.SectorBytes
	secondFragment := storetest.NewRecord(1, blobstore.KindFragment, payloadBytes)
	secondFragment.Fragment = 1
	records := []blobstore.Record{
		storetest.NewRecord(1, blobstore.KindFragment, payloadBytes), secondFragment, storetest.NewRecord(1, blobstore.KindReplica, payloadBytes),
		storetest.NewRecord(1, blobstore.KindCommitMarker, 0), storetest.NewRecord(2, blobstore.KindTombstone, 0),
	}
	// Bit i of damagedVolumes selects the volume on which records[i] is damaged.
	for damagedVolumes := range 1 << len(records) {
		for _, isBadSector := range []bool{false, true} {
			t.Run(fmt.Sprintf("damagedVolumes=%05b,isBadSector=%t", damagedVolumes, isBadSector), func(t *testing.T) {
				disk := diskmodel.New()
				harness, positions := storeOnBothVolumes(t, disk, records)
				for index, record := range records {
					if at := positions[damagedVolumes>>index&1][index]; isBadSector && len(record.Payload) > 0 {
						disk.AddCachedBadSector(at.path, at.offset+payloadBytes/2)
					} else {
						harness.overwriteBytes(at.path, at.offset+int64(len(record.Payload)/2), []byte("damage"))
					}
				}
				for range 2 {
					harness.openStore()
					storetest.ExpectRecords(t, harness, records...)
					if usage := harness.GetUsage(); usage.FragmentCount != 2 || usage.ReplicaCount != 1 || usage.TombstoneCount != 1 {
						t.Fatalf("usage=%+v, expected one copy of each record", usage)
					}
					harness.expectSuccess(harness.Close())
					harness.removeIndexes()
				}
			})
		}
	}
}

func TestReconciliationKeepsCopiesOfDiskThatDies(t *testing.T) {
	disk, records := diskmodel.New(), make([]blobstore.Record, 20)
	for index := range records { // The videos of one group are reconciled in one step.
		records[index] = storetest.NewRecord(index*storetest.GroupCount, blobstore.KindFragment, 100)
	}
	harness, _ := storeOnBothVolumes(t, disk, records)
	var readCount atomic.Int64
	withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/data/first/0") && readCount.Add(1) > int64(len(records)) {
			disk.SetDeadDirectory("/data/first")
		}
		return nil
	})(&harness.options)
	harness.openStore()
	storetest.ExpectRecords(t, harness, records...)
	harness.expectFailedVolumeCount(1)
}

func TestReconciliationDropsNothingThatItCannotVerify(t *testing.T) {
	disk, records := diskmodel.New(), storetest.NewRecords(0, 20, blobstore.KindFragment, 100)
	harness, _ := storeOnBothVolumes(t, disk, records)
	withInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/data/first/0") {
			return syscall.ENOMEM
		}
		return nil
	})(&harness.options)
	harness.openStore()
	if actualCount := harness.GetUsage().FragmentCount; actualCount != 2*int64(len(records)) {
		t.Fatalf("actualCount=%d, expected both copies of %d records", actualCount, len(records))
	}
	harness.restartWith(func() { harness.options.FileSystem = disk })
	if actualCount := harness.GetUsage().FragmentCount; actualCount != int64(len(records)) {
		t.Fatalf("actualCount=%d expectedCount=%d", actualCount, len(records))
	}
}
