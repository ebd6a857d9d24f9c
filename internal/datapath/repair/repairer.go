// Package repair brings one node's records in line with the cluster map and with its peers.
//
// Each node repairs itself: it compares inventory digests with its groups' replica candidates, and
// pulls tombstones, pins and visibility records, then commit markers, then the replicas and fragments that it lacks. It hands
// off records of slots that it no longer holds, and scrubs the rest. There is no coordinator, so
// records bypass a cut link through the third region, and no node waits for another's repair.
//
// Each summary round (schedule.go, sync.go) starts a scan (scan.go), which puts the inventory buckets
// that differ into the backlog (backlog.go). The backfill (backfill.go) takes a page of the most urgent
// buckets, lists and assesses its missing records (assess.go), and writes them (execute.go, fragments.go).
// While it is idle, heads.go gives older stripes their heads.
//
// Invariants: repair never restores a deleted video or a released replica, and deletes nothing on
// the basis of an inventory comparison.
package repair

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/freshness"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/partialsum"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/datapath/tiering/pinstore"
	"github.com/coralreel/coralreel/internal/datapath/visibilitystore"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// Options are the dependencies of a Repairer.
type Options struct {
	Network    *peer.Network
	Local      *localstore.Store
	Pins       *pinstore.Store
	Visibility *visibilitystore.Store
	Freshness  *freshness.Tracker
	Replicator *replicate.Replicator
	Pacer      *admission.Pacer
	// HasMemoryShortage is that method of admission.Gate.
	HasMemoryShortage func() bool
	// BytesPerSecond limits the bytes of the records that this node's repair and handoff write. 0 leaves rebuilds unlimited.
	BytesPerSecond int64
	ScrubInterval  time.Duration
	// GetConfirmedEpoch returns the epoch that the controllers' leader had at some time since this process started, or 0. It may be nil.
	GetConfirmedEpoch func() clustermap.Epoch
	// ReportMoveEnds replaces the set of slot moves whose work this node has finished.
	ReportMoveEnds func(ends []placement.MoveEnd)
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Repairer runs the background loops of one node.
type Repairer struct {
	Options
	limiter        atomic.Pointer[rate.Limiter]
	limitsRebuilds atomic.Bool
	latestRound    atomic.Pointer[summaryRound]
	hasCaughtUp    bool // This process has had every group ready. Only runSync uses it.
	backlog        backlog
	progress       progress
	isBackfilling  atomic.Bool // runBackfill is working on the backlog.
	sums           *partialsum.Rebuilder
	decodedBytes   *semaphore.Weighted
	delegatedBytes *semaphore.Weighted
	window         *window
	// scrubIntervalOverride is the last argument of SetScrubInterval, or 0.
	scrubIntervalOverride atomic.Int64

	syncTrigger, scanTrigger, backfillTrigger, handoffTrigger, scrubTrigger wait.Trigger

	mutex                                sync.Mutex
	filledEnds, emptyEnds, abandonedEnds []placement.MoveEnd

	repairedCount, repairedBytes, decodedCount, handedOffCount, scrubbedCount prometheus.Counter

	backfilledHeadCount, removedStartShardCount prometheus.Counter
	headBacklogGroupCount                       prometheus.Gauge
}

// NewRepairer returns a Repairer.
func NewRepairer(options Options) *Repairer {
	factory := promauto.With(options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	repairer := &Repairer{
		Options: options, window: newWindow(), delegatedBytes: semaphore.NewWeighted(maxDelegatedBytes),
		sums: partialsum.NewRebuilder(options.Network, options.Logger), decodedBytes: semaphore.NewWeighted(maxDecodedBytes),
		syncTrigger: wait.NewTrigger(), scanTrigger: wait.NewTrigger(), backfillTrigger: wait.NewTrigger(), handoffTrigger: wait.NewTrigger(),
		scrubTrigger:   wait.NewTrigger(),
		repairedCount:  newCounter("coralreel_repaired_records_total", "Replicas and fragments that this node rebuilt."),
		repairedBytes:  newCounter("coralreel_repaired_bytes_total", "Payload bytes of the records that this node rebuilt."),
		decodedCount:   newCounter("coralreel_repair_decodes_total", "Videos that repair decoded, because partial sums did not apply."),
		handedOffCount: newCounter("coralreel_handed_off_records_total", "Records that this node dropped after handing them off."),

		backfilledHeadCount:    newCounter("coralreel_backfilled_heads_total", "Heads that this node added to its stored fragments, or resized."),
		removedStartShardCount: newCounter("coralreel_removed_start_shards_total", "Start shards that this node removed because a head replaces them."),
		headBacklogGroupCount: promauto.With(options.Registerer).NewGauge(prometheus.GaugeOpts{
			Name: "coralreel_head_backfill_groups", Help: "Groups in the current pass of this node's backfill of heads. It is 0 once that is complete.",
		}),
		scrubbedCount: newCounter("coralreel_scrubbed_records_total", "Records that the scrubber has read."),
	}
	repairer.SetRate(options.BytesPerSecond)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_repair_queue_records", Help: "Replicas and fragments that this node lacks, including those that it cannot repair at present."},
		func() float64 { return float64(repairer.backlog.countMissingRecords(repairer.newOwnCounter())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_repair_remaining_seconds", Help: "Time until the repair queue is empty at its recent rate, or 0 if it is not declining."},
		func() float64 { return math.Ceil(repairer.estimateRemainingTime().Seconds()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_unready_groups", Help: "Groups that this node does not serve until it has their tombstones."},
		func() float64 { return float64(repairer.countGroupsExcept(options.Local.Groups.IsServing)) })
	peer.Handle(options.Network, wire.ConfirmCopy, options.Local.HandleConfirmCopy)
	peer.Handle(options.Network, wire.RebuildFragments, repairer.handleRebuildFragments)
	peer.Handle(options.Network, wire.ChargeRepair, repairer.handleChargeRepair)
	return repairer
}

// Run repairs until ctx ends.
func (repairer *Repairer) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, runLoop := range []func(context.Context){
		repairer.runSync, repairer.runScan, repairer.runBackfill, repairer.runHandoff, repairer.runScrub, repairer.runHeadBackfill,
		repairer.runTombstoneExpiry, repairer.runCompletenessCheck,
	} {
		loops.Go(func() { runLoop(ctx) })
	}
	loops.Wait()
}

// RequestSync starts a comparison soon, because this node may have missed or lost records.
func (repairer *Repairer) RequestSync() { repairer.syncTrigger.Fire() }

// reportEnds replaces one of the three sets of finished moves.
func (repairer *Repairer) reportEnds(set *[]placement.MoveEnd, ends []placement.MoveEnd) {
	repairer.mutex.Lock()
	defer repairer.mutex.Unlock()
	*set = ends
	repairer.ReportMoveEnds(slices.Concat(repairer.filledEnds, repairer.emptyEnds, repairer.abandonedEnds))
}

// listGroups returns the groups in which this node has a slot or a record, ascending.
func (repairer *Repairer) listGroups(view peer.View) []uint32 {
	groups := slices.Concat(view.GetNodeGroups(view.Self), repairer.Local.Blobs.ListGroups())
	slices.Sort(groups)
	return slices.DeleteFunc(slices.Compact(groups), func(group uint32) bool { return !view.HasGroup(group) })
}
