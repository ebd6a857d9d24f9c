package diskstore_test

import (
	"slices"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestVerifyAllReportsOnlyTheCorruptRecordsOfARun(t *testing.T) {
	harness := newMemoryHarness(t)
	records := slices.Concat(storetest.NewRecords(0, 100, blobstore.KindFragment, 5000), storetest.NewRecords(0, 5, blobstore.KindReplica, 100))
	storetest.PutRecords(t, harness, records[1:]...)
	harness.flipByte(records[10].Key, 20)                         // the header
	harness.flipByte(records[70].Key, diskstore.HeaderBytes+4500) // the second block
	expectedErrors := map[int]error{0: blobstore.ErrNotFound, 10: blobstore.ErrCorrupt, 70: blobstore.ErrCorrupt}
	for index, err := range harness.VerifyAll(storetest.ListKeys(append(records, records[50]))) {
		storetest.ExpectError(t, err, expectedErrors[index])
	}
}
