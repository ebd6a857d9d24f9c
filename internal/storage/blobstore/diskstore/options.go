package diskstore

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Options configures Format, CountFormatted and Open.
type Options struct {
	FastDirectories     []string
	CapacityDirectories []string
	// FastLimitBytes and CapacityLimitBytes are divided evenly among the directories of the class.
	// Zero is the size of the file system.
	FastLimitBytes     int64
	CapacityLimitBytes int64
	ClusterID          string
	NodeName           string
	// EraseWithin bounds the time for which the payload of a removed record stays on disk. Zero is the default.
	EraseWithin time.Duration
	// MaxStallDuration is the time after which a stalled volume fails until its disk answers. Zero is no limit.
	MaxStallDuration time.Duration
	// MaxStartDelay is the time after which Open returns without the volumes that are still opening, or
	// return after an absence. They join later. Zero is no limit.
	MaxStartDelay time.Duration
	// SetGCPercent, if set, is called like debug.SetGCPercent as the locator tables grow.
	SetGCPercent func(percent int) int
	// FileSystem is the operating system's if nil.
	FileSystem vfs.FS
	// WrapFileSystem, if set, wraps FileSystem above the handle of a volume, and so sees the configured paths.
	WrapFileSystem func(vfs.FS) vfs.FS
	// AllowsAnyFileSystem lets Format accept a copy-on-write or network file system, which suffices for a local cluster.
	AllowsAnyFileSystem bool
	// FormatVersion is the version that Format gives to new volumes. The default is the newest.
	FormatVersion clustermap.FormatVersion
	// OnLoss receives the keys of records found corrupt, or nil when a volume with more than replicas fails.
	// It is called without locks, and may call any method of the store except Close.
	OnLoss func(keys []blobstore.Key)
	// OnVolumeChange is called like OnLoss, after a volume has returned to service, or one with only replicas has failed.
	OnVolumeChange func()
	// HasViewers, if set, reports whether the node serves hot reads, which a compaction would slow.
	HasViewers func() bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	residentLimit int // replaces maxResidentEntryCount in tests, so that few records reach Pebble
}
