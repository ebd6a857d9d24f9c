package eventloop

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func startGroup(t *testing.T, options Options) *Group {
	group, err := NewGroup(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(group.Close)
	return group
}

func runAndWait(loop *Loop, action func()) {
	done := make(chan struct{})
	loop.Post(TaskFunc(func(*Loop) {
		action()
		close(done)
	}))
	<-done
}

type testJob struct {
	TaskFunc
	work func()
}

func (job testJob) RunOffLoop() { job.work() }

func TestTimersRunOnceAtTheirLatestSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, random := startGroup(t, Options{}).SelectLoop(), rand.New(rand.NewPCG(1, 2))
		var timers [200]Timer
		var expectedTimes, actualTimes [len(timers)]Instant
		runAndWait(loop, func() {
			for range 1000 {
				index := random.IntN(len(timers))
				timers[index].Task = TaskFunc(func(loop *Loop) { actualTimes[index] += loop.GetTime() })
				expectedTimes[index] = time.Duration(random.IntN(5)) * time.Duration(1+random.IntN(1e9))
				if expectedTimes[index] == 0 {
					loop.StopTimer(&timers[index])
				} else {
					loop.SetTimer(&timers[index], expectedTimes[index])
				}
			}
		})
		time.Sleep(time.Minute)
		synctest.Wait()
		if actualTimes != expectedTimes {
			t.Errorf("actualTimes=%v expectedTimes=%v", actualTimes, expectedTimes)
		}
	})
}

func TestDeferredTasksFollowPostedTasksAndTimers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := startGroup(t, Options{}).SelectLoop()
		var order []string
		record := func(name string) TaskFunc { return func(*Loop) { order = append(order, name) } }
		runAndWait(loop, func() {
			loop.Post(TaskFunc(func(*Loop) {
				loop.Defer(TaskFunc(func(*Loop) { loop.Defer(record("deferred")) }))
				loop.SetTimer(&Timer{Task: record("timer")}, 0)
			}))
			loop.Post(record("posted"))
		})
		synctest.Wait()
		if !slices.Equal(order, []string{"posted", "timer", "deferred"}) {
			t.Errorf("order=%q", order)
		}
	})
}

func TestBlockedShortJobsDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := startGroup(t, Options{}).SelectLoop()
		var completionTimes []Instant
		complete := func(loop *Loop) { completionTimes = append(completionTimes, loop.GetTime()) }
		runAndWait(loop, func() {
			for _, duration := range []time.Duration{3 * time.Second, time.Second, 0} {
				loop.StartJob(testJob{complete, func() { time.Sleep(duration) }}, JobShort)
			}
		})
		time.Sleep(2 * time.Second)
		runAndWait(loop, func() {
			if !slices.Equal(completionTimes, []Instant{0, time.Second}) {
				t.Errorf("completionTimes=%v", completionTimes)
			}
		})
		time.Sleep(2 * time.Second)
	})
}

func TestConcurrentPostsLoseNoWakeUp(t *testing.T) {
	for _, hasSockets := range []bool{false, true} {
		loop := startGroup(t, Options{HasSockets: hasSockets}).SelectLoop()
		var goroutines sync.WaitGroup
		runCount := 0
		for range 2 {
			goroutines.Go(func() {
				for range 5000 {
					runAndWait(loop, func() { runCount++ })
				}
			})
		}
		goroutines.Wait()
		fired := make(chan int)
		timer := Timer{Task: TaskFunc(func(*Loop) { fired <- runCount })}
		runAndWait(loop, func() { loop.SetTimer(&timer, loop.GetTime()+time.Millisecond) })
		if actualCount := <-fired; actualCount != 10_000 {
			t.Errorf("hasSockets=%t: actualCount=%d", hasSockets, actualCount)
		}
	}
}

func TestActiveLoopsFollowTheLoad(t *testing.T) {
	var subject scaler
	var now Instant
	activeCount := 1
	for _, phase := range []struct {
		busyLoops     float64
		duration      time.Duration
		expectedCount int
	}{{0.6, time.Minute, 1}, {2, time.Second, 3}, {0.9, time.Minute, 3}, {0.1, retirementDelay - scaleInterval, 3}, {0, 2 * scaleInterval, 1}} {
		for range phase.duration / scaleInterval {
			now += scaleInterval
			subject.busyTime = time.Duration(phase.busyLoops * float64(scaleInterval))
			activeCount = subject.computeActiveCount(now, activeCount)
		}
		if activeCount != phase.expectedCount {
			t.Errorf("phase=%+v activeCount=%d", phase, activeCount)
		}
	}
}
