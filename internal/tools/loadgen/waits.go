package loadgen

import (
	"bytes"
	"fmt"
	"sort"
	"strconv"
	"time"
)

const (
	// About tracedReadRate reads a second ask for Server-Timing, and at least one in maxTraceSampling.
	tracedReadRate   = 300
	maxTraceSampling = 64
)

// Waits is where the time of some traced reads went. Each field is their sum.
type Waits struct {
	ReadCount uint64 `json:"reads"`
	// Generator is the time until the answered attempt was sent: lag, dials, and earlier attempts with their backoff.
	Generator Milliseconds `json:"generator_ms"`
	// Network is what neither side has measured: the path, the transfer, and the wait of the response for the generator.
	Network Milliseconds `json:"network_ms"`
	Queue   Milliseconds `json:"queue_ms"` // for a node's cores, or for admission
	Peer    Milliseconds `json:"peer_ms"`  // for other nodes, with the decoding of their answers
	Disk    Milliseconds `json:"disk_ms"`
}

func (waits *Waits) addWaits(other *Waits) {
	waits.ReadCount += other.ReadCount
	waits.Generator += other.Generator
	waits.Network += other.Network
	waits.Queue += other.Queue
	waits.Peer += other.Peer
	waits.Disk += other.Disk
}

// latencyBucketStarts includes every latency limit, so that a bucket is either late or in time.
var latencyBucketStarts = [...]Milliseconds{0, 10, 20, 50, 200}

// WaitsByLatency has the sum of Waits for each of latencyBucketStarts.
type WaitsByLatency [len(latencyBucketStarts)]Waits

func findLatencyBucket(latency Milliseconds) int {
	return sort.Search(len(latencyBucketStarts)-1, func(bucket int) bool { return latency < latencyBucketStarts[bucket+1] })
}

// sumFrom adds the buckets that start at minLatency or later.
func (buckets *WaitsByLatency) sumFrom(minLatency Milliseconds) (sum Waits) {
	for _, waits := range buckets[findLatencyBucket(minLatency):] {
		sum.addWaits(&waits)
	}
	return sum
}

// tracedAttempt is an attempt whose response had Server-Timing.
type tracedAttempt struct {
	sentAt             time.Duration // client.getElapsed()
	total, queue, disk Milliseconds
}

// parseServerTiming returns nil unless header has a Server-Timing with a total. It skips malformed metrics.
func parseServerTiming(header []byte, sentAt time.Duration) *tracedAttempt {
	attempt := tracedAttempt{sentAt: sentAt, total: -1}
	for line := range bytes.Lines(header) {
		value, _ := cutFieldName(line, "server-timing:")
		for metric := range bytes.SplitSeq(value, []byte(",")) {
			name, text, hasDuration := bytes.Cut(bytes.TrimSpace(metric), []byte(";dur="))
			if !hasDuration {
				continue
			}
			duration, err := strconv.ParseFloat(string(text), 64)
			if isValid := err == nil && duration >= 0 && duration <= float64(maxRunLength.Milliseconds()); !isValid {
				continue
			}
			switch string(name) {
			case "total":
				attempt.total = Milliseconds(duration)
			case "queue", "admission":
				attempt.queue += Milliseconds(duration)
			case "disk":
				attempt.disk += Milliseconds(duration)
			}
		}
	}
	if attempt.total < 0 {
		return nil
	}
	return &attempt
}

// splitLatency returns nil if attempt is nil.
func (attempt *tracedAttempt) splitLatency(scheduledAt, latency time.Duration) *Waits {
	if attempt == nil {
		return nil
	}
	generator := convertToMilliseconds(attempt.sentAt - scheduledAt)
	return &Waits{
		ReadCount: 1, Generator: generator, Network: max(convertToMilliseconds(latency)-generator-attempt.total, 0),
		Queue: attempt.queue, Peer: max(attempt.total-attempt.queue-attempt.disk, 0), Disk: attempt.disk,
	}
}

// formatWaitRows explains the hot reads from each latency on, and each window in which a kind of read missed
// its limit. It returns nil if no such read was traced.
func formatWaitRows(result *Result) (rows []string) {
	hotWaits := result.Summary.Kinds[KindHot.String()].Waits
	for _, minLatency := range latencyBucketStarts {
		label := fmt.Sprintf("all hot of %.0f ms or more", float64(minLatency))
		rows = appendWaitRow(rows, label, hotWaits.sumFrom(minLatency))
	}
	for _, kind := range []Kind{KindHot, KindCold, KindViral, KindHeld} {
		limit := getLatencyLimit(kind)
		for _, window := range result.Summary.Kinds[kind.String()].Windows {
			if window.P99 < limit {
				continue
			}
			label := fmt.Sprintf("late %s from %s, %s", kind, time.Duration(window.WindowIndex)*WindowLength, window.Region)
			rows = appendWaitRow(rows, label, window.Waits.sumFrom(limit))
		}
	}
	if rows == nil {
		return nil
	}
	return append([]string{"mean time\ttraced\tgenerator\tnetwork\tqueue\tpeer\tdisk"}, rows...)
}

func appendWaitRow(rows []string, label string, waits Waits) []string {
	if waits.ReadCount == 0 {
		return rows
	}
	row := fmt.Sprintf("%s\t%d", label, waits.ReadCount)
	for _, sum := range []Milliseconds{waits.Generator, waits.Network, waits.Queue, waits.Peer, waits.Disk} {
		row += "\t" + (sum / Milliseconds(waits.ReadCount)).String()
	}
	return append(rows, row)
}
