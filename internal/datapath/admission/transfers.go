package admission

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A few large videos a second fill a core without any backlog on the loops. So all of a transfer but its first chunk
// waits for the Pacer of its class, which keeps the run queues short for first chunks. Clients that wait for each
// response are only slowed by that. Independent viewers accumulate in the Pacer, until new views are refused.

const (
	// readSliceBytes share one wait, whose wake-ups cost as much as sending several chunks.
	readSliceBytes = 2 << 20
	// These keep a paced transfer far from the timeouts of its client and of an upload's targets.
	maxReadWaitTime   = 4 * time.Second
	maxUploadWaitTime = time.Second
	// A backlog starts when minBacklogCount responses each wait backlogWaitTime for a slice, at a scheduling delay of
	// minBacklogDelay. It ends backlogPeriod after the last such wait. Before it, no slice waits longer, so the node
	// carries the whole load if it can: other programs may cause the delay, and the Pacer alone must start no backlog.
	minBacklogCount = 16
	minBacklogDelay = 20 * time.Millisecond
	backlogWaitTime = 250 * time.Millisecond
	backlogPeriod   = time.Second
	// missesPerWaiter uncached responses count as one, because they slow down first, and are many while a cache fills.
	missesPerWaiter = 4
	// Refusals of cached views prolong a backlog while they exceed the admissions by minExcessRefusalCount, because such
	// a load would start the next one at once. They do so only for maxLimitPeriod, because a few clients that retry
	// without a delay would otherwise sustain it.
	minExcessRefusalCount = 8
	maxLimitPeriod        = 10 * time.Second
	// maxUnpaidViewTime covers about ten views on a node with a tenth of a core, which is enough to tell ranks apart.
	maxUnpaidViewTime = 500 * time.Millisecond
	// viewRankPeriod is far longer than the retries of a player, some of which are admitted once in each period.
	viewRankPeriod = 10 * time.Second
	// minViewedHitsPerSecond is more than one player requests. Below it, no transfer is paced.
	minViewedHitsPerSecond = 5
	// viewerLifetime outlasts a paced response, which counts as a hit only at its end.
	viewerLifetime = 10 * time.Second
)

// StartPacing must precede the use of the gate. Without it, no transfer waits.
func (gate *coreGate) StartPacing(getSchedulingDelay func() time.Duration) {
	gate.getSchedulingDelay = getSchedulingDelay
}

// getViewersDelay returns the scheduling delay, or 0 if it harms no hot reads.
func (gate *coreGate) getViewersDelay() time.Duration {
	if gate.getSchedulingDelay == nil || !gate.HasViewers() {
		return 0
	}
	return gate.getSchedulingDelay()
}

// PaceRead waits until a response may send the next grantedBytes of remainingBytes. class is ClassHot for a response
// from the cache, and otherwise ClassStarted.
func (gate *coreGate) PaceRead(ctx context.Context, class Class, remainingBytes int64) (grantedBytes int64) {
	grantedBytes = min(remainingBytes, readSliceBytes)
	timeout, minDelay := backlogWaitTime, minBacklogDelay
	if gate.IsLimitingLargeViews() {
		timeout, minDelay = maxReadWaitTime, minBacklogDelay/2
	}
	waitTime := gate.paceBytes(ctx, class, grantedBytes, timeout)
	waiterCount := gate.pacers[ClassHot].waiterCount.Load() + gate.pacers[ClassStarted].waiterCount.Load()/missesPerWaiter
	if waitTime >= backlogWaitTime && gate.getViewersDelay() >= minDelay && waiterCount >= minBacklogCount {
		now := gate.readClock()
		gate.backlog.setFor(now, backlogPeriod)
		gate.recentBacklog.setFor(now, maxLimitPeriod)
	}
	return grantedBytes
}

// paceBytes returns the time that it has waited.
func (gate *coreGate) paceBytes(ctx context.Context, class Class, sizeBytes int64, timeout time.Duration) time.Duration {
	pacer := gate.pacers[class]
	if pacer.trySkipQueue(sizeBytes) {
		return 0
	}
	queuedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pacer.waitInQueue(ctx, sizeBytes)
	return time.Since(queuedAt)
}

// AdmitLargeView reports whether to start a response of several chunks. class is as for PaceRead, and key as for AdmitRequest.
//
// During a backlog a view is charged in whole at its start. A queue alone would admit a flood of retries before the
// first of them waits in it, and read-ahead does most of a miss's work before that.
func (gate *coreGate) AdmitLargeView(class Class, key uint64, sizeBytes int64) bool {
	if !gate.IsLimitingLargeViews() {
		return true
	}
	if gate.tryChargeView(class, key, sizeBytes) {
		gate.addExcessRefusals(-1)
		return true
	}
	now := gate.readClock()
	gate.refusal.setFor(now, backlogPeriod)
	if class == ClassHot { // A node with an empty cache would never fill it, if refused misses counted.
		excessCount := gate.addExcessRefusals(1)
		if excessCount >= minExcessRefusalCount && gate.recentBacklog.isActive(now) {
			gate.backlog.setFor(now, backlogPeriod)
		}
	}
	gate.refusedCount[ClassHot].Add(1)
	return false
}

// addExcessRefusals returns the recent refusals of cached views, less the admitted views. Concurrent calls may
// lose a change.
func (gate *coreGate) addExcessRefusals(change int64) (excessCount int64) {
	excessCount = min(max(gate.excessRefusalCount.Load()+change, 0), 2*minExcessRefusalCount)
	gate.excessRefusalCount.Store(excessCount)
	return excessCount
}

// tryChargeView prefers the videos with a high rank, which leave too much unpaid time for the others. So the retries of
// a refused view are refused too, on every node. Otherwise most admitted views would be retries, which are already late.
func (gate *coreGate) tryChargeView(class Class, key uint64, sizeBytes int64) bool {
	now := time.Now()
	maxUnpaidTime := time.Duration(computeRank(key, now, viewRankPeriod) * float64(maxUnpaidViewTime))
	if gate.pacers[class].tryStartView(maxUnpaidTime, sizeBytes) {
		return true
	}
	// Large views are too few to replace the entries of missRefusals, so the key changes with each rankPeriod.
	periodKey := key + uint64(now.UnixNano()/int64(rankPeriod))<<refusalTagShift
	isPopularMiss := class != ClassHot && !gate.missRefusals.tryCountRefusal(periodKey)
	return isPopularMiss && gate.pacers[ClassHot].tryStartView(maxUnpaidTime, sizeBytes)
}

// IsLimitingLargeViews reports whether AdmitLargeView may refuse a view.
func (gate *coreGate) IsLimitingLargeViews() bool { return gate.backlog.isActive(gate.readClock()) }

// AdmitUpload reports whether the cores have room for a new upload. sizeBytes is negative if it is unknown.
func (gate *coreGate) AdmitUpload(sizeBytes int64) bool {
	isLarge := sizeBytes < 0 || sizeBytes > videoid.ChunkBytes
	if isLarge && gate.refusal.isActive(gate.readClock()) {
		gate.refusedCount[ClassUpload].Add(1)
		return false
	}
	return gate.AdmitRequest(ClassUpload, rand.Uint64())
}

// pacedBody is an upload's body that waits after each chunk.
type pacedBody struct {
	ctx          context.Context
	gate         *coreGate
	body         io.Reader
	unpacedBytes int64
}

// PaceUpload returns body, slowed while hot reads wait for cores. A video of one chunk never waits. The caller calls
// finishUpload when the upload ends.
func (gate *coreGate) PaceUpload(ctx context.Context, body io.Reader) (paced io.Reader, finishUpload func()) {
	gate.runningUploadCount.Add(1)
	return &pacedBody{ctx: ctx, gate: gate, body: body}, func() { gate.runningUploadCount.Add(-1) }
}

// shouldPaceUploads exempts a node's only upload until views in progress are slowed too. The slow start and the low
// target delay of ClassUpload are for many uploads at once. See journal/real-size-reads.md.
func (gate *coreGate) shouldPaceUploads() bool {
	return gate.runningUploadCount.Load() > 1 || gate.pacers[ClassStarted].IsActive()
}

func (paced *pacedBody) Read(buffer []byte) (int, error) {
	for ; paced.unpacedBytes > videoid.ChunkBytes; paced.unpacedBytes -= videoid.ChunkBytes {
		if paced.gate.shouldPaceUploads() {
			paced.gate.paceBytes(paced.ctx, ClassUpload, videoid.ChunkBytes, maxUploadWaitTime)
		}
	}
	byteCount, err := paced.body.Read(buffer)
	paced.unpacedBytes += int64(byteCount)
	return byteCount, err
}
