package loadgen

import (
	"bytes"
	"fmt"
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

// formatWaitRows explains each window in which a kind of read missed its limit. It returns nil if there is none.
func formatWaitRows(result *Result) (rows []string) {
	for _, kind := range []Kind{KindHot, KindCold, KindViral, KindHeld} {
		for _, window := range result.Summary.Kinds[kind.String()].Windows {
			waits := window.LateWaits
			if window.P99 < getLatencyLimit(kind) || waits.ReadCount == 0 {
				continue
			}
			row := fmt.Sprintf("%s from %s, %s\t%d", kind, time.Duration(window.WindowIndex)*WindowLength, window.Region, waits.ReadCount)
			for _, sum := range []Milliseconds{waits.Generator, waits.Network, waits.Queue, waits.Peer, waits.Disk} {
				row += "\t" + (sum / Milliseconds(waits.ReadCount)).String()
			}
			rows = append(rows, row)
		}
	}
	if rows == nil {
		return nil
	}
	return append([]string{"mean of the late reads\ttraced\tgenerator\tnetwork\tqueue\tpeer\tdisk"}, rows...)
}
