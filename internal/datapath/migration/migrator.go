// Package migration moves videos between the replicated tier and the erasure-coded tier.
//
//	hot (replicas) --encode, commit--> promoted (stripe + replicas) <--promote / release--> cold (stripe)
//
// Invariant: an acknowledged video is readable after the loss of one region plus two machines. A
// demotion therefore syncs a durable stripe, then a durable committed mark, and verifies the stripe
// once more before any holder drops a replica. Every step is idempotent, and progress is derived
// from what is on disk, so a crash or a second coordinator needs no recovery.
package migration

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/holder"
	"github.com/coralreel/coralreel/internal/datapath/read"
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
	// stepDelay lets the small batches of many coordinators share system calls and fsyncs.
	stepDelay   = 16 * time.Millisecond
	stepTimeout = time.Minute
)

// Options are the dependencies of a Migrator.
type Options struct {
	Network    *peer.Network
	Holder     *holder.Holder
	Reader     *read.Reader
	Codec      *erasure.Codec
	Pacer      *admission.Pacer
	HalfLife   time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Migrator applies the tiering policy to this node's replicas, and takes part in other nodes' moves.
type Migrator struct {
	Options
	ctx        context.Context
	heat       *heatTracker
	encoding   *semaphore.Weighted
	restores   singleflight.Group
	promotions *promotionQueue
	forced     *forcedQueue

	demotionCount, promotionCount prometheus.Counter
	dueCount                      prometheus.Gauge
}

// NewMigrator returns a Migrator that works until ctx ends, and registers its handlers.
func NewMigrator(ctx context.Context, options Options) *Migrator {
	factory := promauto.With(options.Registerer)
	migrator := &Migrator{
		Options: options, ctx: ctx,
		heat:           openHeatTracker(options.HalfLife, options.Holder.Store, options.Logger),
		encoding:       semaphore.NewWeighted(encodingBudgetBytes),
		promotions:     newPromotionQueue(),
		demotionCount:  factory.NewCounter(prometheus.CounterOpts{Name: "coralreel_demotions_total", Help: "Videos whose last replicas this node had released."}),
		promotionCount: factory.NewCounter(prometheus.CounterOpts{Name: "coralreel_promotions_total", Help: "Cold videos that this owner promoted in its region."}),
		dueCount:       factory.NewGauge(prometheus.GaugeOpts{Name: "coralreel_demotion_queue_videos", Help: "Replicas on this node that the policy no longer needs."}),
	}
	migrator.forced = newForcedQueue(migrator.demoteForced)
	peer.Handle(options.Network, wire.Encode, migrator.handleEncode)
	peer.Handle(options.Network, wire.Commit, migrator.handleCommit)
	peer.Handle(options.Network, wire.Release, migrator.handleRelease)
	peer.Handle(options.Network, wire.Restore, migrator.handleRestore)
	peer.Handle(options.Network, wire.Pin, migrator.handlePin)
	peer.Handle(options.Network, wire.Explain, migrator.handleExplain)
	return migrator
}

// GetBulkOptions returns the options of a call that moves or verifies a batch.
func GetBulkOptions() peer.Options {
	return peer.Options{Class: rpc.ClassBulk, Timeout: stepTimeout, Delay: stepDelay}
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
