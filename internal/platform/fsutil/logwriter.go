package fsutil

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for a blocked output.
	maxQueuedLogBytes = 1 << 20
	// maxQueuedPriorityBytes is that bound for WritePriority.
	maxQueuedPriorityBytes = 32 << 20
	// logWaitTimeout bounds WaitForQueuedLines.
	logWaitTimeout = 200 * time.Millisecond
	// logFlushTimeout bounds the delay that a blocked output adds to the end of a process.
	logFlushTimeout = time.Second
)

// LogWriter passes lines to an output in the background, so that a stalled disk or a full pipe blocks no
// caller. It drops the lines that exceed maxQueuedLogBytes, and then writes their number.
type LogWriter struct {
	Output io.Writer

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	drained      chan struct{} // nil while no goroutine writes to Output
	// queuedBatch is closed once Output has the lines of queued, and lastBatch once it has every line so far.
	queuedBatch, lastBatch chan struct{}
	writingSince           time.Time // the start of the current write to Output
}

// Write never blocks and never fails.
func (writer *LogWriter) Write(line []byte) (int, error) {
	writer.queueLine(line, maxQueuedLogBytes)
	return len(line), nil
}

// WritePriority is Write for a line that is dropped only beyond maxQueuedPriorityBytes.
func (writer *LogWriter) WritePriority(line []byte) { writer.queueLine(line, maxQueuedPriorityBytes) }

// WaitForQueuedLines returns once Output has the lines that were written before the call. It waits for at most
// logWaitTimeout, and not at all while Output is known to be blocked.
func (writer *LogWriter) WaitForQueuedLines() {
	writer.mutex.Lock()
	batch, writingSince := writer.lastBatch, writer.writingSince
	writer.mutex.Unlock()
	if batch == nil || time.Since(writingSince) >= logWaitTimeout {
		return
	}
	select {
	case <-batch:
	case <-time.After(logWaitTimeout):
	}
}

func (writer *LogWriter) queueLine(line []byte, maxQueuedBytes int) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if len(writer.queued) >= maxQueuedBytes {
		writer.droppedCount++
	} else {
		writer.queued = append(writer.queued, line...)
	}
	if writer.queuedBatch == nil {
		writer.queuedBatch = make(chan struct{})
		writer.lastBatch = writer.queuedBatch
	}
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		writer.writingSince = time.Now()
		go writer.drainQueue()
	}
}

func (writer *LogWriter) drainQueue() {
	for lines, batch := writer.takeLines(); len(lines) > 0; lines, batch = writer.takeLines() {
		_, _ = writer.Output.Write(lines) // There is no other place to report the error.
		close(batch)
	}
}

func (writer *LogWriter) takeLines() (lines []byte, batch chan struct{}) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if lines = writer.queued; writer.droppedCount > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"the log output was blocked\" dropped_line_count=%d\n", writer.droppedCount)
	}
	if writer.queued, writer.droppedCount = nil, 0; len(lines) == 0 {
		close(writer.drained)
		writer.drained = nil
	}
	batch = writer.queuedBatch
	writer.queuedBatch = nil
	return lines, batch
}

// Flush waits until Output has the queued lines, for at most logFlushTimeout.
func (writer *LogWriter) Flush() {
	writer.mutex.Lock()
	drained := writer.drained
	writer.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
