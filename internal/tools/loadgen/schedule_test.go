package loadgen

import (
	"math"
	"strings"
	"testing"
	"time"
)

var standardShape = LibraryShape{HotCount: 3000, ReserveCount: 1000, ColdCount: 10_000}

func listArrivals(workload Workload, shardCount int, instanceSeed uint64) (arrivals []arrival) {
	requests := newSchedule(workload, NewLibrary(1, SizeSmall, standardShape, wholeJob), clientRegions{[]int{0, 1, 2}, 3}, shardCount, 42, instanceSeed)
	for request, ok := requests.drawArrival(); ok; request, ok = requests.drawArrival() {
		arrivals = append(arrivals, request)
	}
	return arrivals
}

func countArrivals(arrivals []arrival, isCounted func(arrival) bool) (count float64) {
	for _, request := range arrivals {
		if isCounted(request) {
			count++
		}
	}
	return count
}

func TestStandardMixHasTheSpecifiedShares(t *testing.T) {
	arrivals := listArrivals(Workload{Pattern: PatternMix, Rate: 20_000, Duration: 30 * time.Second}, 1, 1)
	checkCount := func(name string, expected float64, isCounted func(arrival) bool) {
		checkNear(t, name, countArrivals(arrivals, isCounted), expected, 4*math.Sqrt(expected))
	}
	checkCount("reads", 600_000, func(a arrival) bool { return a.kind != KindUpload })
	checkCount("uploads", 1400, func(a arrival) bool { return a.kind == KindUpload })
	checkCount("cold reads", 30_000, func(a arrival) bool { return a.kind == KindCold && a.video.Index>>56<<56 == sectionCold })
	checkCount("recent reads", 60_000, func(a arrival) bool { return a.isRecent })
	checkCount("prefix reads", 150_000, func(a arrival) bool { return a.isPrefix })
	checkCount("requests of one region", 601_400/3, func(a arrival) bool { return a.regionIndex == 2 })
	checkCount("reads of rank 10", 510_000/8.584/10, func(a arrival) bool { return a.video != nil && !a.isRecent && a.video.Index == 9 })

	newHotVideos := map[uint64]bool{}
	for _, request := range arrivals {
		if request.video != nil && request.video.Index>>56<<56 == sectionReserve {
			newHotVideos[request.video.Index] = true
		}
	}
	checkNear(t, "promotions in three regions", float64(3*len(newHotVideos)), 116, 9)
}

func TestFeedFollowsColdShareAndUploadRate(t *testing.T) {
	viral := Viral{VideoCount: 1, Rate: 1100}
	arrivals := listArrivals(Workload{Pattern: PatternFeed, Rate: 1900, ColdShare: 0.5, UploadRate: 100, Viral: viral, Duration: 10 * time.Second}, 1, 1)
	checkCount := func(name string, expected float64, isCounted func(arrival) bool) {
		checkNear(t, name, countArrivals(arrivals, isCounted), expected, 4*math.Sqrt(expected))
	}
	checkCount("uploads", 1000, func(a arrival) bool { return a.kind == KindUpload })
	checkCount("cold reads", 9500, func(a arrival) bool { return a.kind == KindCold })
	checkCount("recent reads", 1000, func(a arrival) bool { return a.isRecent })
	checkCount("viral views", 1000, func(a arrival) bool { return a.subset != a.kind && a.isView })
}

// The classification uses scheduled rates; this test compares it with the reads actually drawn.
func TestHotReadsFollowTenSecondsOfDemand(t *testing.T) {
	type stream struct {
		videoIndex  uint64
		regionIndex int
	}
	offsets := map[stream][]time.Duration{}
	var hotCount int
	for _, request := range listArrivals(Workload{Pattern: PatternMix, Rate: 20_000, Duration: 25 * time.Second}, 1, 1) {
		if request.kind == KindUpload || request.isRecent {
			continue
		}
		key := stream{request.video.Index, request.regionIndex}
		recent := offsets[key]
		for len(recent) > 0 && recent[0] < request.offset-HotAge {
			recent = recent[1:]
		}
		offsets[key] = append(recent, request.offset)
		if request.kind == KindHot {
			if hotCount++; len(recent) < 4 || request.offset < HotAge {
				t.Fatalf("a hot read at offset=%s has recentReadCount=%d", request.offset, len(recent))
			}
		} else if len(recent) > 45 && request.offset >= HotAge && request.video.Index < sectionReserve {
			t.Fatalf("a %s read at offset=%s has recentReadCount=%d", request.kind, request.offset, len(recent))
		}
	}
	if hotCount < 150_000 {
		t.Errorf("hotCount=%d", hotCount)
	}
}

func TestNewHotVideoIsHotOnlyAfterTenSeconds(t *testing.T) {
	library := NewLibrary(1, SizeSmall, LibraryShape{HotCount: 1, ReserveCount: 5}, wholeJob)
	set := newHotSet(library.getSection(sectionHot), library.getSection(sectionReserve), 100, 1.0/30, 1)
	expectedHotness := map[float64]bool{9: false, 11: true, 29: true, 31: false, 39: false, 41: true, 61: false}
	for seconds, isExpectedHot := range expectedHotness {
		if video, isHot := set.getVideo(0, seconds, 1); isHot != isExpectedHot || (video.Index >= sectionReserve) != (seconds > 30) {
			t.Errorf("seconds=%g videoIndex=%#x isHot=%t", seconds, video.Index, isHot)
		}
	}
}

func TestViralRampAndStep(t *testing.T) {
	workload := Workload{Pattern: PatternViral, WarmUp: time.Second, Duration: 20 * time.Second, Viral: Viral{VideoCount: 1, Rate: 6000, Ramp: 10 * time.Second}}
	ramp := listArrivals(workload, 1, 1)
	checkNear(t, "first half of the ramp", countArrivals(ramp, func(a arrival) bool { return a.offset < 6*time.Second }), 7500, 400)
	checkNear(t, "all reads", float64(len(ramp)), 90_000, 1200)
	checkNear(t, "hot reads", countArrivals(ramp, func(a arrival) bool { return a.kind == KindHot }), 60_000, 1200)

	workload.Viral.Ramp = 0
	step := listArrivals(workload, 1, 1)
	checkNear(t, "first second of the step", countArrivals(step, func(a arrival) bool { return a.subset == KindViralStart }), 6000, 350)
	if step[0].offset < workload.WarmUp {
		t.Errorf("a viral read at offset=%s precedes the measured interval", step[0].offset)
	}
}

func TestShardsSplitTheRateAndShareViralVideos(t *testing.T) {
	workload := Workload{Pattern: PatternViral, Duration: 10 * time.Second, Viral: Viral{VideoCount: 1, Rate: 4000}}
	first, second := listArrivals(workload, 4, 1), listArrivals(workload, 4, 2)
	checkNear(t, "reads of one shard", float64(len(first)), 10_000, 400)
	if first[0].video.Index != second[0].video.Index || first[0].offset == second[0].offset {
		t.Errorf("expected one video at different times: first=%+v second=%+v", first[0], second[0])
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for expectedText, workload := range map[string]Workload{
		"rate=NaN":       {Pattern: PatternMix, Rate: math.NaN(), Duration: time.Second},
		"duration=0s":    {Pattern: PatternHot, Rate: 1},
		"cold videos":    {Pattern: PatternCold, Rate: 1, Duration: time.Second},
		"viralRate=-1":   {Pattern: PatternHot, Rate: 1, Duration: time.Second, Viral: Viral{Rate: -1}},
		"viralVideos=11": {Pattern: PatternViral, Duration: time.Second, Viral: Viral{VideoCount: 11, Rate: 1}},
	} {
		if err := workload.Validate(LibraryShape{HotCount: 1, ReserveCount: 10}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expectedText=%q err=%v", expectedText, err)
		}
	}
}
