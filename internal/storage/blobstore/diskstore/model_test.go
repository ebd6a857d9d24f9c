package diskstore_test

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/memorystore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// drawRecord draws from few videos and keys, so that operations collide.
func drawRecord(t *rapid.T) blobstore.Record {
	kind := rapid.SampledFrom([]blobstore.Kind{0, 0, 0, 1, 1, 1, 1, 2, 3}).Draw(t, "kind")
	payloadBytes := rapid.SampledFrom([]int{1, 550, 4096, 9000, 70_000}).Draw(t, "payloadBytes")
	record := storetest.NewRecord(rapid.IntRange(0, 5).Draw(t, "videoNumber"), kind, payloadBytes)
	if kind == blobstore.KindFragment {
		record.Fragment, record.Profile = rapid.Uint8Max(1).Draw(t, "fragment"), rapid.Uint32Max(1).Draw(t, "profile")
	}
	return record
}

// TestAgainstModel compares three small volumes with the in-memory store through crashes, compactions and rebuilds.
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		harness := newMemoryHarness(t, func(options *diskstore.Options) {
			options.CapacityDirectories = append(options.CapacityDirectories, "/data/capacity-2")
			options.FastLimitBytes = rapid.SampledFrom([]int64{100_000, 4 << 20}).Draw(t, "fastLimitBytes")
			options.CapacityLimitBytes = 32 << 20
		}, diskstore.WithResidentLimit(rapid.SampledFrom([]int{1, 3, 100}).Draw(t, "residentLimit")))
		model := memorystore.New(memorystore.Options{})
		harness.expectSuccess(harness.SetValue("name", []byte("value")))
		var written []blobstore.Record
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				records := rapid.SliceOfN(rapid.Custom(drawRecord), 1, 4).Draw(t, "records")
				expectedErrs := model.Put(records)
				for index, err := range harness.Put(records) {
					storetest.ExpectError(t, err, expectedErrs[index])
				}
				written = append(written, records...)
			},
			"stage": func(t *rapid.T) {
				record := storetest.NewRecord(rapid.IntRange(0, 5).Draw(t, "videoNumber"), blobstore.KindReplica, 5000)
				storetest.ExpectError(t, storetest.StageRecord(harness, record), storetest.StageRecord(model, record))
				written = append(written, record)
			},
			"drop": func(t *rapid.T) {
				keys := storetest.ListKeys(rapid.SliceOfN(rapid.Custom(drawRecord), 1, 6).Draw(t, "records"))
				harness.expectSuccess(errors.Join(harness.Drop(keys), model.Drop(keys)))
			},
			"reclaim":    func(*rapid.T) { harness.expectSuccess(harness.ReclaimSpace()) },
			"checkpoint": func(*rapid.T) { harness.expectSuccess(harness.WriteCheckpoints()) },
			"load":       func(*rapid.T) { harness.expectSuccess(harness.LoadLocators()) },
			"rebuild":    func(*rapid.T) { harness.restartWith(harness.removeIndexes) },
			"crash": func(t *rapid.T) {
				harness.restartFrom(harness.cloneCrashImage(rapid.IntRange(0, 100).Draw(t, "unsyncedPercent"), rapid.Uint64().Draw(t, "seed")))
			},
			"": func(t *rapid.T) {
				expectSameContent(t, harness, model)
				harness.expectValue("value")
				for _, record := range written {
					expectSameEntries(t, harness, model, record.ID)
					actual, actualErr := storetest.ReadRange(harness, record.Key, record.Profile, 0, -1)
					expected, expectedErr := storetest.ReadRange(model, record.Key, record.Profile, 0, -1)
					if !errors.Is(actualErr, expectedErr) || !bytes.Equal(actual, expected) {
						t.Fatalf("%s: actualError=%v expectedError=%v", record.GetLabel(), actualErr, expectedErr)
					}
				}
			},
		})
	})
}

func expectSameEntries(t storetest.T, actualStore, expectedStore blobstore.Store, id videoid.ID) {
	for _, getEntry := range []func(blobstore.Store, videoid.ID) (blobstore.Entry, error){blobstore.Store.GetEntry, blobstore.Store.GetReplicaEntry} {
		actual, actualErr := getEntry(actualStore, id)
		expected, expectedErr := getEntry(expectedStore, id)
		if err := errors.Join(actualErr, expectedErr); err != nil || actual != expected {
			t.Fatalf("actualEntry=%+v expectedEntry=%+v err=%v", actual, expected, err)
		}
	}
}
