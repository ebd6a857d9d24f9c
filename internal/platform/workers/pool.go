// Package workers runs short tasks on reused goroutines. A new goroutine would grow its stack several
// times on its way through TLS, which costs a small read a twentieth of its CPU time.
package workers

import "sync"

// maxIdleCount bounds the goroutines that wait for a task.
const maxIdleCount = 128

// Pool starts every task at once. The most recently used goroutine goes first, because its stack is still
// in the CPU cache. The zero value is ready, and is safe for concurrent use.
type Pool struct {
	mutex    sync.Mutex
	idle     []chan func() // Each has capacity 1 and is empty.
	isClosed bool
}

// Go runs task on another goroutine, and never blocks.
func (pool *Pool) Go(task func()) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if lastIndex := len(pool.idle) - 1; lastIndex >= 0 {
		pool.idle[lastIndex] <- task
		pool.idle = pool.idle[:lastIndex]
		return
	}
	go pool.runWorker(task)
}

// Close ends the idle goroutines. Later tasks still run, each on a goroutine of its own.
func (pool *Pool) Close() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, tasks := range pool.idle {
		close(tasks)
	}
	pool.idle, pool.isClosed = nil, true
}

func (pool *Pool) runWorker(task func()) {
	tasks := make(chan func(), 1)
	for ; task != nil; task = <-tasks {
		if task(); !pool.addIdle(tasks) {
			return
		}
	}
}

func (pool *Pool) addIdle(tasks chan func()) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.isClosed || len(pool.idle) >= maxIdleCount {
		return false
	}
	pool.idle = append(pool.idle, tasks)
	return true
}
