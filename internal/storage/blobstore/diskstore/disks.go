package diskstore

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// ListDisks implements blobstore.Store.
func (store *DiskStore) ListDisks() (disks []blobstore.Disk) {
	set := store.volumes.Load()
	for volumeIndex, volume := range set.volumes {
		usage := set.measureClass(set.volumes[volumeIndex : volumeIndex+1])
		disk := blobstore.Disk{
			Directory: volume.Path, Class: volume.Class, Failure: volume.checkHealthy(),
			AllocatedBytes: usage.AllocatedBytes, LimitBytes: usage.LimitBytes, AvailableBytes: usage.AvailableBytes,
		}
		if disk.Failure == nil {
			disk.IsStalled, disk.ReadLatency = volume.checkWritable() != nil, time.Duration(volume.readProbe.latency.Load())
			disk.WriteLatency, disk.SyncLatency = time.Duration(volume.writeProbe.latency.Load()), volume.monitor.GetSyncLatency()
		}
		disks = append(disks, disk)
	}
	return disks
}

// diskCollector exports one series per volume.
type diskCollector struct {
	listDisks func() []blobstore.Disk
	gauges    map[*prometheus.Desc]func(blobstore.Disk) float64
}

// NewDiskCollector returns the metrics of each disk of store.
func NewDiskCollector(store blobstore.Store) prometheus.Collector {
	describeGauge := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("coralreel_disk_"+name, help, []string{"class", "directory"}, nil)
	}
	indicators := map[bool]float64{true: 1}
	return diskCollector{store.ListDisks, map[*prometheus.Desc]func(blobstore.Disk) float64{
		describeGauge("failed", "1 if the volume is not serving."):      func(disk blobstore.Disk) float64 { return indicators[disk.Failure != nil] },
		describeGauge("stalled", "1 if the disk does not answer."):      func(disk blobstore.Disk) float64 { return indicators[disk.IsStalled] },
		describeGauge("limit_bytes", "Size limit of the volume."):       func(disk blobstore.Disk) float64 { return float64(disk.LimitBytes) },
		describeGauge("available_bytes", "Bytes that it can accept."):   func(disk blobstore.Disk) float64 { return float64(disk.AvailableBytes) },
		describeGauge("read_latency_seconds", "Fastest recent probe."):  func(disk blobstore.Disk) float64 { return disk.ReadLatency.Seconds() },
		describeGauge("write_latency_seconds", "Fastest recent probe."): func(disk blobstore.Disk) float64 { return disk.WriteLatency.Seconds() },
	}}
}

// Describe implements prometheus.Collector.
func (collector diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for description := range collector.gauges {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (collector diskCollector) Collect(samples chan<- prometheus.Metric) {
	for _, disk := range collector.listDisks() {
		for description, getValue := range collector.gauges {
			directory := strings.ToValidUTF8(disk.Directory, "?") // Another label would panic.
			samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, getValue(disk), disk.Class, directory)
		}
	}
}
