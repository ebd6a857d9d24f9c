package loadgen

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"
)

// Failure causes that break a promise, whatever their share.
const (
	causeWrongBytes = "wrong bytes"
	causeNotFound   = "status 404"
)

var errNotSent = errors.New("not sent: too many requests in flight, or too much lag")

// getFailureCause maps an error to one of a bounded set of names.
func getFailureCause(err error) string {
	networkErr, isNetworkErr := errors.AsType[net.Error](err)
	switch {
	case errors.Is(err, errWrongBytes):
		return causeWrongBytes
	case errors.Is(err, errViewTruncated) && getStatus(err) != http.StatusNotFound:
		return errViewTruncated.Error()
	case errors.Is(err, errNoPlayURLs):
		return errNoPlayURLs.Error()
	case errors.Is(err, errNotSent):
		return errNotSent.Error()
	case errors.Is(err, errConnectionLimit):
		return errConnectionLimit.Error()
	case getStatus(err) != 0:
		return fmt.Sprintf("status %d", getStatus(err))
	case isNetworkErr && networkErr.Timeout():
		return "timeout"
	default:
		return "connection error"
	}
}

// measurement is the outcome of one request.
type measurement struct {
	latency, lag time.Duration
	lengthBytes  int64
	err          error
	waits        *Waits // nil unless the request was traced
	isHedged     bool
}

// recorder collects measurements by kind, region and the window of their scheduled time.
type recorder struct {
	warmUp time.Duration

	mutex         sync.Mutex
	series        [][][kindCount]Series // by window, then region
	seconds       []SecondCounts
	lag           Histogram
	failures      map[string]Failure
	notFoundCount uint64 // warm-up included
	completed     Work   // warm-up included
}

func newRecorder(workload Workload, regionCount int) *recorder {
	r := &recorder{warmUp: workload.WarmUp, failures: map[string]Failure{}}
	r.seconds = make([]SecondCounts, workload.Duration/time.Second+1)
	for range workload.Duration/WindowLength + 1 {
		r.series = append(r.series, make([][kindCount]Series, regionCount))
	}
	return r
}

func (r *recorder) recordRequest(request arrival, outcome measurement) {
	var cause string
	if outcome.err != nil {
		cause = getFailureCause(outcome.err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch isRead := request.kind != KindUpload; {
	case isRead && cause == causeNotFound:
		r.notFoundCount++
	case isRead && outcome.err == nil:
		r.completed.addWork(Work{ReadCount: 1, ReadBytes: outcome.lengthBytes}, 1)
	case outcome.err == nil:
		r.completed.UploadCount++
	}
	if request.offset < r.warmUp {
		return
	}
	r.lag.addLatency(outcome.lag)
	r.addMeasurement(request, request.kind, &outcome)
	if request.subset != request.kind {
		r.addMeasurement(request, request.subset, &outcome)
	}
	if request.kind != KindUpload {
		r.seconds[(request.offset-r.warmUp)/time.Second].addRead(request.kind, &outcome)
	}
	if outcome.err != nil {
		failure := r.failures[cause]
		if failure.Count++; failure.Count == 1 {
			failure.Example = fmt.Sprintf("%s: %v", request.kind, outcome.err)
		}
		r.failures[cause] = failure
	}
}

// recordPart adds a measurement to the series of kind only. recordRequest counts the request that it belongs to.
func (r *recorder) recordPart(request arrival, kind Kind, outcome measurement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request.offset >= r.warmUp {
		r.addMeasurement(request, kind, &outcome)
	}
}

func (r *recorder) getCompletedWork() Work {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.completed
}

func (r *recorder) addMeasurement(request arrival, kind Kind, outcome *measurement) {
	series := &r.series[(request.offset-r.warmUp)/WindowLength][request.regionIndex][kind]
	if outcome.isHedged {
		series.HedgeCount++
	}
	if outcome.err != nil {
		series.Latency.failureCount++
		series.FailureLatency.addLatency(outcome.latency)
		return
	}
	series.Latency.addLatency(outcome.latency)
	series.Bytes += outcome.lengthBytes
	if outcome.waits != nil {
		series.Waits[findLatencyBucket(convertToMilliseconds(outcome.latency))].addWaits(outcome.waits)
	}
}

// listSeries returns the series that are not empty. No request may be in flight.
func (r *recorder) listSeries(regions []*region) []Series {
	var list []Series
	for windowIndex, seriesByRegion := range r.series {
		for regionIndex := range seriesByRegion {
			for kind, series := range seriesByRegion[regionIndex] {
				if series.Latency.GetCount() > 0 {
					series.Kind, series.Region, series.WindowIndex = Kind(kind).String(), regions[regionIndex].name, windowIndex
					list = append(list, series)
				}
			}
		}
	}
	return list
}

// recentUploads is a ring of the latest acknowledged uploads.
type recentUploads struct {
	capacity int

	mutex      sync.Mutex
	videos     []*Video
	addedCount int
}

func (ring *recentUploads) addVideo(video *Video) {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	if len(ring.videos) < ring.capacity {
		ring.videos = append(ring.videos, video)
	} else {
		ring.videos[ring.addedCount%ring.capacity] = video
	}
	ring.addedCount++
}

// drawVideo returns nil before the first upload is acknowledged.
func (ring *recentUploads) drawVideo() *Video {
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	if len(ring.videos) == 0 {
		return nil
	}
	return ring.videos[rand.IntN(len(ring.videos))]
}
