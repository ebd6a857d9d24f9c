package admission

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// newBackloggedGate returns a gate that admits 24 MiB/s of cached views, and 1 MiB/s of others.
func newBackloggedGate() *Gate {
	gate := NewGate()
	gate.StartPacing(func() time.Duration { return time.Second })
	gate.viewers.setFor(0, time.Hour)
	gate.backlog.setFor(0, time.Hour)
	return gate
}

// 100 views a second arrive, and 24 fit. Without ranks, a third of those are first attempts.
func TestMostAdmittedViewsAreFirstAttempts(t *testing.T) {
	const tickDuration, tickCount = 10 * time.Millisecond, 10_000
	type attempt struct {
		key        uint64
		retryCount int
	}
	synctest.Test(t, func(t *testing.T) {
		gate, random := newBackloggedGate(), rand.New(rand.NewPCG(1, 1))
		var keys [24]uint64
		for index := range keys {
			keys[index] = random.Uint64()
		}
		retriesByTick, admittedKeys := map[int][]attempt{}, map[uint64]bool{}
		var admittedCount, firstAttemptCount int
		for tick := range tickCount {
			time.Sleep(tickDuration)
			attempts := append(retriesByTick[tick], attempt{key: keys[random.IntN(len(keys))]})
			for _, index := range random.Perm(len(attempts)) {
				current := attempts[index]
				if gate.AdmitLargeView(ClassHot, current.key, 1<<20) {
					admittedKeys[current.key] = true
					admittedCount++
					if current.retryCount == 0 {
						firstAttemptCount++
					}
				} else if current.retryCount < 3 {
					retryTick := tick + (5+random.IntN(11))<<current.retryCount
					retriesByTick[retryTick] = append(retriesByTick[retryTick], attempt{current.key, current.retryCount + 1})
				}
			}
		}
		if admittedCount < 2350 || admittedCount > 2450 || firstAttemptCount < admittedCount/2 || len(admittedKeys) < len(keys) {
			t.Errorf("admittedCount=%d firstAttemptCount=%d admittedKeyCount=%d", admittedCount, firstAttemptCount, len(admittedKeys))
		}
	})
}

func TestPopularUncachedViewIsChargedAsACachedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newBackloggedGate()
		gate.AdmitLargeView(ClassStarted, 1, 60<<20) // It takes the share of uncached views for a minute.
		for periodIndex := range 2 {
			for attemptIndex := range maxRefusalCount + 1 {
				if isAdmitted := gate.AdmitLargeView(ClassStarted, 2, 8<<20); isAdmitted != (attemptIndex == maxRefusalCount) {
					t.Errorf("periodIndex=%d attemptIndex=%d isAdmitted=%t", periodIndex, attemptIndex, isAdmitted)
				}
			}
			time.Sleep(rankPeriod)
		}
	})
}

func TestOnlyAMajorityOfRefusedHitsProlongsABacklog(t *testing.T) {
	for _, testCase := range []struct {
		refusedClass   Class
		refusedPercent int
		expectsBacklog bool
	}{{ClassHot, 30, false}, {ClassHot, 80, true}, {ClassStarted, 80, false}} {
		synctest.Test(t, func(t *testing.T) {
			gate := newBackloggedGate()
			gate.backlog.setFor(0, backlogPeriod)
			gate.recentBacklog.setFor(0, maxLimitPeriod)
			admittedClass := map[Class]Class{ClassHot: ClassStarted, ClassStarted: ClassHot}[testCase.refusedClass]
			for index := range 500 {
				time.Sleep(10 * time.Millisecond)
				if index%10*10 < testCase.refusedPercent {
					gate.AdmitLargeView(testCase.refusedClass, uint64(index), 8<<20)
				} else {
					gate.AdmitLargeView(admittedClass, uint64(index), 1)
				}
			}
			if gate.IsLimitingLargeViews() != testCase.expectsBacklog {
				t.Errorf("testCase=%+v", testCase)
			}
		})
	}
}

// Other programs cause the delay. Both loads exceed the rate that the Pacer allows at that delay.
func TestPacingAloneStartsNoBacklog(t *testing.T) {
	for schedulingDelay, viewsPerSecond := range map[time.Duration]int{15 * time.Millisecond: 100, 40 * time.Millisecond: 50} {
		synctest.Test(t, func(t *testing.T) {
			gate := startViewers(t, 100, schedulingDelay)
			var views sync.WaitGroup
			defer views.Wait()
			for index := range 5 * viewsPerSecond {
				time.Sleep(time.Second / time.Duration(viewsPerSecond))
				if !gate.AdmitLargeView(ClassStarted, uint64(index), 4*readSliceBytes) {
					t.Fatalf("schedulingDelay=%v viewsPerSecond=%d: viewIndex=%d is refused", schedulingDelay, viewsPerSecond, index)
				}
				views.Go(func() {
					for range 4 {
						gate.PaceRead(t.Context(), ClassStarted, readSliceBytes)
					}
				})
			}
		})
	}
}
