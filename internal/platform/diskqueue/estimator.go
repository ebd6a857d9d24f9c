package diskqueue

import (
	"math"
	"slices"
	"time"
)

const (
	// minDepth lets the device begin its next request without a wake-up of this process.
	minDepth = 2
	maxDepth = 256
	// minDeviceTime is the work that the device may always hold. On flash that is a depth which is seldom reached.
	minDeviceTime = 10 * time.Millisecond
	// minSeekLatency separates hard disks from flash.
	minSeekLatency = 3 * time.Millisecond

	// sampleCount is the length of the moving averages.
	sampleCount = 16
	// A sample counts as at most maxSampleFactor times the estimates, and the first as at most maxFirstSample. So one
	// pause of the process says little about the disk.
	maxSampleFactor = 4
	maxFirstSample  = 20 * time.Millisecond
	minEstimate     = 10 * time.Microsecond
)

// estimator describes a device by its reads. The two durations are equal for one actuator. For an array or a network
// volume, their ratio is the parallelism in use. Both are 0 before the first read.
type estimator struct {
	idleLatency time.Duration // of a read that found the device idle
	serviceTime time.Duration // the device's busy time per read
	// busyReadCount counts the reads since the last that found the device idle.
	busyReadCount int
	// initialReadCount counts the first sampleCount reads, and initialServiceTimes has their service times, sorted and without any limit.
	initialReadCount    int
	initialServiceTimes [sampleCount]time.Duration
}

// addRead takes a read that was in the device for latency, and ended serviceTime after the device's previous progress.
func (estimator *estimator) addRead(latency, serviceTime time.Duration, wasDeviceIdle bool) {
	maxLength := math.MaxInt
	if estimator.initialReadCount < sampleCount {
		estimator.initialServiceTimes[estimator.initialReadCount] = serviceTime
		estimator.initialReadCount++
		slices.Sort(estimator.initialServiceTimes[:estimator.initialReadCount])
		maxLength = estimator.initialReadCount // The first sample must not outweigh the following ones.
	}
	if estimator.serviceTime == 0 {
		estimator.idleLatency = min(max(latency, minEstimate), maxFirstSample)
		estimator.serviceTime = estimator.idleLatency
		return
	}
	maxSample := maxSampleFactor * max(estimator.idleLatency, estimator.serviceTime)
	addSample := func(average *time.Duration, sample time.Duration, length int) {
		*average = max(*average+(min(sample, maxSample)-*average)/time.Duration(min(length, maxLength)), minEstimate)
	}
	if wasDeviceIdle {
		// A rare sample stands for the reads since the previous one.
		addSample(&estimator.idleLatency, latency, max(sampleCount-estimator.busyReadCount/2, 2))
		estimator.busyReadCount = 0
	} else {
		estimator.busyReadCount++
	}
	addSample(&estimator.serviceTime, serviceTime, max(sampleCount, 2*estimator.getDepth())) // Parallel reads end in bursts.
}

// predictServiceTime takes the time since the device's last progress, and whether its oldest request found it idle.
// The limits of a sample would hide a slow disk during its first reads, so they do not apply here. Instead their lower
// median excludes stalls. A sole sample counts only until the device becomes idle.
func (estimator *estimator) predictServiceTime(sinceProgress time.Duration, wasDeviceIdle bool) time.Duration {
	switch estimator.initialReadCount {
	case 0:
		return sinceProgress
	case 1:
		if wasDeviceIdle {
			return max(sinceProgress, estimator.serviceTime)
		}
	case sampleCount:
		return estimator.serviceTime
	}
	median := estimator.initialServiceTimes[(estimator.initialReadCount-1)/2]
	return max(median, estimator.serviceTime) // Parallel reads end in bursts, so the median may be 0.
}

// getDepth returns the number of requests that the device may hold. By Little's law, they then take about 1.5 times
// idleLatency. So the depth grows for as long as it raises the throughput.
func (estimator *estimator) getDepth() int {
	if estimator.serviceTime == 0 { // The backlog omits whatever has entered the device, which may be slow.
		return minDepth
	}
	deviceTime := max(estimator.idleLatency*3/2, minDeviceTime)
	return min(max(int(deviceTime/estimator.serviceTime)+1, minDepth), maxDepth)
}

// needsIdleDevice reports whether the device has been busy for so long that idleLatency may be out of date.
func (estimator *estimator) needsIdleDevice() bool {
	return estimator.busyReadCount >= sampleCount*estimator.getDepth()
}

func (estimator *estimator) hasSeekLatency() bool { return estimator.idleLatency >= minSeekLatency }
