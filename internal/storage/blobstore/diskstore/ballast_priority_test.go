package diskstore_test

import (
	"errors"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestNewVolumeThatFillsAtOnceAcceptsDeletes(t *testing.T) {
	t.Parallel()
	harness, fillDisks := newFillableHarness(t)
	fillDisks()
	storetest.PutRecords(t, harness, storetest.NewRecords(0, 10, blobstore.KindTombstone, 0)...)
}

func TestCommitMarkersLeaveBallastToDeletes(t *testing.T) {
	t.Parallel()
	harness, fillDisks := newFillableHarness(t)
	fillDisks()
	storetest.PutRecords(t, harness, storetest.NewRecord(0, blobstore.KindTombstone, 0))
	for _, marker := range storetest.NewRecords(2, 200, blobstore.KindCommitMarker, 0) {
		if err := errors.Join(harness.Put([]blobstore.Record{marker})...); !errors.Is(err, blobstore.ErrFull) {
			harness.expectSuccess(err)
		}
	}
	harness.expectSuccess(errors.Join(harness.Put(storetest.NewRecords(1, 1, blobstore.KindTombstone, 0))...))
}
