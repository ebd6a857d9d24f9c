package diskstore_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/diskmodel"
)

func newRecordOfKind(record blobstore.Record, kind blobstore.Kind) blobstore.Record {
	return blobstore.Record{Key: blobstore.Key{ID: record.ID, Kind: kind}}
}

// expectCopyCount searches the segments for the start of each payload.
func (harness *harness) expectCopyCount(expectedCount int, records ...blobstore.Record) {
	harness.t.Helper()
	var content []byte
	for _, directory := range harness.options.CapacityDirectories {
		for _, path := range harness.listFiles(directory, ".segment") {
			content = append(content, harness.readFile(path)...)
		}
	}
	for _, record := range records {
		if actualCount := bytes.Count(content, record.Payload[:32]); actualCount != expectedCount {
			harness.t.Fatalf("%s: actualCopyCount=%d expectedCopyCount=%d", record.GetLabel(), actualCount, expectedCount)
		}
	}
}

// surveyFirstBucket leaves the moves of one bucket pending. The first pass only counts the fragments.
func (harness *harness) surveyFirstBucket() {
	for range 3 {
		harness.expectSuccess(harness.RunOrderingSteps())
	}
}

// TestOrderingAgainstModel changes a bucket between the steps, so the surveyed positions are outdated.
func TestOrderingAgainstModel(t *testing.T) {
	t.Parallel()
	var candidates []blobstore.Record
	for index, record := range newBucketFragments(0, 8, 1) {
		for variant, payloadBytes := range []int{3 * smallOrderedBytes / 2, 2 * smallOrderedBytes, 100} {
			if variant == 2 && index >= 2 {
				break // More small fragments would put the mean size below smallOrderedBytes.
			}
			record.Payload = storetest.NewRecord(index, blobstore.KindFragment, payloadBytes).Payload
			record.Fragment, record.Profile = uint8(variant/2), uint32(variant)
			candidates = append(candidates, record)
		}
	}
	slices.Reverse(candidates) // rapid prefers permutations that change little.
	rapid.Check(t, func(t *rapid.T) {
		harness := newMemoryHarness(t, func(options *diskstore.Options) {
			options.OnLoss = func(keys []blobstore.Key) { t.Errorf("lostKeyCount=%d, expected none", len(keys)) }
		}, diskstore.WithResidentLimit(rapid.SampledFrom([]int{1, 100}).Draw(t, "residentLimit")))
		harness.StopMaintenance()
		model := memorystore.New(memorystore.Options{})
		putRecords := func(records ...blobstore.Record) {
			expectedErrs := model.Put(records)
			for index, err := range harness.Put(records) {
				storetest.ExpectError(t, err, expectedErrs[index])
			}
		}
		putRecords(rapid.Permutation(candidates).Draw(t, "records")...)
		harness.surveyFirstBucket()
		drawCandidate := func() blobstore.Record { return candidates[rapid.IntRange(0, len(candidates)-1).Draw(t, "index")] }
		actions := []func(){
			func() { harness.expectSuccess(harness.RunOrderingSteps()) },
			func() { harness.expectSuccess(harness.OrderLogs()) },
			func() { putRecords(drawCandidate()) },
			func() { putRecords(newRecordOfKind(drawCandidate(), blobstore.KindCommitMarker)) },
			func() { putRecords(newRecordOfKind(drawCandidate(), blobstore.KindTombstone)) },
			func() {
				keys := []blobstore.Key{drawCandidate().Key}
				harness.expectSuccess(errors.Join(harness.Drop(keys), model.Drop(keys)))
			},
			func() { harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.LoadLocators())) },
			func() { harness.expectSuccess(harness.ReclaimSpace()) },
			func() { harness.expectSuccess(harness.CoalesceSegments()) },
			func() {
				harness.restartFrom(harness.cloneCrashImage(rapid.IntRange(0, 100).Draw(t, "unsyncedPercent"), rapid.Uint64().Draw(t, "seed")))
				if rapid.Bool().Draw(t, "isIndexLost") {
					harness.restartWith(harness.removeIndexes)
				}
				harness.StopMaintenance()
				harness.surveyFirstBucket()
			},
		}
		for _, actionIndex := range rapid.SliceOfN(rapid.IntRange(0, len(actions)-1), 4, 12).Draw(t, "actionIndexes") {
			actions[actionIndex]()
		}
		expectSameContent(t, harness, model)
		harness.expectSuccess(harness.EraseDeadRecords())
		recordsByPresence := map[bool][]blobstore.Record{}
		for _, record := range candidates {
			actual, actualErr := storetest.ReadRange(harness, record.Key, record.Profile, 0, -1)
			expected, expectedErr := storetest.ReadRange(model, record.Key, record.Profile, 0, -1)
			if !errors.Is(actualErr, expectedErr) || !bytes.Equal(actual, expected) {
				t.Fatalf("%s: actualError=%v expectedError=%v", record.GetLabel(), actualErr, expectedErr)
			}
			recordsByPresence[expectedErr == nil] = append(recordsByPresence[expectedErr == nil], record)
		}
		harness.expectCopyCount(1, recordsByPresence[true]...)
		harness.expectCopyCount(0, recordsByPresence[false]...)
	})
}

// TestPowerLossAfterInterruptedOrdering keeps the page cache across the crash, and cuts the power after the restart's erasure.
func TestPowerLossAfterInterruptedOrdering(t *testing.T) {
	t.Parallel()
	records := newBucketFragments(0, 6, smallOrderedBytes)
	forEachCrash(t, func(t *testing.T, crash *processCrash) bool {
		disk := diskmodel.New()
		harness := newModelHarness(t, disk)
		crash.syncCount.Store(math.MinInt64)
		for third := range slices.Chunk(records, 2) {
			putReversed(harness, third)
			harness.restartWith(func() { harness.options.FileSystem = crash.wrapFileSystem(disk) })
		}
		harness.StopMaintenance()
		harness.AssumeHardDisks() // The erasures of the three segments precede their fsyncs.
		harness.surveyFirstBucket()
		storetest.PutRecords(t, harness, newRecordOfKind(records[0], blobstore.KindTombstone))
		crash.syncCount.Store(0)
		err := errors.Join(harness.OrderLogs(), harness.ReclaimSpace())
		hasCrashed := crash.hasCrashed()
		if !hasCrashed {
			harness.expectSuccess(err)
			harness.expectRunCount(records[1:], 1)
		}
		crash.syncCount.Store(crash.syncIndex)
		_ = harness.Close() // The crash fails its checkpoint.
		for _, image := range []*diskmodel.FileSystem{disk.CloneAfterPowerLoss(), disk} {
			harness = newModelHarness(t, image)
			harness.StopMaintenance()
			harness.expectSuccess(harness.EraseDeadRecords())
			harness = newModelHarness(t, image.CloneAfterPowerLoss())
			storetest.ExpectRecords(t, harness, records[1:]...)
			storetest.ExpectError(t, harness.Verify(records[0].Key), blobstore.ErrDeleted)
			harness.expectCopyCount(0, records[0])
			harness.expectCopyCount(1, records[1:]...)
		}
		return hasCrashed
	})
}

// TestReaderWithOldPositionSurvivesOrdering erases the source between the lookup and the read.
func TestReaderWithOldPositionSurvivesOrdering(t *testing.T) {
	t.Parallel()
	records := newBucketFragments(0, 4, smallOrderedBytes)
	for name, read := range map[string]func(*harness){
		"read":   func(harness *harness) { storetest.ExpectRecords(harness.t, harness, records[0]) },
		"verify": func(harness *harness) { harness.expectSuccess(harness.Verify(records[0].Key)) },
		"scrub":  func(harness *harness) { harness.scrubVolumes() },
	} {
		for _, residentLimit := range []int{1, 100} {
			t.Run(name, func(t *testing.T) {
				var armed atomic.Pointer[harness]
				harness := newMemoryHarness(t, diskstore.WithResidentLimit(residentLimit), withInjector(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
						if harness := armed.Swap(nil); harness != nil {
							return harness.OrderLogs()
						}
					}
					return nil
				}), func(options *diskstore.Options) {
					options.OnLoss = func(keys []blobstore.Key) { t.Errorf("lostKeyCount=%d, expected none", len(keys)) }
				})
				harness.StopMaintenance()
				putReversed(harness, records)
				harness.expectSuccess(errors.Join(harness.WriteCheckpoints(), harness.LoadLocators()))
				armed.Store(harness)
				read(harness)
				harness.expectRunCount(records, 1)
				storetest.ExpectRecords(t, harness, records...)
			})
		}
	}
}

// TestBadSectorDuringOrderingCostsOnlyItsRecords damages each sector at and next to the boundary of two sources.
func TestBadSectorDuringOrderingCostsOnlyItsRecords(t *testing.T) {
	t.Parallel()
	records := newBucketFragments(0, 6, smallOrderedBytes)
	for _, distance := range []int64{-diskmodel.SectorBytes, 0, diskmodel.SectorBytes} {
		disk := diskmodel.New()
		harness := newModelHarness(t, disk)
		putReversed(harness, records)
		harness.restartWith(func() {})
		harness.StopMaintenance()
		path, offset := harness.LocateRecord(records[2].Key)
		lost, kept := harness.splitBySector(records, offset+distance)
		disk.AddBadSector(path, offset+distance)
		harness.expectSuccess(harness.OrderLogs())
		harness.expectRunCount(kept, 1)
		harness.expectMissing(lost...)
		harness.expectSuccess(harness.ReclaimSpace())
		harness.expectFailedVolumeCount(0)
		harness.restartWith(harness.removeIndexes)
		storetest.ExpectRecords(t, harness, kept...)
		harness.expectCopyCount(1, kept...)
		harness.expectCopyCount(0, lost...)
	}
}

// The commit markers keep the segment of the erased sources, which the scrubber then scans.
func TestScrubReadsOrderedFragmentOnce(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.StopMaintenance()
	records := newBucketFragments(0, 4, smallOrderedBytes)
	putReversed(harness, records)
	storetest.PutRecords(t, harness, newRecordOfKind(records[0], blobstore.KindCommitMarker))
	expectedCount := harness.scrubVolumes()
	harness.expectSuccess(harness.OrderLogs())
	harness.expectRunCount(records, 1)
	if actualCount := harness.scrubVolumes(); actualCount != expectedCount {
		t.Errorf("actualRecordCount=%d expectedRecordCount=%d", actualCount, expectedCount)
	}
}
