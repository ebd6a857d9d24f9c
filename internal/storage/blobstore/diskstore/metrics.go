package diskstore

import (
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// metrics is the Prometheus collector of one store.
type metrics struct {
	syncSeconds                        prometheus.Histogram
	corruptRecordCount, compactedBytes prometheus.Counter
	orderedBytes                       prometheus.Counter
	collectors                         []prometheus.Collector
}

func newMetrics(getUsage func() blobstore.Usage, listDisks func() []blobstore.Disk) *metrics {
	metrics := &metrics{syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "coralreel_storage_sync_seconds", Help: "Duration of the fdatasync of each group commit.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
	})}
	metrics.collectors = append(metrics.collectors, metrics.syncSeconds)
	metrics.corruptRecordCount = metrics.addCounter("corrupt_records_total", "Records removed because they were corrupt.")
	metrics.compactedBytes = metrics.addCounter("compacted_bytes_total", "Live bytes copied by compaction.")
	metrics.orderedBytes = metrics.addCounter("ordered_bytes_total", "Bytes of fragments copied to order the logs of hard disks.")
	for class, getClassUsage := range map[string]func() blobstore.ClassUsage{
		classFast:     func() blobstore.ClassUsage { return getUsage().Fast },
		classCapacity: func() blobstore.ClassUsage { return getUsage().Capacity },
	} {
		labels := prometheus.Labels{"class": class}
		metrics.addGauge("live_bytes", "Bytes of live records.", labels, func() int64 { return getClassUsage().LiveBytes })
		metrics.addGauge("allocated_bytes", "Bytes of records, live or not yet reclaimed.", labels, func() int64 { return getClassUsage().AllocatedBytes })
		metrics.addGauge("limit_bytes", "Size limit of the healthy volumes.", labels, func() int64 { return getClassUsage().LimitBytes })
		metrics.addGauge("available_bytes", "Bytes that the class can still accept.", labels, func() int64 { return getClassUsage().AvailableBytes })
		metrics.addGauge("failed_volumes", "Volumes that are not serving.", labels, func() int64 { return int64(getClassUsage().FailedVolumeCount) })
		metrics.addGauge("stalled_volumes", "Volumes whose disk does not answer.", labels, func() int64 {
			return int64(len(slices.DeleteFunc(listDisks(), func(disk blobstore.Disk) bool { return disk.Class != class || !disk.IsStalled })))
		})
	}
	for kind, getCount := range map[blobstore.Kind]func() int64{
		blobstore.KindReplica:   func() int64 { return getUsage().ReplicaCount },
		blobstore.KindFragment:  func() int64 { return getUsage().FragmentCount },
		blobstore.KindTombstone: func() int64 { return getUsage().TombstoneCount },
	} {
		metrics.addGauge("records", "Live records.", prometheus.Labels{"kind": kind.String()}, getCount)
	}
	return metrics
}

func (metrics *metrics) addReadCounters(specs []volumeSpec) {
	addFunction := func(name, help string, getValue func() float64) {
		options := prometheus.CounterOpts{Name: "coralreel_storage_" + name, Help: help}
		metrics.collectors = append(metrics.collectors, prometheus.NewCounterFunc(options, getValue))
	}
	addFunction("disk_reads_total", "Reads that the page cache could not serve.", func() (readCount float64) {
		for _, spec := range specs {
			readCount += float64(spec.monitor.CountDiskReads())
		}
		return readCount
	})
	for _, spec := range specs {
		metrics.addQueueMetrics(spec)
	}
	addFunction("disk_read_bytes_total", "Bytes that the process has read from block devices, with read-ahead.", func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return float64(usage.Inblock) * 512
	})
}

func (metrics *metrics) addQueueMetrics(spec volumeSpec) {
	if spec.Class != classCapacity {
		return
	}
	directory := strings.ToValidUTF8(spec.Path, "?")
	metrics.collectors = append(metrics.collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_disk_backlog_seconds", Help: "Disk time of the clients' waiting requests.",
		ConstLabels: prometheus.Labels{"directory": directory},
	}, func() float64 { return spec.diskQueue.GetBacklog().Seconds() }))
	for class := range diskqueue.ClassCount {
		metrics.collectors = append(metrics.collectors, prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "coralreel_disk_busy_seconds_total", Help: "Disk time of the requests that have passed the disk's queue.",
			ConstLabels: prometheus.Labels{"directory": directory, "work": class.String()},
		}, func() float64 { return spec.diskQueue.GetBusyTimes()[class].Seconds() }))
	}
}

func (metrics *metrics) addCounter(name, help string) prometheus.Counter {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "coralreel_storage_" + name, Help: help})
	metrics.collectors = append(metrics.collectors, counter)
	return counter
}

func (metrics *metrics) addGauge(name, help string, labels prometheus.Labels, getValue func() int64) {
	options := prometheus.GaugeOpts{Name: "coralreel_storage_" + name, Help: help, ConstLabels: labels}
	metrics.collectors = append(metrics.collectors, prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) }))
}

// Describe implements prometheus.Collector.
func (metrics *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, collector := range metrics.collectors {
		collector.Describe(descriptions)
	}
}

// Collect implements prometheus.Collector.
func (metrics *metrics) Collect(samples chan<- prometheus.Metric) {
	for _, collector := range metrics.collectors {
		collector.Collect(samples)
	}
}
