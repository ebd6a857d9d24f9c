package main

import (
	"sync"
	"time"
)

// cacheSegmentCount is the number of sequential streams that a drive's buffer continues without a seek.
const cacheSegmentCount = 4

// parameters describe a drive.
type parameters struct {
	accessTime     time.Duration // The mean seek and rotation. It does not depend on the distance.
	bytesPerSecond float64
}

type operationKind uint8

const (
	kindRead operationKind = iota
	kindWrite
	kindFlush
	kindCount
)

// usage sums the operations of one kind.
type usage struct {
	SeekCount   int64   `json:"seeks"`
	SizeBytes   int64   `json:"bytes"`
	BusySeconds float64 `json:"busy_seconds"`
}

func (total *usage) addUsage(added usage) {
	total.SeekCount += added.SeekCount
	total.SizeBytes += added.SizeBytes
	total.BusySeconds += added.BusySeconds
}

// drive is one actuator that serves operations in the order of their arrival. It is safe for concurrent use.
type drive struct {
	mutex sync.Mutex
	parameters
	busyUntil        time.Time
	streamEnds       [cacheSegmentCount]int64 // The most recently used is first.
	hasUnflushedData bool
	usages           [kindCount]usage
}

// submitOperation returns when an operation that arrives at now is complete. A flush has no range.
func (drive *drive) submitOperation(now time.Time, kind operationKind, offset, sizeBytes int64) (completedAt time.Time) {
	drive.mutex.Lock()
	defer drive.mutex.Unlock()
	needsSeek := drive.hasUnflushedData
	if kind != kindFlush {
		needsSeek = !drive.continueStream(offset, offset+sizeBytes)
	}
	if kind != kindRead {
		drive.hasUnflushedData = kind == kindWrite
	}
	used := usage{SizeBytes: sizeBytes, BusySeconds: float64(sizeBytes) / drive.bytesPerSecond}
	if needsSeek {
		used.SeekCount = 1
		used.BusySeconds += drive.accessTime.Seconds()
	}
	drive.usages[kind].addUsage(used)
	waitTime := max(drive.busyUntil.Sub(now), 0)
	drive.busyUntil = now.Add(waitTime + time.Duration(used.BusySeconds*float64(time.Second)))
	return drive.busyUntil
}

// continueStream extends the stream that ends at start, or else replaces the least recently used one.
func (drive *drive) continueStream(start, end int64) (isSequential bool) {
	displaced := end
	for index := range drive.streamEnds {
		drive.streamEnds[index], displaced = displaced, drive.streamEnds[index]
		if displaced == start {
			return true
		}
	}
	return false
}

func (drive *drive) setParameters(model parameters) {
	drive.mutex.Lock()
	defer drive.mutex.Unlock()
	drive.parameters = model
}

// takeUsages returns the usage since its last call.
func (drive *drive) takeUsages() [kindCount]usage {
	drive.mutex.Lock()
	defer drive.mutex.Unlock()
	usages := drive.usages
	clear(drive.usages[:])
	return usages
}
