package wait

import (
	"context"
	"sync"
	"time"
)

// sharingDivisor gives the part of a timeout for which its context is handed out.
const sharingDivisor = 32

// SharedTimeout gives operations that start at about the same time one context, and so one timer.
// It is safe for concurrent use.
type SharedTimeout struct {
	parent  context.Context
	timeout time.Duration

	mutex     sync.Mutex
	current   context.Context
	createdAt time.Time
}

// NewSharedTimeout returns a SharedTimeout whose contexts also end with parent.
func NewSharedTimeout(parent context.Context, timeout time.Duration) *SharedTimeout {
	return &SharedTimeout{parent: parent, timeout: timeout}
}

// GetContext returns a context that ends after 31/32 of the timeout at the earliest, and after all of it at the latest.
func (shared *SharedTimeout) GetContext() context.Context {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.current == nil || time.Since(shared.createdAt) > shared.timeout/sharingDivisor {
		ctx, cancel := context.WithTimeout(shared.parent, shared.timeout)
		_ = cancel // Other operations may still use ctx, so only its deadline or its parent releases it.
		shared.current, shared.createdAt = ctx, time.Now()
	}
	return shared.current
}
