package upload

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/failurelog"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// windowChunks bounds the chunks of one upload that lack a quorum: 16 MiB per cross-region round trip.
	windowChunks = 64
	// renewalInterval lets a staged upload outlast several lost renewals.
	renewalInterval = localstore.UploadLeaseDuration / 5
)

var errTargetDropped = errors.New("an upload continues without one target")

// transfer is one upload at its gateway.
type transfer struct {
	uploader     *Uploader
	view         peer.View
	fields       videoid.Fields
	chunkDigests []videoid.Digest
	wholeVideo   []byte // Set if the video is shorter than a chunk, and so is sent in one step.
	// appends counts, by slot, the chunks whose outcome is outstanding. A seal must follow all of them.
	appends map[int]*sync.WaitGroup

	mutex sync.Mutex
	// targets holds the slots that have failed no step, and have neither sealed nor been canceled.
	targets  clustermap.SlotSet
	failures peer.Failures
}

func (transfer *transfer) addChunk(chunk []byte) {
	transfer.chunkDigests = append(transfer.chunkDigests, videoid.ComputeDigest(chunk))
	transfer.fields.SizeBytes += int64(len(chunk))
}

func (transfer *transfer) getTargets() clustermap.SlotSet {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	return transfer.targets
}

func (transfer *transfer) getFailures() peer.Failures {
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	return maps.Clone(transfer.failures)
}

// streamChunks stages chunk, and the rest of body, on the targets. It returns once each chunk has a
// quorum. The caller must then call makeDurable or cancel.
func (transfer *transfer) streamChunks(ctx context.Context, chunk []byte, body io.Reader) (err error) {
	transfer.appends = map[int]*sync.WaitGroup{}
	for slot := range transfer.targets.All() {
		transfer.appends[slot] = &sync.WaitGroup{}
	}
	time.AfterFunc(renewalInterval, transfer.renewLeases)
	var window errgroup.Group
	window.SetLimit(windowChunks)
	for index := 0; len(chunk) > 0; index++ {
		if err := transfer.checkFeasible(); err != nil {
			return err
		}
		transfer.addChunk(chunk)
		if err := transfer.startChunk(ctx, &window, index, chunk); err != nil {
			return err
		}
		if len(chunk) < videoid.ChunkBytes {
			break
		}
		if chunk, err = transfer.uploader.readChunk(body); err != nil {
			return err
		}
	}
	return window.Wait()
}

// checkFeasible fails once no target is left, or too many candidates have disks that refuse writes.
func (transfer *transfer) checkFeasible() error {
	view, group, failures := transfer.view, transfer.fields.Group, transfer.getFailures()
	usable := view.GetCandidateSlots()
	for slot := range usable.All() {
		if isPermanent(failures[view.GetNode(group, slot)]) {
			usable = usable.Without(slot)
		}
	}
	if len(failures) > 0 && (transfer.getTargets() == 0 || !view.AreReplicasDurable(group, usable)) {
		return failures.WrapError(view.Map, ErrNotDurable)
	}
	return nil
}

// startChunk sends one chunk once the gateway's budget and the upload's window have room for it.
func (transfer *transfer) startChunk(ctx context.Context, window *errgroup.Group, index int, chunk []byte) error {
	budget := transfer.uploader.budget
	if err := budget.acquireChunk(ctx); err != nil {
		return err
	}
	targets := transfer.getTargets()
	for slot := range targets.All() {
		transfer.appends[slot].Add(1)
	}
	appendStep := transfer.newStep(wire.WriteReplicaRequest{Step: wire.WriteStepAppend, ChunkIndex: index, Data: chunk})
	window.Go(func() error {
		startedAt := time.Now()
		appendStep.sendToRegions(targets)
		pending := transfer.awaitQuorum(appendStep, targets)
		budget.inFlight.Release(1)
		go func() {
			defer budget.retained.Release(1)
			transfer.awaitRemainingTargets(appendStep, pending, peer.GetGracePeriod(startedAt))
		}()
		return nil
	})
	return nil
}

// awaitQuorum returns once the targets that have staged the chunk would be durable, or no other can follow.
func (transfer *transfer) awaitQuorum(appendStep *step, pending clustermap.SlotSet) (stillPending clustermap.SlotSet) {
	var staged clustermap.SlotSet
	for pending&transfer.getTargets() != 0 && !transfer.view.AreReplicasDurable(appendStep.group, staged) {
		received := <-appendStep.outcomes
		transfer.recordAppend(received)
		if pending = pending.Without(received.slot); received.status == wire.StatusOK {
			staged = staged.With(received.slot)
		}
	}
	return pending
}

// awaitRemainingTargets drops the targets that lack the chunk gracePeriod after its quorum.
func (transfer *transfer) awaitRemainingTargets(appendStep *step, pending clustermap.SlotSet, gracePeriod time.Duration) {
	for lagged := time.After(gracePeriod); pending != 0; {
		select {
		case received := <-appendStep.outcomes:
			transfer.recordAppend(received)
			pending = pending.Without(received.slot)
		case <-lagged:
			// A target may have failed another chunk meanwhile. The pending targets are then needed for durability,
			// although they lag.
			if targets := transfer.getTargets(); targets&pending != 0 && !transfer.view.AreReplicasDurable(appendStep.group, targets&^pending) {
				continue
			}
			appendStep.trackLag(pending)
			for slot := range pending.All() {
				transfer.recordAppend(outcome{slot, wire.StatusStalled})
			}
			return
		}
	}
}

func (transfer *transfer) recordAppend(received outcome) {
	if received.status != wire.StatusOK {
		transfer.removeTarget(received)
	}
	transfer.appends[received.slot].Done()
}

// removeTarget ends the upload on one target. Unless the target has sealed, it is told to free its chunks.
func (transfer *transfer) removeTarget(last outcome) {
	node := transfer.view.GetNode(transfer.fields.Group, last.slot)
	transfer.mutex.Lock()
	hasFailed := transfer.targets.Has(last.slot) && last.status != wire.StatusOK
	if transfer.targets = transfer.targets.Without(last.slot); hasFailed {
		transfer.failures.SetStatus(node, last.status)
	}
	transfer.mutex.Unlock()
	if hasFailed {
		transfer.uploader.Failures.RecordFailure(failurelog.UploadTarget, peer.Failures{node: last.status}.WrapError(transfer.view.Map, errTargetDropped))
		transfer.sendCancel(node)
	}
}

// sealTarget seals the upload on one slot once that slot has every chunk, and reports to sealStep.
func (transfer *transfer) sealTarget(sealStep *step, slot int) {
	transfer.appends[slot].Wait()
	node := sealStep.getNode(slot)
	if !transfer.getTargets().Has(slot) {
		sealStep.outcomes <- outcome{slot, transfer.getFailures()[node]}
		return
	}
	startWrite(transfer.view, node, &sealStep.request, sealStep.body, func(status wire.Status) {
		go transfer.removeTarget(outcome{slot, status}) // It may log, and a callback must not block.
		sealStep.outcomes <- outcome{slot, status}
	})
}

// cancel frees the chunks on all remaining targets.
func (transfer *transfer) cancel() {
	transfer.mutex.Lock()
	targets := transfer.targets
	transfer.targets = 0
	transfer.mutex.Unlock()
	for slot := range targets.All() {
		transfer.sendCancel(transfer.view.GetNode(transfer.fields.Group, slot))
	}
}

// sendCancel is best effort: a target that misses it frees the chunks when their lease ends.
func (transfer *transfer) sendCancel(node clustermap.NodeIndex) {
	request := &wire.WriteReplicaRequest{Step: wire.WriteStepCancel, UploadKey: transfer.fields.Key}
	peer.Notify(transfer.view, node, wire.WriteReplica, request, peer.Options{Timeout: stepTimeout})
}

// renewLeases keeps the staged chunks while the upload has targets, however slowly its client sends.
func (transfer *transfer) renewLeases() {
	targets, request := transfer.getTargets(), &wire.RenewUploadRequest{UploadKey: transfer.fields.Key}
	for slot := range targets.All() {
		peer.Notify(transfer.view, transfer.view.GetNode(transfer.fields.Group, slot), wire.RenewUpload, request, peer.Options{Timeout: stepTimeout})
	}
	if targets != 0 {
		time.AfterFunc(renewalInterval, transfer.renewLeases)
	}
}

func (transfer *transfer) newStep(request wire.WriteReplicaRequest) *step {
	request.UploadKey = transfer.fields.Key
	return newStep(transfer.view, transfer.fields.Group, request)
}
