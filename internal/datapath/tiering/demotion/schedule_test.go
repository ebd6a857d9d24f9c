package demotion

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestHigherRankWaitsWhileBacklogAdvances(t *testing.T) {
	const ownCount, backlogCount = 3, 2 * minImmediateBatchCount
	due := make([]dueReplica, ownCount+backlogCount)
	for index := range due {
		due[index].id, _ = videotest.GenerateVideo(uint64(index), 0, 1)
		if index >= ownCount {
			due[index].rank = 1
		}
	}
	subject, now := &scheduler{}, time.Unix(1e9, 0)
	subject.selectStartable(due, now)
	expectSelectedCount := func(elapsed time.Duration, goneCount, expectedCount int) {
		t.Helper()
		now, due = now.Add(elapsed), due[:len(due)-goneCount]
		if actualCount := len(subject.selectStartable(due, now)); actualCount != expectedCount {
			t.Fatalf("elapsed=%v goneCount=%d: actualCount=%d expectedCount=%d", elapsed, goneCount, actualCount, expectedCount)
		}
	}
	expectSelectedCount(2*retryDelay, minProgressCount, ownCount)
	expectSelectedCount(retryDelay/2, 0, ownCount)
	expectSelectedCount(retryDelay/2, 0, len(due)) // The backlog has stalled for one rankDelay.
	expectSelectedCount(retryDelay, minProgressCount, ownCount)
	expectSelectedCount(maxDeferral, minProgressCount, len(due)-minProgressCount)
}
