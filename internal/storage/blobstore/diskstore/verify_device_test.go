package diskstore_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

func TestVerifyReadsPastPageCache(t *testing.T) {
	for name, test := range map[string]struct {
		record blobstore.Record
		path   string
		offset int64
	}{
		"short fragment":    {storetest.NewRecord(0, blobstore.KindFragment, 100), "/data/capacity/0000000001.segment", 0},
		"long fragment":     {storetest.NewRecord(0, blobstore.KindFragment, 600_000), "/data/capacity/0000000001.segment", 500_000},
		"payload of a blob": {storetest.NewLargeReplica(0, 300_000), "/data/fast/0000000001.blob", 200_000},
		"header of a blob":  {storetest.NewLargeReplica(0, 300_000), "/data/fast/0000000002.segment", 0},
	} {
		t.Run(name, func(t *testing.T) {
			disk := diskmodel.New()
			harness := newModelHarness(t, disk)
			if test.record.Kind == blobstore.KindReplica {
				harness.expectSuccess(storetest.StageRecord(harness, test.record))
			} else {
				storetest.PutRecords(t, harness, test.record)
			}
			disk.AddCachedBadSector(test.path, test.offset)
			storetest.ExpectError(t, harness.Verify(test.record.Key), blobstore.ErrCorrupt)
		})
	}
}

func TestRepeatedPutReadsPastPageCache(t *testing.T) {
	disk, record := diskmodel.New(), storetest.NewRecord(0, blobstore.KindFragment, 20_000)
	harness := newModelHarness(t, disk)
	storetest.PutRecords(t, harness, record)
	disk.AddCachedBadSector("/data/capacity/0000000001.segment", 10_000)
	storetest.PutRecords(t, harness, record)
	if _, offset := harness.LocateRecord(record.Key); offset == 0 {
		t.Fatal("Put acknowledged the record with the bad sector")
	}
	storetest.ExpectRecords(t, harness, record)
}
