package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/workclass"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func startOverload(gate *Gate) {
	for range 10 {
		gate.RecordViewOutcome(ViewRefused)
	}
}

// offerColdViews models one core that serves 20 views a second from a queue, and a resolver that refuses behind 2 s of
// them. It returns the views that started within 200 ms, and the refusals.
func offerColdViews(gate *Gate, random *rand.Rand, backlog *time.Duration, viewsPerSecond float64, duration time.Duration) (timelyCount, refusedCount int) {
	const stepTime, viewTime = 5 * time.Millisecond, 50 * time.Millisecond
	for range duration / stepTime {
		time.Sleep(stepTime)
		*backlog = max(*backlog-stepTime, 0)
		gate.ObserveSample(eventloop.Sample{JobQueueTime: max(*backlog-viewTime, 0) / 2})
		switch {
		case random.Float64() >= viewsPerSecond*stepTime.Seconds():
		case !gate.AdmitColdView(workclass.NewCold, 8<<20) || *backlog > maxQueueDelay:
			gate.RecordViewOutcome(ViewRefused)
			refusedCount++
		case *backlog > 200*time.Millisecond:
			gate.RecordViewOutcome(ViewLate)
			*backlog += viewTime
		default:
			gate.RecordViewOutcome(ViewTimely)
			*backlog += viewTime
			timelyCount++
		}
	}
	return timelyCount, refusedCount
}

func TestOverloadedGatewayAdmitsWhatItsCoresServeInTime(t *testing.T) {
	for _, viewsPerSecond := range []float64{40, 60} {
		synctest.Test(t, func(t *testing.T) {
			gate, random, backlog := NewGate(), rand.New(rand.NewPCG(1, 2)), new(time.Duration)
			gate.WatchSaturation(func() bool { return true })
			offerColdViews(gate, random, backlog, viewsPerSecond, 15*time.Second)
			if timelyCount, _ := offerColdViews(gate, random, backlog, viewsPerSecond, 30*time.Second); timelyCount < 30*20*8/10 {
				t.Errorf("viewsPerSecond=%g timelyCount=%d, expected 80%% of 600", viewsPerSecond, timelyCount)
			}
			offerColdViews(gate, random, backlog, 10, 5*time.Second)
			if _, refusedCount := offerColdViews(gate, random, backlog, 10, 10*time.Second); refusedCount > 0 {
				t.Errorf("viewsPerSecond=%g: refusedCount=%d from 5 s after the overload on", viewsPerSecond, refusedCount)
			}
		})
	}
}

func TestLateViewsAloneRefuseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		gate.WatchSaturation(func() bool { return true })
		for index := range 1000 {
			time.Sleep(10 * time.Millisecond)
			gate.ObserveSample(eventloop.Sample{JobQueueTime: time.Second})
			if !gate.AdmitColdView(workclass.NewCold, 8<<20) || !gate.AdmitColdView(workclass.Batch, 8<<20) {
				t.Fatalf("index=%d was refused", index)
			}
			gate.RecordViewOutcome(ViewLate)
		}
	})
}

func TestOverloadedGatewayQueuesNoNewViewAndStartsNoBatchRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newLimitedGate(1)
		gate.coldWindow.classes[wire.PriorityStarted] = priorityClass{activeBytes: 1, activeCount: minOperationCount}
		startOverload(gate)
		startedAt := time.Now()
		err := runCold(t.Context(), gate, Operation{Priority: wire.PriorityNew}, func() error { return nil })
		if !errors.Is(err, wire.ErrOverloaded) || time.Since(startedAt) > 0 || gate.AdmitColdView(workclass.Batch, 1) {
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
		time.Sleep(5 * refusalPeriod)
		if isAdmitted := gate.BeginUncachedRead(crawler.Next()); isAdmitted || len(gate.clients.readCounts) != 2 {
			t.Errorf("after the overload: isAdmitted=%t readCounts=%v", isAdmitted, gate.clients.readCounts)
		}
	})
}
