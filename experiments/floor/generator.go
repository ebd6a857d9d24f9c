//go:build linux

package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// drainTimeout bounds the wait for the responses that are outstanding at the end of an interval.
const drainTimeout = time.Minute

// report describes one interval. It counts only responses whose every byte is as expected.
type report struct {
	duration, cpuTime time.Duration
	latencies         [classCount][]time.Duration // From each request's scheduled time.
	droppedCount      int                         // The requests for which no connection was idle.
}

func (report *report) String() string {
	readCount, percentiles := 0, ""
	for class, name := range [classCount]string{"hit", "miss", "cold"} {
		latencies := slices.Sorted(slices.Values(report.latencies[class]))
		if len(latencies) == 0 {
			continue
		}
		readCount += len(latencies)
		for _, percentile := range []int{50, 99} {
			latency := latencies[len(latencies)*percentile/100]
			percentiles += fmt.Sprintf(" %s_p%d_ms=%.2f", name, percentile, 1e3*latency.Seconds())
		}
	}
	return fmt.Sprintf("cpu_us_per_read=%.1f reads_per_second=%.0f dropped=%d%s",
		1e6*report.cpuTime.Seconds()/float64(readCount), float64(readCount)/report.duration.Seconds(),
		report.droppedCount, percentiles)
}

type scheduledRequest struct {
	request
	scheduledAt time.Time
}

type viewer struct {
	nodeIndex int
	stream    net.Conn
	requests  chan scheduledRequest
}

// generator sends an open-loop load with Poisson arrivals.
type generator struct {
	options
	contents          [][]byte
	cumulativeWeights []float64 // Of the hot videos, whose popularity is Zipf with exponent 1.
	viewers           []*viewer
	outstanding       sync.WaitGroup

	mutex       sync.Mutex
	idleViewers [nodeCount][]*viewer
	current     *report
	firstErr    error
}

func newGenerator(parsed options) *generator {
	created := &generator{options: parsed, contents: generateContents(parsed.contentCount)}
	totalWeight := 0.0
	for rank := range parsed.contentCount {
		totalWeight += 1 / float64(rank+1)
		created.cumulativeWeights = append(created.cumulativeWeights, totalWeight)
	}
	return created
}

// connectViewers returns once every node is ready.
func (generator *generator) connectViewers(nodes *cluster) error {
	for nodeIndex, address := range nodes.addresses {
		for range generator.viewerCount {
			stream, err := dialNode(address, viewerGreeting)
			if err == nil && generator.hasViewerTLS {
				session := tls.Client(stream, nodes.credentials.NewClientTLSConfig(certificateName))
				stream = session
				err = session.Handshake()
			}
			if err != nil {
				return fmt.Errorf("connect to node: index=%d: %w", nodeIndex, err)
			}
			connected := &viewer{nodeIndex: nodeIndex, stream: stream, requests: make(chan scheduledRequest, 1)}
			generator.viewers = append(generator.viewers, connected)
			generator.idleViewers[nodeIndex] = append(generator.idleViewers[nodeIndex], connected)
		}
	}
	for _, connected := range generator.viewers {
		if _, err := io.ReadFull(connected.stream, make([]byte, 1)); err != nil {
			return fmt.Errorf("wait for node: index=%d: %w", connected.nodeIndex, err)
		}
		go generator.runViewer(connected)
	}
	return nil
}

func (generator *generator) closeViewers() {
	for _, connected := range generator.viewers {
		close(connected.requests)
		_ = connected.stream.Close() // No request is outstanding.
	}
}

func (generator *generator) runViewer(connected *viewer) {
	var text, response []byte
	mac := newMAC()
	for next := range connected.requests {
		text = appendRequest(text[:0], next.request, mac)
		_, err := connected.stream.Write(text)
		expectedBody := next.selectBody(generator.contents[next.videoIndex])
		text = appendResponseHeader(text[:0], len(expectedBody))
		responseBytes := len(text) + len(expectedBody)
		response = slices.Grow(response[:0], responseBytes)[:responseBytes]
		if err == nil {
			_, err = io.ReadFull(connected.stream, response)
		}
		isExpected := bytes.HasPrefix(response, text) && bytes.HasSuffix(response, expectedBody)
		if err == nil && !isExpected {
			err = fmt.Errorf("wrong response: nodeIndex=%d request=%+v", connected.nodeIndex, next.request)
		}
		generator.recordResponse(connected, next, err)
	}
}

func (generator *generator) recordResponse(connected *viewer, answered scheduledRequest, err error) {
	defer generator.outstanding.Done()
	latency := time.Since(answered.scheduledAt)
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	generator.firstErr = cmp.Or(generator.firstErr, err)
	if err == nil {
		generator.idleViewers[connected.nodeIndex] = append(generator.idleViewers[connected.nodeIndex], connected)
		generator.current.latencies[answered.class] = append(generator.current.latencies[answered.class], latency)
	}
}

// sendLoad returns once every request of the interval has its response.
func (generator *generator) sendLoad(duration time.Duration) (*report, error) {
	generator.current = &report{duration: duration}
	for _, connected := range generator.viewers {
		if err := connected.stream.SetDeadline(time.Now().Add(duration + drainTimeout)); err != nil {
			return nil, err
		}
	}
	scheduledAt := time.Now()
	for endAt := scheduledAt.Add(duration); scheduledAt.Before(endAt); {
		time.Sleep(time.Until(scheduledAt))
		generator.dispatchRequest(rand.IntN(nodeCount), scheduledRequest{generator.drawRequest(), scheduledAt})
		scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / generator.readsPerSecond))
	}
	generator.outstanding.Wait()
	return generator.current, generator.firstErr
}

func (generator *generator) drawRequest() request {
	drawn := request{videoIndex: rand.IntN(generator.contentCount), isPrefix: rand.IntN(4) == 0}
	switch quantile := rand.Float64(); {
	case quantile < generator.coldShare:
		drawn.class = classCold
	case quantile < generator.coldShare+generator.missShare:
		drawn.class = classMiss
	default:
		totalWeight := generator.cumulativeWeights[generator.contentCount-1]
		drawn.videoIndex, _ = slices.BinarySearch(generator.cumulativeWeights, rand.Float64()*totalWeight)
	}
	return drawn
}

func (generator *generator) dispatchRequest(nodeIndex int, next scheduledRequest) {
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	idleViewers := generator.idleViewers[nodeIndex]
	if len(idleViewers) == 0 {
		generator.current.droppedCount++
		return
	}
	generator.outstanding.Add(1)
	idleViewers[len(idleViewers)-1].requests <- next
	generator.idleViewers[nodeIndex] = idleViewers[:len(idleViewers)-1]
}
