package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const maxBoundCount = 14

// latencyHistogram is a Prometheus histogram with the label source. A sample takes two atomic additions, half as many
// as in prometheus.Histogram, whose others keep a scrape's sum consistent with its counts.
type latencyHistogram struct {
	description *prometheus.Desc
	bounds      []time.Duration
	series      [outcomeCount]struct {
		sumMicroseconds atomic.Int64
		counts          [maxBoundCount + 1]atomic.Uint64
	}
}

func newLatencyHistogram(name, help string, boundsMilliseconds ...float64) *latencyHistogram {
	histogram := &latencyHistogram{description: prometheus.NewDesc(name, help, []string{"source"}, nil)}
	for _, bound := range boundsMilliseconds {
		histogram.bounds = append(histogram.bounds, time.Duration(bound*float64(time.Millisecond)))
	}
	return histogram
}

func (histogram *latencyHistogram) addSample(outcome readOutcome, latency time.Duration) {
	index := 0
	for index < len(histogram.bounds) && latency > histogram.bounds[index] {
		index++
	}
	series := &histogram.series[outcome]
	series.counts[index].Add(1)
	series.sumMicroseconds.Add((latency + time.Microsecond/2).Microseconds())
}

// Describe implements prometheus.Collector.
func (histogram *latencyHistogram) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- histogram.description
}

// Collect implements prometheus.Collector.
func (histogram *latencyHistogram) Collect(collected chan<- prometheus.Metric) {
	for outcome := range outcomeCount {
		series := &histogram.series[outcome]
		buckets := make(map[float64]uint64, len(histogram.bounds))
		var sampleCount uint64
		for index, bound := range histogram.bounds {
			sampleCount += series.counts[index].Load()
			buckets[bound.Seconds()] = sampleCount
		}
		sampleCount += series.counts[len(histogram.bounds)].Load()
		sumSeconds := float64(series.sumMicroseconds.Load()) / 1e6
		collected <- prometheus.MustNewConstHistogram(histogram.description, sampleCount, sumSeconds, buckets, outcome.String())
	}
}
