package admission

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/workclass"
)

// A few large videos a second fill a core without any backlog on the loops. So all of a transfer but its first chunk
// waits for the Pacer of its class, which keeps the run queues short for first chunks. Clients that wait for each
// response are only slowed by that. Independent viewers accumulate in the Pacer, until new views are refused.
// Bursts of other processes lengthen the run queues too, so both need cores that are saturated.

const (
	// readSliceBytes share one wait, whose wake-ups cost as much as sending several chunks.
	readSliceBytes = 2 << 20
	// These keep a paced transfer far from the timeouts of its client and of an upload's targets.
	maxReadWaitTime   = 4 * time.Second
	maxUploadWaitTime = time.Second
	// maxUnsaturatedWaitTime still spreads a burst of responses, but lets none accumulate while cores are idle.
	maxUnsaturatedWaitTime = 50 * time.Millisecond
	// A backlog starts when minBacklogCount responses each wait backlogWaitTime for a slice. It ends backlogPeriod
	// after the last such wait.
	minBacklogCount = 16
	backlogWaitTime = 500 * time.Millisecond
	backlogPeriod   = time.Second
	// Refusals prolong the limit, because their retries would start the next backlog at once. They do so only for
	// maxLimitPeriod, because a few clients that retry without a delay would otherwise sustain it.
	maxLimitPeriod = 10 * time.Second
	// minViewedHitsPerSecond is more than one player requests. Below it, no transfer is paced.
	minViewedHitsPerSecond = 5
	// viewerLifetime outlasts a paced response, which counts as a hit only at its end.
	viewerLifetime = 10 * time.Second
)

// StartPacing must precede the use of the gate. Without it, no transfer waits.
func (gate *coreGate) StartPacing(getSchedulingDelay func() time.Duration) {
	gate.getSchedulingDelay = getSchedulingDelay
}

// WatchSaturation must precede the use of the gate. Without it, no large view is refused.
func (gate *coreGate) WatchSaturation(isSaturated func() bool) { gate.isSaturated = isSaturated }

// getViewersDelay returns the scheduling delay, or 0 if it harms no hot reads.
func (gate *coreGate) getViewersDelay() time.Duration {
	if gate.getSchedulingDelay == nil || !gate.HasViewers() {
		return 0
	}
	return gate.getSchedulingDelay()
}

// PaceRead waits until a response may send the next grantedBytes of remainingBytes. class is workclass.Hot for a response
// from the cache, workclass.Batch for a batch read, and otherwise workclass.Started.
func (gate *coreGate) PaceRead(ctx context.Context, class workclass.Class, remainingBytes int64) (grantedBytes int64) {
	grantedBytes = min(remainingBytes, readSliceBytes)
	if !gate.isSaturated() {
		gate.paceBytes(ctx, class, grantedBytes, maxUnsaturatedWaitTime)
		return grantedBytes
	}
	waitTime := gate.paceBytes(ctx, class, grantedBytes, maxReadWaitTime)
	if class != workclass.Batch && waitTime >= backlogWaitTime &&
		gate.pacers[workclass.Hot].waiterCount.Load()+gate.pacers[workclass.Started].waiterCount.Load() >= minBacklogCount {
		now := gate.readClock()
		gate.backlog.setFor(now, backlogPeriod)
		gate.recentBacklog.setFor(now, maxLimitPeriod)
	}
	return grantedBytes
}

// paceBytes returns the time that it has waited.
func (gate *coreGate) paceBytes(ctx context.Context, class workclass.Class, sizeBytes int64, timeout time.Duration) time.Duration {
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

// AdmitLargeView reports whether to start a response of several chunks. class is as for PaceRead.
//
// During a backlog a view is charged in whole at its start. A queue alone would admit a flood of retries before the
// first of them waits in it, and read-ahead does most of a miss's work before that.
func (gate *coreGate) AdmitLargeView(class workclass.Class, sizeBytes int64) bool {
	if !gate.IsLimitingLargeViews() || gate.pacers[class].tryStartView(sizeBytes) {
		return true
	}
	if now := gate.readClock(); gate.recentBacklog.isActive(now) {
		gate.refusal.setFor(now, backlogPeriod)
	}
	gate.refusedCount[workclass.Hot].Add(1)
	return false
}

// IsLimitingLargeViews reports whether AdmitLargeView may refuse a view.
func (gate *coreGate) IsLimitingLargeViews() bool {
	now := gate.readClock()
	return (gate.backlog.isActive(now) || gate.refusal.isActive(now)) && gate.isSaturated()
}

// AdmitBatchRead reports whether the cores have room for the start of a batch read. key is as for AdmitRequest.
func (gate *coreGate) AdmitBatchRead(key uint64) bool {
	if gate.IsLimitingLargeViews() {
		gate.refusedCount[workclass.Batch].Add(1)
		return false
	}
	return gate.AdmitRequest(workclass.Batch, key)
}

// AdmitUpload reports whether the cores have room for a new upload. sizeBytes is negative if it is unknown.
func (gate *coreGate) AdmitUpload(sizeBytes int64) bool {
	isLarge := sizeBytes < 0 || sizeBytes > videoid.ChunkBytes
	if isLarge && gate.refusal.isActive(gate.readClock()) && gate.isSaturated() {
		gate.refusedCount[workclass.Upload].Add(1)
		return false
	}
	return gate.AdmitRequest(workclass.Upload, rand.Uint64())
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
// target delay of workclass.Upload are for many uploads at once. See journal/real-size-reads.md.
func (gate *coreGate) shouldPaceUploads() bool {
	return gate.runningUploadCount.Load() > 1 || gate.pacers[workclass.Started].IsActive()
}

func (paced *pacedBody) Read(buffer []byte) (int, error) {
	for ; paced.unpacedBytes > videoid.ChunkBytes; paced.unpacedBytes -= videoid.ChunkBytes {
		if paced.gate.shouldPaceUploads() {
			paced.gate.paceBytes(paced.ctx, workclass.Upload, videoid.ChunkBytes, maxUploadWaitTime)
		}
	}
	byteCount, err := paced.body.Read(buffer)
	paced.unpacedBytes += int64(byteCount)
	return byteCount, err
}
