package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workclass"
	"github.com/coralreel/coralreel/internal/platform/workers"
)

// maxOvertakeCount bounds the consecutive jobs that overtake an older one, so that no class starves.
const maxOvertakeCount = 16

// classQueues holds waiting jobs, and returns them in order of class. The zero value is empty.
type classQueues struct {
	queues        [workclass.Count]queue[*runningJob]
	length        int
	overtakeCount int
}

func (jobs *classQueues) pushJob(running *runningJob) {
	jobs.queues[running.class].pushLast(running)
	jobs.length++
}

// findOldest returns the job of at most maxClass that has waited longest, or nil.
func (jobs *classQueues) findOldest(maxClass workclass.Class) (oldest *runningJob) {
	for class := range maxClass + 1 {
		if queue := &jobs.queues[class]; !queue.isEmpty() && (oldest == nil || queue.getFirst().queuedAt < oldest.queuedAt) {
			oldest = queue.getFirst()
		}
	}
	return oldest
}

// popJob requires a waiting job.
func (jobs *classQueues) popJob() *runningJob {
	var class workclass.Class
	for jobs.queues[class].isEmpty() {
		class++
	}
	jobs.overtakeCount++
	if oldest := jobs.findOldest(workclass.Count - 1); oldest.class == class || jobs.overtakeCount > maxOvertakeCount {
		class, jobs.overtakeCount = oldest.class, 0
	}
	jobs.length--
	return jobs.queues[class].popFirst()
}

// jobQueue lets one worker run a turn's jobs in a row, on a warm stack. While jobs wait, one more worker is always
// starting, so a job that blocks delays no other, and free processors take their share.
type jobQueue struct {
	workers *workers.Pool
	// yielder, if set, limits the workers to GOMAXPROCS. When that many run, one yields after each yieldInterval.
	yielder       *yielder
	unyieldedTime atomic.Int64 // of the jobs since the latest yield

	mutex       sync.Mutex
	jobs        classQueues
	workerCount int
	isStarting  bool // a worker has yet to take its first job
}

func (queue *jobQueue) addJob(running *runningJob) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.jobs.pushJob(running)
	queue.startWorkerLocked()
}

func (queue *jobQueue) isFullLocked() bool {
	return queue.yielder != nil && queue.workerCount >= runtime.GOMAXPROCS(0)
}

func (queue *jobQueue) startWorkerLocked() {
	if queue.isStarting || queue.jobs.length == 0 || queue.isFullLocked() {
		return
	}
	queue.isStarting = true
	queue.workerCount++
	queue.workers.Go(queue.runJobs)
}

func (queue *jobQueue) runJobs() {
	queue.mutex.Lock()
	queue.isStarting = false
	for queue.jobs.length > 0 {
		running := queue.jobs.popJob()
		queue.startWorkerLocked()
		isFull := queue.isFullLocked()
		queue.mutex.Unlock()
		if isFull {
			queue.runAndYield(running)
		} else {
			running.runOffLoop()
		}
		queue.mutex.Lock()
	}
	queue.workerCount--
	queue.mutex.Unlock()
}

func (queue *jobQueue) runAndYield(running *runningJob) {
	startedAt := time.Now()
	running.runOffLoop()
	if queue.unyieldedTime.Add(int64(time.Since(startedAt))) >= int64(yieldInterval) {
		queue.unyieldedTime.Store(0)
		queue.yielder.waitForRuntimePoll()
		runtime.Gosched()
	}
}

// getWaitTime returns for how long the oldest job of a viewer has waited.
func (queue *jobQueue) getWaitTime(now Instant) time.Duration {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if oldest := queue.jobs.findOldest(workclass.Started); oldest != nil {
		return max(now-oldest.queuedAt, 0)
	}
	return 0
}
