package gateway

import (
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/readtrace"
)

const (
	// slowReadThreshold is the wait for one chunk from which a read is logged. A slow client never counts.
	slowReadThreshold = 500 * time.Millisecond
	// slowReadLogInterval is the minimum time between two log lines.
	slowReadLogInterval = 2 * time.Second
)

type slowRead struct {
	videoLabel, requestID string
	outcome               readOutcome
	timing                readTiming
	trace                 readtrace.Trace
}

// slowReadLog logs the slowest read of each slowReadLogInterval. A timer's goroutine writes the line, so a read never
// waits for the log handler.
type slowReadLog struct {
	options *Options
	writers sync.WaitGroup

	mutex        sync.Mutex
	slowest      slowRead
	pendingCount int         // The slow reads since the previous line.
	timer        *time.Timer // nil unless a line is due or is being written.
	loggedAt     time.Time
	isClosed     bool
}

// reportIfSlow is called at the end of the response.
func (read *videoRead) reportIfSlow() {
	if read.timing.longestWait < slowReadThreshold {
		return
	}
	log := &read.server.slowReads
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.pendingCount++
	if read.timing.longestWait > log.slowest.timing.longestWait {
		log.slowest = slowRead{read.id.GetLabel(), string(read.appendRequestID(nil)), read.getOutcome(), read.timing, read.buildTrace()}
		log.slowest.trace.AddDuration(readtrace.PhaseSend, read.getElapsedTime()-read.timing.totalWait)
	}
	log.scheduleLineLocked()
}

func (log *slowReadLog) scheduleLineLocked() {
	if log.timer != nil || log.pendingCount == 0 || log.isClosed {
		return
	}
	log.writers.Add(1)
	log.timer = time.AfterFunc(time.Until(log.loggedAt.Add(slowReadLogInterval)), func() {
		defer log.writers.Done()
		log.writeLine()
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.timer = nil
		log.scheduleLineLocked()
	})
}

// close writes the line that is due. No read may be in progress.
func (log *slowReadLog) close() {
	log.mutex.Lock()
	log.isClosed = true
	if log.timer != nil && log.timer.Stop() {
		log.writers.Done()
	}
	log.mutex.Unlock()
	log.writers.Wait()
	log.writeLine()
}

func (log *slowReadLog) writeLine() {
	log.mutex.Lock()
	slowest, slowReadCount := log.slowest, log.pendingCount
	log.slowest, log.pendingCount, log.loggedAt = slowRead{}, 0, time.Now()
	log.mutex.Unlock()
	if slowReadCount == 0 {
		return
	}
	trace := &slowest.trace
	fields := []any{
		"video", slowest.videoLabel, "source", slowest.outcome.String(),
		"header", roundDuration(slowest.timing.headerLatency), "total", roundDuration(trace.GetTotal()),
	}
	for phase, duration := range trace.Durations {
		fields = append(fields, readtrace.Phase(phase).String(), roundDuration(duration))
	}
	if name, isKnown := log.findSlowestNode(trace); isKnown {
		fields = append(fields, "slowestNode", name, "slowestLatency", roundDuration(trace.SlowestLatency))
	}
	if slowest.requestID != "" {
		fields = append(fields, "requestID", slowest.requestID)
	}
	if slowest.timing.err != nil {
		fields = append(fields, "error", slowest.timing.err)
	}
	log.options.Logger.Warn("slow read", append(fields, "slowReadCount", slowReadCount)...)
}

// findSlowestNode checks the index, because a peer with a newer map may have sent it.
func (log *slowReadLog) findSlowestNode(trace *readtrace.Trace) (name string, isKnown bool) {
	if trace.SlowestLatency <= 0 || log.options.GetMap == nil {
		return "", false
	}
	nodes := log.options.GetMap().Nodes
	if trace.SlowestNode < 0 || int(trace.SlowestNode) >= len(nodes) {
		return "", false
	}
	return nodes[trace.SlowestNode].Name, true
}

func roundDuration(duration time.Duration) time.Duration {
	return duration.Round(100 * time.Microsecond)
}
