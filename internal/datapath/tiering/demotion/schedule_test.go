package demotion

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestLaterTurnWaitsWhileBacklogAdvances(t *testing.T) {
	const ownCount, backlogCount = 3, 2 * minPromptBatchCount
	due := make([]dueReplica, ownCount+backlogCount)
	for index := range due {
		due[index].id, _ = videotest.GenerateVideo(uint64(index), 0, 1)
		if index >= ownCount {
			due[index].turn = 1
		}
	}
	subject, now := &scheduler{}, time.Unix(1e9, 0)
	subject.selectOwnTurns(due, now)
	expectSelectedCount := func(elapsed time.Duration, goneCount, expectedCount int) {
		t.Helper()
		now, due = now.Add(elapsed), due[:len(due)-goneCount]
		if actualCount := len(subject.selectOwnTurns(due, now)); actualCount != expectedCount {
			t.Fatalf("elapsed=%v goneCount=%d: actualCount=%d expectedCount=%d", elapsed, goneCount, actualCount, expectedCount)
		}
	}
	expectSelectedCount(2*retryDelay, minProgressCount, ownCount)
	expectSelectedCount(retryDelay/2, 0, ownCount)
	expectSelectedCount(retryDelay/2, 0, len(due)) // The backlog has stalled for one turn.
	expectSelectedCount(retryDelay, minProgressCount, ownCount)
	expectSelectedCount(maxDeferral, minProgressCount, len(due)-minProgressCount)
}
