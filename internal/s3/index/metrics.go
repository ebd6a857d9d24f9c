package index

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	collectors []prometheus.Collector

	isWriter        prometheus.Gauge
	isOutdated      prometheus.Gauge
	batchDurations  prometheus.Summary
	sequence        prometheus.Gauge
	cacheHits       prometheus.Counter
	standbyLookups  prometheus.Counter
	primaryLookups  prometheus.Counter
	journalBytes    prometheus.Counter
	collectedVideos prometheus.Counter
	expiredObjects  prometheus.Counter
	checkpoints     prometheus.Counter
	failures        *prometheus.CounterVec
}

func newMetrics(getPollAgeSeconds func() float64) *metrics {
	const prefix = "coralreel_s3_index_"
	m := &metrics{}
	addCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
		m.collectors = append(m.collectors, counters)
		return counters
	}
	addCounter := func(name, help string) prometheus.Counter { return addCounters(name, help).WithLabelValues() }
	addGauge := func(name, help string) prometheus.Gauge {
		gauge := prometheus.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
		m.collectors = append(m.collectors, gauge)
		return gauge
	}
	m.isWriter = addGauge("is_writer", "1 while this process is the writer.")
	m.sequence = addGauge("sequence", "Sequence of the last batch that this process has seen.")
	m.isOutdated = addGauge("is_outdated", "1 while this process refuses a database that is older than the journal.")
	m.batchDurations = prometheus.NewSummary(prometheus.SummaryOpts{
		Name: prefix + "batch_duration_seconds", Help: "Time from the start of a batch to its commit.",
	})
	pollAge := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "poll_age_seconds", Help: "Time since the start of the last successful poll of the database.",
	}, getPollAgeSeconds)
	m.collectors = append(m.collectors, m.batchDurations, pollAge)
	lookups := addCounters("lookups_total", "Lookups of objects, by the source of the answer.", "source")
	m.cacheHits = lookups.WithLabelValues("cache")
	m.standbyLookups = lookups.WithLabelValues("standby")
	m.primaryLookups = lookups.WithLabelValues("primary")
	m.journalBytes = addCounter("journal_bytes_total", "Bytes of the segments that this process has committed.")
	m.collectedVideos = addCounter("collected_videos_total", "Unreferenced videos that this process has deleted.")
	m.expiredObjects = addCounter("expired_objects_total", "Objects that this process has deleted by a lifecycle rule.")
	m.checkpoints = addCounter("checkpoints_total", "Checkpoints that this process has completed.")
	m.failures = addCounters("failures_total", "Failed runs of background tasks.", "task")
	return m
}

func (m *metrics) registerAll(registerer prometheus.Registerer) error {
	if registerer == nil {
		return nil
	}
	for _, collector := range m.collectors {
		if err := registerer.Register(collector); err != nil {
			return err
		}
	}
	return nil
}
