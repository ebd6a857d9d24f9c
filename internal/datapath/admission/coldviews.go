package admission

import (
	"math"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/workclass"
)

// Queues absorb a burst of cold views, and refuse only what overflows. In a lasting overload they would stay full, and
// make every view late. So a gateway whose cold views are being refused is overloaded: no new view waits in its window,
// and it admits them at a rate that keeps the queues for its cores short. See journal/one-admission-controller.md.
const (
	// A gateway is overloaded while minRefusedShare of its cold views in about refusalPeriod were refused, and at least
	// minRefusedCount.
	refusalPeriod   = time.Second
	minRefusedShare = 0.1
	minRefusedCount = 2.5

	// targetJobQueueTime is the mean wait of a viewer's oldest job, and targetLateShare the share of late first chunks.
	targetJobQueueTime = 15 * time.Millisecond
	targetLateShare    = 0.1
	// signalPeriod is the time constant of both means.
	signalPeriod = 200 * time.Millisecond
	// The logarithm of the rate changes by their relative error in each viewRatePeriod. A queue integrates the excess
	// rate too, so proportionalGain keeps it from oscillating.
	viewRatePeriod   = 2 * time.Second
	proportionalGain = 0.25

	// minViewBytesPerSecond is 100 small videos a second, or one of the mean size in two seconds.
	minViewBytesPerSecond = 4 << 20
	// maxViewCostBytes bounds the charge of a long video, whose cost is spread over many seconds.
	maxViewCostBytes = 16 << 20
	// viewBurstPeriod is the time for which views may be admitted in advance.
	viewBurstPeriod = 100 * time.Millisecond
)

// viewLimiter is the state machine that admits a gateway's cold views. The zero value admits all.
type viewLimiter struct {
	updatedAt time.Duration
	// These decay with refusalPeriod.
	endedCount, refusedCount, admittedBytes float64
	// These decay with signalPeriod.
	startCount, lateCount float64
	jobQueueTime          time.Duration
	jobSampledAt          time.Duration

	bytesPerSecond, relativeError, debtBytes float64
}

func computeDecay(elapsed, period time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / period.Seconds())
}

func (limiter *viewLimiter) isOverloaded() bool {
	return limiter.refusedCount >= max(minRefusedCount, minRefusedShare*limiter.endedCount)
}

// advanceClock precedes every other method. isSaturated says that the cores have no idle time.
func (limiter *viewLimiter) advanceClock(now time.Duration, isSaturated bool) {
	elapsed := max(now-limiter.updatedAt, 0)
	limiter.updatedAt += elapsed
	decay := computeDecay(elapsed, refusalPeriod)
	limiter.endedCount *= decay
	limiter.refusedCount *= decay
	limiter.admittedBytes *= decay
	decay = computeDecay(elapsed, signalPeriod)
	limiter.startCount *= decay
	limiter.lateCount *= decay

	throughput := limiter.admittedBytes / refusalPeriod.Seconds()
	if !limiter.isOverloaded() {
		limiter.bytesPerSecond, limiter.debtBytes = throughput, 0
		return
	}
	limiter.relativeError = -1
	if isSaturated { // Otherwise the delay is that of a link, a disk or a fault.
		lateShare := limiter.lateCount / (limiter.startCount + 1)
		limiter.relativeError += min(max(lateShare/targetLateShare, float64(limiter.jobQueueTime)/float64(targetJobQueueTime)), maxRelativeError)
	}
	limiter.debtBytes = max(limiter.debtBytes-limiter.getRate()*elapsed.Seconds(), 0)
	limiter.bytesPerSecond *= math.Exp(-limiter.relativeError * min(elapsed, signalPeriod).Seconds() / viewRatePeriod.Seconds())
	limiter.bytesPerSecond = max(min(limiter.bytesPerSecond, 2*maxRateHeadroom*throughput), minViewBytesPerSecond)
}

func (limiter *viewLimiter) getRate() float64 {
	return limiter.bytesPerSecond * math.Exp(-proportionalGain*limiter.relativeError)
}

func (limiter *viewLimiter) addJobSample(now, queueTime time.Duration) {
	// An idle loop takes no samples, so a longer interval had no queue.
	elapsed := max(now-limiter.jobSampledAt, 0)
	limiter.jobSampledAt = now
	weight := 1 - computeDecay(min(elapsed, maxSampleInterval), signalPeriod)
	limiter.jobQueueTime = time.Duration(computeDecay(elapsed, signalPeriod)*float64(limiter.jobQueueTime) + weight*float64(queueTime))
}

func (limiter *viewLimiter) tryAdmitView(sizeBytes int64) bool {
	if limiter.isOverloaded() && limiter.debtBytes > limiter.getRate()*viewBurstPeriod.Seconds() {
		return false
	}
	costBytes := float64(min(sizeBytes, maxViewCostBytes) + messageCostBytes)
	limiter.debtBytes += costBytes
	limiter.admittedBytes += costBytes
	return true
}

// ViewOutcome is how the first chunk of a cold view has ended.
type ViewOutcome uint8

// The outcomes. A view that has failed for another reason than an overload has none.
const (
	ViewTimely ViewOutcome = iota
	ViewLate
	ViewRefused
)

func (limiter *viewLimiter) addOutcome(outcome ViewOutcome) {
	limiter.endedCount++
	if outcome == ViewRefused {
		limiter.refusedCount++
		return
	}
	limiter.startCount++
	if outcome == ViewLate {
		limiter.lateCount++
	}
}

// viewGate is the lock of a viewLimiter.
type viewGate struct {
	mutex   sync.Mutex
	limiter viewLimiter
}

// lockLimiter returns the current limiter. The caller unlocks gate.views.mutex.
func (gate *coreGate) lockLimiter() *viewLimiter {
	gate.views.mutex.Lock()
	gate.views.limiter.advanceClock(gate.readClock(), gate.isSaturated())
	return &gate.views.limiter
}

// AdmitColdView reports whether this gateway starts a view of sizeBytes, which a candidate has found to be cold. class is
// workclass.NewCold, for which RecordViewOutcome follows, or workclass.Batch.
func (gate *coreGate) AdmitColdView(class workclass.Class, sizeBytes int64) bool {
	limiter := gate.lockLimiter()
	defer gate.views.mutex.Unlock()
	if class == workclass.Batch && !limiter.isOverloaded() || class != workclass.Batch && limiter.tryAdmitView(sizeBytes) {
		return true
	}
	gate.refusedCount[class].Add(1)
	return false
}

// RecordViewOutcome takes the outcome of a viewer's cold start, including a refusal by AdmitColdView.
func (gate *coreGate) RecordViewOutcome(outcome ViewOutcome) {
	limiter := gate.lockLimiter()
	defer gate.views.mutex.Unlock()
	limiter.addOutcome(outcome)
}

// IsOverloaded reports whether many of this gateway's recent cold views were refused, by any node and for any resource.
func (gate *coreGate) IsOverloaded() bool {
	limiter := gate.lockLimiter()
	defer gate.views.mutex.Unlock()
	return limiter.isOverloaded()
}

func (gate *coreGate) addJobSample(now, queueTime time.Duration) {
	gate.views.mutex.Lock()
	defer gate.views.mutex.Unlock()
	gate.views.limiter.addJobSample(now, queueTime)
}

func (gate *coreGate) getJobQueueTime() time.Duration {
	gate.views.mutex.Lock()
	defer gate.views.mutex.Unlock()
	limiter := &gate.views.limiter
	return time.Duration(computeDecay(max(gate.readClock()-limiter.jobSampledAt, 0), signalPeriod) * float64(limiter.jobQueueTime))
}
