package reserve

import (
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

func TestDivideSpace(t *testing.T) {
	const totalBytes = 1600 // The reserve is 100.
	for _, test := range []struct {
		availableBytes, demotionBytes int64
		expected                      FreeSpace
	}{
		{1600, 0, FreeSpace{1500, 1500, 1500, 1500, 1550}},
		{500, 20, FreeSpace{400, 380, 420, 420, 450}},
		{500, 400, FreeSpace{400, 0, 425, 475, 450}},
		{100, 400, FreeSpace{0, -400, 25, 75, 50}},
		{0, 400, FreeSpace{-100, -500, -75, -25, -50}},
	} {
		if actual := DivideSpace(totalBytes, test.availableBytes, test.demotionBytes); actual != test.expected {
			t.Errorf("%+v: actual=%+v", test, actual)
		}
	}
}

func TestReserveArbiter(t *testing.T) {
	small, _ := videotest.GenerateVideo(1, 0, 10)
	large, _ := videotest.GenerateVideo(2, 0, 20)
	var arbiter Arbiter
	start := time.Now()
	for index, step := range []struct {
		id              videoid.ID
		elapsedSeconds  int
		isGrantExpected bool
	}{
		{large, 0, false}, {small, 0, false},
		{small, 0, false}, // a concurrent coordinator
		{large, 2, false}, {small, 2, true},
		{large, 4, false}, {large, 6, true},
		{small, 8, false}, {large, 10, false},
		{large, 70, false}, {large, 72, true}, // small was deleted
	} {
		if isGranted := arbiter.RequestGrant(step.id, start.Add(time.Duration(step.elapsedSeconds)*time.Second)); isGranted != step.isGrantExpected {
			t.Errorf("index=%d isGranted=%t", index, isGranted)
		}
	}
}
