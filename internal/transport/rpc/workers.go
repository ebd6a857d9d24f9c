package rpc

import "sync"

const (
	// maxHandlerCount bounds the requests that a process handles at once.
	maxHandlerCount = 1 << 15
	// maxIdleWorkerCount bounds the goroutines that wait for a request.
	maxIdleWorkerCount = 128
)

type job struct {
	source  *inbound
	request message
}

// workerPool runs handlers on reused goroutines, whose stacks have already grown. The most recently
// used goroutine goes first, because its stack is still in the CPU cache.
type workerPool struct {
	transport *Transport
	mutex     sync.Mutex
	idle      []chan job // each has capacity 1 and is empty
	busyCount int
	isClosed  bool
}

// submitJob never blocks. It returns false if the pool is at maxHandlerCount or closed.
func (pool *workerPool) submitJob(submitted job) bool {
	pool.mutex.Lock()
	if pool.isClosed || pool.busyCount >= maxHandlerCount {
		pool.mutex.Unlock()
		return false
	}
	pool.busyCount++
	if lastIndex := len(pool.idle) - 1; lastIndex >= 0 {
		jobs := pool.idle[lastIndex]
		pool.idle = pool.idle[:lastIndex]
		pool.mutex.Unlock()
		jobs <- submitted
		return true
	}
	pool.mutex.Unlock()
	jobs := make(chan job, 1)
	jobs <- submitted
	return pool.transport.startGoroutine(func() { pool.runWorker(jobs) })
}

func (pool *workerPool) runWorker(jobs chan job) {
	for next := range jobs {
		next.source.answerRequest(next.request)
		if !pool.markIdle(jobs) {
			return
		}
	}
}

func (pool *workerPool) markIdle(jobs chan job) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.busyCount--
	if pool.isClosed || len(pool.idle) >= maxIdleWorkerCount {
		return false
	}
	pool.idle = append(pool.idle, jobs)
	return true
}

func (pool *workerPool) close() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.isClosed = true
	for _, jobs := range pool.idle {
		close(jobs)
	}
	pool.idle = nil
}
