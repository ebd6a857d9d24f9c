package blobstore_test

import (
	"os"
	"testing"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

// TestClaimInLogAgainstClaimInState is a prototype of completeness claims as log records. A commit marker stands for such
// a claim, and every commit of a tombstone has a new one. The claim holds if any survives and the log has no gap.
func TestClaimInLogAgainstClaimInState(t *testing.T) {
	tombstones := storetest.NewRecords(0, 3, blobstore.KindTombstone, 0)
	claims := storetest.NewRecords(10, 3, blobstore.KindCommitMarker, 0)
	for name, testCase := range map[string]struct {
		damageLog         func(harness *harness, path string, offset int64)
		isLogClaimCorrect bool
	}{
		"no fault": {func(*harness, string, int64) {}, true},
		"corrupt last tombstone": {func(harness *harness, path string, offset int64) {
			harness.overwriteBytes(path, offset+20, []byte("corrupt"))
		}, true},
		"torn commit": {func(harness *harness, path string, _ int64) {
			harness.overwriteBytes(path, int64(len(harness.readFile(path))), make([]byte, 1000))
		}, false},
		"older last segment": {func(harness *harness, path string, offset int64) {
			harness.expectSuccess(os.Truncate(path, offset))
		}, false},
		"missing last segment": {func(harness *harness, path string, _ int64) { harness.expectSuccess(os.Remove(path)) }, false},
		"missing earlier segment": {func(harness *harness, _ string, _ int64) {
			harness.expectSuccess(os.Remove(harness.options.CapacityDirectories[0] + "/0000000001.segment"))
		}, false},
		"missing log": {func(harness *harness, _ string, _ int64) {
			for _, path := range harness.listFiles(harness.options.CapacityDirectories[0], ".segment") {
				harness.expectSuccess(os.Remove(path))
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			harness := newDiskHarness(t)
			harness.setValues("name", "synced")
			for index := range tombstones {
				harness.restartWith(func() {})
				storetest.PutRecords(t, harness, tombstones[index], claims[index])
			}
			path, offset := harness.LocateRecord(tombstones[2].Key)
			harness.restartWith(func() {
				testCase.damageLog(harness, path, offset)
				harness.removeIndexes()
			})
			isComplete, hasLogClaim := harness.GetUsage().TombstoneCount == int64(len(tombstones)), false
			for _, claim := range claims {
				hasLogClaim = hasLogClaim || harness.Verify(claim.Key) == nil && !harness.HasLogGap()
			}
			stateClaim, err := harness.GetValue("name")
			if err != nil || (stateClaim != nil) != isComplete || (hasLogClaim == isComplete) != testCase.isLogClaimCorrect {
				t.Fail()
			}
			t.Logf("isComplete=%t hasStateClaim=%t hasLogClaim=%t err=%v", isComplete, stateClaim != nil, hasLogClaim, err)
		})
	}
}
