// Package replicate writes further copies of stored videos: replicas on this node, and fragments on
// the holders of their slots. Uploads, tiering and repair all use it. It deletes nothing.
package replicate

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// MaxBatchCount and MaxBatchBytes bound one batch of videos. A larger video is a batch by itself.
	MaxBatchCount = 512
	MaxBatchBytes = 32 << 20
	// encodingBudgetBytes bounds the videos whose fragments are in memory.
	encodingBudgetBytes = 2 * MaxBatchBytes
	// maxPassBytes bounds the fragments of one video that are in memory together, unless a single one is larger. It holds
	// a region's fragments at the default of upload.max_bytes.
	maxPassBytes = 264 << 20
	stepTimeout  = time.Minute
)

// Reader fetches verified chunks as a client's read does, and so shares that read's rebuild.
type Reader interface {
	FetchSharedRange(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error)
}

// Resolver fetches verified chunks from any source. hint is a node that has a replica, or clustermap.NoNode.
type Resolver interface {
	FetchInBackground(ctx context.Context, chunkRange wire.ChunkRange, hint clustermap.NodeIndex) (localstore.Span, error)
}

// Options are the dependencies of a Replicator.
type Options struct {
	Network  *peer.Network
	Local    *localstore.Store
	Reader   Reader
	Resolver Resolver
	// IsDemotedSince is pinstore.Store.IsDemotedSince, and RepeatDemotion is heattracker.Tracker.RepeatDemotion.
	IsDemotedSince func(id videoid.ID, demotionVersion int64) bool
	RepeatDemotion func(videoid.ID)
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Replicator copies and encodes videos from verified bytes.
type Replicator struct {
	Options
	encoding                    *semaphore.Weighted
	largeFragments              *semaphore.Weighted // Of maxPassBytes.
	maxPassBytes                int
	buffers                     buffer.Reserve
	restores                    singleflight.Group
	promotionLimit, repairLimit restoreLimit
	// failingSince maps a first primary to the time since which all its restores have failed.
	failingSince     sync.Map
	runningEncodings sync.Map // From encodingKey to *runningEncoding.
	promotionCount   prometheus.Counter
}

// NewReplicator returns a Replicator, and registers its handlers.
func NewReplicator(options Options) *Replicator {
	replicator := &Replicator{
		Options: options, encoding: semaphore.NewWeighted(encodingBudgetBytes), buffers: buffer.Reserve{MaxBytes: MaxBatchBytes}, maxPassBytes: maxPassBytes,
		largeFragments: semaphore.NewWeighted(maxPassBytes), promotionLimit: newRestoreLimit(), repairLimit: newRestoreLimit(),
		promotionCount: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "coralreel_promotions_total", Help: "Cold videos that this owner promoted in its region.",
		}),
	}
	peer.Handle(options.Network, wire.Encode, replicator.handleEncode)
	peer.Handle(options.Network, wire.Restore, replicator.handleRestore)
	return replicator
}

// GetBulkOptions returns the options of a call that moves or verifies a batch.
func GetBulkOptions() peer.Options {
	return peer.Options{Class: rpc.ClassBulk, Timeout: stepTimeout}
}

// CutBatch returns the longest prefix of items within the batch limits, and the rest.
func CutBatch[Item any](items []Item, getID func(Item) videoid.ID) (batch, rest []Item) {
	var sizeBytes int64
	for index, item := range items {
		sizeBytes += getID(item).GetSizeBytes()
		if index == MaxBatchCount || index > 0 && sizeBytes > MaxBatchBytes {
			return items[:index], items[index:]
		}
	}
	return items, nil
}
