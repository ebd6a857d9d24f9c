package diskstore_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// deleteInRandomOrder expects every delete to succeed.
func (harness *harness) deleteInRandomOrder(fragments []blobstore.Record, beforeBatch func()) {
	tombstones := createTombstones(fragments)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(tombstones), func(a, b int) { tombstones[a], tombstones[b] = tombstones[b], tombstones[a] })
	for batch := range slices.Chunk(tombstones, smallVideoBatchCount) {
		beforeBatch()
		storetest.PutRecords(harness.t, harness, batch...)
		time.Sleep(41 * time.Millisecond)
	}
}

// fillWithoutBallast is fillVolume for a volume that has 0 bytes free, no ballast, and the page of its write probe if hasProbe is set.
func (scenario smallVideoScenario) fillWithoutBallast(t *testing.T, hasProbe bool) (*harness, limitedFileSystem, []blobstore.Record) {
	harness, limited, fragments := scenario.fillVolume(t)
	harness.restartWith(func() {
		harness.expectSuccess(os.RemoveAll(filepath.Join(limited.root, "BALLAST")))
		if hasProbe {
			harness.expectSuccess(os.WriteFile(filepath.Join(limited.root, "PROBE"), make([]byte, limitedPageBytes), 0o600))
		}
		limited.takeFreeSpace()
	})
	harness.expectRecordCount(int64(len(fragments)))
	return harness, limited, fragments
}

// expectAllDeleted checks the store as it runs, after a restart and after a rebuild of its index. It then closes the store.
func (harness *harness) expectAllDeleted(fragments []blobstore.Record) {
	for _, restartStore := range []func(){func() {}, func() { harness.restartWith(func() {}) }, func() { harness.restartWith(harness.removeIndexes) }} {
		restartStore()
		harness.expectRecordCount(0)
		storetest.ExpectRecords(harness.t, harness, createTombstones(fragments)...)
	}
	harness.expectSuccess(harness.Close())
	time.Sleep(time.Minute)
}

// Another program also takes every page that the deletes free.
func TestDeletesSucceedWithoutFreeBytesOrBallast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		harness, limited, fragments := smallVideoScenario{fragmentBytes: 3000, totalBytes: 4 << 20}.fillWithoutBallast(t, false)
		harness.deleteInRandomOrder(fragments, limited.takeFreeSpace)
		time.Sleep(5 * time.Minute)
		harness.expectSuccess(os.Mkdir(harness.options.FastDirectories[0], 0o700)) // hasPayloadBytes lists it.
		for index := 0; index < len(fragments); index += smallVideoBatchCount + 1 {
			if harness.hasPayloadBytes(fragments[index]) {
				t.Errorf("fragmentIndex=%d is not erased", index)
			}
		}
		harness.expectAllDeleted(fragments)
	})
}

// Without commit markers, the tombstones overwrite the fragments' headers, so every page keeps a live record.
func TestDeletesFreeAVolumeWithoutFreeBytesOrBallast(t *testing.T) {
	t.Parallel()
	scenarios := []smallVideoScenario{
		{fragmentBytes: 3000, totalBytes: 4 << 20, lacksCommitMarkers: true},
		{fragmentBytes: 700, totalBytes: 2 << 20, lacksCommitMarkers: true},
		{fragmentBytes: 700, totalBytes: 2 << 20},
	}
	if isRaceBuild {
		scenarios = scenarios[:1]
	}
	for _, scenario := range scenarios {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				harness, limited, fragments := scenario.fillWithoutBallast(t, true)
				harness.deleteInRandomOrder(fragments, func() {})
				time.Sleep(5 * time.Minute)
				harness.expectSuccess(scenario.checkFreedSpace(limited, len(fragments)))
				harness.expectAllDeleted(fragments)
			})
		})
	}
}

// The segments have a few pages each, and the released ballast holds the tombstones of a fraction of the videos.
func TestDeletesOfTinyFragmentsFreeATinyVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scenario := smallVideoScenario{fragmentBytes: 33, totalBytes: 2 << 20}
		harness, limited, fragments := scenario.fillVolume(t)
		limited.takeFreeSpace()
		harness.deleteInRandomOrder(fragments, func() {})
		time.Sleep(5 * time.Minute)
		harness.expectSuccess(scenario.checkFreedSpace(limited, len(fragments)))
		harness.expectAllDeleted(fragments)
	})
}
