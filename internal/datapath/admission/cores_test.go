package admission

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// runTurn lets duration pass, in which a loop serves hitCount hits after queueTime.
func runTurn(gate *Gate, duration, queueTime time.Duration, hitCount int) {
	time.Sleep(duration)
	gate.hitCount.Add(int64(hitCount))
	gate.ObserveSample(eventloop.Sample{MinQueueTime: queueTime})
}

func TestOnlyALastingBacklogOfHitsRefusesWork(t *testing.T) {
	for name, testCase := range map[string]struct {
		hitsPerSecond, turnCount int
		turnDuration, queueTime  time.Duration
		expectsRefusals          bool
	}{
		"the peak":                  {4000, 1000, 5 * time.Millisecond, targetQueueTime, false},
		"a pause":                   {4000, 1, 900 * time.Millisecond, 900 * time.Millisecond, false},
		"a backlog of 150 ms":       {4000, 30, 5 * time.Millisecond, 150 * time.Millisecond, false},
		"a starved, lightly loaded": {200, 1000, 200 * time.Millisecond, 200 * time.Millisecond, false},
		"a bulk transfer":           {0, 1000, 5 * time.Millisecond, time.Second, false},
		"a backlog of 500 ms":       {4000, 100, 5 * time.Millisecond, 150 * time.Millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate()
			for range 400 {
				runTurn(gate, 5*time.Millisecond, time.Millisecond, testCase.hitsPerSecond/200)
			}
			for range testCase.turnCount {
				runTurn(gate, testCase.turnDuration, testCase.queueTime, int(float64(testCase.hitsPerSecond)*testCase.turnDuration.Seconds()))
			}
			for class := range workclass.Count {
				isRefusable := class == workclass.Hot || class == workclass.NewCold || class == workclass.Upload || class == workclass.Batch
				if gate.IsRefusing(class) != (isRefusable && testCase.expectsRefusals) {
					t.Errorf("%s: class=%v isRefusing=%t", name, class, gate.IsRefusing(class))
				}
			}
			time.Sleep(2 * sampleLifetime)
			if gate.IsRefusing(workclass.Upload) {
				t.Errorf("%s: an idle node refuses uploads", name)
			}
		})
	}
}

// A quota or a hypervisor takes the core for half of the time, and the loop is idle in between.
func TestPeriodicStallsOfAnIdleLoopRefuseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		for periodIndex := range 100 {
			runTurn(gate, 70*time.Millisecond, 70*time.Millisecond, 105)
			for range 6 {
				runTurn(gate, 5*time.Millisecond, 0, 8)
			}
			if gate.IsRefusing(workclass.Upload) {
				t.Fatalf("periodIndex=%d refuses uploads", periodIndex)
			}
		}
	})
}

// The model is one core with a queue. At a load of 1, hits take 35% of it, misses 20%, rebuilds 25% and uploads 15%.
func TestLoadIsRefusedInOrderOfPriorityAndRecovers(t *testing.T) {
	const turnDuration = 5 * time.Millisecond
	coreShares := [workclass.Count]float64{workclass.Control: 0.35, workclass.Hot: 0.2, workclass.NewCold: 0.25, workclass.Upload: 0.15}
	synctest.Test(t, func(t *testing.T) {
		gate, random := NewGate(), rand.New(rand.NewPCG(1, 1))
		var queueTime time.Duration
		runLoad := func(load float64, duration time.Duration) (admittedShares [workclass.Count]float64, maxQueueTime time.Duration) {
			turnCount := int(duration / turnDuration)
			for range turnCount {
				for class, share := range coreShares {
					if gate.AdmitRequest(workclass.Class(class), random.Uint64()) {
						queueTime += time.Duration(load * share * float64(turnDuration))
						admittedShares[class] += 1 / float64(turnCount)
					}
				}
				queueTime = max(queueTime-turnDuration, 0)
				maxQueueTime = max(maxQueueTime, queueTime)
				runTurn(gate, turnDuration, queueTime, 50)
			}
			return admittedShares, maxQueueTime
		}
		for _, phase := range []struct{ load, minHotShare, minColdShare, minUploadShare float64 }{
			{1, 0.999, 0.999, 0.999}, {1.2, 0.999, 0.9, 0.02}, {1.6, 0.95, 0.2, 0.01}, {2.4, 0.2, 0.01, 0.01}, {0.8, 0.999, 0.999, 0.999},
		} {
			runLoad(phase.load, 5*time.Second)
			shares, maxQueueTime := runLoad(phase.load, 20*time.Second)
			if shares[workclass.Hot] < phase.minHotShare || shares[workclass.NewCold] < phase.minColdShare ||
				shares[workclass.Upload] < phase.minUploadShare || maxQueueTime > 40*time.Millisecond {
				t.Errorf("phase=%+v admittedShares=%.3f maxQueueTime=%v", phase, shares, maxQueueTime)
			}
		}
	})
}

func TestSaturatingReadersStarveNoClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		for turnIndex := range uint64(1000) {
			runTurn(gate, 20*time.Millisecond, time.Second, hitsPerReservedRequest)
			for class := range workclass.Count {
				if !gate.AdmitRequest(class, turnIndex) {
					t.Fatalf("turnIndex=%d refuses class=%v", turnIndex, class)
				}
			}
		}
		if !gate.IsRefusing(workclass.Hot) {
			t.Error("the readers have caused no pressure")
		}
	})
}
