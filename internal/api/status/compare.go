package status

import (
	"context"
	"errors"
	"slices"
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
	// Where the verdict depends on them, a node inspects for one status about maxDifferingVideos videos in which holders
	// differ. Of whole buckets it inspects at most maxReplicatedVideos videos with a replica and maxCommittedVideos others.
	// maxCountedVideos more only make the counts exact. Each costs an ID to every holder, and 0.5 kB at width 9.
	maxDifferingVideos  = 100_000
	maxReplicatedVideos = 500_000
	maxCommittedVideos  = 50_000
	maxCountedVideos    = 5_000
	// Comparing the records of up to maxCheapVideos videos costs less than another round of bucket digests.
	maxCheapVideos = 32
	// maxSubtractionRoundCount bounds the calls of compareReplicatedVideos for one group. Inspecting up to
	// maxCheapCommittedVideos videos is preferred to another one.
	maxSubtractionRoundCount = 6
	maxCheapCommittedVideos  = 1_000
	maxConcurrentGroups      = 256
	// comparisonTimeout bounds the status of an overloaded cluster. What it has not proved by then is unassessed.
	comparisonTimeout = 20 * time.Second
	// A video that lacks a record for no visible cause is inspected again after delays that double up to
	// maxReinspectionDelay, because its upload or demotion may be waiting for its last holder.
	minReinspectionDelay = 75 * time.Millisecond
	maxReinspectionDelay = 16 * minReinspectionDelay
	// confirmationPeriod is the sum of those delays. If calls are slow, only a video at risk is inspected for longer.
	confirmationPeriod = 2*maxReinspectionDelay - minReinspectionDelay
)

// assessment is what one node's comparisons for one status share.
type assessment struct {
	// The budgets are the remainders of the four limits on inspected videos.
	differingBudget, replicatedBudget, committedBudget, countBudget atomic.Int64
	runningGroups                                                   *semaphore.Weighted
}

func newAssessment() *assessment {
	shared := &assessment{runningGroups: semaphore.NewWeighted(maxConcurrentGroups)}
	shared.differingBudget.Store(maxDifferingVideos)
	shared.replicatedBudget.Store(maxReplicatedVideos)
	shared.committedBudget.Store(maxCommittedVideos)
	shared.countBudget.Store(maxCountedVideos)
	return shared
}

func listGroups(clusterMap *clustermap.Map) []uint32 {
	groups := make([]uint32, len(clusterMap.Groups))
	for group := range groups {
		groups[group] = uint32(group)
	}
	return groups
}

// assessGroups returns the health of each of groups by group number. isRemoved has the nodes whose removal is assessed, and is
// nil for a status. After a failed call, a second attempt finds out which holder has gone silent. It runs on this node, because
// a delegate may be cut off from a holder that this node reaches.
func assessGroups(ctx context.Context, view peer.View, reports nodeReports, groups []uint32, isRemoved map[clustermap.NodeIndex]bool) []groupHealth {
	healths := make([]groupHealth, len(view.Groups))
	attempt := groupAttempt{view: view, reports: reports, askedNodes: reports, isRemoved: isRemoved, deadline: time.Now().Add(comparisonTimeout)}
	for _, attempt.delegates = range []nodeReports{reports, nil} {
		result := attempt.assessGroups(ctx, groups)
		for group, health := range result.healths {
			healths[group] = health
		}
		if groups = result.failedGroups; ctx.Err() != nil || time.Until(attempt.deadline) < inventoryTimeout { // A late attempt would prove less than this one.
			break
		}
	}
	return healths
}

// groupAttempt holds the parameters of one attempt of assessGroups.
type groupAttempt struct {
	view peer.View
	// A holder that is not in askedNodes counts as silent. Without delegates, this node compares every group.
	reports, askedNodes, delegates nodeReports
	isRemoved                      map[clustermap.NodeIndex]bool
	deadline                       time.Time
}

type attemptResult struct {
	healths      map[uint32]groupHealth
	failedGroups []uint32 // Their healths are only bounds.
}

func (attempt groupAttempt) assessGroups(ctx context.Context, groups []uint32) attemptResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, videoHealths := attemptResult{healths: map[uint32]groupHealth{}}, map[uint32]groupHealth{}
	var differing []wire.ComparedGroup
	for group, holders := range collectHolders(ctx, attempt.view, groups, attempt.askedNodes) {
		result.healths[group] = holders.assessHolders(attempt.reports, attempt.isRemoved)
		var compared *wire.ComparedGroup
		if videoHealths[group], compared = holders.assessSummaries(attempt.reports, result.healths[group].silentCandidates); compared != nil {
			differing = append(differing, *compared)
		}
	}
	var hedgedGroups []wire.ComparedGroup
	if attempt.delegates != nil { // Only the first attempt has a successor.
		hedgedGroups = differing
	}
	stopPolling := attempt.hedgeComparisons(ctx, hedgedGroups)
	assessments := delegateComparisons(ctx, attempt.view, attempt.delegates, differing, max(0, time.Until(attempt.deadline)))
	for _, compared := range differing {
		assessed, isAnswered := assessments[compared.Group]
		if isAnswered {
			videoHealths[compared.Group] = decodeHealth(assessed)
		}
		if !isAnswered || assessed.HasFailed {
			result.failedGroups = append(result.failedGroups, compared.Group)
		}
	}
	for group, videoHealth := range videoHealths {
		// A removal may take the only replica of an uninspected video.
		videoHealth.isUnproved = videoHealth.isUnproved || videoHealth.hasUninspectedReplicas && attempt.isRemoved != nil
		health := result.healths[group]
		health.add(videoHealth, 1)
		result.healths[group] = health
	}
	if hedge := stopPolling(); time.Until(attempt.deadline) >= inventoryTimeout {
		hedge.replaceFailures(ctx, attempt.view, &result)
	}
	return result
}

// assessHolders completes the holders for a status or a removal, and returns a health without any video.
func (group *groupHolders) assessHolders(reports nodeReports, isRemoved map[clustermap.NodeIndex]bool) groupHealth {
	health := group.markFaults(reports)
	if isRemoved != nil {
		health.silentCandidates = group.markRemovals(reports, isRemoved)
	}
	return health
}

// assessSummaries runs the first step of a comparison. It also returns the input of the others, if the group needs them.
func (group *groupHolders) assessSummaries(reports nodeReports, silentCandidates clustermap.SlotSet) (groupHealth, *wire.ComparedGroup) {
	digests, promotedCount := group.getSummaryDigests(), 0
	overall := group.assessDigests(digests)
	if overall.atRiskCount > 0 {
		promotedCount = reports.countPromoted(group.clusterMap, group.number)
	}
	switch {
	case silentCandidates == group.clusterMap.GetCandidateSlots(group.number) && overall.hotCount+overall.committedCount == 0:
		return group.assessTier(digests, fragmentRecord).groupHealth, nil
	case !group.hasStaleSlotList() && !overall.needsRecords(promotedCount):
		return overall.groupHealth, nil
	}
	compared := encodeHolders(group)
	compared.PromotedCount = promotedCount
	return group.sumEstimates([]estimate{overall}, promotedCount), &compared
}

// sumEstimates returns the health of the videos whose records are not compared. No digest covers the replicas of committed
// videos, so any promotedCount of them may have one.
func (group *groupHolders) sumEstimates(estimates []estimate, promotedCount int) groupHealth {
	health := groupHealth{isUnproved: group.hasStaleSlotList()}
	for _, part := range estimates {
		health.add(group.excludeDifferingFragments(part), 1)
	}
	health.unreadableCount = max(0, health.unreadableCount-promotedCount)
	return health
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

// assessGroup returns a health of the group's videos that is no safer than the truth, even with an error.
// The holders are those of the map of epoch.
func (comparison *comparison) assessGroup(ctx context.Context, epoch clustermap.Epoch) (groupHealth, error) {
	comparison.estimates = []estimate{comparison.assessDigests(comparison.getSummaryDigests())}
	if comparison.hasStaleSlotList() || !comparison.view.IsUnchangedSince(comparison.number, epoch) {
		health := comparison.sumEstimates(comparison.estimates, comparison.promotedCount)
		health.isUnproved = true
		return health, wire.ErrStale
	}
	err := comparison.compareBuckets(ctx)
	health, inspectionErr := comparison.assessInspectedVideos(ctx)
	health.add(comparison.sumEstimates(comparison.estimates, comparison.countUninspectedPromoted()), 1)
	// Under a newer slot list, holders may have dropped the records on which a bound relies.
	health.isUnproved = health.isUnproved || wire.GetStatus(err) == wire.StatusStale || wire.GetStatus(inspectionErr) == wire.StatusStale
	return health, errors.Join(err, inspectionErr)
}

func (part estimate) needsRecords(promotedCount int) bool {
	return part.precision != precisionExact || part.atRiskCount > 0 && promotedCount > 0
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
	pending, err = comparison.compareDifferences(ctx, pending, &digests)
	if err != nil {
		return err
	}
	countReplicated := func(bucket int) int {
		return countVideos(digests[bucket], replicaRecord) + (comparison.promotedCount+bucket)/videoid.BucketCount
	}
	countCommitted := func(bucket int) int { return countVideos(digests[bucket], markerRecord) }
	// Uploads and demotions, in progress or failed, change only the records of videos with a replica. A write between a holder's
	// answers leaves its bucket unproved, so that step is repeated where it is much cheaper than the next one.
	repeated := comparison.reserveBudget(&comparison.replicatedBudget, pending, countReplicated)
	pending = repeated
	for range maxSubtractionRoundCount {
		differing, err := comparison.compareReplicatedVideos(ctx, repeated)
		if err != nil {
			return err
		}
		pending = pending&^repeated | differing
		repeated = comparison.selectBuckets(differing, func(part estimate) bool { return part.precision == precisionNone })
		if sumBuckets(repeated, countCommitted) <= max(maxCheapCommittedVideos, 2*sumBuckets(repeated, countReplicated)) || !comparison.hasSpareRound(ctx) {
			break
		}
	}
	if pending, err = comparison.proveRiskBySample(ctx, pending, countCommitted); err != nil {
		return err
	}
	return comparison.compareCommittedVideos(ctx, comparison.reserveBudget(&comparison.committedBudget, pending, countCommitted))
}

func sumBuckets(buckets bucketSet, countVideos func(bucket int) int) (videoCount int) {
	for bucket := range buckets.All() {
		videoCount += countVideos(bucket)
	}
	return videoCount
}

func (comparison *comparison) selectBuckets(buckets bucketSet, matches func(estimate) bool) (selected bucketSet) {
	for bucket := range buckets.All() {
		if matches(comparison.estimates[bucket]) {
			selected = selected.With(bucket)
		}
	}
	return selected
}

// proveRiskBySample inspects one of many buckets whose records can only tell whether their videos are at risk, as during the
// repair of two holders. If it has a video at risk, the others cannot change the verdict. It returns what remains of pending.
func (comparison *comparison) proveRiskBySample(ctx context.Context, pending bucketSet, countVideos func(bucket int) int) (bucketSet, error) {
	bounded := comparison.selectBuckets(pending, func(part estimate) bool {
		return part.possiblyAtRiskCount > 0 && part.possiblyLostCount == 0 && part.silentCandidates == 0 && !part.isUnproved
	})
	if sumBuckets(bounded, countVideos) <= maxCountedVideos {
		return pending, nil
	}
	sample, firstIndex := bounded&-bounded, len(comparison.inspected)
	err := comparison.compareCommittedVideos(ctx, comparison.reserveBudget(&comparison.committedBudget, sample, countVideos))
	if slices.ContainsFunc(comparison.inspected[firstIndex:], func(video inspectedVideo) bool {
		layout := comparison.getLayout(video)
		return layout != nil && !comparison.mayBeInProgress(layout) && comparison.assessVideo(layout).atRiskCount > 0
	}) {
		return pending &^ bounded, err
	}
	return pending &^ sample, err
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
	digests, err = comparison.fetchBucketDigests(ctx, replicaRecord|markerRecord|fragmentRecord)
	if err != nil {
		return 0, digests, err
	}
	comparison.estimates = make([]estimate, videoid.BucketCount)
	for bucket := range digests {
		comparison.estimates[bucket] = comparison.assessDigests(digests[bucket])
		if comparison.estimates[bucket].needsRecords(comparison.promotedCount) {
			pending = pending.With(bucket)
		}
	}
	return pending, digests, nil
}

// reserveBudget returns those of buckets whose videos this node may still inspect. It charges verdictBudget for those on which
// the verdict depends.
func (comparison *comparison) reserveBudget(verdictBudget *atomic.Int64, buckets bucketSet, countVideos func(bucket int) int) (reserved bucketSet) {
	totalCount := sumBuckets(buckets, countVideos)
	for bucket := range buckets.All() {
		budget, part := verdictBudget, comparison.estimates[bucket]
		if part.precision == precisionVerdict && part.possiblyLostCount == part.unreadableCount && comparison.promotedCount == 0 && totalCount > maxCheapVideos {
			if budget = &comparison.countBudget; totalCount > maxCountedVideos { // The counts cannot become exact.
				continue
			}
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
	ids, err := comparison.listVideos(ctx, request, func(index int) bool { return comparison.canListVideos(comparison.holders[index]) })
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
	digests.removeVideos(videos, records)
	return videos, digests, nil
}

// compareCommittedVideos inspects the videos of buckets that compareReplicatedVideos has left.
func (comparison *comparison) compareCommittedVideos(ctx context.Context, buckets bucketSet) error {
	if buckets == 0 {
		return nil
	}
	request := wire.ListRecordsRequest{Inventory: wire.InventoryCommitMarkers, Buckets: uint64(buckets)}
	ids, err := comparison.listVideos(ctx, request, func(index int) bool {
		member := comparison.holders[index]
		return comparison.canListVideos(member) && !member.hasStalledDisk // Only replicas are listed from memory.
	})
	if err != nil {
		return err
	}
	isInspected := map[videoid.ID]bool{}
	for _, video := range comparison.inspected {
		isInspected[video.id] = true
	}
	videos, err := comparison.inspectVideos(ctx, slices.DeleteFunc(ids, func(id videoid.ID) bool { return isInspected[id] }))
	if err != nil {
		return err
	}
	comparison.inspected = append(comparison.inspected, videos...)
	var remainder estimate
	for _, member := range comparison.holders {
		if member.hasStalledDisk && comparison.clusterMap.GetCandidateSlots(comparison.number).Has(member.slot) { // It has listed nothing.
			remainder.silentCandidates = remainder.silentCandidates.With(member.slot)
		}
	}
	for bucket := range buckets.All() {
		comparison.estimates[bucket] = remainder
	}
	return nil
}

// assessInspectedVideos returns the sum of their healths. After an error, the latest inspection of a video that may be in
// progress is its bound.
func (comparison *comparison) assessInspectedVideos(ctx context.Context) (health groupHealth, err error) {
	comparison.markLaggingHolders()
	videos, startedAt, isConfirmed := comparison.inspected, time.Now(), false
	for delay := minReinspectionDelay; ; delay *= 2 {
		var unsettled groupHealth
		var unsettledVideos []inspectedVideo
		for _, video := range videos {
			layout := comparison.getLayout(video)
			switch {
			case layout == nil:
			case delay <= maxReinspectionDelay && (!isConfirmed || comparison.assessVideo(layout).atRiskCount > 0) && comparison.mayBeInProgress(layout):
				unsettled.add(comparison.assessVideo(layout), 1)
				unsettledVideos = append(unsettledVideos, video)
			default:
				health.add(comparison.assessVideo(layout), 1)
			}
		}
		if len(unsettledVideos) == 0 {
			return health, nil
		}
		wait.Sleep(ctx, delay)
		elapsed := time.Since(startedAt)
		videos = unsettledVideos
		if err := comparison.reinspectVideos(ctx, videos); err != nil {
			if !isConfirmed {
				unsettled.possiblyAtRiskCount, unsettled.unreadableCount, unsettled.isUnproved = unsettled.atRiskCount, 0, unsettled.unreadableCount > 0
			}
			health.add(unsettled, 1)
			return health, err
		}
		isConfirmed = elapsed >= confirmationPeriod
	}
}

// markLaggingHolders marks each working holder that lacks only what writes in progress may explain: a few of the inspected
// videos, all with a replica. A repair queue is estimated from digests, so such writes can be all that it counts.
func (comparison *comparison) markLaggingHolders() {
	missingCounts, lacksColdVideo := map[clustermap.NodeIndex]int{}, map[clustermap.NodeIndex]bool{}
	for _, video := range comparison.inspected {
		if layout := comparison.getLayout(video); layout != nil && comparison.assessVideo(layout).degradedCount > 0 {
			for _, member := range comparison.findIncompleteHolders(layout) {
				missingCounts[member.node]++
				lacksColdVideo[member.node] = lacksColdVideo[member.node] || !layout.hasRecord(replicaRecord)
			}
		}
	}
	for index := range comparison.holders {
		member := &comparison.holders[index]
		member.mayBeLagging = member.served != 0 && !member.hasStalledDisk && missingCounts[member.node] <= maxCheapVideos && !lacksColdVideo[member.node]
	}
}

// mayBeInProgress reports whether a write in progress may explain what a video lacks. Holders with a visible fault take
// writes too, so a video with a replica gets every inspection before it counts as at risk.
// No write changes the counts of a video that is not at risk, and that lacks the record of a holder which serves nothing.
func (group *groupHolders) mayBeInProgress(layout videoLayout) bool {
	incomplete, isAtRisk := group.findIncompleteHolders(layout), group.assessVideo(layout).atRiskCount > 0
	if !isAtRisk && slices.ContainsFunc(incomplete, func(member holder) bool { return member.served == 0 }) {
		return false
	}
	needsConfirmation := isAtRisk && layout.hasRecord(replicaRecord)
	return slices.ContainsFunc(incomplete, func(member holder) bool {
		return !member.hasVisibleFault || member.mayBeLagging || needsConfirmation && member.served != 0
	})
}
