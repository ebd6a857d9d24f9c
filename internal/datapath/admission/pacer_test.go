package admission

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

func TestPacerLimitsBytesBySchedulingDelay(t *testing.T) {
	const batchCount = 20
	testCases := map[string]struct {
		schedulingDelay time.Duration
		videoCount      int
		sizeBytes       int64
		expectedGap     time.Duration
	}{
		"idle":                 {0, 4, 30 << 20, 0},
		"at the threshold":     {2 * time.Millisecond, 4, 30 << 20, 0},
		"busy":                 {2*time.Millisecond + saturatedDelay/2, 4, 30 << 20, time.Second / 4},
		"saturated, real size": {time.Hour, 4, 30 << 20, time.Second / 2},
		"saturated, tiny":      {time.Hour, 128, 128, time.Second},
	}
	for name, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			pacer := NewPacer(workclass.Background, func() time.Duration { return testCase.schedulingDelay })
			startedAt := time.Now()
			var batches sync.WaitGroup
			for range batchCount {
				batches.Go(func() { pacer.Wait(t.Context(), testCase.videoCount, testCase.sizeBytes) })
			}
			batches.Wait()
			if gap := (time.Since(startedAt) / (batchCount - 1)).Round(time.Millisecond); (gap - testCase.expectedGap).Abs() > testCase.expectedGap/100 {
				t.Errorf("%s: gap=%v expectedGap=%v", name, gap, testCase.expectedGap)
			}
		})
	}
}

// In the model, uploads always have another chunk, and a request waits for a tenth of the admitted work.
func TestRateFindsAnyCapacity(t *testing.T) {
	const step, duration = time.Millisecond, 30 * time.Second
	for _, capacity := range []float64{4 << 20, 64 << 20, 2 << 30} {
		rate := NewPacer(workclass.Upload, nil).rate
		var backlog, longestBacklog, busyTime time.Duration
		for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
			schedulingDelay := backlog / 10
			for rate.tryStartBytes(time.Unix(0, int64(elapsed)), schedulingDelay, videoid.ChunkBytes) == 0 {
				backlog += time.Duration(videoid.ChunkBytes / capacity * float64(time.Second))
			}
			if elapsed > time.Second {
				longestBacklog = max(longestBacklog, backlog)
			}
			busyTime += min(backlog, step)
			backlog -= min(backlog, step)
		}
		if busyTime < duration*8/10 || longestBacklog/10 > 20*time.Millisecond {
			t.Errorf("capacity=%.0f busyTime=%v longestDelay=%v", capacity, busyTime, longestBacklog/10)
		}
	}
}

// startViewers returns a gate whose node serves hitsPerSecond until the test ends.
func startViewers(t *testing.T, hitsPerSecond int, schedulingDelay time.Duration) *Gate {
	return startViewersWithSaturation(t, hitsPerSecond, schedulingDelay, func() bool { return true })
}

func startViewersWithSaturation(t *testing.T, hitsPerSecond int, schedulingDelay time.Duration, isSaturated func() bool) *Gate {
	gate := NewGate()
	gate.StartPacing(func() time.Duration { return schedulingDelay })
	gate.WatchSaturation(isSaturated)
	var viewers sync.WaitGroup
	t.Cleanup(viewers.Wait)
	viewers.Go(func() {
		for t.Context().Err() == nil {
			runTurn(gate, time.Second/time.Duration(hitsPerSecond), 0, 1)
		}
	})
	time.Sleep(2 * time.Second)
	return gate
}

func TestSingleUploadIsNotPacedAtAModerateDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := startViewers(t, 100, 4*time.Millisecond)
		measureUpload := func() time.Duration {
			startedAt := time.Now()
			body, finishUpload := gate.PaceUpload(t.Context(), bytes.NewReader(make([]byte, 8<<20)))
			defer finishUpload()
			if _, err := io.Copy(io.Discard, body); err != nil {
				t.Fatal(err)
			}
			return time.Since(startedAt)
		}
		_, finishOtherUpload := gate.PaceUpload(t.Context(), nil)
		concurrentDuration := measureUpload()
		finishOtherUpload()
		singleDuration := measureUpload()
		if concurrentDuration < 300*time.Millisecond || singleDuration > 0 {
			t.Errorf("concurrentDuration=%v singleDuration=%v", concurrentDuration, singleDuration)
		}
	})
}

func TestOnlyLargeUploadsArePacedAndOnlyWhileViewersWait(t *testing.T) {
	for _, testCase := range []struct {
		sizeBytes, hitsPerSecond                  int
		schedulingDelay, minDuration, maxDuration time.Duration
	}{
		{16 << 20, 100, time.Millisecond, 0, 400 * time.Millisecond},
		{videoid.ChunkBytes, 100, time.Second, 0, 0},
		{16 << 20, 2, time.Second, 0, 0},
		{16 << 20, 100, time.Second, 15 * time.Second, 16 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := startViewers(t, testCase.hitsPerSecond, testCase.schedulingDelay)
			startedAt := time.Now()
			body, finishUpload := gate.PaceUpload(t.Context(), bytes.NewReader(make([]byte, testCase.sizeBytes)))
			defer finishUpload()
			readBytes, err := io.Copy(io.Discard, body)
			duration := time.Since(startedAt)
			isInRange := duration >= testCase.minDuration && duration <= testCase.maxDuration
			if err != nil || readBytes != int64(testCase.sizeBytes) || !isInRange {
				t.Errorf("testCase=%+v readBytes=%d duration=%v err=%v", testCase, readBytes, duration, err)
			}
		})
	}
}

func TestOnlyManySlowTransfersAreABacklog(t *testing.T) {
	for _, testCase := range []struct {
		transferCount   int
		schedulingDelay time.Duration
		expectsBacklog  bool
	}{{minBacklogCount - 1, time.Second, false}, {2 * minBacklogCount, 7 * time.Millisecond, false}, {100, time.Second, true}} {
		synctest.Test(t, func(t *testing.T) {
			gate := startViewers(t, 100, testCase.schedulingDelay)
			ctx, cancel := context.WithCancel(t.Context())
			var transfers sync.WaitGroup
			for range testCase.transferCount {
				transfers.Go(func() {
					for ctx.Err() == nil {
						startedAt := time.Now()
						gate.PaceRead(ctx, workclass.Started, 8<<20)
						if waitTime := time.Since(startedAt); waitTime > maxReadWaitTime {
							t.Errorf("testCase=%+v waitTime=%v", testCase, waitTime)
						}
					}
				})
			}
			time.Sleep(3*time.Second + time.Microsecond)
			admittedCounts := map[workclass.Class]int{}
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				for _, class := range []workclass.Class{workclass.Hot, workclass.Started} {
					if gate.AdmitLargeView(class, 1<<20) {
						admittedCounts[class]++
					}
				}
			}
			if !gate.AdmitUpload(videoid.ChunkBytes) {
				t.Errorf("testCase=%+v: an upload of one chunk is refused", testCase)
			}
			if isAdmitted := gate.AdmitUpload(8 << 20); isAdmitted == testCase.expectsBacklog {
				t.Errorf("testCase=%+v isUploadAdmitted=%t", testCase, isAdmitted)
			}
			isRefusing := admittedCounts[workclass.Started] < 100
			if isRefusing != testCase.expectsBacklog || admittedCounts[workclass.Started] < 10 || admittedCounts[workclass.Hot] < 100 {
				t.Errorf("testCase=%+v admittedCounts=%v", testCase, admittedCounts)
			}
			cancel()
			transfers.Wait()
			time.Sleep(backlogPeriod / 2)
			for range (maxLimitPeriod + backlogPeriod) / time.Millisecond { // A client retries without a delay.
				time.Sleep(time.Millisecond)
				gate.AdmitLargeView(workclass.Started, 1<<20)
			}
			if gate.IsLimitingLargeViews() {
				t.Errorf("testCase=%+v: the backlog outlasts its transfers", testCase)
			}
		})
	}
}

// The scheduling delay stays, as beside other programs, and a client retries without a delay.
func TestLimitOfLargeViewsEndsWithTheSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSaturated atomic.Bool
		isSaturated.Store(true)
		gate := startViewersWithSaturation(t, 100, time.Second, isSaturated.Load)
		var transfers sync.WaitGroup
		defer transfers.Wait()
		for range 100 {
			transfers.Go(func() { gate.PaceRead(t.Context(), workclass.Started, 8<<20) })
		}
		time.Sleep(2 * backlogWaitTime)
		gate.AdmitLargeView(workclass.Started, 8<<20)
		if gate.AdmitLargeView(workclass.Started, 8<<20) || gate.AdmitUpload(8<<20) {
			t.Fatal("the saturated node refuses nothing")
		}
		isSaturated.Store(false)
		startedAt := time.Now()
		gate.PaceRead(t.Context(), workclass.Started, 8<<20)
		waitTime := time.Since(startedAt)
		isViewAdmitted, isUploadAdmitted := gate.AdmitLargeView(workclass.Started, 8<<20), gate.AdmitUpload(8<<20)
		if waitTime > maxUnsaturatedWaitTime || !isViewAdmitted || !isUploadAdmitted {
			t.Errorf("waitTime=%v isViewAdmitted=%t isUploadAdmitted=%t", waitTime, isViewAdmitted, isUploadAdmitted)
		}
	})
}
