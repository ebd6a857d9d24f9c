package netsim

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A connection queues more bytes only while its last ones are within maxQueueDelay of their departure, and at
	// most quantumDuration's worth at a time. The connections of a full link are therefore served round-robin.
	maxQueueDelay   = 20 * time.Millisecond
	quantumDuration = 250 * time.Microsecond
	minQuantumBytes = 1500
)

// link is one direction between two regions.
type link struct {
	delay     time.Duration
	bandwidth atomic.Int64                  // a Bandwidth
	idleTime  *atomic.Int64                 // in the Schedule
	healed    atomic.Pointer[chan struct{}] // nil unless cut; closed when the cut ends
}

func (l *link) getBandwidth() Bandwidth { return Bandwidth(l.bandwidth.Load()) }

// getQuantumBytes returns how much a connection may queue at a time.
func (l *link) getQuantumBytes() int {
	if bandwidth := l.getBandwidth(); bandwidth != Unlimited {
		return min(max(bandwidth.computeBytesIn(quantumDuration), minQuantumBytes), readBufferBytes)
	}
	return readBufferBytes
}

// getWindowBytes returns how much a connection may have queued and in flight.
func (l *link) getWindowBytes() int {
	switch bandwidth := l.getBandwidth(); {
	case bandwidth == Unlimited && l.isCut():
		return maxQueuedBytesWhileCut
	case bandwidth == Unlimited:
		return maxQueuedBytes
	case l.isCut():
		return limitedSocketBufferBytes
	default:
		return min(bandwidth.computeBytesIn(2*(l.delay+maxQueueDelay)), maxQueuedBytes)
	}
}

// reserveDeparture queues byteCount bytes, and returns when the link will have transmitted them.
func (l *link) reserveDeparture(byteCount int) time.Time {
	if bandwidth := l.getBandwidth(); bandwidth != Unlimited {
		return reserveTransmission(l.idleTime, time.Now(), bandwidth.computeTransmissionTime(byteCount))
	}
	return time.Now()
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
