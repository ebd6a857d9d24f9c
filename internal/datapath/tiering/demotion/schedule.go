package demotion

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
)

const (
	maxConcurrentBatches = 3
	maxPacedBatchCount   = 96
	// dueGracePeriod lets a replica become due on its other holders too, which stored it slightly later.
	dueGracePeriod = 200 * time.Millisecond
	// retryDelay follows an attempt that left the replica in place.
	retryDelay = 2 * time.Second
	// A batch costs about 160 messages and 100 fsyncs, however few videos it has. So a node spaces
	// batches of fewer than minImmediateBatchCount videos, by up to these limits.
	minImmediateBatchCount = 256
	spacingHalfLives       = 4
	maxSpacing             = 30 * time.Second
	// A backlog of at least minImmediateBatchCount replicas advances if minProgressCount of them are released between
	// two scans. Holders with a higher coordinator rank then wait, for at most maxDeferral. They would add no
	// capacity, because the regions' owners encode for every coordinator.
	minProgressCount = 16
	maxDeferral      = 10 * time.Minute
)

// scheduler finds the replicas that the policy no longer needs, and demotes them.
type scheduler struct {
	*Demoter
	// startAt holds, for each due replica, the time from which this node coordinates its demotion. It is keyed by
	// ID.GetHash: a collision only changes that time.
	startAt     map[uint64]time.Time
	spacing     time.Duration
	nextBatchAt time.Time
	advancedAt  time.Time // when a backlog last advanced
}

// Run demotes until the demoter's context ends.
func (demoter *Demoter) Run() {
	scheduler := &scheduler{Demoter: demoter, spacing: min(spacingHalfLives*demoter.Heat.HalfLife, maxSpacing)}
	interval := demoter.Heat.GetEvaluationInterval()
	// Random intervals keep the nodes' batches from arriving together, which would delay reads.
	for wait.Sleep(demoter.ctx, interval/2+rand.N(interval)) {
		scheduler.scanReplicas(time.Now())
	}
	demoter.forced.closeAndWait()
}

// scanReplicas demotes the due videos if they are worth a batch, or if the previous batch is long past.
func (scheduler *scheduler) scanReplicas(now time.Time) {
	ids := scheduler.selectStartable(scheduler.listDueReplicas(now), now)
	batch, rest := replicate.CutBatch(ids, func(id videoid.ID) videoid.ID { return id })
	if len(ids) == 0 || len(rest) == 0 && len(batch) < minImmediateBatchCount && now.Before(scheduler.nextBatchAt) {
		return
	}
	scheduler.nextBatchAt = now.Add(scheduler.spacing/2 + rand.N(scheduler.spacing/2+1))
	for _, id := range ids {
		scheduler.startAt[id.GetHash()] = scheduler.nextBatchAt.Add(retryDelay)
	}
	scheduler.demoteAll(ids)
}

// dueReplica is a replica that the policy no longer needs, and whose demotion can start.
type dueReplica struct {
	id   videoid.ID
	rank int
}

// selectStartable returns the videos whose startAt has passed, unless their rank defers them.
func (scheduler *scheduler) selectStartable(due []dueReplica, now time.Time) (ids []videoid.ID) {
	rankDelay := scheduler.spacing + retryDelay
	startAt := make(map[uint64]time.Time, len(due))
	goneCount := len(scheduler.startAt)
	for _, replica := range due {
		scheduledAt, isKnown := scheduler.startAt[replica.id.GetHash()]
		if isKnown {
			goneCount--
		} else {
			scheduledAt = now.Add(dueGracePeriod + time.Duration(replica.rank)*rankDelay)
		}
		startAt[replica.id.GetHash()] = scheduledAt
	}
	if len(scheduler.startAt) >= minImmediateBatchCount && goneCount >= minProgressCount {
		scheduler.advancedAt = now
	}
	scheduler.startAt = startAt
	for _, replica := range due {
		isDeferred := now.Sub(scheduler.advancedAt) < time.Duration(replica.rank)*rankDelay
		if lateness := now.Sub(startAt[replica.id.GetHash()]); lateness >= 0 && !isDeferred || lateness > maxDeferral {
			ids = append(ids, replica.id)
		}
	}
	return ids
}

// listDueReplicas also updates the gauge of the queue, and records one failure if a due demotion cannot start.
func (scheduler *scheduler) listDueReplicas(now time.Time) []dueReplica {
	due := make([]dueReplica, 0, len(scheduler.startAt))
	view := scheduler.Network.GetView()
	dueCount, blocked := 0, &demotion{}
	for _, group := range scheduler.Local.ListReplicaGroups() {
		isActingPrimary := view.IsActingPrimary(group)
		canStart := !view.IsDemotionPaused && canHoldStripe(view, group)
		rank := getCoordinatorRank(view, group)
		scheduler.Local.VisitReplicas(group, func(replica localstore.Replica) {
			// An over-replicated video without a stripe is left to the handoff.
			if isActingPrimary && !scheduler.Heat.ShouldRelease(replica, now) || !isActingPrimary && !replica.IsCommitted {
				return
			}
			dueCount++
			if !canStart && !view.IsDemotionPaused && blocked.err == nil {
				blocked = &demotion{id: replica.ID, err: describeUnreachableHolders(view, group)}
			}
			if canStart && replica.IsCommitted {
				// A committed video needs no encoding, so the three regions' holders share a rank: a duplicate batch costs
				// little.
				due = append(due, dueReplica{replica.ID, rank / clustermap.RegionCount})
			} else if canStart {
				due = append(due, dueReplica{replica.ID, rank})
			}
		})
	}
	scheduler.recordFailure(blocked)
	scheduler.dueCount.Set(float64(dueCount))
	return due
}

// getCoordinatorRank orders the six holders of a group, so that normally one coordinates a demotion: first the
// regional owners, starting from a region that depends on the group, then the second replicas.
func getCoordinatorRank(view peer.View, group uint32) int {
	if !view.IsActingPrimary(group) {
		return 0
	}
	rank := (view.Region + int(group)) % clustermap.RegionCount
	if !view.HoldsSlotIn(group, view.GetOwnerSlot(group, view.Region)) {
		rank += clustermap.RegionCount
	}
	return rank
}

func (scheduler *scheduler) demoteAll(ids []videoid.ID) {
	// Holders that coordinate the same videos share the work from random starts, instead of
	// repeating it. The videos stay in group order, because a batch of few groups needs few messages.
	start := rand.N(len(ids))
	ids = slices.Concat(ids[start:], ids[:start])
	var batches errgroup.Group
	batches.SetLimit(maxConcurrentBatches)
	for len(ids) > 0 && scheduler.ctx.Err() == nil && !scheduler.Network.GetView().IsDemotionPaused {
		limit := len(ids)
		if scheduler.Pacer.IsActive() {
			limit = min(limit, maxPacedBatchCount)
		}
		batch, _ := replicate.CutBatch(ids[:limit], func(id videoid.ID) videoid.ID { return id })
		ids = ids[len(batch):]
		var batchBytes int64
		for _, id := range batch {
			batchBytes += id.GetSizeBytes()
		}
		scheduler.Pacer.Wait(scheduler.ctx, len(batch), batchBytes)
		batches.Go(func() error {
			var videos []*demotion
			for _, id := range batch {
				if replica, hasReplica := scheduler.Local.FindReplica(id); hasReplica {
					videos = append(videos, &demotion{id: id, isCommitted: replica.IsCommitted})
				}
			}
			scheduler.demoteBatch(scheduler.ctx, videos, false)
			for _, video := range videos {
				scheduler.recordFailure(video)
			}
			return nil
		})
	}
	_ = batches.Wait() // A video that remains is found again by the next scan.
}
