package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workers"
)

// Job runs RunOffLoop on a worker, and then RunOnLoop. The worker owns the job's fields and buffers until then.
type Job interface {
	Task
	RunOffLoop()
}

// JobKind selects the workers of a Job.
type JobKind uint8

// The kinds of jobs.
const (
	JobShort JobKind = iota // Usually microseconds, but it may wait for a disk. The turn yields to it before it writes.
	JobBytes                // Computation or non-blocking socket I/O. At most GOMAXPROCS run at once.
	JobLong                 // It may block, and gets a worker at once.

	jobKindCount = 3
)

// runningJob is reused, so StartJob allocates nothing.
type runningJob struct {
	job            Job
	loop           *Loop
	previous, next *runningJob
	run            func() // runOffLoop, bound once
}

// jobList holds the outstanding jobs of one loop.
type jobList struct {
	heads          [jobKindCount]runningJob // of circular lists, oldest first
	unused         []*runningJob
	hasNewShortJob bool
}

func (list *jobList) initializeHeads() {
	for kind := range list.heads {
		head := &list.heads[kind]
		head.previous = head
		head.next = head
	}
}

// getOldest returns nil if no job of kind is outstanding.
func (list *jobList) getOldest(kind JobKind) *runningJob {
	if head := &list.heads[kind]; head.next != head {
		return head.next
	}
	return nil
}

// StartJob never blocks.
func (loop *Loop) StartJob(job Job, kind JobKind) {
	running := loop.newRunningJob()
	running.job = job
	running.next = &loop.jobs.heads[kind]
	running.previous = running.next.previous
	running.previous.next = running
	running.next.previous = running
	switch kind {
	case JobShort:
		loop.jobs.hasNewShortJob = true
		loop.group.shortJobs.addJob(running)
	case JobBytes:
		loop.group.byteJobs.addJob(running)
	case JobLong:
		loop.StartWorker(running.run)
	}
}

// StartWorker is StartJob with JobLong for work without a completion, whose end therefore wakes no loop.
func (loop *Loop) StartWorker(run func()) { loop.group.workers.Go(run) }

// RunSized is StartJob with JobBytes, except that up to MaxInlineBytes job.RunOffLoop runs before it returns.
func (loop *Loop) RunSized(job Job, sizeBytes int) {
	if sizeBytes > MaxInlineBytes {
		loop.StartJob(job, JobBytes)
		return
	}
	job.RunOffLoop()
	loop.Post(job)
}

func (loop *Loop) newRunningJob() *runningJob {
	if lastIndex := len(loop.jobs.unused) - 1; lastIndex >= 0 {
		running := loop.jobs.unused[lastIndex]
		loop.jobs.unused = loop.jobs.unused[:lastIndex]
		return running
	}
	running := &runningJob{loop: loop}
	running.run = running.runOffLoop
	return running
}

func (running *runningJob) runOffLoop() {
	running.job.RunOffLoop()
	running.loop.Post(running)
}

func (running *runningJob) RunOnLoop(loop *Loop) {
	job := running.job
	running.job = nil
	running.previous.next = running.next
	running.next.previous = running.previous
	loop.jobs.unused = append(loop.jobs.unused, running)
	job.RunOnLoop(loop)
}

// jobQueue lets one worker run a turn's jobs in a row, on a warm stack. While jobs wait, one more worker is always
// starting, so a job that blocks delays no other, and free processors take their share.
type jobQueue struct {
	workers *workers.Pool
	// yielder, if set, limits the workers to GOMAXPROCS. When that many run, one yields after each yieldInterval.
	yielder       *yielder
	unyieldedTime atomic.Int64 // of the jobs since the latest yield

	mutex       sync.Mutex
	jobs        queue[*runningJob]
	workerCount int
	isStarting  bool // a worker has yet to take its first job
}

func (queue *jobQueue) addJob(running *runningJob) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.jobs.pushLast(running)
	queue.startWorkerLocked()
}

func (queue *jobQueue) isFullLocked() bool {
	return queue.yielder != nil && queue.workerCount >= runtime.GOMAXPROCS(0)
}

func (queue *jobQueue) startWorkerLocked() {
	if queue.isStarting || queue.jobs.isEmpty() || queue.isFullLocked() {
		return
	}
	queue.isStarting = true
	queue.workerCount++
	queue.workers.Go(queue.runJobs)
}

func (queue *jobQueue) runJobs() {
	queue.mutex.Lock()
	queue.isStarting = false
	for !queue.jobs.isEmpty() {
		running := queue.jobs.popFirst()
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
