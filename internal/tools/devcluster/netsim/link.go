package netsim

import (
	"context"
	"sync/atomic"
	"time"
)

// link is one direction between two regions.
type link struct {
	delay  time.Duration
	healed atomic.Pointer[chan struct{}] // nil unless cut; closed when the cut ends
}

// setCut must not run concurrently with itself.
func (l *link) setCut(isCut bool) {
	switch {
	case isCut && !l.isCut():
		l.healed.Store(new(make(chan struct{})))
	case !isCut && l.isCut():
		close(*l.healed.Swap(nil))
	}
}

func (l *link) isCut() bool { return l.healed.Load() != nil }

// waitUntilHealed returns false if ctx ends or abort closes while the link is cut.
func (l *link) waitUntilHealed(ctx context.Context, abort <-chan struct{}) bool {
	for healed := l.healed.Load(); healed != nil; healed = l.healed.Load() {
		select {
		case <-*healed:
		case <-abort:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}
