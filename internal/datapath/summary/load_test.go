package summary

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestReducedSamplesKeepTheExpectedLoadOfEachVideo(t *testing.T) {
	const videoCount, maxCount, repeatCount = 50, 8, 20_000
	var samples []wire.LoadSample
	for index := range 2 * videoCount {
		samples = append(samples, wire.LoadSample{Hash: uint64(index % videoCount), BytesPerSecond: 500 / float32(1+index%videoCount)})
	}
	var sums [videoCount]float64
	for range repeatCount {
		reduced := reduceSamples(slices.Clone(samples), maxCount)
		if len(reduced) > maxCount {
			t.Fatalf("sampleCount=%d maxCount=%d", len(reduced), maxCount)
		}
		for _, sample := range reduced {
			sums[sample.Hash] += float64(sample.BytesPerSecond)
		}
	}
	for hash, sum := range sums { // The tolerance is over 8 standard deviations.
		if actual, expected := sum/repeatCount, 1000/float64(1+hash); math.Abs(actual/expected-1) > 0.3 {
			t.Errorf("hash=%d actualLoad=%.1f expectedLoad=%.1f", hash, actual, expected)
		}
	}
}

func TestLoadCounterIsBoundedAndKeepsTheTotal(t *testing.T) {
	const readCount, sizeBytes = 50_000, 100_000
	counter := loadCounter{drainedAt: time.Now()}
	for seed := range readCount {
		if counter.addRead(issueID(seed%5000, 0, sizeBytes), 0, sizeBytes); len(counter.log) >= maxLogLength {
			t.Fatalf("logLength=%d", len(counter.log))
		}
	}
	actual := 0.0
	for _, sample := range counter.drainSamples(counter.drainedAt.Add(time.Second)) {
		actual += float64(sample.BytesPerSecond)
	}
	if expected := float64(readCount * (sizeBytes + requestLoadBytes)); math.Abs(actual/expected-1) > 0.05 {
		t.Errorf("actualLoad=%.0f expectedLoad=%.0f", actual, expected)
	}
}

func TestSharedVideosFitInHalfOfTheCaches(t *testing.T) {
	var state popularity
	for range 100 {
		var samples []wire.LoadSample
		for rank := range uint64(100) {
			samples = append(samples, wire.LoadSample{Hash: rank, SizeBytes: 10 << 20, BytesPerSecond: 1e11 / float32(rank+1), StartsPerSecond: 1e4 / float32(rank+1)})
		}
		state.addRound(samples, 100)
	}
	for _, video := range state.listPopularVideos(100, 100<<20) {
		if video.IsShared != (video.Hash < 20) {
			t.Errorf("video=%+v", video)
		}
	}
}

func TestSharingCountsStartsOfAnyLength(t *testing.T) {
	const sizeBytes, rangeBytes, roundCount = 30 << 20, 256 << 10, 100
	for _, testCase := range []struct {
		name           string
		start, end     int64
		readsPerSecond float64
		isShared       bool
	}{
		{"frequent prefetches", 0, rangeBytes, 16, true},
		{"rare prefetches", 0, rangeBytes, 6, false},
		{"frequent views", 0, sizeBytes, 16, true},
		{"rare views", 0, sizeBytes, 6, false},
		{"later ranges", rangeBytes, 5 * rangeBytes, 100, false},
	} {
		var state popularity
		var counter loadCounter
		for range roundCount {
			for range int(testCase.readsPerSecond * roundInterval.Seconds()) {
				counter.addRead(issueID(1, 0, sizeBytes), testCase.start, testCase.end)
			}
			state.addRound(counter.drainSamples(counter.drainedAt.Add(roundInterval)), 10)
		}
		videos := state.listPopularVideos(10, 1<<30)
		if isShared := len(videos) == 1 && videos[0].IsShared; isShared != testCase.isShared {
			t.Errorf("%s: videos=%+v estimates=%+v", testCase.name, videos, state.estimates)
		}
	}
}
