package status

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/inventory"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// The inventories of a tier should be equal: the replicas of the hot videos, or the commit markers and the fragments of
// the committed ones. A reconciliation returns the videos in which they differ, and only those are inspected. All other
// videos of the tier are on every reconciled holder. Each holder describes its inventories in one answer, so writes
// during the comparison void nothing, and no round is repeated for them.

// An inventory is reconciled if it differs in up to minReconciledVideos videos, or in up to an eighth of them, but in no
// more than maxReconciledVideos. A larger difference is that of a holder under repair, for which digests give a bound.
const minReconciledVideos, maxReconciledVideos = 500, 20_000

// holderRecord names one inventory of one holder.
type holderRecord struct {
	holderIndex int
	record      recordSet
}

// differencePlan selects how each inventory of a group is compared.
type differencePlan struct {
	// tiers has the inventories to reconcile. The first of each tier, its reference, has the most videos.
	tiers [][]holderRecord
	// listed are the inventories of replicas outside the primaries that are far smaller than their reference.
	listed []holderRecord
	// counts has a lower bound of the differing videos, by bucket.
	counts   [videoid.BucketCount]int
	maxCount int
}

func (digests *bucketDigests) getColumn(held holderRecord) []wire.Digest {
	column := make([]wire.Digest, len(digests))
	for bucket := range digests {
		column[bucket] = *digests[bucket][held.holderIndex].getDigest(held.record)
	}
	return column
}

// planDifferences leaves out the holders with a stalled disk, whose index may not be readable.
func (group *groupHolders) planDifferences(buckets bucketSet, digests *bucketDigests) (plan differencePlan) {
	countHeld := func(held holderRecord) int {
		column := digests.getColumn(held)
		return sumBuckets(buckets, func(bucket int) int { return int(column[bucket].Count) })
	}
	videoCount := sumBuckets(buckets, func(bucket int) int { return countLiveVideos(digests[bucket]) })
	plan.maxCount = min(max(minReconciledVideos, videoCount/8), maxReconciledVideos)
	for _, records := range [][]recordSet{{replicaRecord}, {markerRecord, fragmentRecord}} {
		var inventories []holderRecord
		for _, record := range records {
			for index, member := range group.holders {
				if held := (holderRecord{index, record}); !member.hasStalledDisk && countHeld(held) > 0 {
					inventories = append(inventories, held)
				}
			}
		}
		references := slices.DeleteFunc(slices.Clone(inventories), func(held holderRecord) bool { return held.record != records[0] })
		if len(references) == 0 {
			continue
		}
		reference := slices.MaxFunc(references, func(left, right holderRecord) int { return countHeld(left) - countHeld(right) })
		tier := []holderRecord{reference}
		for _, held := range inventories {
			column, expected := digests.getColumn(held), digests.getColumn(reference)
			switch minCount := inventory.BoundDifference(expected, column, buckets); {
			case held.record == replicaRecord && group.holders[held.holderIndex].hotTarget == 0 && countHeld(held) < minCount:
				plan.listed = append(plan.listed, held)
				clear(expected)
			case held != reference && minCount <= plan.maxCount:
				tier = append(tier, held)
			default:
				continue
			}
			for bucket := range buckets.All() {
				plan.counts[bucket] = max(plan.counts[bucket], inventory.BoundBucketDifference(expected[bucket], column[bucket]))
			}
		}
		plan.tiers = append(plan.tiers, tier)
	}
	return plan
}

func countLiveVideos(digests []holderDigests) int {
	return countVideos(digests, replicaRecord) + countVideos(digests, markerRecord)
}

// compareDifferences inspects only the videos in which the holders differ. It returns the buckets of pending that still
// need their records compared.
func (comparison *comparison) compareDifferences(ctx context.Context, pending bucketSet, digests *bucketDigests) (bucketSet, error) {
	videoCount := sumBuckets(pending, func(bucket int) int { return countLiveVideos(digests[bucket]) })
	if videoCount <= maxCheapVideos {
		return pending, nil
	}
	plan := comparison.planDifferences(pending, digests)
	var buckets bucketSet
	for bucket := range pending.All() {
		if plan.counts[bucket] > 0 {
			buckets = buckets.With(bucket)
		}
	}
	buckets = comparison.reserveBudget(&comparison.differingBudget, buckets, func(bucket int) int { return plan.counts[bucket] })
	if buckets == 0 {
		return pending, nil
	}
	found, err := comparison.findDifferences(ctx, &plan, buckets)
	if err != nil {
		return 0, err
	}
	videos, err := comparison.inspectVideos(ctx, slices.Collect(maps.Keys(found.states)))
	if err != nil {
		return 0, err
	}
	remainders := found.subtractVideos(digests, buckets, videos)
	var proved bucketSet
	for bucket := range buckets.All() {
		if remainder := comparison.assessDigests(remainders[bucket]); remainder.precision != precisionNone {
			comparison.estimates[bucket] = remainder
			proved = proved.With(bucket)
			if !remainder.needsRecords(comparison.promotedCount) {
				pending = pending.Without(bucket)
			}
		}
	}
	comparison.inspected = deleteBuckets(videos, ^proved)
	return pending, nil
}

// referenceState tells whether the references had a video when they were reconciled, by their kinds of record.
type referenceState struct{ known, included recordSet }

// groupDifferences is the result of a differencePlan.
type groupDifferences struct {
	*differencePlan
	byInventory map[holderRecord]*inventory.Difference
	states      map[videoid.ID]referenceState // Of every differing video.
}

func (comparison *comparison) findDifferences(ctx context.Context, plan *differencePlan, buckets bucketSet) (*groupDifferences, error) {
	query := inventory.Query{Buckets: buckets, MaxCount: plan.maxCount, Families: make([][]inventory.Source, len(plan.tiers))}
	query.ExpectedCount = 2 * sumBuckets(buckets, func(bucket int) int { return plan.counts[bucket] })
	for index, tier := range plan.tiers {
		for _, held := range tier {
			query.Families[index] = append(query.Families[index], comparison.getSource(held))
		}
	}
	var differences map[inventory.Source]*inventory.Difference
	var listedIDs []videoid.ID
	var calls errgroup.Group
	calls.Go(func() (err error) {
		differences, err = comparison.getReader().Reconcile(ctx, query)
		return err
	})
	calls.Go(func() (err error) {
		isListed := func(index int) bool { return slices.Contains(plan.listed, holderRecord{index, replicaRecord}) }
		listedIDs, err = comparison.listVideos(ctx, wire.ListRecordsRequest{Inventory: wire.InventoryHot, Buckets: uint64(buckets)}, isListed)
		return err
	})
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	found := &groupDifferences{plan, map[holderRecord]*inventory.Difference{}, map[videoid.ID]referenceState{}}
	found.addStates(listedIDs, referenceState{})
	for _, tier := range plan.tiers {
		record := tier[0].record
		for _, held := range tier {
			difference := differences[comparison.getSource(held)]
			found.byInventory[held] = difference
			found.addStates(difference.Missing, referenceState{known: record, included: record})
			found.addStates(difference.Surplus, referenceState{known: record})
		}
	}
	return found, nil
}

func (found *groupDifferences) addStates(ids []videoid.ID, added referenceState) {
	for _, id := range ids {
		previous := found.states[id]
		found.states[id] = referenceState{known: previous.known | added.known, included: previous.included | added.included}
	}
}

// subtractVideos returns the digests of buckets without videos, which are all the differing ones. digests are those
// from before the reconciliation.
func (found *groupDifferences) subtractVideos(digests *bucketDigests, buckets bucketSet, videos []inspectedVideo) (remainders bucketDigests) {
	for bucket := range buckets.All() {
		remainders[bucket] = slices.Clone(digests[bucket])
	}
	setRemainders := func(held holderRecord, column [videoid.BucketCount]wire.Digest) {
		for bucket := range buckets.All() {
			*remainders[bucket][held.holderIndex].getDigest(held.record) = column[bucket]
		}
	}
	remainders.removeVideos(videos, replicaRecord|markerRecord|fragmentRecord) // For the inventories without an exact difference.
	for _, held := range found.listed {
		setRemainders(held, [videoid.BucketCount]wire.Digest{})
	}
	for _, tier := range found.tiers {
		common := found.byInventory[tier[0]].Digests
		for _, video := range videos {
			if digest := &common[video.id.GetBucket()]; digest.Count > 0 && found.wasOnReference(video, tier[0]) {
				digest.Sum -= video.id.GetHash()
				// If wasOnReference has erred, the sum still shows that a video remains.
				if digest.Count > 1 || digest.Sum == 0 {
					digest.Count--
				}
			}
		}
		for _, held := range tier {
			if found.byInventory[held].IsExact {
				setRemainders(held, common)
			}
		}
	}
	return remainders
}

// wasOnReference reports whether the reconciled digests of reference include video. For a video that differs only in
// another tier, it relies on the inspection, so a tier move in between can change a count by one.
func (found *groupDifferences) wasOnReference(video inspectedVideo, reference holderRecord) bool {
	reconciled, holding := found.states[video.id], video.holdings[reference.holderIndex]
	switch {
	case reconciled.known&reference.record != 0:
		return reconciled.included&reference.record != 0
	case reference.record == markerRecord:
		return holding.IsCommitted
	}
	wasUncommitted := !holding.IsCommitted || reconciled.known&^reconciled.included&markerRecord != 0
	return wasUncommitted && (holding.HasReplica || holding.IsCommitted)
}

// deleteBuckets removes the videos of buckets from videos, in place.
func deleteBuckets(videos []inspectedVideo, buckets bucketSet) []inspectedVideo {
	return slices.DeleteFunc(videos, func(video inspectedVideo) bool { return buckets.Has(video.id.GetBucket()) })
}
