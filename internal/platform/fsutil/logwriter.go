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
}

// Write never blocks and never fails.
func (writer *LogWriter) Write(line []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if len(writer.queued) >= maxQueuedLogBytes {
		writer.droppedCount++
	} else {
		writer.queued = append(writer.queued, line...)
	}
	if writer.drained == nil {
		writer.drained = make(chan struct{})
		go func() {
			for lines := writer.takeLines(); len(lines) > 0; lines = writer.takeLines() {
				_, _ = writer.Output.Write(lines) // There is no other place to report the error.
			}
		}()
	}
	return len(line), nil
}

func (writer *LogWriter) takeLines() (lines []byte) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if lines = writer.queued; writer.droppedCount > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"the log output was blocked\" dropped_line_count=%d\n", writer.droppedCount)
	}
	if writer.queued, writer.droppedCount = nil, 0; len(lines) == 0 {
		close(writer.drained)
		writer.drained = nil
	}
	return lines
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
