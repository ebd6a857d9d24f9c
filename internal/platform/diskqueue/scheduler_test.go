package diskqueue

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/testutil/knownbug"
	_ "github.com/coralreel/coralreel/internal/testutil/propertyseed"
)

const hardDiskLatency = 10 * time.Millisecond

// fakeDisk serves requests in the order of their arrival, on a simulated clock.
type fakeDisk struct {
	*Scheduler
	latency   time.Duration
	actuators chan struct{}
	callers   sync.WaitGroup

	mutex                       sync.Mutex
	positions                   []uint64 // in order of dispatch
	counts                      [ClassCount]int
	activeCount, maxActiveCount int
}

// newFakeDisk returns a disk that its scheduler has measured.
func newFakeDisk(latency time.Duration, actuatorCount int) *fakeDisk {
	disk := &fakeDisk{Scheduler: NewScheduler(), latency: latency, actuators: make(chan struct{}, actuatorCount)}
	disk.readPosition(ClassBackground, 0)
	disk.positions = nil
	return disk
}

func (disk *fakeDisk) readPosition(class Class, position uint64) (latency time.Duration) {
	startedAt := time.Now()
	request := Request{Class: class, Position: position}
	disk.BeginRequest(&request)
	disk.mutex.Lock()
	disk.positions = append(disk.positions, position)
	disk.counts[class]++
	disk.activeCount++
	disk.maxActiveCount = max(disk.maxActiveCount, disk.activeCount)
	disk.mutex.Unlock()
	disk.actuators <- struct{}{}
	time.Sleep(disk.latency)
	<-disk.actuators
	disk.mutex.Lock()
	disk.activeCount--
	disk.mutex.Unlock()
	disk.EndRequest(&request)
	return time.Since(startedAt)
}

func (disk *fakeDisk) startReads(class Class, positions ...uint64) {
	for _, position := range positions {
		disk.callers.Go(func() { disk.readPosition(class, position) })
		synctest.Wait()
	}
}

func (disk *fakeDisk) startClosedLoop(class Class, callerCount int, duration time.Duration) {
	endAt := time.Now().Add(duration)
	for index := range callerCount {
		disk.callers.Go(func() {
			for time.Now().Before(endAt) {
				disk.readPosition(class, uint64(index))
			}
		})
	}
}

func TestClassesGoInOrderAndEachInACircularScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFakeDisk(hardDiskLatency, 1)
		disk.startReads(ClassStart, 40, 50)
		disk.startReads(ClassBackground, 5, 95, 35)
		disk.startReads(ClassView, 20, 90, 10, 70)
		disk.startReads(ClassStart, 30, 60)
		if backlog := disk.GetBacklog(); backlog != 6*hardDiskLatency {
			t.Errorf("backlog=%v, expected that of 6 clients' requests", backlog)
		}
		disk.callers.Wait()
		expected := []uint64{40, 50, 60, 30, 70, 90, 10, 20, 35, 95, 5}
		if !slices.Equal(disk.positions, expected) || disk.GetBacklog() != 0 {
			t.Errorf("positions=%v expected=%v backlog=%v", disk.positions, expected, disk.GetBacklog())
		}
	})
}

func TestStartWaitsForOneRequestOfASaturatedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFakeDisk(hardDiskLatency, 1)
		disk.readPosition(ClassStart, 0)
		disk.startClosedLoop(ClassView, 20, 10*time.Second)
		for range 100 {
			time.Sleep(73 * time.Millisecond)
			if latency := disk.readPosition(ClassStart, 0); latency > 2*hardDiskLatency {
				t.Errorf("latency=%v, expected at most %v", latency, 2*hardDiskLatency)
			}
		}
		disk.callers.Wait()
	})
}

func TestNoClassStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFakeDisk(hardDiskLatency, 1)
		for class := range ClassCount {
			disk.startClosedLoop(class, 20, time.Minute)
		}
		disk.callers.Wait()
		for class, minCount := range [ClassCount]int{3300, 1100, 550, 400} { // Of 6,000.
			if disk.counts[class] < minCount {
				t.Errorf("class=%s counts=%v minCount=%d", Class(class), disk.counts, minCount)
			}
		}
	})
}

func TestDepthFollowsTheParallelismOfTheDevice(t *testing.T) {
	for name, testCase := range map[string]struct {
		latency                       time.Duration
		actuatorCount, maxActiveCount int
	}{
		"a hard disk":      {hardDiskLatency, 1, 2},
		"an array":         {hardDiskLatency, 8, 20},
		"a network volume": {100 * time.Millisecond, 32, 64},
		"flash":            {100 * time.Microsecond, 32, 64},
	} {
		synctest.Test(t, func(t *testing.T) {
			const roundCount = 600
			disk := newFakeDisk(testCase.latency, testCase.actuatorCount)
			disk.startClosedLoop(ClassView, 64, roundCount*testCase.latency)
			disk.callers.Wait()
			utilization := float64(disk.counts[ClassView]-64) / float64(roundCount*testCase.actuatorCount)
			if utilization < 0.8 || disk.maxActiveCount > testCase.maxActiveCount || disk.HasSeekLatency() == (name == "flash") {
				t.Errorf("%s: utilization=%.2f maxActiveCount=%d hasSeekLatency=%t",
					name, utilization, disk.maxActiveCount, disk.HasSeekLatency())
			}
		})
	}
}

func TestOnePauseDoesNotMakeFlashAHardDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFakeDisk(100*time.Microsecond, 1)
		disk.latency = time.Minute
		disk.readPosition(ClassView, 0)
		if disk.HasSeekLatency() {
			t.Errorf("idleLatency=%v", disk.queue.idleLatency)
		}
	})
}

func TestSlowDiskReportsItsBacklogFromItsFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, readCount = 90 * time.Millisecond, 2 * sampleCount
		disk := &fakeDisk{Scheduler: NewScheduler(), latency: latency, actuators: make(chan struct{}, 1)}
		disk.startReads(ClassStart, make([]uint64, readCount-1)...)
		time.Sleep(latency / 2)
		disk.startReads(ClassStart, 0)
		if backlog, expected := disk.GetBacklog(), (readCount-minDepth)*latency/2; backlog != expected {
			t.Errorf("backlog=%v during the first read, expected %v", backlog, expected)
		}
		for endedCount := 1; endedCount < readCount-minDepth; endedCount++ {
			time.Sleep(latency)
			if backlog, expected := disk.GetBacklog(), time.Duration(readCount-minDepth-endedCount)*latency; backlog < expected*9/10 {
				t.Errorf("backlog=%v after endedCount=%d, expected about %v", backlog, endedCount, expected)
			}
		}
		disk.callers.Wait()
	})
}

func TestPauseInTheFirstReadLeavesNoLastingBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFakeDisk(time.Minute, 1)
		disk.latency = 100 * time.Microsecond
		disk.startReads(ClassStart, make([]uint64, 200)...)
		time.Sleep(sampleCount * disk.latency)
		if backlog := disk.GetBacklog(); backlog > 200*maxFirstSample/10 {
			t.Errorf("backlog=%v after sampleCount fast reads", backlog)
		}
		disk.callers.Wait()
	})
}

func TestOneStallAmongTheFirstReadsDoesNotInflateLaterBacklogs(t *testing.T) {
	const stallDuration, burstSize = 3 * time.Second, 10
	for stalledIndex := range sampleCount {
		synctest.Test(t, func(t *testing.T) {
			disk := &fakeDisk{Scheduler: NewScheduler(), latency: hardDiskLatency, actuators: make(chan struct{}, 1)}
			for range stalledIndex {
				disk.readPosition(ClassStart, 0)
			}
			disk.latency = stallDuration
			disk.readPosition(ClassStart, 0)
			disk.latency = hardDiskLatency
			disk.startReads(ClassStart, make([]uint64, burstSize)...)
			for endedCount := range burstSize {
				maxBacklog := time.Duration(burstSize-endedCount) * 5 * hardDiskLatency / 2
				if backlog := disk.GetBacklog(); backlog > maxBacklog {
					t.Errorf("stalledIndex=%d endedCount=%d: backlog=%v, expected at most %v", stalledIndex, endedCount, backlog, maxBacklog)
				}
				time.Sleep(hardDiskLatency)
				synctest.Wait()
			}
			disk.callers.Wait()
		})
	}
}

func TestBlockedRequestsLoseTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newFakeDisk(hardDiskLatency, 1)
		for range minDepth {
			disk.BeginRequest(&Request{Class: ClassBackground, IsWrite: true})
		}
		for _, expected := range []time.Duration{minSlotTimeout + hardDiskLatency, hardDiskLatency} {
			if latency := disk.readPosition(ClassView, 0); latency != expected {
				t.Errorf("latency=%v expected=%v", latency, expected)
			}
		}
	})
}

func TestEveryRequestIsDispatchedOnceWithinTheDepth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue queue
		var now time.Duration
		var dispatched []*Request
		waiting := map[*Request]bool{}
		dispatchAll := func(*rapid.T) {
			for request := queue.dispatchNext(now); request != nil; request = queue.dispatchNext(now) {
				if !waiting[request] || len(queue.active) > queue.getDepth() {
					t.Fatalf("wasWaiting=%t activeCount=%d depth=%d", waiting[request], len(queue.active), queue.getDepth())
				}
				delete(waiting, request)
				dispatched = append(dispatched, request)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"": dispatchAll,
			"add": func(t *rapid.T) {
				for _, position := range rapid.SliceOfN(rapid.Uint64(), 1, 4).Draw(t, "positions") {
					request := &Request{Class: Class(position % uint64(ClassCount)), Position: position}
					waiting[request] = true
					queue.addRequest(now, request)
				}
			},
			"end": func(t *rapid.T) {
				now += time.Duration(rapid.IntRange(0, 300).Draw(t, "milliseconds")) * time.Millisecond
				if index := rapid.IntRange(0, 3).Draw(t, "index"); index < len(dispatched) {
					queue.endRequest(now, dispatched[index])
					dispatched = slices.Delete(dispatched, index, index+1)
				}
			},
		})
		for len(waiting) > 0 { // No further request ends.
			expiresAt, exists := queue.getTimeout()
			if !exists || expiresAt <= now {
				t.Fatalf("waitingCount=%d now=%v expiresAt=%v", len(waiting), now, expiresAt)
			}
			now = expiresAt
			dispatchAll(t)
		}
	})
}

func TestTwoStallsAmongTheFirstReadsDoNotInflateLaterBacklogs(t *testing.T) {
	const stallDuration, burstSize = 3 * time.Second, 10
	for secondIndex := 3; secondIndex < sampleCount; secondIndex++ {
		for firstIndex := range secondIndex {
			synctest.Test(t, func(t *testing.T) {
				disk := &fakeDisk{Scheduler: NewScheduler(), actuators: make(chan struct{}, 1)}
				for index := range secondIndex + 1 {
					if disk.latency = hardDiskLatency; index == firstIndex || index == secondIndex {
						disk.latency = stallDuration
					}
					disk.readPosition(ClassStart, 0)
				}
				disk.latency = hardDiskLatency
				disk.startReads(ClassStart, make([]uint64, burstSize)...)
				if backlog, maxBacklog := disk.GetBacklog(), burstSize*5*hardDiskLatency; backlog > maxBacklog {
					t.Errorf("firstIndex=%d secondIndex=%d: backlog=%v, expected at most %v", firstIndex, secondIndex, backlog, maxBacklog)
				}
				disk.callers.Wait()
			})
		}
	}
}

// See journal/bugs/reads/fast-reads-hide-a-slow-disk.md.
func TestDiskThatTurnsSlowReportsItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, interval, readCount = 90 * time.Millisecond, 15 * time.Millisecond, 100
		disk := &fakeDisk{Scheduler: NewScheduler(), latency: 100 * time.Microsecond, actuators: make(chan struct{}, 1)}
		for range sampleCount {
			disk.readPosition(ClassBackground, 0)
		}
		disk.latency = latency
		for range readCount {
			disk.startReads(ClassStart, 0)
			time.Sleep(interval)
		}
		var violation error
		if backlog, expected := disk.GetBacklog(), readCount*(latency-interval); backlog < expected/2 {
			violation = fmt.Errorf("backlog=%v, expected about %v", backlog, expected)
		}
		knownbug.ExpectFailure(t, violation)
		disk.callers.Wait()
	})
}
