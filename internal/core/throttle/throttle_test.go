package throttle

import (
	"testing"
	"time"
)

// queueModel is a node that serves requests in arrival order, and refuses one in twenty while its queue is long.
type queueModel struct {
	throttle      Throttle
	now           time.Duration
	roundTripTime time.Duration
	hasRefusals   bool
	busyUntil     time.Duration
	responseCount int
	pending       []pendingResponse
}

type pendingResponse struct {
	permit               *Permit
	queueTime, arrivesAt time.Duration
}

const serviceTime, hotLatencyLimit = 100 * time.Microsecond, 50 * time.Millisecond

// sendLoad offers load times the capacity for duration. It returns the timely responses as a share of the capacity, and the
// share of the views that the throttle has refused.
func (model *queueModel) sendLoad(load float64, duration time.Duration) (goodput, throttledShare float64) {
	var viewCount, timelyCount, throttledCount float64
	for end := model.now + duration; model.now < end; model.now += time.Duration(float64(serviceTime) / load) {
		for ; len(model.pending) > 0 && model.pending[0].arrivesAt <= model.now; model.pending = model.pending[1:] {
			response := model.pending[0]
			response.permit.RecordResponse(0, model.now)
			if model.responseCount++; model.hasRefusals && response.queueTime > 15*time.Millisecond && model.responseCount%20 == 0 {
				model.throttle.RecordRefusal(model.now)
			} else if response.queueTime < hotLatencyLimit {
				timelyCount++
			}
		}
		viewCount++
		permit, isAdmitted := model.throttle.TryStartView(false, model.now)
		if !isAdmitted {
			throttledCount++
			continue
		}
		model.busyUntil = max(model.busyUntil, model.now) + serviceTime
		model.pending = append(model.pending, pendingResponse{&permit, model.busyUntil - model.now, model.busyUntil + model.roundTripTime})
	}
	return timelyCount * float64(serviceTime) / float64(duration), throttledCount / viewCount
}

func TestOverloadKeepsItsGoodputAndEndsWithTheLoad(t *testing.T) {
	for _, roundTripTime := range []time.Duration{0, 40 * time.Millisecond} {
		for _, load := range []float64{1.2, 2, 4} {
			model := queueModel{roundTripTime: roundTripTime, hasRefusals: true}
			_, throttledShareBefore := model.sendLoad(0.8, 5*time.Second)
			goodput, _ := model.sendLoad(load, time.Minute)
			model.sendLoad(0.8, time.Second)
			goodputAfter, throttledShareAfter := model.sendLoad(0.8, 5*time.Second)
			if goodput < 0.9 || goodputAfter < 0.79 || throttledShareBefore > 0 || throttledShareAfter > 0 {
				t.Errorf("roundTripTime=%v load=%v: goodput=%.2f goodputAfter=%.2f throttledShareBefore=%v throttledShareAfter=%v",
					roundTripTime, load, goodput, goodputAfter, throttledShareBefore, throttledShareAfter)
			}
		}
	}
}

func TestLateResponsesWithoutRefusalsThrottleNothing(t *testing.T) {
	var model queueModel
	if goodput, throttledShare := model.sendLoad(2, 5*time.Second); throttledShare > 0 || goodput > 0.1 {
		t.Errorf("goodput=%.2f throttledShare=%v, expected a collapse without throttling", goodput, throttledShare)
	}
}

func TestOwnRefusalsExtendTheLimitOnlyForMaxExtensionTime(t *testing.T) {
	model := queueModel{hasRefusals: true}
	model.sendLoad(2, time.Second)
	model.hasRefusals = false
	_, earlyShare := model.sendLoad(2, maxExtensionTime)
	model.sendLoad(2, enforcementTime)
	if _, lateShare := model.sendLoad(2, time.Second); earlyShare < 0.45 || lateShare > 0 {
		t.Errorf("earlyShare=%.2f lateShare=%.2f, expected 0.5 and 0", earlyShare, lateShare)
	}
}

// countAdmittedViews records the refusals that start the limit, and then starts views until one is refused.
func countAdmittedViews(throttle *Throttle, isRetry bool, now time.Duration) (admittedCount int, lastPermit Permit) {
	for range minRefusedCount {
		throttle.RecordRefusal(now)
	}
	for ; admittedCount < 1000; admittedCount++ {
		permit, isAdmitted := throttle.TryStartView(isRetry, now)
		if !isAdmitted {
			break
		}
		lastPermit = permit
	}
	return admittedCount, lastPermit
}

func TestRetriesGetAQuarterOfTheLimit(t *testing.T) {
	throttle := Throttle{extraLimit: 100 - MinLimit}
	retryCount, _ := countAdmittedViews(&throttle, true, 0)
	if viewCount, _ := countAdmittedViews(&throttle, false, 0); retryCount != 25 || viewCount != 75 {
		t.Errorf("retryCount=%d viewCount=%d, expected 25 and 75", retryCount, viewCount)
	}
}

func TestPermitIsReturnedOnceAndExpires(t *testing.T) {
	var throttle Throttle
	_, permit := countAdmittedViews(&throttle, false, 0)
	permit.Cancel(0)
	permit.RecordResponse(0, 0)
	admittedCount, permit := countAdmittedViews(&throttle, false, countPeriod)
	if admittedCount != 1 {
		t.Errorf("admittedCount=%d after one request has ended twice, expected 1", admittedCount)
	}
	if admittedCount, _ = countAdmittedViews(&throttle, false, 3*countPeriod); admittedCount != MinLimit {
		t.Errorf("admittedCount=%d beside expired permits, expected %d", admittedCount, MinLimit)
	}
	permit.Cancel(3 * countPeriod)
	if admittedCount, _ = countAdmittedViews(&throttle, false, 3*countPeriod); admittedCount != 0 {
		t.Errorf("admittedCount=%d after the end of an expired permit, expected 0", admittedCount)
	}
}
