package policy

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestPredictedRetentionEqualsPolling(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHolder(t)
		h.uploadVideo()
		replica, resolution := *h.replica, h.engine.config.HalfLife/16
		for range rapid.IntRange(0, 20).Draw(t, "batchCount") {
			h.recordViews(rapid.Float64Range(0, 20).Draw(t, "views"))
			h.advanceTime(rapid.Float64Range(0, 2).Draw(t, "gap"))
		}
		var expected time.Duration
		for expected+resolution <= maxRetentionHalfLives*h.engine.config.HalfLife &&
			!h.engine.ShouldRelease(h.video, replica, h.now.Add(expected)) {
			expected += resolution
		}
		if actual := h.engine.PredictRetention(h.video, replica, h.now, resolution); actual != expected {
			t.Fatalf("actual=%v expected=%v", actual, expected)
		}
	})
}

func TestRevisionChangesWhenRetentionCanShorten(t *testing.T) {
	engine, video := NewEngine(Config{}, testStart), newOldVideo(1)
	for index, testCase := range []struct {
		change    func()
		isRevised bool
	}{
		{func() { engine.RecordViews(video, 10, testStart) }, false},
		{func() { engine.ObservePressure(50, 100, getTestTime(1)) }, false},
		{func() { engine.ObservePressure(99, 100, getTestTime(2)) }, true},
		{func() { engine.Reset(video) }, true},
	} {
		revision := engine.GetRevision()
		if testCase.change(); (engine.GetRevision() != revision) != testCase.isRevised {
			t.Errorf("index=%d: expected isRevised=%t", index, testCase.isRevised)
		}
	}
}
