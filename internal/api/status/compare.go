package status

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// One status compares the records of at most maxVerdictVideos videos on which its verdict depends, and of
	// maxCountedVideos that only make its counts exact. Each costs an ID to every holder.
	maxVerdictVideos = 50_000
	maxCountedVideos = 5_000
	// maxSurplusVideos is the separate limit of compareSurplusVideos.
	maxSurplusVideos = 50_000
	// Comparing the records of up to maxCheapVideos videos costs less than another round of bucket digests.
	maxCheapVideos = 32
	// maxDigestRoundCount bounds the rounds that wait for an instant at which no write is in progress in a bucket.
	maxDigestRoundCount = 4
	maxConcurrentGroups = 256
	// comparisonTimeout bounds the status of an overloaded cluster. What it has not proved by then is unassessed.
	comparisonTimeout = 10 * time.Second
	// A video that lacks a record for no visible cause is inspected again after delays that double up to
	// maxReinspectionDelay, because its upload or demotion may be waiting for its last holder.
	minReinspectionDelay = 75 * time.Millisecond
	maxReinspectionDelay = 16 * minReinspectionDelay
)

// assessment is what the comparisons of one status share.
type assessment struct {
	reports nodeReports
	// isRemoved has the nodes whose removal is assessed. It is nil for a status.
	isRemoved map[clustermap.NodeIndex]bool
	// The budgets are the remainders of maxVerdictVideos, maxCountedVideos and maxSurplusVideos.
	verdictBudget, countBudget, surplusBudget atomic.Int64
	runningGroups                             *semaphore.Weighted
}

func listGroups(clusterMap *clustermap.Map) []uint32 {
	groups := make([]uint32, len(clusterMap.Groups))
	for group := range groups {
		groups[group] = uint32(group)
	}
	return groups
}

// assessGroups returns the health of each of groups by group number, and overwrites groups. After a failed call, a second
// attempt finds out which holder has gone silent.
func assessGroups(ctx context.Context, view peer.View, reports nodeReports, groups []uint32, isRemoved map[clustermap.NodeIndex]bool) []groupHealth {
	shared := &assessment{reports: reports, isRemoved: isRemoved, runningGroups: semaphore.NewWeighted(maxConcurrentGroups)}
	healths, errs := make([]groupHealth, len(view.Groups)), make([]error, len(view.Groups))
	comparisonCtx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	for attemptCount := 0; attemptCount == 0 || attemptCount == 1 && comparisonCtx.Err() == nil; attemptCount++ {
		shared.verdictBudget.Store(maxVerdictVideos)
		shared.countBudget.Store(maxCountedVideos)
		shared.surplusBudget.Store(maxSurplusVideos)
		var comparisons sync.WaitGroup
		for group, holders := range collectHolders(ctx, view, groups, reports) {
			current := &comparison{assessment: shared, inventoryReader: inventoryReader{holders, view}}
			comparisons.Go(func() { healths[group], errs[group] = current.assessGroup(comparisonCtx) })
		}
		comparisons.Wait()
		groups = slices.DeleteFunc(groups, func(group uint32) bool { return errs[group] == nil })
	}
	resolveUpperBounds(healths)
	return healths
}

// comparison assesses one group in up to three steps: by its summaries, by the digests of its buckets, and by the
// records of single videos. Each step takes only what the previous one has not proved.
type comparison struct {
	*assessment
	inventoryReader
	// promotedCount is the most replicas of committed videos on one candidate, if any video is at risk without them.
	promotedCount int
	// estimates cover the videos that are not in inspected: by bucket, or as one element after the first step.
	estimates []estimate
	inspected []inspectedVideo
}

// assessGroup returns a health that is no safer than the truth, even with an error.
func (comparison *comparison) assessGroup(ctx context.Context) (health groupHealth, err error) {
	health = comparison.markFaults(comparison.reports)
	if comparison.isRemoved != nil {
		health.silentCandidates = comparison.markRemovals(comparison.reports, comparison.isRemoved)
	}
	digests := comparison.getSummaryDigests()
	overall := comparison.assessDigests(digests)
	if overall.atRiskCount > 0 {
		comparison.promotedCount = comparison.reports.countPromoted(comparison.clusterMap, comparison.number)
	}
	comparison.estimates = []estimate{overall}
	switch {
	case health.silentCandidates == comparison.clusterMap.GetCandidateSlots() && overall.hotCount+overall.committedCount == 0:
		comparison.estimates[0] = comparison.assessTier(digests, fragmentRecord)
	case comparison.hasStaleSlotList():
		health.isUnproved, err = true, wire.ErrStale
	case comparison.needsRecords(overall):
		err = comparison.compareBuckets(ctx)
	}
	for _, part := range comparison.estimates {
		health.add(part.groupHealth, 1)
	}
	// No digest covers the replicas of committed videos, so any of the others may have one.
	health.unreadableCount = max(0, health.unreadableCount-comparison.countUninspectedPromoted())
	inspected, inspectionErr := comparison.assessInspectedVideos(ctx)
	health.add(inspected, 1)
	// A removal may take the only replica of an uninspected video.
	health.isUnproved = health.isUnproved || health.hasUninspectedReplicas && comparison.isRemoved != nil
	return health, errors.Join(err, inspectionErr)
}

func (comparison *comparison) needsRecords(part estimate) bool {
	return part.precision != precisionExact || part.atRiskCount > 0 && comparison.promotedCount > 0
}

func (comparison *comparison) countUninspectedPromoted() int {
	promotedCount := comparison.promotedCount
	for _, video := range comparison.inspected {
		if slices.ContainsFunc(video.holdings, func(holding wire.Holding) bool { return holding.HasReplica && holding.IsCommitted }) {
			promotedCount--
		}
	}
	return max(0, promotedCount)
}

// compareBuckets runs the second and the third step.
func (comparison *comparison) compareBuckets(ctx context.Context) error {
	if err := comparison.runningGroups.Acquire(ctx, 1); err != nil {
		return err
	}
	defer comparison.runningGroups.Release(1)
	pending, digests, err := comparison.compareDigests(ctx)
	if err != nil {
		return err
	}
	if pending, err = comparison.compareSurplusVideos(ctx, pending, &digests); err != nil {
		return err
	}
	// Uploads and demotions, in progress or failed, change only the records of videos with a replica.
	pending = comparison.reserveBudget(pending, func(bucket int) int {
		return countVideos(digests[bucket], replicaRecord) + (comparison.promotedCount+bucket)/videoid.BucketCount
	})
	if pending, err = comparison.compareReplicatedVideos(ctx, pending); err != nil {
		return err
	}
	return comparison.compareCommittedVideos(ctx,
		comparison.reserveBudget(pending, func(bucket int) int { return countVideos(digests[bucket], markerRecord) }))
}

// countVideos returns the most records of one kind on any holder.
func countVideos(digests []holderDigests, record recordSet) (videoCount int) {
	for index := range digests {
		videoCount = max(videoCount, int(digests[index].getDigest(record).Count))
	}
	return videoCount
}

// compareDigests estimates each bucket, and returns those that need their records compared.
func (comparison *comparison) compareDigests(ctx context.Context) (pending bucketSet, digests bucketDigests, err error) {
	pending = math.MaxUint64
	estimates := make([]estimate, videoid.BucketCount)
	for range maxDigestRoundCount {
		if digests, err = comparison.fetchBucketDigests(ctx, replicaRecord|markerRecord|fragmentRecord); err != nil {
			return 0, digests, err
		}
		previous, unprovedCount := pending, 0
		for bucket := range previous.All() {
			if estimates[bucket] = comparison.assessDigests(digests[bucket]); !comparison.needsRecords(estimates[bucket]) {
				pending = pending.Without(bucket)
			} else if estimates[bucket].isUnproved || estimates[bucket].hasUninspectedReplicas {
				unprovedCount += estimates[bucket].hotCount + estimates[bucket].committedCount
			}
		}
		if comparison.estimates = estimates; unprovedCount <= maxCheapVideos || pending == previous {
			break
		}
	}
	return pending, digests, nil
}

// reserveBudget returns those of buckets whose videos this status may still inspect.
func (comparison *comparison) reserveBudget(buckets bucketSet, countVideos func(bucket int) int) (reserved bucketSet) {
	totalCount := 0
	for bucket := range buckets.All() {
		totalCount += countVideos(bucket)
	}
	for bucket := range buckets.All() {
		budget := &comparison.verdictBudget
		if comparison.estimates[bucket].precision == precisionVerdict && comparison.promotedCount == 0 && totalCount > maxCheapVideos {
			budget = &comparison.countBudget
		}
		if reserveVideos(budget, countVideos(bucket)) {
			reserved = reserved.With(bucket)
		}
	}
	return reserved
}

// reserveVideos subtracts videoCount from budget, unless that is too small.
func reserveVideos(budget *atomic.Int64, videoCount int) (isReserved bool) {
	if videoCount == 0 || budget.Add(-int64(videoCount)) >= 0 {
		return true
	}
	budget.Add(int64(videoCount))
	return false
}

// compareReplicatedVideos inspects the videos with a replica in buckets, and estimates the others by the remainders of
// the digests. It returns the buckets in which those are not exact.
func (comparison *comparison) compareReplicatedVideos(ctx context.Context, buckets bucketSet) (pending bucketSet, err error) {
	if buckets == 0 {
		return 0, nil
	}
	request := wire.ListRecordsRequest{Inventory: wire.InventoryHot, Buckets: uint64(buckets), IncludesPromoted: comparison.promotedCount > 0}
	ids, err := comparison.listVideos(ctx, nil, listing{request: request})
	if err != nil {
		return 0, err
	}
	videos, digests, err := comparison.subtractVideos(ctx, ids, markerRecord|fragmentRecord)
	if err != nil {
		return 0, err
	}
	comparison.inspected = append(deleteBuckets(comparison.inspected, buckets), videos...)
	// A hot video that no holder listed was uploaded after this status began.
	for bucket := range buckets.All() {
		if comparison.estimates[bucket] = comparison.assessTier(digests[bucket], markerRecord, fragmentRecord); comparison.estimates[bucket].precision != precisionExact {
			pending = pending.With(bucket)
		}
	}
	return pending, nil
}

// subtractVideos inspects ids, and returns the digests of the kinds in records without those videos.
func (comparison *comparison) subtractVideos(ctx context.Context, ids []videoid.ID, records recordSet) (videos []inspectedVideo, digests bucketDigests, err error) {
	var calls errgroup.Group
	calls.Go(func() (err error) {
		digests, err = comparison.fetchBucketDigests(ctx, records)
		return err
	})
	calls.Go(func() (err error) { videos, err = comparison.inspectVideos(ctx, ids); return err })
	if err := calls.Wait(); err != nil {
		return nil, digests, err
	}
	for _, video := range videos {
		for index, holding := range video.holdings {
			digests[video.id.GetBucket()][index].removeVideo(video.id, holding, records)
		}
	}
	return videos, digests, nil
}

// compareCommittedVideos inspects the videos of buckets that compareReplicatedVideos has left.
func (comparison *comparison) compareCommittedVideos(ctx context.Context, buckets bucketSet) error {
	if buckets == 0 {
		return nil
	}
	request := wire.ListRecordsRequest{Inventory: wire.InventoryCommitMarkers, Buckets: uint64(buckets)}
	ids, err := comparison.listVideos(ctx, comparison.inspected, listing{request: request})
	if err != nil {
		return err
	}
	videos, err := comparison.inspectVideos(ctx, ids)
	if err != nil {
		return err
	}
	comparison.inspected = append(comparison.inspected, videos...)
	var remainder estimate
	for _, member := range comparison.holders {
		if member.hasStalledDisk && comparison.clusterMap.GetCandidateSlots().Has(member.slot) { // It has listed nothing.
			remainder.silentCandidates = remainder.silentCandidates.With(member.slot)
		}
	}
	for bucket := range buckets.All() {
		comparison.estimates[bucket] = remainder
	}
	return nil
}

// assessInspectedVideos returns the sum of their healths. After an error, those that may be in progress are unproved.
func (comparison *comparison) assessInspectedVideos(ctx context.Context) (health groupHealth, err error) {
	videos := comparison.inspected
	for delay := minReinspectionDelay; ; delay *= 2 {
		var unsettled groupHealth
		var unsettledIDs []videoid.ID
		for _, video := range videos {
			layout := comparison.getLayout(video)
			switch {
			case layout == nil:
			case delay <= maxReinspectionDelay && comparison.mayBeInProgress(layout):
				unsettled.add(comparison.assessVideo(layout), 1)
				unsettledIDs = append(unsettledIDs, video.id)
			default:
				health.add(comparison.assessVideo(layout), 1)
			}
		}
		if len(unsettledIDs) == 0 {
			return health, nil
		}
		wait.Sleep(ctx, delay)
		if videos, err = comparison.inspectVideos(ctx, unsettledIDs); err != nil {
			health.add(groupHealth{hotCount: unsettled.hotCount, committedCount: unsettled.committedCount, isUnproved: true}, 1)
			return health, err
		}
	}
}

// mayBeInProgress reports whether a write in progress may explain what a video lacks. Holders with a visible fault take
// writes too, so a video with a replica gets every inspection before it counts as at risk.
func (group *groupHolders) mayBeInProgress(layout videoLayout) bool {
	needsConfirmation := layout.hasRecord(replicaRecord) && group.assessVideo(layout).atRiskCount > 0
	return slices.ContainsFunc(group.findIncompleteHolders(layout), func(member holder) bool {
		return !member.hasVisibleFault || needsConfirmation && member.served != 0
	})
}
