package policysim

import (
	"math"
	"time"

	"github.com/coralreel/coralreel/internal/core/policy"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// rebuildRetention is how long a regional owner keeps rebuilt chunks after their last
// use, on average: for 4 s, which it checks once a second.
const rebuildRetention = 4500 * time.Millisecond

// Counters are the events that a running cluster also counts.
type Counters struct {
	// Demotions counts the videos that lost their last replica.
	Demotions int64 `json:"demotions"`
	// Promotions counts once per video and region.
	Promotions int64 `json:"promotions"`
	// Rebuilds counts fetches of fragments, each of which may serve several reads.
	Rebuilds int64 `json:"rebuilds"`
}

// totals accumulates over the measured part of a trace.
type totals struct {
	Counters
	readCount, slowReadCount, releaseCount, diskOperationCount int64
	crossRegionBytes                                           float64
	capacityDisks                                              diskLoad
	// Sums over sampleCount samples of the stored bytes.
	fastBytes, stripeBytes, libraryBytes float64
	sampleCount                          int
	peakFastShare                        float64
}

// videoState is where the bytes of a video are.
type videoState struct {
	hasReplicas [RegionCount]bool
	isCommitted bool
}

// rebuild is the prefix of a video that a regional owner has in memory.
type rebuild struct {
	expiresAt   time.Duration
	prefixBytes int64
}

// ledger models the storage system under one policy, and charges for its actions.
type ledger struct {
	videos          []Video
	budgetShare     float64
	stripe          stripeModel
	ratioController ratioController // its targetRatio is 0 if budgetShare is fixed

	states       []videoState
	rebuilds     [][RegionCount]rebuild
	fastBytes    [RegionCount]int64 // both replicas counted
	libraryBytes int64
	stripeBytes  int64
	totals       totals
}

func newLedger(trace *Trace, options Options) *ledger {
	l := &ledger{
		videos:          trace.Videos,
		budgetShare:     options.BudgetShare,
		stripe:          newStripeModel(options),
		ratioController: ratioController{targetRatio: options.StorageRatio},
		states:          make([]videoState, len(trace.Videos)),
		rebuilds:        make([][RegionCount]rebuild, len(trace.Videos)),
	}
	for index, video := range trace.Videos {
		if video.CreatedAt < 0 {
			l.states[index].isCommitted = true
			l.libraryBytes += video.SizeBytes
			l.stripeBytes += l.stripe.computeStoredBytes(video.SizeBytes)
		}
	}
	return l
}

// getRegionBudgetBytes returns the fast bytes that one region may use.
func (l *ledger) getRegionBudgetBytes() int64 {
	return int64(l.budgetShare * float64(l.libraryBytes) / RegionCount)
}

// updateBudget adapts the budget to Options.StorageRatio, at the end of a step.
func (l *ledger) updateBudget() {
	if l.ratioController.targetRatio == 0 || l.libraryBytes == 0 {
		return
	}
	stripeShare := float64(l.stripeBytes) / float64(l.libraryBytes)
	l.budgetShare = l.ratioController.updateBudgetShare(stripeShare, l.sumFastBytes()/float64(l.libraryBytes))
}

func (l *ledger) sumFastBytes() float64 {
	return float64(l.fastBytes[0] + l.fastBytes[1] + l.fastBytes[2])
}

// getReplicaBytes returns the fast bytes that video takes in one region.
func (l *ledger) getReplicaBytes(video VideoIndex) int64 {
	return policy.ReplicasPerRegion * l.videos[video].SizeBytes
}

func (l *ledger) hasReplicas(video VideoIndex, region int) bool {
	return l.states[video].hasReplicas[region]
}

// uploadVideo stores six replicas. Their writes cost the same under every policy and are not charged.
func (l *ledger) uploadVideo(video VideoIndex) {
	l.libraryBytes += l.videos[video].SizeBytes
	for region := range RegionCount {
		l.states[video].hasReplicas[region] = true
		l.fastBytes[region] += l.getReplicaBytes(video)
	}
}

func (l *ledger) deleteVideo(video VideoIndex) {
	l.libraryBytes -= l.videos[video].SizeBytes
	if l.states[video].isCommitted {
		l.stripeBytes -= l.stripe.computeStoredBytes(l.videos[video].SizeBytes)
	}
	for region := range RegionCount {
		if l.hasReplicas(video, region) {
			l.fastBytes[region] -= l.getReplicaBytes(video)
		}
	}
	l.states[video] = videoState{}
}

func (l *ledger) serveRead(read Read) {
	isCold := !l.hasReplicas(read.Video, int(read.Region))
	if isCold && read.IsPrefetch {
		l.servePrefetch(read)
	} else if isCold {
		l.rebuildRange(read)
	}
	if read.startsView() {
		if l.totals.readCount++; isCold {
			l.totals.slowReadCount++
		}
	}
}

func countChunks(fraction float32, videoBytes int64) int64 {
	return int64(math.Ceil(float64(fraction) * float64(videoBytes) / videoid.ChunkBytes))
}

// rebuildRange fetches the chunks of read that the regional owner has not retained.
func (l *ledger) rebuildRange(read Read) {
	sizeBytes, now := l.videos[read.Video].SizeBytes, read.Time
	prefixBytes := min(sizeBytes, countChunks(read.Fraction, sizeBytes)*videoid.ChunkBytes)
	retained := &l.rebuilds[read.Video][read.Region]
	if now >= retained.expiresAt {
		retained.prefixBytes = 0
	}
	retained.expiresAt = now + rebuildRetention
	if prefixBytes > retained.prefixBytes {
		if read.StartFraction == 0 || retained.prefixBytes == 0 {
			l.totals.Rebuilds++
			// Holders read ahead, so the later ranges of a view need no seek.
			l.totals.capacityDisks.seekCount += int64(l.stripe.dataFragmentCount + extraSeeksPerRebuild)
		}
		start := max(retained.prefixBytes, int64(float64(read.StartFraction)*float64(sizeBytes)))
		l.totals.diskOperationCount += int64(l.stripe.dataFragmentCount)
		l.totals.crossRegionBytes += policy.ComputeCrossRegionShare(l.stripe.width) * float64(prefixBytes-start)
		l.totals.capacityDisks.transferredBytes += float64(prefixBytes - start)
		retained.prefixBytes = prefixBytes
	}
}

// promoteVideo writes replicas of a video that has none in region.
func (l *ledger) promoteVideo(video VideoIndex, region int, now time.Duration) {
	l.rebuildRange(Read{Time: now, Video: video, Region: uint8(region), Fraction: 1})
	l.states[video].hasReplicas[region] = true
	l.fastBytes[region] += l.getReplicaBytes(video)
	l.totals.Promotions++
	l.totals.diskOperationCount += policy.ReplicasPerRegion
}

// releaseReplicas drops the replicas in region. The first release encodes the
// stripe, which moves no bytes across regions.
func (l *ledger) releaseReplicas(video VideoIndex, region int) {
	state := &l.states[video]
	if !state.isCommitted {
		state.isCommitted = true
		storedBytes := l.stripe.computeStoredBytes(l.videos[video].SizeBytes)
		l.stripeBytes += storedBytes
		l.totals.capacityDisks.seekCount += int64(RegionCount * l.stripe.width)
		l.totals.capacityDisks.transferredBytes += float64(storedBytes)
		l.totals.diskOperationCount += l.stripe.countEncodeOperations()
	}
	state.hasReplicas[region] = false
	l.fastBytes[region] -= l.getReplicaBytes(video)
	l.totals.releaseCount++
	if state.hasReplicas == [RegionCount]bool{} {
		l.totals.Demotions++
	}
}

// sampleStorage adds the current stored bytes to the time averages.
func (l *ledger) sampleStorage() {
	l.totals.sampleCount++
	l.totals.fastBytes += l.sumFastBytes()
	l.totals.stripeBytes += float64(l.stripeBytes)
	l.totals.libraryBytes += float64(l.libraryBytes)
	l.samplePeak()
}

func (l *ledger) samplePeak() {
	share := divideOrZero(l.sumFastBytes(), float64(l.libraryBytes))
	l.totals.peakFastShare = max(l.totals.peakFastShare, share)
}

func divideOrZero(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
