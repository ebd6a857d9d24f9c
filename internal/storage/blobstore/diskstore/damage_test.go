package diskstore_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func (harness *harness) putSeparately(records []blobstore.Record) {
	for _, record := range records {
		storetest.PutRecords(harness.t, harness, record)
	}
}

func TestTornTailLosesOnlyTheLastRecord(t *testing.T) {
	t.Parallel()
	for _, keptBytes := range []int64{1, diskstore.HeaderBytes - 1, diskstore.HeaderBytes, 4500} {
		harness, records := newDiskHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 5000)
		harness.putSeparately(records[:2])
		harness.expectSuccess(harness.SetValue("name", []byte("value")))
		harness.putSeparately(records[2:])
		path, offset := harness.LocateRecord(records[2].Key)
		harness.restartWith(func() { // A crash can tear only a record that no state file or checkpoint follows.
			harness.removeIndexes()
			harness.expectSuccess(os.Remove(harness.options.CapacityDirectories[0] + "/CHECKPOINT"))
			harness.expectSuccess(os.Truncate(path, offset+keptBytes))
		})
		harness.expectMissing(records[2])
		harness.expectValue("value")
		storetest.PutRecords(t, harness, records[2])
		harness.restartWith(harness.removeIndexes)
		storetest.ExpectRecords(t, harness, records...)
	}
}

func TestRebuildKeepsNeighboursOfCorruptRecord(t *testing.T) {
	for _, distance := range []int64{0, 8, 50, diskstore.HeaderBytes + 10} { // magic, length, ID, payload
		harness, records := newMemoryHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 550)
		harness.putSeparately(records)
		harness.expectSuccess(harness.SetValue("name", []byte("value")))
		harness.flipByte(records[1].Key, distance)
		harness.restartWith(harness.removeIndexes)
		storetest.ExpectRecords(t, harness, records[0], records[2])
		harness.expectMissing(records[1])
		if distance < diskstore.HeaderBytes {
			harness.expectValue("") // The unreadable record may have been a tombstone.
		} else {
			harness.expectValue("value")
		}
	}
}

func TestRebuildOfLongLog(t *testing.T) {
	t.Parallel()
	if isRaceBuild {
		t.Skip("too slow with Pebble's invariant checks")
	}
	const recordCount = diskstore.MaxReplayRecordCount + 1000
	harness := newDiskHarness(t, diskstore.WithResidentLimit(1))
	putSyntheticFragments(t, harness, 0, recordCount)
	expectedDigests := harness.GetDigests(1, blobstore.KindFragment)
	harness.restartWith(harness.removeIndexes)
	if actualCount := harness.GetUsage().FragmentCount; actualCount != recordCount || harness.GetDigests(1, blobstore.KindFragment) != expectedDigests {
		t.Errorf("actualCount=%d expectedCount=%d, or the digests differ", actualCount, recordCount)
	}
}

func listDamages(harness *harness) map[string]func(path string) {
	return map[string]func(string){
		"delete":   func(path string) { harness.expectSuccess(os.Remove(path)) },
		"truncate": func(path string) { harness.expectSuccess(os.Truncate(path, int64(len(harness.readFile(path))/2))) },
		"overwrite": func(path string) {
			sizeBytes := len(harness.readFile(path))
			harness.overwriteBytes(path, int64(sizeBytes/4), bytes.Repeat([]byte{0xC7}, sizeBytes/8))
		},
	}
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	records := storetest.NewRecords(0, 300, blobstore.KindFragment, 10)
	for damageName := range listDamages(nil) {
		for _, suffix := range []string{".sst", ""} {
			t.Run(damageName+suffix, func(t *testing.T) {
				harness := newDiskHarness(t, diskstore.WithResidentLimit(1))
				storetest.PutRecords(t, harness, records...)
				harness.restartWith(func() {
					for _, path := range harness.listFiles(harness.options.CapacityDirectories[0]+"/index", suffix) {
						listDamages(harness)[damageName](path)
					}
				})
				// Open finds some damage; the rest fails a lookup, and the running store rebuilds.
				testsupport.WaitUntil(t, time.Minute, "every record verifies", func() bool {
					return !slices.ContainsFunc(records, func(record blobstore.Record) bool { return harness.Verify(record.Key) != nil })
				})
				storetest.PutRecords(t, harness, storetest.NewRecord(1000, blobstore.KindFragment, 10))
			})
		}
	}
}

func TestFilesDamagedUnderRunningStore(t *testing.T) {
	t.Parallel()
	for damageName := range listDamages(nil) {
		t.Run(damageName, func(t *testing.T) {
			var lostCount atomic.Int64
			harness := newDiskHarness(t, func(options *diskstore.Options) {
				options.OnLoss = func(keys []blobstore.Key) { lostCount.Add(int64(len(keys))) }
			})
			large := storetest.NewLargeReplica(100, 300_000)
			records := append(storetest.NewRecords(0, 20, blobstore.KindFragment, 5000), large)
			storetest.PutRecords(t, harness, records[:20]...)
			harness.expectSuccess(storetest.StageRecord(harness, large))
			listDamages(harness)[damageName](harness.listFiles(harness.options.CapacityDirectories[0], ".segment")[0])
			listDamages(harness)[damageName](harness.listFiles(harness.options.FastDirectories[0], ".blob")[0])

			later := storetest.NewRecord(200, blobstore.KindFragment, 10)
			storetest.PutRecords(t, harness, later) // It must not vanish into a deleted file.
			storetest.ExpectError(t, harness.Verify(large.Key), blobstore.ErrCorrupt)
			failedCount := int64(0)
			for _, record := range records {
				data, err := storetest.ReadRange(harness, record.Key, 0, 0, -1)
				if errors.Is(err, blobstore.ErrCorrupt) || errors.Is(err, blobstore.ErrNotFound) {
					failedCount++
				} else if !bytes.Equal(data, record.Payload) {
					t.Fatalf("%s: wrong bytes: err=%v", record.GetLabel(), err)
				}
			}
			harness.expectSuccess(harness.ReclaimSpace())
			if failedCount < 2 || lostCount.Load() != failedCount {
				t.Errorf("failedCount=%d lostCount=%d", failedCount, lostCount.Load())
			}
			storetest.PutRecords(t, harness, records...)
			harness.restartWith(harness.removeIndexes)
			storetest.ExpectRecords(t, harness, append(records, later)...)
		})
	}
}

func TestCompactionRecoversRecordsWithoutHeader(t *testing.T) {
	harness, records := newMemoryHarness(t), storetest.NewRecords(0, 4, blobstore.KindFragment, 9000)
	tombstone := storetest.NewRecord(9, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, harness, append(records, tombstone)...)
	harness.flipByte(records[0].Key, 0)
	harness.flipByte(tombstone.Key, 0)
	harness.flipByte(records[1].Key, diskstore.HeaderBytes)
	harness.expectSuccess(errors.Join(harness.Drop([]blobstore.Key{records[2].Key}), harness.ReclaimSpace()))
	harness.restartWith(harness.removeIndexes)
	storetest.ExpectRecords(t, harness, records[0], records[3], tombstone)
	harness.expectMissing(records[1:3]...)
}

func TestWipedDirectoryFailsVolume(t *testing.T) {
	harness, record := newDiskHarness(t), storetest.NewRecord(1, blobstore.KindFragment, 10)
	storetest.PutRecords(t, harness, record)
	for _, path := range harness.listFiles(harness.options.CapacityDirectories[0], "") {
		harness.expectSuccess(os.RemoveAll(path))
	}
	storetest.ExpectError(t, harness.Put([]blobstore.Record{record})[0], blobstore.ErrUnavailable)
	if paths := harness.listFiles(harness.options.CapacityDirectories[0], ""); len(paths) != 0 {
		t.Errorf("paths=%v were written to a directory without identity", paths)
	}
}

func TestOpenChecksIdentity(t *testing.T) {
	options := newOptions(nil, t.TempDir())
	_, err := diskstore.Open(options)
	storetest.ExpectError(t, err, blobstore.ErrUnformatted)
	for _, expectedCount := range []int{2, 0} {
		actualCount, formatErr := diskstore.Format(options)
		totalCount, countErr := diskstore.CountFormatted(options)
		if err := errors.Join(formatErr, countErr); err != nil || actualCount != expectedCount || totalCount != 2 {
			t.Fatalf("actualCount=%d expectedCount=%d totalCount=%d err=%v", actualCount, expectedCount, totalCount, err)
		}
	}
	for expectedErr, changes := range map[error][]func(*diskstore.Options){
		blobstore.ErrForeign: {
			func(options *diskstore.Options) { options.ClusterID = "other" },
			func(options *diskstore.Options) { options.NodeName = "other" },
			func(options *diskstore.Options) {
				options.FastDirectories, options.CapacityDirectories = options.CapacityDirectories, options.FastDirectories
			},
		},
		blobstore.ErrInvalid: {
			func(options *diskstore.Options) {
				options.FastDirectories = []string{options.CapacityDirectories[0] + "/"}
			},
			func(options *diskstore.Options) { options.FastDirectories, options.CapacityDirectories = nil, nil },
			func(options *diskstore.Options) { options.FastLimitBytes = -1 },
		},
	} {
		for _, change := range changes {
			changed := options
			change(&changed)
			_, err := diskstore.Open(changed)
			storetest.ExpectError(t, err, expectedErr)
		}
	}
}

func TestFormatRefusesDirectoryWithOtherFiles(t *testing.T) {
	options := newOptions(nil, t.TempDir())
	storetest.ExpectError(t, errors.Join(
		os.MkdirAll(options.FastDirectories[0]+"/photos", 0o700), os.MkdirAll(options.CapacityDirectories[0]+"/lost+found", 0o700)), nil)
	if formattedCount, err := diskstore.Format(options); formattedCount != 1 || !errors.Is(err, blobstore.ErrUnformatted) {
		t.Errorf("formattedCount=%d err=%v, expected 1 and ErrUnformatted", formattedCount, err)
	}
}

func TestDirectoriesAreLockedUntilClose(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	harness := newDiskHarness(t, func(options *diskstore.Options) { options.Registerer = registry })
	_, err := diskstore.Open(harness.options)
	storetest.ExpectError(t, err, blobstore.ErrUnavailable)
	closed := harness.DiskStore
	harness.restartWith(func() {})
	storetest.ExpectError(t, closed.Put(storetest.NewRecords(0, 1, blobstore.KindCommitMarker, 0))[0], blobstore.ErrUnavailable)
	if families, err := registry.Gather(); err != nil || len(families) == 0 {
		t.Errorf("familyCount=%d err=%v", len(families), err)
	}
}

func TestReturningVolumeIsReconciled(t *testing.T) {
	harness := newMemoryHarness(t, func(options *diskstore.Options) {
		options.CapacityDirectories = append(options.CapacityDirectories, "/data/second")
	})
	model := memorystore.New(memorystore.Options{})
	putToBoth := func(records ...blobstore.Record) {
		storetest.PutRecords(t, harness, records...)
		storetest.PutRecords(t, model, records...)
	}
	fragments := storetest.NewRecords(0, 40, blobstore.KindFragment, 100)
	putToBoth(slices.Concat(fragments, storetest.NewRecords(0, 40, blobstore.KindReplica, 100))...)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))

	harness.restartWith(func() {
		harness.expectSuccess(errors.Join(harness.memory.Rename("/data/second", "/second"), harness.memory.Rename("/data/fast", "/fast")))
		harness.expectSuccess(harness.memory.MkdirAll("/data/second", 0o700))
	})
	if usage, paths := harness.GetUsage(), harness.listFiles("/data/second", ""); usage.Fast.FailedVolumeCount+usage.Capacity.FailedVolumeCount != 2 || len(paths) != 0 {
		t.Fatalf("usage=%+v paths=%v, expected two failed, untouched volumes", usage, paths)
	}
	harness.expectClaim("")
	harness.setClaim("degraded")
	others := storetest.NewRecords(10, 10, blobstore.KindFragment, 200)
	for index := range others {
		others[index].Fragment = 1
	}
	putToBoth(slices.Concat(fragments[:10], others, storetest.NewRecords(0, 10, blobstore.KindReplica, 100),
		storetest.NewRecords(20, 10, blobstore.KindTombstone, 0))...)

	harness.restartWith(func() {
		harness.expectSuccess(errors.Join(harness.memory.Rename("/second", "/data/second"), harness.memory.Rename("/fast", "/data/fast")))
	})
	harness.expectValue("degraded")
	if value, err := harness.GetValue(blobstore.ReturnedValueName); err != nil || value == nil {
		t.Errorf("value=%v err=%v, expected the return to be recorded", value, err)
	}
	expectSameContent(t, harness, model)
	storetest.ExpectRecords(t, harness, slices.Concat(fragments[:20], others, fragments[30:])...)
}

func TestReplacedVolumeClearsValues(t *testing.T) {
	harness := newMemoryHarness(t)
	harness.expectSuccess(harness.SetValue("name", []byte("value")))
	harness.restartWith(func() {
		harness.expectSuccess(harness.memory.RemoveAll("/data/fast"))
		_, err := diskstore.Format(harness.options)
		harness.expectSuccess(err)
	})
	harness.expectValue("")
}
