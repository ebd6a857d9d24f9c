package demotion

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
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

func TestBatchesOfOneCellAreEvenlySpread(t *testing.T) {
	const nodeCount, period = 30, 6 * time.Second
	var delays []time.Duration
	now := time.Unix(1e9, 0)
	for node := range clustermap.NodeIndex(nodeCount) {
		batchAt := getNextBatchTime(now, period, node)
		if next := getNextBatchTime(batchAt.Add(period/2), period, node); next.Sub(batchAt) != period {
			t.Errorf("node=%d: a late batch has moved the phase: interval=%v", node, next.Sub(batchAt))
		}
		delays = append(delays, batchAt.Sub(now))
	}
	slices.Sort(delays)
	previous := period / 3
	for _, delay := range append(delays, period*4/3) {
		if delay < previous || delay-previous > 2*period/nodeCount {
			t.Fatalf("previous=%v delay=%v", previous, delay)
		}
		previous = delay
	}
}

func TestDecreasedRankAdvancesStart(t *testing.T) {
	const rankDelay, changeDelay = maxPeriod*4/3 + retryDelay, time.Minute
	id, _ := videotest.GenerateVideo(1, 0, 1)
	for _, testCase := range []struct {
		previousRank, rank int
		expectedDelay      time.Duration
	}{
		{5, 0, changeDelay + retryDelay},
		{5, 1, changeDelay + retryDelay + rankDelay},
		{3, 2, dueGracePeriod + 3*rankDelay}, // A decrease never postpones the start.
		{3, 3, dueGracePeriod + 3*rankDelay},
		{3, 5, dueGracePeriod + 3*rankDelay},
	} {
		subject, dueAt := &scheduler{period: maxPeriod}, time.Unix(1e9, 0)
		subject.selectStartable([]dueReplica{{id: id, rank: testCase.previousRank}}, dueAt)
		for _, elapsed := range []time.Duration{changeDelay, testCase.expectedDelay - 1, testCase.expectedDelay} {
			isSelected := len(subject.selectStartable([]dueReplica{{id: id, rank: testCase.rank}}, dueAt.Add(elapsed))) == 1
			if isSelected != (elapsed == testCase.expectedDelay) {
				t.Errorf("testCase=%+v elapsed=%v: isSelected=%t", testCase, elapsed, isSelected)
			}
		}
	}
}
