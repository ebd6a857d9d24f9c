package admission

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

func TestPacerLimitsBytesBySchedulingDelay(t *testing.T) {
	const batchCount = 11
	testCases := map[string]struct {
		schedulingDelay time.Duration
		videoCount      int
		sizeBytes       int64
		expectedGap     time.Duration
	}{
		"idle":                 {0, 4, 30 << 20, 0},
		"at the threshold":     {minPacedDelay, 4, 30 << 20, 0},
		"busy":                 {(minPacedDelay + maxPacedDelay) / 2, 4, 30 << 20, time.Second / 4},
		"saturated, real size": {time.Hour, 4, 30 << 20, time.Second / 2},
		"saturated, tiny":      {time.Hour, 128, 128, time.Second},
	}
	for name, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			pacer, startedAt := NewPacer(func() time.Duration { return testCase.schedulingDelay }), time.Now()
			var batches sync.WaitGroup
			for range batchCount {
				batches.Go(func() { pacer.Wait(t.Context(), testCase.videoCount, testCase.sizeBytes) })
			}
			batches.Wait()
			if gap := (time.Since(startedAt) / (batchCount - 1)).Round(time.Millisecond); gap != testCase.expectedGap {
				t.Errorf("%s: gap=%v expectedGap=%v", name, gap, testCase.expectedGap)
			}
		})
	}
}

func TestOnlyLargeUploadsArePacedAndOnlyWhileCoresAreShort(t *testing.T) {
	for _, testCase := range []struct {
		sizeBytes                         int
		schedulingDelay, expectedDuration time.Duration
	}{{16 << 20, minPacedDelay, 0}, {videoid.ChunkBytes, time.Second, 0}, {16 << 20, time.Second, 3 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startedAt := NewPacer(func() time.Duration { return testCase.schedulingDelay }), time.Now()
			readBytes, err := io.Copy(io.Discard, pacer.PaceUpload(t.Context(), bytes.NewReader(make([]byte, testCase.sizeBytes))))
			duration := time.Since(startedAt)
			if err != nil || readBytes != int64(testCase.sizeBytes) || (duration-testCase.expectedDuration).Abs() > duration/20 {
				t.Errorf("testCase=%+v readBytes=%d duration=%v err=%v", testCase, readBytes, duration, err)
			}
		})
	}
}
