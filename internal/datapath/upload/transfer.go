package upload

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxUploadChunks bounds the chunks of one upload that lack a quorum: 16 MiB per cross-region round trip.
const maxUploadChunks = 64

// transfer is one upload to one group, at its gateway. The request's goroutine starts the chunks and the last step.
// Their replies and one timer do the rest, through applyEvent.
type transfer struct {
	uploader *Uploader
	destination
	source   *chunkSource
	key      localstore.UploadKey
	inFlight *semaphore.Weighted // One unit per chunk that lacks a quorum.
	ended    chan struct{}       // It is closed at the end of phaseStoring.

	appendCalls, finalCalls callSet

	// Only the request's goroutine uses these.
	isImport    bool
	isCommitted bool // An import stores a committed video again, because its stripe is not durable.
	draw        restartDrawer
	drawnAt     time.Time
	successor   destination
	predecessor *transfer
	readAhead   []chunk // The next chunks from the predecessors. Each holds one unit of the replay budget.

	mutex   sync.Mutex
	machine machine
	// finalStep stores the video, under the version of the group that machine has.
	finalStep *step
	pollTimer *time.Timer // It is nil unless a poll is scheduled.
	// keptChunks holds the chunks that the parked targets may lack.
	keptChunks map[int]chunk
	// detachedBytes is the budget that a durable video holds until its remaining targets have answered.
	detachedBytes int64
}

func (uploader *Uploader) newTransfer(drawn destination, source *chunkSource, draw restartDrawer) *transfer {
	created := &transfer{
		uploader: uploader, destination: drawn, source: source, draw: draw, ended: make(chan struct{}),
		machine: machine{clusterMap: drawn.view.Map, group: drawn.group, ownRegion: drawn.view.Region, targets: drawn.targets},
	}
	_, _ = cryptorand.Read(created.key[:]) // It never fails.
	return created
}

// storeVideo sends the body, and makes it durable under the ID that getID then returns. After an error, the caller
// calls cancelTargets.
//
// A body of less than a chunk travels with that ID, except in an import. Nothing may remove the replica of an import,
// so full or failed disks must refuse its body before any target seals it. It is also staged for targets that were just full:
// a refusal after the ID leaves a tombstone on every candidate, and those would use up the space that deletes need.
func (transfer *transfer) storeVideo(ctx context.Context, getID func() (videoid.ID, error)) error {
	var err error
	if transfer.source.sizeBytes == 0 {
		_, err = transfer.source.getChunk(0)
	}
	if err != nil {
		return err
	}
	request, budget := wire.WriteReplicaRequest{Step: wire.WriteStepSeal, UploadKey: transfer.key}, transfer.uploader.budget
	if transfer.source.sizeBytes >= videoid.ChunkBytes || transfer.isImport || transfer.uploader.getGroupSampler(transfer.source).hasFullTarget(transfer.destination) {
		err = transfer.stageChunks(ctx)
	} else if err = budget.acquireChunk(ctx); err == nil {
		defer budget.retained.Release(1)
		defer budget.inFlight.Release(1)
		first := transfer.source.chunks[0]
		request.Step, request.Data, request.Owner = wire.WriteStepWhole, first.data, first.owner
	}
	if err != nil {
		return err
	}
	request.ID, err = getID()
	if err != nil {
		return err
	}
	request.IsNewVideo = !transfer.isCommitted
	return transfer.makeDurable(ctx, request)
}

// stageChunks sends the body to the targets, and returns once each chunk has a quorum.
func (transfer *transfer) stageChunks(ctx context.Context) error {
	transfer.inFlight = semaphore.NewWeighted(maxUploadChunks)
	transfer.keptChunks = map[int]chunk{}
	transfer.source.beforeRead = func() error { return transfer.checkTargets(ctx) }
	transfer.applyEvent(transfer.machine.startStaging)
	defer transfer.releaseReadAhead()
	for index := 0; ; index++ {
		next, err := transfer.loadChunk(ctx, index)
		if err != nil {
			return err
		}
		if next.data == nil {
			break
		}
		err = transfer.startChunk(ctx, index, next)
		next.owner.Release()
		if err != nil {
			return err
		}
	}
	err := transfer.inFlight.Acquire(ctx, maxUploadChunks)
	if err == nil {
		err = transfer.checkTargets(ctx)
	}
	transfer.applyEvent(func(time.Time) { transfer.machine.finishStaging() })
	return cmp.Or(err, transfer.checkNotFailed())
}

// startChunk sends one chunk once the upload's limit and the gateway's budget have room for it.
func (transfer *transfer) startChunk(ctx context.Context, index int, sent chunk) error {
	if err := transfer.checkTargets(ctx); err != nil {
		return err
	}
	if err := transfer.inFlight.Acquire(ctx, 1); err != nil {
		return err
	}
	transfer.applyEvent(func(time.Time) { transfer.machine.dropSkippedTargets() })
	if err := transfer.uploader.budget.acquireChunk(ctx); err != nil {
		return err
	}
	var slots clustermap.SlotSet
	progress := &chunkProgress{index: index, sent: chunk{sent.data, sent.owner.Retain()}}
	transfer.applyEvent(func(now time.Time) { slots = transfer.machine.startChunk(progress, now) })
	appendStep := &step{destination: transfer.destination, calls: &transfer.appendCalls, request: wire.WriteReplicaRequest{
		Step: wire.WriteStepAppend, UploadKey: transfer.key, ChunkIndex: index, Data: sent.data, Owner: sent.owner,
		IsS3Journal: transfer.source.isS3Journal,
	}}
	appendStep.handleOutcome = func(received outcome) {
		transfer.applyEvent(func(now time.Time) { transfer.machine.handleAppendOutcome(progress, received, now) })
	}
	appendStep.sendOnRoutes(appendStep.planRoutes(slots))
	return nil
}

// makeDurable sends the last step, and returns as soon as the video is durable. The remaining targets finish
// in the background, if the budget has room for their payload. Otherwise repair gives them the video.
func (transfer *transfer) makeDurable(ctx context.Context, request wire.WriteReplicaRequest) error {
	finalStep := &step{destination: transfer.destination, request: request, calls: &transfer.finalCalls, acceptsMarker: !transfer.isImport}
	finalStep.handleOutcome = func(received outcome) {
		transfer.applyEvent(func(now time.Time) { transfer.machine.handleFinalOutcome(received, now) })
	}
	body := bodyState{endedAt: transfer.source.readAt, isWhole: request.Step == wire.WriteStepWhole, canReplay: transfer.source.canReplay()}
	var routes []route
	transfer.applyEvent(func(now time.Time) {
		transfer.finalStep = finalStep
		transfer.followMapLocked(now)
		finalStep = transfer.finalStep
		if body.isWhole {
			routes = finalStep.planRoutes(transfer.targets)
		}
		transfer.machine.startStoring(body, routes, now)
	})
	finalStep.sendOnRoutes(routes)
	err := transfer.awaitDurability(ctx)
	if err != nil || !transfer.detachPayload(len(request.Data)) {
		transfer.finalCalls.cancelSlots(transfer.view.GetCandidateSlots(transfer.group))
	}
	return err
}

// awaitDurability returns once phaseStoring has ended. The end of ctx stops only a wait beyond peer.LagTimeout, because
// a timely write costs less than its abort.
func (transfer *transfer) awaitDurability(ctx context.Context) error {
	timelyUntil := time.Now().Add(peer.LagTimeout)
	select {
	case <-transfer.ended:
	case <-ctx.Done():
		select {
		case <-transfer.ended:
		case <-time.After(time.Until(timelyUntil)):
			transfer.applyEvent(func(time.Time) { transfer.machine.failStoring() })
			return ctx.Err()
		}
	}
	return transfer.checkNotFailed()
}

// detachPayload reports whether the calls of a durable video may outlive its upload.
func (transfer *transfer) detachPayload(payloadBytes int) bool {
	if payloadBytes <= maxInteractiveBytes { // The transport copies such a payload, and bounds those copies itself.
		return true
	}
	if !transfer.uploader.budget.detached.TryAcquire(videoid.ChunkBytes) {
		return false
	}
	transfer.applyEvent(func(time.Time) { transfer.detachedBytes = videoid.ChunkBytes })
	return true
}

// cancelTargets frees the chunks of the transfer and its predecessors, here and on the targets.
func (transfer *transfer) cancelTargets() {
	transfer.releasePredecessor()
	transfer.applyEvent(func(time.Time) {
		transfer.machine.freeChunks(transfer.targets)
		for _, kept := range transfer.keptChunks {
			kept.owner.Release()
			transfer.uploader.budget.detached.Release(videoid.ChunkBytes)
		}
		clear(transfer.keptChunks)
	})
}
