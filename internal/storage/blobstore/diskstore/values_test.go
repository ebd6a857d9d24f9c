package diskstore_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

func TestLossOfRecordsKeepsIndependentValues(t *testing.T) {
	names := []string{blobstore.PinsValueName, blobstore.HeatValueName, blobstore.AbortsValueName, blobstore.ScrubValueName, pinLevelName}
	tombstones := storetest.NewRecords(0, 2, blobstore.KindTombstone, 0)
	for fault, loseRecords := range map[string]func(*harness, *diskmodel.FileSystem){
		"corrupt header in the tail": func(harness *harness, _ *diskmodel.FileSystem) {
			harness.flipByte(tombstones[0].Key, 10)
			harness.crashAndRestart()
		},
		"corrupt tombstone": func(harness *harness, _ *diskmodel.FileSystem) {
			harness.flipByte(tombstones[0].Key, 10)
			storetest.ExpectError(harness.t, harness.Verify(tombstones[0].Key), blobstore.ErrCorrupt)
		},
		"failed volume": func(harness *harness, disk *diskmodel.FileSystem) {
			disk.SetDeadDirectory("/data/capacity")
			storetest.ExpectError(harness.t, harness.Verify(tombstones[0].Key), blobstore.ErrUnavailable)
		},
		"missing volume": func(harness *harness, _ *diskmodel.FileSystem) {
			harness.restartWithRename("/data/capacity", "/unmounted")
		},
	} {
		t.Run(fault, func(t *testing.T) {
			disk, harness := diskmodel.New(), newMemoryHarness(t)
			if fault == "failed volume" {
				harness = newModelHarness(t, disk)
			}
			storetest.PutRecords(t, harness, tombstones[0])
			storetest.PutRecords(t, harness, tombstones[1])
			for _, name := range append([]string{"name"}, names...) {
				harness.expectSuccess(harness.SetValue(name, []byte(name)))
			}
			loseRecords(harness, disk)
			for restartCount := range 3 {
				harness.expectClaim("")
				for _, name := range names {
					if value, err := harness.GetValue(name); err != nil || string(value) != name {
						t.Fatalf("restartCount=%d name=%q value=%q err=%v", restartCount, name, value, err)
					}
				}
				harness.restartWith(func() {})
			}
		})
	}
}

func TestIndependentValuesDoNotPreventClearingOnFullDisks(t *testing.T) {
	harness, fillDisks := newFillableHarness(t)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.expectSuccess(harness.SetValue(blobstore.HeatValueName, make([]byte, 100_000)))
	fillDisks()
	harness.expectSuccess(harness.ClearValues())
	harness.restartWith(func() {})
	harness.expectValue("")
}
