// Package repair brings one node's records in line with the cluster map and with its peers.
//
// Each node repairs itself: it compares inventory digests with its groups' replica candidates, and
// pulls tombstones, then committed marks, then the replicas and fragments that it lacks. It hands
// off records of slots that it no longer holds, and scrubs the rest. There is no coordinator, so
// records bypass a cut link through the third region.
//
// Invariants: repair never restores a deleted video or a released replica, and deletes nothing on
// the evidence of an inventory.
package repair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/datapath/admission"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

// minRecordCostBytes is what a small record counts as against the rate limit: its cost is messages
// and disk operations, not bytes.
const minRecordCostBytes = 64 << 10

// Options are the dependencies of a Repairer.
type Options struct {
	Network    *peer.Network
	Local      *localstore.Store
	Replicator *replicate.Replicator
	Pacer      *admission.Pacer
	// BytesPerSecond limits the video bytes that this node repairs and hands off.
	BytesPerSecond int64
	ScrubInterval  time.Duration
	// ReportMoveEnds replaces the set of slot moves whose work this node has finished.
	ReportMoveEnds func(ends []placement.MoveEnd)
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Repairer runs the background loops of one node.
type Repairer struct {
	Options
	limiter                                      *rate.Limiter
	syncTrigger, backfillTrigger, handoffTrigger wait.Trigger
	latestRound                                  atomic.Pointer[summaryRound]

	mutex                 sync.Mutex
	filledEnds, emptyEnds []placement.MoveEnd

	pendingCount                                 atomic.Int64
	repairedCount, repairedBytes, handedOffCount prometheus.Counter
	scrubbedCount                                prometheus.Counter
}

// NewRepairer returns a Repairer.
func NewRepairer(options Options) *Repairer {
	factory := promauto.With(options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	repairer := &Repairer{
		Options: options, limiter: rate.NewLimiter(rate.Limit(options.BytesPerSecond), int(options.BytesPerSecond/8+1)),
		syncTrigger: wait.NewTrigger(), backfillTrigger: wait.NewTrigger(), handoffTrigger: wait.NewTrigger(),
		repairedCount:  newCounter("coralreel_repaired_records_total", "Replicas and fragments that this node rebuilt."),
		repairedBytes:  newCounter("coralreel_repaired_bytes_total", "Payload bytes of the records that this node rebuilt."),
		handedOffCount: newCounter("coralreel_handed_off_records_total", "Records that this node dropped after handing them off."),
		scrubbedCount:  newCounter("coralreel_scrubbed_records_total", "Records that the scrubber has read."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_repair_queue_records", Help: "Records that this node has found missing and not yet rebuilt."},
		func() float64 { return float64(repairer.pendingCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "coralreel_unready_groups", Help: "Groups that this node does not serve until it has their tombstones."},
		func() float64 { return float64(repairer.countUnreadyGroups()) })
	return repairer
}

// Run repairs until ctx ends.
func (repairer *Repairer) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, runLoop := range []func(context.Context){repairer.runSync, repairer.runBackfill, repairer.runHandoff, repairer.runScrub} {
		loops.Go(func() { runLoop(ctx) })
	}
	loops.Wait()
}

// RequestSync starts a comparison soon, because this node may have missed or lost records.
func (repairer *Repairer) RequestSync() { repairer.syncTrigger.Fire() }

// waitForRateLimit waits until the rate limit allows costBytes more.
func (repairer *Repairer) waitForRateLimit(ctx context.Context, costBytes int64) {
	for ; costBytes > 0; costBytes -= int64(repairer.limiter.Burst()) {
		if repairer.limiter.WaitN(ctx, int(min(costBytes, int64(repairer.limiter.Burst())))) != nil {
			return
		}
	}
}

// reportEnds replaces one of the two sets of finished moves.
func (repairer *Repairer) reportEnds(set *[]placement.MoveEnd, ends []placement.MoveEnd) {
	repairer.mutex.Lock()
	defer repairer.mutex.Unlock()
	*set = ends
	repairer.ReportMoveEnds(slices.Concat(repairer.filledEnds, repairer.emptyEnds))
}

// listGroups returns the groups in which this node has a slot or a record, ascending.
func (repairer *Repairer) listGroups(view peer.View) []uint32 {
	groups := slices.Concat(view.GetNodeGroups(view.Self), repairer.Local.Blobs.ListGroups())
	slices.Sort(groups)
	return slices.DeleteFunc(slices.Compact(groups), func(group uint32) bool { return !view.HasGroup(group) })
}

// forEach calls action for every item, on up to concurrency goroutines, until ctx ends.
func forEach[Item any](ctx context.Context, items []Item, concurrency int, action func(index int, item Item)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(concurrency, len(items)) {
		workers.Go(func() {
			for index := int(next.Add(1) - 1); index < len(items) && ctx.Err() == nil; index = int(next.Add(1) - 1) {
				action(index, items[index])
			}
		})
	}
	workers.Wait()
}
