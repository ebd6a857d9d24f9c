package eventloop

import "github.com/coralreel/coralreel/internal/platform/workclass"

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
	class          workclass.Class
	queuedAt       Instant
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

// StartJob never blocks. A job of JobBytes gets the class workclass.Hot.
func (loop *Loop) StartJob(job Job, kind JobKind) { loop.startJob(job, kind, workclass.Hot) }

// StartByteJob is StartJob with JobBytes. The job waits for those of lower classes.
func (loop *Loop) StartByteJob(job Job, class workclass.Class) { loop.startJob(job, JobBytes, class) }

func (loop *Loop) startJob(job Job, kind JobKind, class workclass.Class) {
	running := loop.newRunningJob()
	running.job, running.class, running.queuedAt = job, class, loop.now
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

// RunSized is StartByteJob, except that up to MaxInlineBytes job.RunOffLoop runs before it returns.
func (loop *Loop) RunSized(job Job, sizeBytes int, class workclass.Class) {
	if sizeBytes > MaxInlineBytes {
		loop.StartByteJob(job, class)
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
