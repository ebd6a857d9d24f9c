// Package extents stores the bytes of an object as a sequence of videos, and reads ranges of them.
// Both directions stream, so a transfer's memory is independent of its size.
package extents

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	// An upload holds at most 2.5 MiB, and a download of several chunks 3 MiB.
	maxUploadCount   = 1024
	maxDownloadCount = 4096
	// maxExtraExtentCount bounds the extents that all downloads have opened beyond their next one.
	maxExtraExtentCount = 1024

	findNodeTimeout = 2 * time.Second
	// changeTimeout bounds a call of DeleteVideos or DemoteVideos.
	changeTimeout     = 30 * time.Second
	changeConcurrency = 8
)

// ErrBusy means that the limit of concurrent uploads or downloads is reached.
var ErrBusy = errors.New("too many transfers are in progress")

// Store reads and writes extents in a cluster. It is safe for concurrent use.
type Store struct {
	client        *client.Client
	extentBytes   int64
	logger        *slog.Logger
	uploads       *semaphore.Weighted
	downloads     *semaphore.Weighted
	extraExtents  *semaphore.Weighted
	buffers       buffer.Pool
	spool         spool
	spoolLog      rate.Sometimes
	truncationLog rate.Sometimes
	cache         chunkCache
	cachedBytes   prometheus.Counter
	fetchedBytes  prometheus.Counter

	isCollectionPaused func() bool
}

// Options configure a Store.
type Options struct {
	Client *client.Client
	// ExtentBytes is the largest size of a new extent, and at least 1 MiB.
	ExtentBytes int64
	// CacheBytes is the memory for the chunks of popular videos. It may be 0.
	CacheBytes int64
	// SpoolBytes bounds the temporary files from which failed uploads are repeated. It may be 0.
	SpoolBytes int64
	// IsCollectionPaused, if set, is index.Index.IsCollectionPaused.
	IsCollectionPaused func() bool
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
}

// NewStore registers the metrics of the Store that it returns.
func NewStore(options Options) (*Store, error) {
	videoCache, err := newChunkCache(options.CacheBytes)
	if err != nil {
		return nil, err
	}
	factory := promauto.With(options.Registerer)
	readBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "coralreel_s3_chunk_bytes_total",
		Help: "Bytes of the chunks that reads took from the gateway's cache, or from nodes.",
	}, []string{"source"})
	s := &Store{
		client:        options.Client,
		extentBytes:   options.ExtentBytes,
		logger:        cmp.Or(options.Logger, slog.Default()),
		uploads:       semaphore.NewWeighted(maxUploadCount),
		downloads:     semaphore.NewWeighted(maxDownloadCount),
		extraExtents:  semaphore.NewWeighted(maxExtraExtentCount),
		spool:         spool{capacityBytes: options.SpoolBytes, createFile: createUnlinkedFile},
		spoolLog:      rate.Sometimes{Interval: time.Minute},
		truncationLog: rate.Sometimes{First: 10, Interval: time.Second},
		cache:         videoCache,
		cachedBytes:   readBytes.WithLabelValues("cache"),
		fetchedBytes:  readBytes.WithLabelValues("node"),

		isCollectionPaused: options.IsCollectionPaused,
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_s3_video_cache_bytes",
		Help: "Bytes in the gateway's cache of chunks.",
	}, func() float64 { return float64(videoCache.chunks.GetUsedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_s3_video_cache_shared_bytes",
		Help: "Bytes of the cache's segments that send buffers reference, evicted ones included.",
	}, func() float64 { return float64(videoCache.chunks.GetSharedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "coralreel_s3_spool_bytes",
		Help: "Bytes in the temporary files of the extents in transfer.",
	}, func() float64 { return float64(s.spool.usedBytes.Load()) })
	return s, nil
}

// Close frees the cache once every Reader is closed.
func (s *Store) Close() { s.cache.chunks.Close() }

// WaitForSpareDownload reports whether the number of downloads has been below its limit within timeout.
func (s *Store) WaitForSpareDownload(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if s.downloads.Acquire(ctx, 1) != nil {
		return false
	}
	s.downloads.Release(1)
	return true
}

// FindNode returns the URL of a healthy node, preferably one that stores extent.
func (s *Store) FindNode(extent model.Extent) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), findNodeTimeout)
	defer cancel()
	return s.client.FindEndpoint(ctx, extent.VideoID)
}

// DeleteVideos deletes extents that were never submitted to the index. After a failure or in a pause, fsck finds them.
func (s *Store) DeleteVideos(extents []model.Extent) {
	if s.isCollectionPaused != nil && s.isCollectionPaused() {
		return
	}
	s.changeVideos(extents, s.client.Delete, "an unused extent remains until fsck --delete-orphans")
}

// DemoteVideos moves extents to the cold tier. After a failure, the tiering policy does so later.
func (s *Store) DemoteVideos(extents []model.Extent) {
	s.changeVideos(extents, s.client.Demote, "an extent of the class STANDARD_IA stays hot until the policy demotes it")
}

func (s *Store) changeVideos(extents []model.Extent, change func(context.Context, string) error, warning string) {
	ctx, cancel := context.WithTimeout(context.Background(), changeTimeout)
	defer cancel()
	var changes errgroup.Group
	changes.SetLimit(changeConcurrency)
	for _, extent := range extents {
		if extent.VideoID != "" {
			changes.Go(func() error { return change(ctx, extent.VideoID) })
		}
	}
	if err := changes.Wait(); err != nil {
		s.logger.Warn(warning, "error", err)
	}
}
