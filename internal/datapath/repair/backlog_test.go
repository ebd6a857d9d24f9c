package repair

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// newFullBucket returns a bucket that fills a page.
func newFullBucket(group uint32, kind blobstore.Kind, minMargin int) *bucket {
	return &bucket{bucketKey: bucketKey{group: group, kind: kind}, missingCount: maxPageRecordCount, redundancy: redundancy{minMargin: minMargin}}
}

func requirePage(t *testing.T, queue *backlog, now time.Time, expectedGroups ...uint32) page {
	t.Helper()
	taken := queue.takePage(now)
	var groups []uint32
	for _, listed := range taken.buckets {
		groups = append(groups, listed.group)
	}
	if !slices.Equal(groups, expectedGroups) {
		t.Fatalf("groups=%v expectedGroups=%v", groups, expectedGroups)
	}
	return taken
}

func failPage(queue *backlog, failed page, now time.Time) {
	queue.finishPage(failed, map[bucketKey]outcome{failed.buckets[0].bucketKey: {hasFailed: true, missingCount: maxPageRecordCount}}, now)
}

// Each bucket has records of random margins, of which the backlog knows only a lower bound. Comparisons
// replace the buckets at random times, and some records can never be repaired.
func TestBacklogYieldsRecordsInOrderOfMargin(t *testing.T) {
	const unrepairable = -1
	rapid.Check(t, func(t *rapid.T) {
		margins := rapid.MapOfN(rapid.Uint32(), rapid.SliceOfN(rapid.IntRange(unrepairable, 6), 1, 5), 1, 20).Draw(t, "margins")
		queue, now := &backlog{}, time.Unix(1, 0)
		compare := func() {
			var buckets []*bucket
			for _, group := range slices.Sorted(maps.Keys(margins)) {
				if len(margins[group]) > 0 {
					buckets = append(buckets, newFullBucket(group, fragmentKind, slices.Min(margins[group])-int(group%3)))
				}
			}
			now = now.Add(time.Millisecond)
			queue.replace(buckets, nil, now)
		}
		compare()
		var repaired []int
		for current := queue.takePage(now); len(current.buckets) > 0 && current.precedence == precedenceMissing; current = queue.takePage(now) {
			limit, outcomes := queue.getMarginLimit(current, fragmentKind, now), map[bucketKey]outcome{}
			key := current.buckets[0].bucketKey
			slices.Sort(margins[key.group])
			margins[key.group] = slices.DeleteFunc(margins[key.group], func(margin int) bool {
				result := outcomes[key]
				switch {
				case margin == unrepairable:
					result.hasFailed = true
				case margin <= limit:
					repaired = append(repaired, margin)
					return true
				case !result.hasDeferred:
					result.hasDeferred, result.deferredMargin = true, margin
				}
				result.missingCount = maxPageRecordCount
				outcomes[key] = result
				return false
			})
			if rapid.Bool().Draw(t, "isCompared") {
				compare()
			}
			queue.finishPage(current, outcomes, now)
		}
		if left := slices.Concat(slices.Collect(maps.Values(margins))...); !slices.IsSorted(repaired) || len(left) > 0 && slices.Max(left) != unrepairable {
			t.Fatalf("repaired=%v left=%v", repaired, left)
		}
	})
}

func TestPageIsBounded(t *testing.T) {
	testCases := map[string]struct{ missingCount, listedCount, expectedBucketCount int }{
		"empty node": {64, 64, 64}, "few missing": {1, 32 * 64, 64}, "small buckets": {1, 1, 100},
		"large buckets": {1024, 1024, 32}, "very large buckets": {128 << 10, 128 << 10, 4},
	}
	for name, testCase := range testCases {
		var buckets []*bucket
		for group := range uint32(100) {
			buckets = append(buckets, &bucket{bucketKey: bucketKey{group: group}, missingCount: testCase.missingCount, listedCount: testCase.listedCount})
		}
		queue := &backlog{}
		queue.replace(buckets, nil, time.Now())
		if bucketCount, queueCount := len(queue.takePage(time.Now()).buckets), queue.countMissingRecords(func(bucketKey) int { return 0 }); bucketCount != testCase.expectedBucketCount || queueCount != 100*testCase.missingCount {
			t.Errorf("%s: bucketCount=%d queueCount=%d, expected %+v", name, bucketCount, queueCount, testCase)
		}
	}
}

func TestQueueFollowsOwnRecordCount(t *testing.T) {
	queue := &backlog{}
	queue.replace([]*bucket{{missingCount: 10, ownCount: 5}}, nil, time.Now())
	for ownCount, expectedCount := range map[int]int{4: 10, 5: 10, 8: 7, 20: 0} {
		if actualCount := queue.countMissingRecords(func(bucketKey) int { return ownCount }); actualCount != expectedCount {
			t.Errorf("ownCount=%d: actualCount=%d expectedCount=%d", ownCount, actualCount, expectedCount)
		}
	}
}

func TestTaskMarginRisesWhenHoldersReturn(t *testing.T) {
	queue, item := &backlog{}, &task{id: generateID(1, 1), kind: fragmentKind, margin: 2}
	for minMargin, expectedMargin := range map[int]int{0: 2, 5: 5} {
		queue.replace([]*bucket{{bucketKey: getBucketKey(item.id, item.kind), redundancy: redundancy{minMargin: minMargin}}}, nil, time.Now())
		if margin := queue.getCurrentMargin(item); margin != expectedMargin {
			t.Errorf("minMargin=%d: margin=%d expectedMargin=%d", minMargin, margin, expectedMargin)
		}
	}
}

func TestFailingBucketBacksOff(t *testing.T) {
	queue, now := &backlog{}, time.Now()
	compareAfter := func(delay time.Duration, groups ...uint32) {
		var buckets []*bucket
		for _, group := range groups {
			buckets = append(buckets, newFullBucket(group, fragmentKind, int(group)))
		}
		now = now.Add(delay)
		queue.replace(buckets, nil, now)
	}
	compareAfter(0, 1, 2)
	for _, backoff := range []time.Duration{roundInterval, roundInterval, 2 * roundInterval, 4 * roundInterval} {
		failPage(queue, requirePage(t, queue, now, 1), now)
		compareAfter(backoff-time.Second, 1, 2)
		requirePage(t, queue, now, 2)
		compareAfter(time.Second, 1, 2)
	}
	// With nothing else to do, each comparison allows one attempt, which yields to new work.
	failPage(queue, requirePage(t, queue, now, 1), now)
	compareAfter(time.Second, 1)
	retry := requirePage(t, queue, now, 1)
	failPage(queue, retry, now)
	requirePage(t, queue, now)
	compareAfter(time.Second, 1, 2)
	if limit := queue.getMarginLimit(retry, fragmentKind, now); limit != lowestMargin {
		t.Errorf("limit=%d, expected the lowest", limit)
	}
}

func TestSuspendedKindWaitsForNextComparison(t *testing.T) {
	queue, now := &backlog{}, time.Now()
	queue.replace([]*bucket{newFullBucket(1, fragmentKind, 0), newFullBucket(2, replicaKind, 4)}, nil, now)
	queue.suspend(fragmentKind)
	current := requirePage(t, queue, now, 2)
	if limit := queue.getMarginLimit(current, replicaKind, now); limit != highestMargin {
		t.Errorf("limit=%d, expected the highest", limit)
	}
	queue.replace([]*bucket{newFullBucket(1, fragmentKind, 0)}, nil, now)
	requirePage(t, queue, now, 1)
}

func TestPageOfEarlierComparisonCompletesNoBucket(t *testing.T) {
	queue, now := &backlog{}, time.Now()
	queue.replace([]*bucket{newFullBucket(1, fragmentKind, 0)}, nil, now)
	earlier := requirePage(t, queue, now, 1)
	queue.replace([]*bucket{newFullBucket(1, fragmentKind, 0)}, []placement.MoveEnd{{Group: 1}}, now)
	queue.finishPage(earlier, nil, now)
	if ends, queueCount := queue.listFilledEnds(), queue.countMissingRecords(func(bucketKey) int { return 0 }); len(ends) != 0 || queueCount != maxPageRecordCount {
		t.Errorf("ends=%v queueCount=%d after a page of an earlier comparison", ends, queueCount)
	}
	queue.finishPage(requirePage(t, queue, now, 1), nil, now)
	if ends := queue.listFilledEnds(); len(ends) != 1 {
		t.Errorf("ends=%v, expected one", ends)
	}
}
