package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// holder drives an engine for one video as a replica holder does. Its times are in half-lives.
type holder struct {
	engine                       *Engine
	video                        Video
	replica                      *Replica
	now                          time.Time
	pollInterval                 time.Duration
	nextPollAt                   time.Time
	promotionCount, releaseCount int
}

// drawHolder returns a holder of a cold video, for any half-life, size, age and mean size.
func drawHolder(t *rapid.T) *holder {
	halfLife := time.Duration(rapid.Int64Range(int64(time.Second), int64(12*time.Hour)).Draw(t, "halfLife"))
	start := time.Unix(1_800_000_000, 0)
	h := &holder{engine: NewEngine(Config{HalfLife: halfLife}, start), now: start, nextPollAt: start, pollInterval: halfLife / 4}
	drawSize := rapid.Int64Range(1, 256<<20)
	for key := range rapid.Uint64Range(0, 50).Draw(t, "otherVideoCount") {
		h.engine.RecordViews(Video{Key: key + 1, SizeBytes: drawSize.Draw(t, "otherSizeBytes")}, 1, start)
	}
	h.advanceTime(rapid.Float64Range(0, 100).Draw(t, "uptime"))
	age := time.Duration(rapid.Float64Range(0, 1000).Draw(t, "age") * float64(halfLife))
	h.video = Video{SizeBytes: drawSize.Draw(t, "sizeBytes"), CreatedAt: h.now.Add(-age)}
	return h
}

func (h *holder) uploadVideo() {
	h.video.CreatedAt, h.replica = h.now, &Replica{StoredAt: h.now}
}

func (h *holder) advanceTime(halfLifeCount float64) {
	h.now = h.now.Add(time.Duration(halfLifeCount * float64(h.engine.config.HalfLife)))
	for ; !h.nextPollAt.After(h.now); h.nextPollAt = h.nextPollAt.Add(h.pollInterval) {
		h.engine.ObservePressure(1<<20, 1<<40, h.nextPollAt)
		if h.replica != nil && h.engine.ShouldRelease(h.video, *h.replica, h.nextPollAt) {
			h.replica = nil
			h.releaseCount++
		}
	}
}

func (h *holder) recordViews(views float64) {
	h.engine.RecordViews(h.video, views, h.now)
	if h.replica == nil && h.engine.ShouldPromote(h.video, h.now) {
		h.replica = &Replica{StoredAt: h.now, IsCommitted: true}
		h.promotionCount++
	}
}

func (h *holder) requireReplica(t *rapid.T, isExpected bool, situation string) {
	t.Helper()
	if (h.replica != nil) != isExpected {
		t.Fatalf("%s: hasReplica=%t, expected %t: %+v", situation, h.replica != nil, isExpected, h.engine.Explain(h.video, h.replica, h.now))
	}
}

func TestUnwatchedUploadIsReleasedAfterTwoHalfLives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		h.uploadVideo()
		h.advanceTime(1.99)
		h.requireReplica(t, true, "before two half-lives")
		h.advanceTime(0.3)
		h.requireReplica(t, false, "after two half-lives")
	})
}

func TestIdleVideoIsReleasedAndScansDoNotPromoteIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		h.uploadVideo()
		readCount := rapid.Uint32Range(1, 1e9).Draw(t, "readCount")
		h.recordViews(float64(readCount))
		for range 17 * 4 {
			if h.replica != nil {
				h.advanceTime(0.25)
			}
		}
		h.requireReplica(t, false, "after 17 idle half-lives")
		h.recordViews(2)
		h.requireReplica(t, false, "after two scans")
	})
}

func TestSteadyReadsCauseAtMostOnePromotionAndNoRelease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		if rapid.Bool().Draw(t, "isUpload") {
			h.uploadVideo()
		}
		interval := rapid.Float64Range(0.05, 0.5).Draw(t, "interval")
		for range int(60 / interval) {
			h.advanceTime(interval)
			h.recordViews(1)
		}
		h.requireReplica(t, true, "after steady reads")
		if h.releaseCount != 0 {
			t.Fatalf("releaseCount=%d promotionCount=%d", h.releaseCount, h.promotionCount)
		}
	})
}

func TestTwoViewsPromoteNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		for range 2 {
			// A player's range requests, which may overlap.
			h.recordViews(rapid.Float64Range(0, 2).Draw(t, "views"))
			h.advanceTime(rapid.Float64Range(0, 2).Draw(t, "gap"))
		}
		if h.promotionCount != 0 {
			t.Fatalf("promotionCount=%d", h.promotionCount)
		}
	})
}

func TestTenViewsInOneHalfLifePromoteButTenPrefixReadsDoNot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, fraction := drawHolder(t), rapid.SampledFrom([]float64{1, 0.125}).Draw(t, "fraction")
		offsets := rapid.SliceOfN(rapid.Float64Range(0, 1), 10, 10).Draw(t, "offsets")
		slices.Sort(offsets)
		for index, offset := range offsets {
			h.advanceTime(offset - offsets[max(0, index-1)])
			h.recordViews(fraction)
		}
		h.requireReplica(t, fraction == 1, "after ten reads")
	})
}

func TestPinOverridesHeatUntilItExpires(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		h.video.PinnedUntil = h.now.Add(30 * h.engine.config.HalfLife)
		h.recordViews(0)
		h.advanceTime(29.9)
		h.requireReplica(t, true, "while pinned")
		h.advanceTime(0.5)
		h.requireReplica(t, false, "after the pin")
	})
}

var testStart = time.Unix(1_800_000_000, 0)

func getTestTime(halfLifeCount float64) time.Time {
	return testStart.Add(time.Duration(halfLifeCount * float64(DefaultHalfLife)))
}

func newOldVideo(key uint64) Video {
	return Video{Key: key, SizeBytes: 8000, CreatedAt: getTestTime(-1000)}
}

func TestResetDiscardsHeat(t *testing.T) {
	engine, video := NewEngine(Config{}, testStart), newOldVideo(1)
	engine.RecordViews(video, 1000, testStart)
	engine.Reset(video)
	engine.RecordViews(video, 1, testStart)
	if engine.ShouldPromote(video, testStart) {
		t.Errorf("promoted after Reset: %+v", engine.Explain(video, nil, testStart))
	}
}

func TestNothingIsReleasedInTheFirstHalfLife(t *testing.T) {
	engine, replica := NewEngine(Config{}, testStart), Replica{StoredAt: getTestTime(-100)}
	engine.ObservePressure(1000, 1, getTestTime(0.5))
	for halfLifeCount, isExpected := range map[float64]bool{0: false, 0.99: false, 1: true} {
		if actual := engine.ShouldRelease(newOldVideo(1), replica, getTestTime(halfLifeCount)); actual != isExpected {
			t.Errorf("halfLifeCount=%g shouldRelease=%t, expected %t", halfLifeCount, actual, isExpected)
		}
	}
}

func TestViewRateFollowsDemand(t *testing.T) {
	engine, video, now := NewEngine(Config{}, testStart), newOldVideo(1), 0.0
	for _, viewsPerHalfLife := range []float64{20, 2000, 100} {
		for end := now + 12; now < end; now += 1 / viewsPerHalfLife {
			engine.RecordViews(video, 1, getTestTime(now))
		}
		if actual := engine.Explain(video, nil, getTestTime(now)).ViewRate; math.Abs(actual/viewsPerHalfLife-1) > 0.1 {
			t.Errorf("viewsPerHalfLife=%g, expected %g", actual, viewsPerHalfLife)
		}
	}
}

func TestInvalidReadsLeaveHeatFinite(t *testing.T) {
	engine, video := NewEngine(Config{}, testStart), Video{Key: 1, CreatedAt: getTestTime(5)}
	for _, views := range []float64{math.NaN(), math.Inf(1), -5, 1} {
		engine.RecordViews(video, views, testStart)
	}
	if rate := engine.Explain(video, nil, testStart).ViewRate / DefaultHalfLife.Seconds(); !(rate > 0 && rate < 1) || engine.ShouldPromote(video, testStart) {
		t.Errorf("explanation=%+v", engine.Explain(video, nil, testStart))
	}
}

// TestPressureFillsTheBudgetWithoutThrashing has constant Zipf demand for ten times the budget.
func TestPressureFillsTheBudgetWithoutThrashing(t *testing.T) {
	const videoCount, budgetCount, pollCount, convergedPoll = 2000, 200, 400, 200
	engine, random := NewEngine(Config{}, testStart), rand.New(rand.NewPCG(1, 1))
	replicas, releaseCount := map[uint64]Replica{}, 0
	for poll := range pollCount {
		now := getTestTime(float64(poll) / 4)
		engine.ObservePressure(int64(len(replicas)), budgetCount, now)
		if poll >= convergedPoll && (len(replicas) > budgetCount || len(replicas) < 0.85*budgetCount) {
			t.Fatalf("poll=%d replicaCount=%d budgetCount=%d", poll, len(replicas), budgetCount)
		}
		for key := range uint64(videoCount) {
			video, count := newOldVideo(key), uint32(1000/float64(key+1)+random.Float64())
			engine.RecordViews(video, float64(count), now)
			replica, hasReplica := replicas[key]
			if !hasReplica && engine.ShouldPromote(video, now) {
				replicas[key] = Replica{StoredAt: now, IsCommitted: true}
			} else if hasReplica && engine.ShouldRelease(video, replica, now) {
				delete(replicas, key)
				if poll >= convergedPoll {
					releaseCount++
				}
			}
		}
	}
	if _, ok := replicas[budgetCount/2]; !ok || releaseCount > budgetCount/10 {
		t.Errorf("hasPopularVideo=%t releaseCount=%d in 50 half-lives of constant demand", ok, releaseCount)
	}
}

func TestViralVideoIsPromotedAtAnyPressureAndPriceRecovers(t *testing.T) {
	engine, video := NewEngine(Config{}, testStart), newOldVideo(1)
	for poll := range 1000 {
		engine.ObservePressure(1<<40, 1<<20, getTestTime(float64(poll)/4))
	}
	engine.RecordViews(video, 5000, getTestTime(250))
	if !engine.ShouldPromote(video, getTestTime(250)) {
		t.Errorf("not promoted: %+v", engine.Explain(video, nil, getTestTime(250)))
	}
	for poll := range 16 {
		engine.ObservePressure(0, 1<<20, getTestTime(250+float64(poll)/4))
	}
	if factor := engine.Explain(video, nil, getTestTime(254)).PriceFactor; factor != 1 {
		t.Errorf("priceFactor=%g four half-lives after the pressure ended", factor)
	}
}

func TestThresholdFollowsPrices(t *testing.T) {
	getThreshold := func(prices Prices) float64 {
		return NewEngine(Config{Prices: prices}, testStart).Explain(newOldVideo(1), nil, testStart).ReleaseThreshold
	}
	// Two 8.3 MB replicas for two hours, over 3.32 MB across regions, 15 operations and the penalty.
	expected := (2 * 0.0083 * 0.08 / 360) / (0.00332*0.01 + 15e-7 + 5e-5)
	if actual := getThreshold(Prices{}); math.Abs(actual/expected-1) > 1e-9 {
		t.Errorf("threshold=%g, expected %g", actual, expected)
	}
	if getThreshold(Prices{FastPerGBMonth: 1}) <= expected || getThreshold(Prices{CrossRegionPerGB: 1}) >= expected {
		t.Error("the threshold must rise with the fast price and fall with the cross-region price")
	}
}

func TestExplainNamesTheCause(t *testing.T) {
	engine, replica := NewEngine(Config{}, testStart), &Replica{StoredAt: testStart}
	engine.RecordViews(newOldVideo(1), 100, testStart)
	engine.RecordViews(newOldVideo(2), 1, testStart)
	pinEnds := map[uint64]time.Time{3: getTestTime(100)}
	for _, testCase := range []struct {
		key                          uint64
		replica                      *Replica
		halfLifeCount                float64
		expectedAction, expectedText string
	}{
		{1, nil, 0, "promote", "at or above the promotion threshold"},
		{2, nil, 0, "none", "needs at least 6"},
		{3, nil, 0, "promote", "pinned until"},
		{2, replica, 0.5, "keep", "started less than one half-life"},
		{2, replica, 1.5, "keep", "too new"},
		{1, replica, 3, "keep", "at or above the release threshold"},
		{2, replica, 6, "release", "no read in this region for 6 half-lives"},
		{4, replica, 3, "release", "no recent reads"},
	} {
		video := newOldVideo(testCase.key)
		video.PinnedUntil = pinEnds[testCase.key]
		actual := engine.Explain(video, testCase.replica, getTestTime(testCase.halfLifeCount))
		if actual.Action != testCase.expectedAction || !strings.Contains(actual.Reason, testCase.expectedText) {
			t.Errorf("%+v: explanation=%+v", testCase, actual)
		}
	}
}

func BenchmarkRecordViews(b *testing.B) {
	for name, videoCount := range map[string]uint64{"hot": 3000, "flood": math.MaxUint64} {
		b.Run(name, func(b *testing.B) {
			engine, now, video := NewEngine(Config{}, testStart), testStart, newOldVideo(0)
			for b.Loop() {
				now, video.Key = now.Add(time.Microsecond), (video.Key+1)%videoCount
				engine.RecordViews(video, 1, now)
			}
		})
	}
}

func BenchmarkShouldRelease(b *testing.B) {
	const videoCount = 75_000
	engine, now, video := NewEngine(Config{}, testStart), getTestTime(3), newOldVideo(0)
	for key := range uint64(videoCount) {
		engine.RecordViews(newOldVideo(key), 10, testStart)
	}
	for b.Loop() {
		video.Key = (video.Key + 1) % videoCount
		engine.ShouldRelease(video, Replica{StoredAt: testStart}, now)
	}
}
