// Package extents stores the bytes of an object as a sequence of videos, and reads ranges of them.
// Both directions stream, so a transfer's memory is independent of its size.
package extents

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index"
)

const (
	// An upload holds at most 2.5 MiB, and a download of several chunks 3 MiB.
	maxUploadCount   = 1024
	maxDownloadCount = 4096

	// changeTimeout bounds a call of DeleteVideos or DemoteVideos.
	changeTimeout     = 30 * time.Second
	changeConcurrency = 8
)

// ErrBusy means that the limit of concurrent uploads or downloads is reached.
var ErrBusy = errors.New("too many transfers are in progress")

// Store reads and writes extents in a cluster. It is safe for concurrent use.
type Store struct {
	client      *client.Client
	extentBytes int64
	logger      *slog.Logger
	uploads     *semaphore.Weighted
	downloads   *semaphore.Weighted
	buffers     sync.Pool // of *[bufferBytes]byte
}

// NewStore returns a Store that writes extents of at most extentBytes, which is at least 1 MiB.
func NewStore(storeClient *client.Client, extentBytes int64, logger *slog.Logger) *Store {
	return &Store{
		client:      storeClient,
		extentBytes: extentBytes,
		logger:      logger,
		uploads:     semaphore.NewWeighted(maxUploadCount),
		downloads:   semaphore.NewWeighted(maxDownloadCount),
		buffers:     sync.Pool{New: func() any { return new([bufferBytes]byte) }},
	}
}

// DeleteVideos deletes extents that were never submitted to the index. After a failure, fsck finds them.
func (s *Store) DeleteVideos(extents []index.Extent) {
	s.changeVideos(extents, s.client.Delete, "an unused extent remains until fsck --delete-orphans")
}

// DemoteVideos moves extents to the cold tier. After a failure, the tiering policy does so later.
func (s *Store) DemoteVideos(extents []index.Extent) {
	s.changeVideos(extents, s.client.Demote, "an extent of the class STANDARD_IA stays hot until the policy demotes it")
}

func (s *Store) changeVideos(extents []index.Extent, change func(context.Context, string) error, warning string) {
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
