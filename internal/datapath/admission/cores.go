package admission

import (
	"time"

	"github.com/coralreel/coralreel/internal/platform/workclass"
)

const (
	// targetQueueTime is the wait for a core that a hot read can afford beside the poll interval and its variance.
	targetQueueTime = 15 * time.Millisecond
	// Refusals only protect hot reads. While fewer than minHotBacklog of those wait, other programs have the cores, or
	// the load is a bulk transfer that the windows pace.
	minHotBacklog = 16
	// hitRatePeriod is the time constant of the mean rate of hits.
	hitRatePeriod = 500 * time.Millisecond

	// The pressure changes by the queue time's relative error in each pressurePeriod.
	pressurePeriod = 200 * time.Millisecond
	// These bound the weight of one sample, so that a pause of the process refuses nothing.
	maxRelativeError  = 3
	maxSampleInterval = 40 * time.Millisecond
	// toleratedPressure refuses nothing. A backlog takes at least 200 ms to reach it.
	toleratedPressure = 3
	// sampleLifetime ends the refusals of a node whose loops have become idle, and take no samples.
	sampleLifetime = time.Second

	// For stallAllowance after a queue time of minStallTime, an operation of a window may take that much longer.
	minStallTime   = 5 * time.Millisecond
	stallAllowance = time.Second
	// peerStallAllowance applies without such a measurement, so on a full link it becomes queueing delay. At
	// stallAllowance, that delay would make rebuilds and uploads time out.
	peerStallAllowance = 250 * time.Millisecond

	// minAdmittedShare lets a video that has just become popular reach the cache at any pressure.
	minAdmittedShare = 0.02
)

// A stage is one unit of pressure above toleratedPressure, in which the refused share of its work rises from 0 to 1.
const (
	stageUploads  = iota
	stageRebuilds // New views of cold videos, at their resolver, which knows that they are cold.
	stageMisses   // New views of all uncached videos, at their gateway, before any call.
	stageCount
)

// coreController derives one pressure from the queue time of the event loops. It is the only measure of a lack of cores.
type coreController struct {
	sampledAt         time.Duration
	previousQueueTime time.Duration
	hitsPerSecond     float64
	pressure          float64 // The integral of the relative error, from 0 to toleratedPressure+stageCount.
}

// addSample takes a queue time, and the hits since the previous sample, and returns the pressure.
func (controller *coreController) addSample(now, sampledQueueTime time.Duration, hitCount int64) (pressure float64) {
	// A queue stands only if it outlasts a sample. Refusals would not shorten a single stall.
	queueTime := min(sampledQueueTime, controller.previousQueueTime)
	controller.previousQueueTime = sampledQueueTime
	interval := now - controller.sampledAt
	controller.sampledAt = now
	if interval > sampleLifetime {
		controller.pressure = 0
	}
	recentHitCount := controller.hitsPerSecond*hitRatePeriod.Seconds() + float64(hitCount)
	controller.hitsPerSecond = recentHitCount / (hitRatePeriod.Seconds() + interval.Seconds())

	// By Little's law. A longer wait would count the same few requests of a starved process many times.
	hotBacklog := controller.hitsPerSecond * min(queueTime, (1+maxRelativeError)*targetQueueTime).Seconds()
	relativeError := min(float64(queueTime)/float64(targetQueueTime), hotBacklog/minHotBacklog) - 1
	if relativeError > 0 {
		interval = min(interval, maxSampleInterval)
	}
	change := min(relativeError, maxRelativeError) * float64(interval) / float64(pressurePeriod)
	controller.pressure = min(max(controller.pressure+change, 0), toleratedPressure+stageCount)
	if controller.pressure <= toleratedPressure {
		return controller.pressure
	}
	// The queue integrates the excess load too, so without a proportional term the queue time would oscillate.
	return min(controller.pressure+min(relativeError, 1)/2, toleratedPressure+stageCount)
}

// isStalled reports whether the latest sample has waited for a core, under a load that the pressure controls.
func (controller *coreController) isStalled() bool {
	maxHotBacklog := controller.hitsPerSecond * ((1 + maxRelativeError) * targetQueueTime).Seconds()
	return controller.previousQueueTime >= minStallTime && maxHotBacklog > minHotBacklog
}

func getStage(class workclass.Class) (stage int, isRefusable bool) {
	switch class {
	case workclass.Upload, workclass.Batch:
		return stageUploads, true
	case workclass.NewCold:
		return stageRebuilds, true
	case workclass.Hot:
		return stageMisses, true
	}
	return 0, false
}

// getRefusedShare returns the share of a stage's work to refuse at excessPressure above toleratedPressure.
func getRefusedShare(excessPressure float64, stage int) float64 {
	return min(max(excessPressure-float64(stage), 0), 1-minAdmittedShare)
}
