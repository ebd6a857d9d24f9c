package eventloop

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/workers"
)

// Options configure a Group.
type Options struct {
	// MaxLoopCount is at least 1. With sockets the load decides how many loops are active, and without them all are.
	MaxLoopCount int
	// HasSockets allows Socket.Attach. Otherwise a loop waits on a channel and a time.Timer, so it works under synctest.
	HasSockets bool
	// GetPollInterval returns the time between two polls of a loop that has socket events. It may be nil, which means 0.
	GetPollInterval func() time.Duration
	// ObserveSample, which may be nil, runs on each loop at most every 5 ms, and once more when a backlog has ended.
	ObserveSample func(Sample)
}

// Group is the loops of one process, and their workers. It is safe for concurrent use.
type Group struct {
	options             Options
	origin              time.Time
	loops               []*Loop
	goroutines          sync.WaitGroup
	workers             workers.Pool
	shortJobs, byteJobs jobQueue
	scaler              scaler

	activeCount    atomic.Uint32 // New work goes to loops[:activeCount].
	selectionCount atomic.Uint32
	socketCounts   [SocketClient + 1]atomic.Uint32
}

// NewGroup starts the loops. The caller must Close it.
func NewGroup(options Options) (*Group, error) {
	group := &Group{options: options, origin: time.Now()}
	group.shortJobs = jobQueue{workers: &group.workers}
	group.byteJobs = jobQueue{workers: &group.workers}
	if options.HasSockets {
		group.byteJobs.yielder = &yielder{}
		if err := group.byteJobs.yielder.open(); err != nil {
			group.Close()
			return nil, fmt.Errorf("create event loops: %w", err)
		}
	}
	for index := range max(options.MaxLoopCount, 1) {
		loop := &Loop{group: group, index: index}
		loop.jobs.initializeHeads()
		if err := loop.openParker(); err != nil {
			group.Close()
			return nil, fmt.Errorf("create event loop: index=%d: %w", index, err)
		}
		group.loops = append(group.loops, loop)
	}
	group.activeCount.Store(1)
	if !options.HasSockets {
		group.activeCount.Store(uint32(len(group.loops)))
	}
	for _, loop := range group.loops {
		group.goroutines.Go(loop.runTurns)
	}
	return group, nil
}

// SelectLoop returns each of the active loops in turn.
func (group *Group) SelectLoop() *Loop { return group.getActiveLoop(group.selectionCount.Add(1)) }

func (group *Group) getActiveLoop(serial uint32) *Loop {
	return group.loops[serial%group.activeCount.Load()]
}

// GetMaxLoopCount returns the length of a table with one element per loop.
func (group *Group) GetMaxLoopCount() int { return len(group.loops) }

// ReadClock returns the time on the scale of Loop.GetTime.
func (group *Group) ReadClock() Instant { return time.Since(group.origin) }

// Close follows that of the group's users. It runs the posted tasks, and drops later ones, the timers, and the
// completions of outstanding jobs. It must not be called on a loop.
func (group *Group) Close() {
	for _, loop := range group.loops {
		loop.mutex.Lock()
		loop.isClosed = true
		loop.mutex.Unlock()
		loop.wakeUp()
	}
	group.goroutines.Wait()
	group.workers.Close()
	if group.byteJobs.yielder != nil {
		_ = group.byteJobs.yielder.event.Close() // It holds no data.
	}
	for _, loop := range group.loops {
		loop.parker.close()
	}
}
