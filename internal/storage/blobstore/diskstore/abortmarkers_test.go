package diskstore_test

import (
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

func TestAbortMarkerCountSurvivesRestarts(t *testing.T) {
	harness := newMemoryHarness(t)
	tombstone := storetest.NewRecord(0, blobstore.KindTombstone, 0)
	marker := tombstone
	marker.ID = videotest.NewSigner().IssueAbortMarker(tombstone.ID)
	expectCount := func(expectedCount uint32) {
		t.Helper()
		for index, restart := range []func(){
			func() {},
			harness.crashAndRestart,
			func() { harness.restartWith(func() {}) },
			func() { harness.restartWith(harness.removeIndexes) },
		} {
			restart()
			if actualCount := harness.CountAbortMarkers(marker.ID.GetGroup()); actualCount != expectedCount {
				t.Errorf("restartIndex=%d actualCount=%d expectedCount=%d", index, actualCount, expectedCount)
			}
		}
	}
	storetest.PutRecords(t, harness, tombstone, marker, marker)
	expectCount(1)
	harness.expectSuccess(harness.Drop([]blobstore.Key{marker.Key}))
	expectCount(0)
}
