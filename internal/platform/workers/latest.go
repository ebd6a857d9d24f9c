package workers

import "sync"

// Latest runs functions one at a time on a goroutine of its own, and keeps only the latest one waiting.
// It suits writes that replace each other, on a disk that may block. The zero value is ready.
type Latest struct {
	mutex     sync.Mutex
	isRunning bool
	waiting   func()
}

// Submit returns a channel that is closed once run has returned, and never if a later function replaces it.
func (latest *Latest) Submit(run func()) <-chan struct{} {
	done := make(chan struct{})
	latest.mutex.Lock()
	defer latest.mutex.Unlock()
	latest.waiting = func() {
		defer close(done)
		run()
	}
	if !latest.isRunning {
		latest.isRunning = true
		go func() {
			for next := latest.takeWaiting(); next != nil; next = latest.takeWaiting() {
				next()
			}
		}()
	}
	return done
}

func (latest *Latest) takeWaiting() func() {
	latest.mutex.Lock()
	defer latest.mutex.Unlock()
	next := latest.waiting
	latest.waiting, latest.isRunning = nil, next != nil
	return next
}
