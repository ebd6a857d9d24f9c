// Package accesslog writes the CSV file that `coralreel simulate --log` reads.
//
// It samples videos and not requests: every node logs all requests of the same videos, so their heat in a simulation
// is their real heat. A row has the video's label, with which nobody can read the video.
package accesslog

import (
	"bytes"
	"encoding/csv"
	"errors"
	"log/slog"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	header        = "time,video_id,region,size_bytes,served_bytes,offset_bytes,method,created_at\n"
	timeFormat    = "2006-01-02T15:04:05.000Z"
	flushInterval = time.Second
	// maxPendingCount bounds the rows that wait for the disk, to 9 MB. Later ones are dropped.
	maxPendingCount = 1 << 16
	// closeTimeout keeps a hung disk from blocking the node's shutdown.
	closeTimeout = 2 * time.Second
)

// Options configure a Log.
type Options struct {
	Path       string // Empty disables the log.
	Sampling   int    // The log has one video in this many.
	Region     string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type row struct {
	endedAt    time.Time
	method     string
	id         videoid.ID
	start, end int64
}

// Log is safe for concurrent use. A nil Log ignores every call.
type Log struct {
	options         Options
	droppedCount    prometheus.Counter
	closing, closed chan struct{}

	mutex   sync.Mutex
	pending []row
}

// Open starts a Log, or returns nil if options.Path is empty. A file that cannot be written only gives warnings.
func Open(options Options) *Log {
	droppedCount := promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "coralreel_access_log_dropped_rows_total", Help: "Rows that the access log lost, because its file was too slow or failed.",
	})
	if options.Path == "" {
		return nil
	}
	log := &Log{options: options, droppedCount: droppedCount, closing: make(chan struct{}), closed: make(chan struct{})}
	go log.runWriter()
	return log
}

// RecordAccess logs a successful request, if its video is in the sample. A GET has sent the bytes from start to end.
// It never waits for the file.
func (log *Log) RecordAccess(method string, id *videoid.ID, start, end int64) {
	if log == nil || id.GetHash()%uint64(log.options.Sampling) != 0 {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.pending) == maxPendingCount {
		log.droppedCount.Inc()
		return
	}
	log.pending = append(log.pending, row{time.Now(), method, *id, start, end})
}

// Close writes the pending rows, and stops the Log.
func (log *Log) Close() {
	if log == nil {
		return
	}
	close(log.closing)
	select {
	case <-log.closed:
	case <-time.After(closeTimeout):
	}
}

func (log *Log) runWriter() {
	defer close(log.closed)
	warnings := rate.Sometimes{Interval: time.Minute}
	var rows []row
	for isClosing := false; !isClosing; {
		select {
		case <-time.After(flushInterval):
		case <-log.closing:
			isClosing = true
		}
		log.mutex.Lock()
		rows, log.pending = log.pending, rows[:0]
		log.mutex.Unlock()
		if len(rows) == 0 {
			continue
		}
		if err := log.appendRows(rows); err != nil {
			log.droppedCount.Add(float64(len(rows)))
			warnings.Do(func() { log.options.Logger.Warn("cannot write http.access_log_file", "error", err) })
		}
	}
}

// appendRows opens the file anew, so a rotation needs no signal. It writes once, so several nodes can share a file.
func (log *Log) appendRows(rows []row) (err error) {
	file, err := os.OpenFile(log.options.Path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var text bytes.Buffer
	if info.Size() == 0 {
		text.WriteString(header)
	}
	encoder := csv.NewWriter(&text)
	for _, row := range rows {
		_ = encoder.Write([]string{ // A bytes.Buffer never fails.
			row.endedAt.UTC().Format(timeFormat), row.id.GetLabel(), log.options.Region,
			strconv.FormatInt(row.id.GetSizeBytes(), 10), strconv.FormatInt(row.end-row.start, 10), strconv.FormatInt(row.start, 10),
			row.method, row.id.GetCreatedAt().UTC().Format(timeFormat),
		})
	}
	encoder.Flush()
	writtenBytes, err := file.Write(text.Bytes())
	if err != nil && writtenBytes > 0 { // A partial row on a full disk would make the file unreadable.
		return errors.Join(err, file.Truncate(info.Size()))
	}
	return err
}
