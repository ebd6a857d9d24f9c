package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// viewGate shares a viewLimiter. The atomic fields serve the paths that take no lock.
type viewGate struct {
	fetchCount  atomic.Int64
	wasLimiting atomic.Bool

	mutex   sync.Mutex
	limiter viewLimiter
}

// lockLimiter returns the current limiter. unlockLimiter must follow.
func (gate *coreGate) lockLimiter() *viewLimiter {
	gate.views.mutex.Lock()
	limiter := &gate.views.limiter
	limiter.fetchCount = int(gate.views.fetchCount.Load())
	limiter.advanceClock(gate.readClock(), gate.isSaturated())
	return limiter
}

func (gate *coreGate) unlockLimiter() {
	if isLimiting := gate.views.limiter.isLimiting(); isLimiting != gate.views.wasLimiting.Load() {
		gate.views.wasLimiting.Store(isLimiting)
	}
	gate.views.mutex.Unlock()
}

// AddViewerFetches counts the fetches that this gateway starts for viewers, and with a negative count those that end.
func (gate *coreGate) AddViewerFetches(count int) { gate.views.fetchCount.Add(int64(count)) }

// AdmitColdView reports whether this gateway continues a fetch that starts a view, and whose candidate has found the video
// to be cold. class is workclass.NewCold or workclass.Batch.
func (gate *coreGate) AdmitColdView(class workclass.Class) (isAdmitted bool) {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	if class == workclass.Batch {
		isAdmitted = !limiter.isOverloaded()
	} else {
		isAdmitted = limiter.hasRoom(limiter.fetchCount)
	}
	if !isAdmitted {
		gate.refusedCount[class].Add(1)
	}
	return isAdmitted
}

// IsLimitingColdViews reports whether AdmitSmallMiss may refuse a view. It takes no lock.
func (gate *coreGate) IsLimitingColdViews() bool { return gate.views.wasLimiting.Load() }

// AdmitSmallMiss is AdmitColdView before the call to the candidate, which costs a third of a small video's rebuild. It
// refuses only while nearly all misses are cold, and no video whose key it has just refused maxRefusalCount times.
func (gate *coreGate) AdmitSmallMiss(key uint64) bool {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	if limiter.hasRoom(limiter.fetchCount+1) || !limiter.areMissesCold() || !gate.missRefusals.tryCountRefusal(key) {
		return true
	}
	limiter.refusedCount++
	gate.refusedCount[workclass.NewCold].Add(1)
	return false
}

// RecordColdStart takes the latency of a cold view's first chunk, beyond one round trip between regions.
func (gate *coreGate) RecordColdStart(delay time.Duration) {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	limiter.addStart(delay)
}

// RecordRefusedView counts a viewer's cold view that AdmitColdView or a resolver has refused.
func (gate *coreGate) RecordRefusedView() {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	limiter.refusedCount++
}

// RecordHotMiss counts a view whose first chunk was not cached, and is not cold.
func (gate *coreGate) RecordHotMiss() {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	limiter.hotCount++
}

// IsOverloaded reports whether this gateway has a backlog of fetches, or whether many of its recent cold views were
// refused, by any node and for any resource.
func (gate *coreGate) IsOverloaded() bool {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	return limiter.isOverloaded()
}

func (gate *coreGate) addJobSample(queueTime time.Duration) {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	limiter.addJobSample(queueTime)
}

func (gate *coreGate) getJobQueueTime() time.Duration {
	limiter := gate.lockLimiter()
	defer gate.unlockLimiter()
	return limiter.jobQueueTime
}
