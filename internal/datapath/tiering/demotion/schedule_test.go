package demotion

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement/placementtest"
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

// A batch releases a period's uploads to the groups of its node. In between, the queue grows at a constant rate.
func TestBatchesOfOneCellAreEvenlySpread(t *testing.T) {
	const period = 6 * time.Second
	clusterMap, now := placementtest.CreateMap(t, 9, 10), time.Unix(1e9, 0)
	for _, failed := range []clustermap.NodeIndex{clustermap.NoNode, clusterMap.Groups[0].Slots[0].Node} {
		intervals := map[time.Duration]time.Duration{} // By the delay of the batch.
		for _, group := range clusterMap.Groups {
			owner := group.Slots[0].Node
			if owner == failed {
				owner = group.Slots[1].Node
			}
			fraction := computePhase(clusterMap, owner, func(node clustermap.NodeIndex) bool { return node != failed })
			batchAt := getNextBatchTime(now, period, fraction)
			if delay := batchAt.Sub(now); delay < period/3 || delay > period*4/3 {
				t.Errorf("node=%d delay=%v", owner, delay)
			}
			if next := getNextBatchTime(batchAt.Add(period/2), period, fraction); next.Sub(batchAt) != period {
				t.Errorf("node=%d: a late batch has moved the phase: interval=%v", owner, next.Sub(batchAt))
			}
			intervals[batchAt.Sub(now)] += period / time.Duration(len(clusterMap.Groups))
		}
		delays := slices.Sorted(maps.Keys(intervals))
		for index, delay := range delays {
			next := delays[(index+1)%len(delays)]
			gap, expectedGap := (next-delay+period)%period, (intervals[delay]+intervals[next])/2
			if (gap-expectedGap).Abs() > time.Millisecond || gap > 2*period/10 {
				t.Errorf("failed=%d delay=%v: gap=%v expectedGap=%v", failed, delay, gap, expectedGap)
			}
		}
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
