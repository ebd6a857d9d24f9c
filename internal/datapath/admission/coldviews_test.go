package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func startOverload(gate *Gate) {
	for range 10 {
		gate.RecordRefusedView()
	}
}

// newSaturatedGate returns the gate of a process with one processor, whose core has no idle time.
func newSaturatedGate() *Gate {
	gate := NewGate()
	gate.views.limiter.processorCount = 1
	gate.WatchSaturation(func() bool { return true })
	return gate
}

// coldViewModel is a core that serves 100 views a second in order of arrival, each after a round trip of 80 ms. Its queue
// has no bound.
type coldViewModel struct {
	gate       *Gate
	random     *rand.Rand
	startTimes []time.Time
}

func (model *coldViewModel) offerViews(viewsPerSecond float64, duration time.Duration) (timelyCount, refusedCount int) {
	const stepTime, stepsPerView, roundTrip = time.Millisecond, 10, 80 * time.Millisecond
	for stepIndex := range duration / stepTime {
		time.Sleep(stepTime)
		if stepIndex%stepsPerView == 0 && len(model.startTimes) > 0 && time.Since(model.startTimes[0]) >= roundTrip {
			latency := time.Since(model.startTimes[0])
			if latency <= 200*time.Millisecond {
				timelyCount++
			}
			model.startTimes = model.startTimes[1:]
			model.gate.AddViewerFetches(-1)
			model.gate.RecordColdStart(latency - roundTrip)
		}
		if model.random.Float64() >= viewsPerSecond*stepTime.Seconds() {
			continue
		}
		if model.gate.AddViewerFetches(1); model.gate.AdmitColdView(workclass.NewCold) {
			model.startTimes = append(model.startTimes, time.Now())
		} else {
			model.gate.AddViewerFetches(-1)
			model.gate.RecordRefusedView()
			refusedCount++
		}
	}
	return timelyCount, refusedCount
}

func TestOverloadedGatewayAdmitsWhatItsCoresServeInTime(t *testing.T) {
	for _, viewsPerSecond := range []float64{200, 300} {
		synctest.Test(t, func(t *testing.T) {
			model := coldViewModel{gate: newSaturatedGate(), random: rand.New(rand.NewPCG(1, 2))}
			model.offerViews(viewsPerSecond, 5*time.Second)
			if timelyCount, _ := model.offerViews(viewsPerSecond, 10*time.Second); timelyCount < 900 {
				t.Errorf("viewsPerSecond=%g timelyCount=%d, expected 900 of 1000", viewsPerSecond, timelyCount)
			}
			model.offerViews(80, 5*time.Second)
			if _, refusedCount := model.offerViews(80, 10*time.Second); refusedCount > 0 {
				t.Errorf("viewsPerSecond=%g: refusedCount=%d from 5 s after the overload on", viewsPerSecond, refusedCount)
			}
		})
	}
}

func TestLongJobQueueStartsAnOverloadOnlyWithManyFetchesAndNoIdleCore(t *testing.T) {
	for _, testCase := range []struct {
		fetchCount                   int
		isSaturated, expectsOverload bool
	}{{minJobBacklogCount, true, true}, {minJobBacklogCount - 1, true, false}, {1000, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			gate := newSaturatedGate()
			gate.WatchSaturation(func() bool { return testCase.isSaturated })
			gate.AddViewerFetches(testCase.fetchCount)
			for range 200 {
				time.Sleep(5 * time.Millisecond)
				gate.ObserveSample(eventloop.Sample{JobQueueTime: 100 * time.Millisecond})
			}
			if isAdmitted := gate.AdmitColdView(workclass.NewCold); isAdmitted == testCase.expectsOverload {
				t.Errorf("testCase=%+v isAdmitted=%t", testCase, isAdmitted)
			}
		})
	}
}

func TestSmallMissIsRefusedWithoutACallOnlyAmongColdOnes(t *testing.T) {
	for hotCount, expectedRefusalCount := range map[int]int{1: maxRefusalCount, 3: 0} {
		synctest.Test(t, func(t *testing.T) {
			gate := newSaturatedGate()
			for range 100 {
				gate.RecordColdStart(0)
				gate.RecordRefusedView()
			}
			for range hotCount {
				gate.RecordHotMiss()
			}
			gate.AddViewerFetches(minFetchLimit)
			refusalCount := 0
			for range 2 * maxRefusalCount {
				if gate.IsLimitingColdViews() && !gate.AdmitSmallMiss(1) {
					refusalCount++
				}
			}
			if refusalCount != expectedRefusalCount {
				t.Errorf("hotCount=%d refusalCount=%d expectedRefusalCount=%d", hotCount, refusalCount, expectedRefusalCount)
			}
		})
	}
}

func TestOverloadedGatewayQueuesNoNewViewAndStartsNoBatchRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newLimitedGate(1)
		gate.coldWindow.classes[wire.PriorityStarted] = priorityClass{activeBytes: 1, activeCount: minOperationCount}
		startOverload(gate)
		startedAt := time.Now()
		err := runCold(t.Context(), gate, Operation{Priority: wire.PriorityNew}, func() error { return nil })
		if !errors.Is(err, wire.ErrOverloaded) || time.Since(startedAt) > 0 || gate.AdmitColdView(workclass.Batch) {
			t.Errorf("err=%v waitTime=%v, expected a refusal at once, also of a batch read", err, time.Since(startedAt))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := runCold(ctx, gate, Operation{Priority: wire.PriorityStarted}, func() error { return nil }); !errors.Is(err, context.Canceled) {
			t.Errorf("a started view ended with err=%v, expected it to wait", err)
		}
	})
}

func TestLightClientsPassAHeavyOneOnlyInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crawlerReadCount = 8
		gate, crawler := NewGate(), netip.MustParseAddr("192.0.2.1")
		startOverload(gate)
		for index := range crawlerReadCount {
			if gate.BeginUncachedRead(crawler) {
				t.Errorf("index=%d of the only client was admitted", index)
			}
		}
		viewer := crawler
		for index := range 2 * crawlerReadCount {
			viewer = viewer.Next()
			if isAdmitted := gate.BeginUncachedRead(viewer); isAdmitted != (index <= crawlerReadCount) {
				t.Errorf("viewerIndex=%d isAdmitted=%t", index, isAdmitted)
			}
		}
		for ; viewer != crawler; viewer = viewer.Prev() {
			gate.EndUncachedRead(viewer)
		}
		time.Sleep(15 * refusalPeriod)
		if isAdmitted := gate.BeginUncachedRead(crawler.Next()); isAdmitted || len(gate.clients.readCounts) != 2 {
			t.Errorf("after the overload: isAdmitted=%t readCounts=%v", isAdmitted, gate.clients.readCounts)
		}
	})
}
