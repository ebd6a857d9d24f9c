// Package demotion moves videos from the replicated tier to the erasure-coded tier.
//
//	hot (replicas) --encode, commit--> promoted (stripe + replicas) <--promote / release--> cold (stripe)
//
// Invariant: an acknowledged video is readable after the loss of one region plus two machines. A
// demotion therefore syncs a durable stripe, then a durable commit marker, and verifies the stripe
// once more before any holder drops a replica. Every step is idempotent, and progress is derived
// from what is on disk, so a crash or a second coordinator needs no recovery.
package demotion

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/tiering/heattracker"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options are the dependencies of a Demoter.
type Options struct {
	Network *peer.Network
	Local   *localstore.Store
	Heat    *heattracker.Tracker
	Pins    *pinstore.Store
	Pacer   *admission.Pacer
	// DropRebuilt forgets a video's rebuilt chunks, so that its next read is cold.
	DropRebuilt func(videoid.ID)
	// HandOffReplicas is promotion.Promoter.HandOffReplicas.
	HandOffReplicas func([]videoid.ID) []videoid.ID
	Failures        *failurelog.Log
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Demoter demotes the replicas that the policy no longer needs, and takes part in other nodes' demotions.
type Demoter struct {
	Options
	ctx context.Context
	// forced holds the calls of Demote, and unpinned those of Release.
	forced, unpinned *forcedQueue
	releases         releaseLog
	// failingSince is the end of the first scheduled batch that has failed after the last one that has not, or nil.
	failingSince atomic.Pointer[time.Time]

	demotionCount prometheus.Counter
	dueCount      prometheus.Gauge
}

// NewDemoter returns a Demoter that works until ctx ends, and registers its handlers.
func NewDemoter(ctx context.Context, options Options) *Demoter {
	factory := promauto.With(options.Registerer)
	demoter := &Demoter{
		Options: options, ctx: ctx, releases: releaseLog{releases: map[uint64]loggedRelease{}},
		demotionCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "coralreel_demotions_total", Help: "Videos that became cold. Of the holders that release a video, one counts it.",
		}),
		dueCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "coralreel_demotion_queue_videos", Help: "Replicas on this node that the policy no longer needs.",
		}),
	}
	demoter.forced = newForcedQueue(demoter.demoteForced)
	demoter.unpinned = newForcedQueue(demoter.demoteUnpinned)
	peer.Handle(options.Network, wire.Commit, demoter.handleCommit)
	peer.Handle(options.Network, wire.DescribeDemand, demoter.handleDescribeDemand)
	peer.Handle(options.Network, wire.Release, demoter.handleRelease)
	return demoter
}
