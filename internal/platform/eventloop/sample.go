package eventloop

import (
	"runtime"
	"sync"
	"time"
)

const (
	sampleInterval = 5 * time.Millisecond
	scaleInterval  = 100 * time.Millisecond
	// Batches shrink with every further loop, so one is activated only when the others are busy for activationShare.
	activationShare = 0.7
	// A loop retires after retirementDelay in which the others would have been busy for less than retirementShare.
	retirementShare = 0.4
	retirementDelay = 2 * time.Second
)

// Sample describes the turns of one loop since its previous sample.
type Sample struct {
	LoopIndex, EventCount int
	Elapsed, BusyTime     time.Duration
	// MinQueueTime is the shortest wait of the oldest event of a turn. It is 0 if the loop has run out of work.
	MinQueueTime time.Duration
	// JobQueueTime is the wait so far of the oldest job of JobBytes that works for a viewer.
	JobQueueTime time.Duration
}

type sampler struct {
	startedAt                Instant
	eventCount               int
	busyTime, minQueueTime   time.Duration
	hasReportedStandingQueue bool
}

func (loop *Loop) recordTurn(queueTime time.Duration) {
	sampler := &loop.sampler
	sampler.busyTime += loop.now - loop.polledAt
	sampler.minQueueTime = min(sampler.minQueueTime, queueTime)
	if loop.now-sampler.startedAt >= sampleInterval {
		loop.reportSample()
	}
}

// recordIdle ends a reported backlog, because a parked loop takes no samples.
func (loop *Loop) recordIdle() {
	if loop.sampler.hasReportedStandingQueue {
		loop.sampler.minQueueTime = 0
		loop.reportSample()
	}
}

func (loop *Loop) reportSample() {
	state, group := &loop.sampler, loop.group
	sample := Sample{
		LoopIndex: loop.index, EventCount: state.eventCount,
		Elapsed: loop.now - state.startedAt, BusyTime: state.busyTime, MinQueueTime: state.minQueueTime,
		JobQueueTime: group.byteJobs.getWaitTime(loop.now),
	}
	*state = sampler{startedAt: loop.now, minQueueTime: never, hasReportedStandingQueue: sample.MinQueueTime > time.Millisecond}
	if group.options.ObserveSample != nil {
		group.options.ObserveSample(sample)
	}
	if group.options.HasSockets && len(group.loops) > 1 {
		group.addBusyTime(loop.now, sample.BusyTime)
	}
}

func (group *Group) addBusyTime(now Instant, busyTime time.Duration) {
	scaler := &group.scaler
	scaler.mutex.Lock()
	defer scaler.mutex.Unlock()
	scaler.busyTime += busyTime
	if now-scaler.startedAt >= scaleInterval {
		activeCount := scaler.computeActiveCount(now, int(group.activeCount.Load()))
		group.activeCount.Store(uint32(min(activeCount, len(group.loops), runtime.GOMAXPROCS(0))))
	}
}

// scaler decides how many loops are active.
type scaler struct {
	mutex     sync.Mutex
	startedAt Instant
	busyTime  time.Duration // of all loops since startedAt
	neededAt  Instant       // when the last active loop was last needed
}

// computeActiveCount ends the current interval.
func (scaler *scaler) computeActiveCount(now Instant, activeCount int) int {
	busyLoops := float64(scaler.busyTime) / float64(now-scaler.startedAt)
	scaler.startedAt = now
	scaler.busyTime = 0
	switch {
	case busyLoops >= activationShare*float64(activeCount):
		activeCount++
	case busyLoops >= retirementShare*float64(activeCount-1):
	case now-scaler.neededAt >= retirementDelay:
		return activeCount - 1 // The next loop needs no delay of its own.
	default:
		return activeCount
	}
	scaler.neededAt = now
	return activeCount
}
