package blobstore_test

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// deleteInRandomOrder returns the first ErrFull of the deletes of fragments.
func (harness *harness) deleteInRandomOrder(fragments []blobstore.Record) error {
	tombstones := createTombstones(fragments)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(tombstones), func(a, b int) { tombstones[a], tombstones[b] = tombstones[b], tombstones[a] })
	for batch := range slices.Chunk(tombstones, smallVideoBatchCount) {
		if err := cmp.Or(harness.Put(batch)...); errors.Is(err, blobstore.ErrFull) {
			return err
		} else if err != nil {
			harness.t.Fatalf("err=%v, expected nil or ErrFull", err)
		}
		time.Sleep(41 * time.Millisecond)
	}
	return nil
}

// A tombstone needs a page before its delete frees any.
func TestDeletesSucceedWithoutFreeBytesOrBallast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		harness, limited, fragments := smallVideoScenario{fragmentBytes: 3000, totalBytes: 4 << 20}.fillVolume(t)
		harness.restartWith(func() {
			harness.expectSuccess(os.Remove(filepath.Join(limited.root, "BALLAST")))
			limited.takeFreeSpace()
		})
		harness.expectRecordCount(int64(len(fragments)))
		knownbug.ExpectFailure(t, harness.deleteInRandomOrder(fragments))
		harness.expectSuccess(harness.Close())
		time.Sleep(time.Minute)
	})
}

// The segments have a few pages each, and the released ballast is used up before a checkpoint fits.
func TestDeletesOfTinyFragmentsFreeATinyVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		scenario := smallVideoScenario{fragmentBytes: 33, totalBytes: 2 << 20}
		harness, limited, fragments := scenario.fillVolume(t)
		limited.takeFreeSpace()
		violation := harness.deleteInRandomOrder(fragments)
		time.Sleep(5 * time.Minute)
		knownbug.ExpectFailure(t, cmp.Or(violation, scenario.checkFreedSpace(limited, len(fragments))))
		harness.expectSuccess(harness.Close())
		time.Sleep(time.Minute)
	})
}
