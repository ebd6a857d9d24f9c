package blobstore_test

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
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func (h *harness) putSeparately(records []blobstore.Record) {
	for _, record := range records {
		storetest.PutRecords(h.t, h, record)
	}
}

func TestTornTailLosesOnlyTheLastRecord(t *testing.T) {
	t.Parallel()
	for _, keptBytes := range []int64{1, blobstore.HeaderBytes - 1, blobstore.HeaderBytes, 4500} {
		h, records := newDiskHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 5000)
		h.putSeparately(records)
		h.expectSuccess(h.SetValue("name", []byte("value")))
		path, offset := h.LocateRecord(records[2].Key)
		h.restartWith(func() {
			h.removeIndexes()
			h.expectSuccess(os.Truncate(path, offset+keptBytes))
		})
		h.expectMissing(records[2])
		h.expectValue("value")
		storetest.PutRecords(t, h, records[2])
		h.restartWith(h.removeIndexes)
		storetest.ExpectRecords(t, h, records...)
	}
}

func TestRebuildKeepsNeighboursOfCorruptRecord(t *testing.T) {
	for _, distance := range []int64{0, 8, 50, blobstore.HeaderBytes + 10} { // magic, length, ID, payload
		h, records := newMemoryHarness(t), storetest.NewRecords(0, 3, blobstore.KindFragment, 550)
		h.putSeparately(records)
		h.expectSuccess(h.SetValue("name", []byte("value")))
		h.flipByte(records[1].Key, distance)
		h.restartWith(h.removeIndexes)
		storetest.ExpectRecords(t, h, records[0], records[2])
		h.expectMissing(records[1])
		if distance < blobstore.HeaderBytes {
			h.expectValue("") // The unreadable record may have been a tombstone.
		} else {
			h.expectValue("value")
		}
	}
}

func TestRebuildOfLongLog(t *testing.T) {
	t.Parallel()
	if isRaceBuild {
		t.Skip("too slow with Pebble's invariant checks")
	}
	const recordCount = blobstore.MaxReplayRecordCount + 1000
	h := newDiskHarness(t, blobstore.WithResidentLimit(1))
	putSyntheticFragments(t, h, 0, recordCount)
	expectedDigests := h.GetDigests(1, blobstore.KindFragment)
	h.restartWith(h.removeIndexes)
	if actualCount := h.GetUsage().FragmentCount; actualCount != recordCount || h.GetDigests(1, blobstore.KindFragment) != expectedDigests {
		t.Errorf("actualCount=%d expectedCount=%d, or the digests differ", actualCount, recordCount)
	}
}

func listDamages(h *harness) map[string]func(path string) {
	return map[string]func(string){
		"delete":   func(path string) { h.expectSuccess(os.Remove(path)) },
		"truncate": func(path string) { h.expectSuccess(os.Truncate(path, int64(len(h.readFile(path))/2))) },
		"overwrite": func(path string) {
			sizeBytes := len(h.readFile(path))
			h.overwriteBytes(path, int64(sizeBytes/4), bytes.Repeat([]byte{0xC7}, sizeBytes/8))
		},
	}
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	records := storetest.NewRecords(0, 300, blobstore.KindFragment, 10)
	for damageName := range listDamages(nil) {
		for _, suffix := range []string{".sst", ""} {
			t.Run(damageName+suffix, func(t *testing.T) {
				h := newDiskHarness(t, blobstore.WithResidentLimit(1))
				storetest.PutRecords(t, h, records...)
				h.restartWith(func() {
					for _, path := range h.listFiles(h.options.CapacityDirectories[0]+"/index", suffix) {
						listDamages(h)[damageName](path)
					}
				})
				// Open finds some damage; the rest fails a lookup, and the running store rebuilds.
				testsupport.WaitUntil(t, time.Minute, "every record verifies", func() bool {
					return !slices.ContainsFunc(records, func(record blobstore.Record) bool { return h.Verify(record.Key) != nil })
				})
				storetest.PutRecords(t, h, storetest.NewRecord(1000, blobstore.KindFragment, 10))
			})
		}
	}
}

func TestFilesDamagedUnderRunningStore(t *testing.T) {
	t.Parallel()
	for damageName := range listDamages(nil) {
		t.Run(damageName, func(t *testing.T) {
			var lostCount atomic.Int64
			h := newDiskHarness(t, func(options *blobstore.Options) {
				options.OnLoss = func(keys []blobstore.Key) { lostCount.Add(int64(len(keys))) }
			})
			large := storetest.NewLargeReplica(100, 300_000)
			records := append(storetest.NewRecords(0, 20, blobstore.KindFragment, 5000), large)
			storetest.PutRecords(t, h, records[:20]...)
			h.expectSuccess(storetest.StageRecord(h, large))
			listDamages(h)[damageName](h.listFiles(h.options.CapacityDirectories[0], ".segment")[0])
			listDamages(h)[damageName](h.listFiles(h.options.FastDirectories[0], ".blob")[0])

			later := storetest.NewRecord(200, blobstore.KindFragment, 10)
			storetest.PutRecords(t, h, later) // It must not vanish into a deleted file.
			storetest.ExpectError(t, h.Verify(large.Key), blobstore.ErrCorrupt)
			failedCount := int64(0)
			for _, record := range records {
				if data, err := h.Read(record.Key, 0, 0, -1); errors.Is(err, blobstore.ErrCorrupt) || errors.Is(err, blobstore.ErrNotFound) {
					failedCount++
				} else if !bytes.Equal(data, record.Payload) {
					t.Fatalf("%s: wrong bytes: err=%v", record.GetLabel(), err)
				}
			}
			h.expectSuccess(h.ReclaimSpace())
			if failedCount < 2 || lostCount.Load() != failedCount {
				t.Errorf("failedCount=%d lostCount=%d", failedCount, lostCount.Load())
			}
			storetest.PutRecords(t, h, records...)
			h.restartWith(h.removeIndexes)
			storetest.ExpectRecords(t, h, append(records, later)...)
		})
	}
}

func TestCompactionRecoversRecordsWithoutHeader(t *testing.T) {
	h, records := newMemoryHarness(t), storetest.NewRecords(0, 4, blobstore.KindFragment, 9000)
	tombstone := storetest.NewRecord(9, blobstore.KindTombstone, 0)
	storetest.PutRecords(t, h, append(records, tombstone)...)
	h.flipByte(records[0].Key, 0)
	h.flipByte(tombstone.Key, 0)
	h.flipByte(records[1].Key, blobstore.HeaderBytes)
	h.expectSuccess(errors.Join(h.Drop([]blobstore.Key{records[2].Key}), h.ReclaimSpace()))
	h.restartWith(h.removeIndexes)
	storetest.ExpectRecords(t, h, records[0], records[3], tombstone)
	h.expectMissing(records[1:3]...)
}

func TestWipedDirectoryFailsVolume(t *testing.T) {
	h, record := newDiskHarness(t), storetest.NewRecord(1, blobstore.KindFragment, 10)
	storetest.PutRecords(t, h, record)
	for _, path := range h.listFiles(h.options.CapacityDirectories[0], "") {
		h.expectSuccess(os.RemoveAll(path))
	}
	storetest.ExpectError(t, h.Put([]blobstore.Record{record})[0], blobstore.ErrUnavailable)
	if paths := h.listFiles(h.options.CapacityDirectories[0], ""); len(paths) != 0 {
		t.Errorf("paths=%v were written to a directory without identity", paths)
	}
}

func TestOpenChecksIdentity(t *testing.T) {
	options := newOptions(nil, t.TempDir())
	_, err := blobstore.Open(options)
	storetest.ExpectError(t, err, blobstore.ErrUnformatted)
	for _, expectedCount := range []int{2, 0} {
		actualCount, formatErr := blobstore.Format(options)
		totalCount, countErr := blobstore.CountFormatted(options)
		if err := errors.Join(formatErr, countErr); err != nil || actualCount != expectedCount || totalCount != 2 {
			t.Fatalf("actualCount=%d expectedCount=%d totalCount=%d err=%v", actualCount, expectedCount, totalCount, err)
		}
	}
	for expectedErr, changes := range map[error][]func(*blobstore.Options){
		blobstore.ErrForeign: {
			func(o *blobstore.Options) { o.ClusterID = "other" },
			func(o *blobstore.Options) { o.NodeName = "other" },
			func(o *blobstore.Options) {
				o.FastDirectories, o.CapacityDirectories = o.CapacityDirectories, o.FastDirectories
			},
		},
		blobstore.ErrInvalid: {
			func(o *blobstore.Options) { o.FastDirectories = []string{o.CapacityDirectories[0] + "/"} },
			func(o *blobstore.Options) { o.FastDirectories, o.CapacityDirectories = nil, nil },
			func(o *blobstore.Options) { o.FastLimitBytes = -1 },
		},
	} {
		for _, change := range changes {
			changed := options
			change(&changed)
			_, err := blobstore.Open(changed)
			storetest.ExpectError(t, err, expectedErr)
		}
	}
}

func TestFormatRefusesDirectoryWithOtherFiles(t *testing.T) {
	options := newOptions(nil, t.TempDir())
	storetest.ExpectError(t, errors.Join(
		os.MkdirAll(options.FastDirectories[0]+"/photos", 0o700), os.MkdirAll(options.CapacityDirectories[0]+"/lost+found", 0o700)), nil)
	if formattedCount, err := blobstore.Format(options); formattedCount != 1 || !errors.Is(err, blobstore.ErrUnformatted) {
		t.Errorf("formattedCount=%d err=%v, expected 1 and ErrUnformatted", formattedCount, err)
	}
}

func TestDirectoriesAreLockedUntilClose(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	h := newDiskHarness(t, func(options *blobstore.Options) { options.Registerer = registry })
	_, err := blobstore.Open(h.options)
	storetest.ExpectError(t, err, blobstore.ErrUnavailable)
	closed := h.DiskStore
	h.restartWith(func() {})
	storetest.ExpectError(t, closed.Put(storetest.NewRecords(0, 1, blobstore.KindMark, 0))[0], blobstore.ErrUnavailable)
	if families, err := registry.Gather(); err != nil || len(families) == 0 {
		t.Errorf("familyCount=%d err=%v", len(families), err)
	}
}

func TestReturningVolumeIsReconciled(t *testing.T) {
	h := newMemoryHarness(t, func(options *blobstore.Options) {
		options.CapacityDirectories = append(options.CapacityDirectories, "/data/second")
	})
	model := memorystore.New(memorystore.Options{})
	putToBoth := func(records ...blobstore.Record) {
		storetest.PutRecords(t, h, records...)
		storetest.PutRecords(t, model, records...)
	}
	fragments := storetest.NewRecords(0, 40, blobstore.KindFragment, 100)
	putToBoth(slices.Concat(fragments, storetest.NewRecords(0, 40, blobstore.KindReplica, 100))...)
	h.expectSuccess(h.SetValue("name", []byte("value")))

	h.restartWith(func() {
		h.expectSuccess(errors.Join(h.memory.Rename("/data/second", "/second"), h.memory.Rename("/data/fast", "/fast")))
		h.expectSuccess(h.memory.MkdirAll("/data/second", 0o700))
	})
	if usage, paths := h.GetUsage(), h.listFiles("/data/second", ""); usage.Fast.FailedVolumeCount+usage.Capacity.FailedVolumeCount != 2 || len(paths) != 0 {
		t.Fatalf("usage=%+v paths=%v, expected two failed, untouched volumes", usage, paths)
	}
	h.expectValue("")
	h.expectSuccess(h.SetValue("name", []byte("degraded")))
	others := storetest.NewRecords(10, 10, blobstore.KindFragment, 200)
	for index := range others {
		others[index].Fragment = 1
	}
	putToBoth(slices.Concat(fragments[:10], others, storetest.NewRecords(0, 10, blobstore.KindReplica, 100),
		storetest.NewRecords(20, 10, blobstore.KindTombstone, 0))...)

	h.restartWith(func() {
		h.expectSuccess(errors.Join(h.memory.Rename("/second", "/data/second"), h.memory.Rename("/fast", "/data/fast")))
	})
	h.expectValue("")
	expectSameContent(t, h, model)
	storetest.ExpectRecords(t, h, slices.Concat(fragments[:20], others, fragments[30:])...)
}

func TestReplacedVolumeClearsValues(t *testing.T) {
	h := newMemoryHarness(t)
	h.expectSuccess(h.SetValue("name", []byte("value")))
	h.restartWith(func() {
		h.expectSuccess(h.memory.RemoveAll("/data/fast"))
		_, err := blobstore.Format(h.options)
		h.expectSuccess(err)
	})
	h.expectValue("")
}
