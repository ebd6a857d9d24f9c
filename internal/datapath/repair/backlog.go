package repair

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/placement"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// A page is full with pageRecordCount missing records in minPageBucketCount buckets, or with maxPageRecordCount in any.
	// Each holder has a bucket on one disk, so a page of few buckets would leave most disks idle.
	pageRecordCount    = 4096
	minPageBucketCount = 32
	maxPageRecordCount = 512 << 10
	// maxListedPerRecord bounds the IDs that a page lists, as a multiple of pageRecordCount.
	maxListedPerRecord = 32
	// A margin is the number of further records that a video can lose and stay readable.
	lowestMargin, highestMargin = math.MinInt, math.MaxInt
)

// bucketKey names the replicas or the fragments of one inventory bucket.
type bucketKey struct {
	group uint32
	kind  blobstore.Kind
	index int
}

// source is one version of a group's inventory. Any of its nodes can list it.
type source struct {
	group   uint32
	kind    blobstore.Kind
	nodes   []clustermap.NodeIndex
	digests []wire.Digest // By bucket, at the time of the scan.
}

// bucket is an inventory bucket whose digest differs from that of a source.
type bucket struct {
	bucketKey
	sources     []*source
	listedCount int // The IDs that the sources have in the bucket.
	redundancy  redundancy
	// order is random per group and node, so that nodes which lack the same videos start far apart.
	order uint64

	// The fields below are guarded by the backlog's mutex.

	// missingCount comes from the digests' counts, until the bucket has been listed. ownCount is the
	// number of records that this node had at that time.
	missingCount, ownCount int
	isInPage               bool
	// lacksOnlyLostVideos is the result of a page of the latest comparison.
	lacksOnlyLostVideos bool
	attempts            attempts
}

// attempts is what earlier pages found out about a bucket.
type attempts struct {
	// deferredMargin, if hasDeferred, is the lowest margin of the records that yielded to more urgent ones.
	deferredMargin int
	hasDeferred    bool
	// failedAt is set if the last page left only records that could not be repaired.
	firstFailedAt, failedAt time.Time
}

// getMargin returns a lower bound of the margins of the bucket's missing records.
func (bucket *bucket) getMargin() int {
	if bucket.attempts.hasDeferred {
		return max(bucket.redundancy.minMargin, bucket.attempts.deferredMargin)
	}
	return bucket.redundancy.minMargin
}

// precedence orders buckets before their margins do.
type precedence int

const (
	precedenceMissing    precedence = iota // Records are known to be missing.
	precedenceDiffering                    // The digests differ, probably because this node has more records.
	precedenceBackingOff                   // The last attempt failed.
)

// getPrecedence backs off for as long as the bucket has been failing, which doubles each delay.
func (bucket *bucket) getPrecedence(now time.Time) precedence {
	failedAt := bucket.attempts.failedAt
	switch {
	case !failedAt.IsZero() && now.Sub(failedAt) < max(roundInterval, failedAt.Sub(bucket.attempts.firstFailedAt)):
		return precedenceBackingOff
	case bucket.missingCount == 0:
		return precedenceDiffering
	}
	return precedenceMissing
}

// page is the buckets that are being listed and repaired. They have one precedence.
type page struct {
	buckets    []*bucket
	precedence precedence
}

// outcome is what a page has left undone in one bucket.
type outcome struct {
	missingCount, ownCount int // As in bucket.
	lostCount              int // The part of missingCount whose tasks have isLost.
	deferredMargin         int
	hasDeferred            bool
	hasFailed              bool
	// isUnlisted is set if a source failed to list the bucket, so missingCount may be too low.
	isUnlisted bool
}

func (result outcome) lacksOnlyLostVideos() bool {
	return result.lostCount > 0 && result.lostCount == result.missingCount && !result.isUnlisted
}

// backlog is the priority queue of everything that this node lacks, least redundant first. It holds
// buckets and no IDs, so its size depends on the number of groups only. It performs no I/O, and is
// safe for concurrent use.
type backlog struct {
	mutex   sync.Mutex
	buckets map[bucketKey]*bucket
	// moveEnds are the moves to this node that are complete once their group has no bucket.
	moveEnds   []placement.MoveEnd
	replacedAt time.Time
	// isSuspended holds the kinds of record that this node has failed to store since replacedAt.
	isSuspended [blobstore.KindCount]bool
}

// replace installs the result of a comparison. A bucket keeps its attempts, unless they are outdated.
func (backlog *backlog) replace(buckets []*bucket, moveEnds []placement.MoveEnd, now time.Time) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	next := make(map[bucketKey]*bucket, len(buckets))
	for _, added := range buckets {
		if previous := backlog.buckets[added.bucketKey]; previous != nil && !added.redundancy.supersedes(previous.redundancy) {
			added.attempts = previous.attempts
		}
		next[added.bucketKey] = added
	}
	backlog.buckets, backlog.moveEnds, backlog.replacedAt = next, moveEnds, now
	clear(backlog.isSuspended[:])
}

// listWaitingLocked returns the buckets that a page may take. Each fails at most once per comparison.
func (backlog *backlog) listWaitingLocked() (waiting []*bucket) {
	for _, candidate := range backlog.buckets {
		if !candidate.isInPage && !backlog.isSuspended[candidate.kind] && candidate.attempts.failedAt.Before(backlog.replacedAt) {
			waiting = append(waiting, candidate)
		}
	}
	return waiting
}

// takePage returns the most urgent buckets, or none if there is nothing to do before the next comparison.
func (backlog *backlog) takePage(now time.Time) (taken page) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	waiting := backlog.listWaitingLocked()
	slices.SortFunc(waiting, func(left, right *bucket) int {
		return cmp.Or(cmp.Compare(left.getPrecedence(now), right.getPrecedence(now)), cmp.Compare(left.getMargin(), right.getMargin()),
			cmp.Compare(left.kind, right.kind), cmp.Compare(left.order, right.order), cmp.Compare(left.index, right.index))
	})
	recordCount := 0
	for _, next := range waiting {
		isFull := recordCount >= pageRecordCount && len(taken.buckets) >= minPageBucketCount || recordCount >= maxPageRecordCount
		if isFull || recordCount > 0 && next.getPrecedence(now) != taken.precedence {
			break
		}
		next.isInPage = true
		taken.buckets, taken.precedence = append(taken.buckets, next), next.getPrecedence(now)
		recordCount += max(1, next.missingCount, next.listedCount/maxListedPerRecord)
	}
	return taken
}

// getShortRemainder returns the buckets that count as missing records, or none if they list over pageRecordCount IDs.
func (backlog *backlog) getShortRemainder() (remainder page) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	listedCount := 0
	for _, counted := range backlog.buckets {
		if counted.missingCount > 0 {
			remainder.buckets, listedCount = append(remainder.buckets, counted), listedCount+counted.listedCount
		}
	}
	if listedCount > pageRecordCount {
		return page{}
	}
	return remainder
}

// setListedCounts replaces the estimates of a page's buckets with the counts of their tasks. In an estimate, a
// surplus of this node hides missing records, and a surplus of the source counts as missing.
func (backlog *backlog) setListedCounts(listed page, tasks []task, outcomes map[bucketKey]outcome, getOwnCount func(bucketKey) int) {
	taskCounts := map[bucketKey]int{}
	for _, item := range tasks {
		taskCounts[getBucketKey(item.id, item.kind)]++
	}
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	for _, taken := range listed.buckets {
		if !outcomes[taken.bucketKey].isUnlisted {
			taken.missingCount, taken.ownCount = taskCounts[taken.bucketKey], getOwnCount(taken.bucketKey)
		}
	}
}

// getMarginLimit returns the highest margin that the current page may repair in records of kind.
// Above it, a bucket outside the page may be more urgent.
func (backlog *backlog) getMarginLimit(current page, kind blobstore.Kind, now time.Time) int {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	if backlog.isSuspended[kind] {
		return lowestMargin
	}
	limit := highestMargin
	for _, other := range backlog.listWaitingLocked() {
		switch {
		case other.getPrecedence(now) != precedenceMissing:
		case current.precedence == precedenceBackingOff:
			return lowestMargin
		case other.kind < kind: // Of equal margins, replicas come first.
			limit = min(limit, other.getMargin()-1)
		default:
			limit = min(limit, other.getMargin())
		}
	}
	return limit
}

// getCurrentMargin returns a task's margin, raised to the bound of the latest comparison: holders that
// were unresponsive at the inspection may have returned.
func (backlog *backlog) getCurrentMargin(item *task) int {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	if current := backlog.buckets[getBucketKey(item.id, item.kind)]; current != nil {
		return max(item.margin, current.redundancy.minMargin)
	}
	return item.margin
}

// finishPage removes the buckets without an outcome, and records the outcomes of the others.
func (backlog *backlog) finishPage(finished page, outcomes map[bucketKey]outcome, now time.Time) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	for _, taken := range finished.buckets {
		current := backlog.buckets[taken.bucketKey]
		result, isUnfinished := outcomes[taken.bucketKey]
		switch {
		case current == taken && !isUnfinished:
			delete(backlog.buckets, taken.bucketKey)
		case current == nil || !isUnfinished || current.redundancy.supersedes(taken.redundancy):
			// The bucket of a newer comparison may have records that the page did not list.
		default:
			if current == taken && !result.isUnlisted || result.missingCount > current.missingCount {
				current.missingCount, current.ownCount = result.missingCount, result.ownCount
			}
			current.lacksOnlyLostVideos = current == taken && result.lacksOnlyLostVideos()
			current.isInPage, current.attempts = false, current.attempts.add(result, now)
		}
	}
}

func (previous attempts) add(result outcome, now time.Time) attempts {
	next := attempts{deferredMargin: result.deferredMargin, hasDeferred: result.hasDeferred, firstFailedAt: previous.firstFailedAt}
	if result.hasFailed && !result.hasDeferred {
		next.firstFailedAt, next.failedAt = cmp.Or(previous.firstFailedAt, now), now
	}
	return next
}

// suspend withholds the buckets of kind until the next comparison.
func (backlog *backlog) suspend(kind blobstore.Kind) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	backlog.isSuspended[kind] = true
}

// countMissingRecords subtracts what each bucket has gained since it was counted, which includes the
// fragments that neighbors have written. getOwnCount returns the records that this node has now.
func (backlog *backlog) countMissingRecords(getOwnCount func(bucketKey) int) (missingCount int) {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	for key, counted := range backlog.buckets {
		if counted.missingCount > 0 {
			missingCount += max(0, counted.missingCount-max(0, getOwnCount(key)-counted.ownCount))
		}
	}
	return missingCount
}

// listFilledEnds returns the moves to this node whose groups lack nothing that any member can supply. A lost video stays in
// the backlog, but a move that waited for it would keep its slot out of every listing.
func (backlog *backlog) listFilledEnds() []placement.MoveEnd {
	backlog.mutex.Lock()
	defer backlog.mutex.Unlock()
	hasBucket := map[uint32]bool{}
	for key, remaining := range backlog.buckets {
		hasBucket[key.group] = hasBucket[key.group] || !remaining.lacksOnlyLostVideos
	}
	return slices.DeleteFunc(slices.Clone(backlog.moveEnds), func(end placement.MoveEnd) bool { return hasBucket[end.Group] })
}

func getBucketKey(id videoid.ID, kind blobstore.Kind) bucketKey {
	return bucketKey{group: id.GetGroup(), kind: kind, index: id.GetBucket()}
}
