package upload

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// windowChunks is the unacknowledged part of one upload: 16 MiB per cross-region round trip.
	windowChunks = 64
	// chunkTimeout is long, because a silent peer is abandoned long before it.
	chunkTimeout = 20 * time.Second
	// finishTimeout bounds the time from the last byte to the answer, for a small video. A large one
	// gets the time to copy it once more at restoreBytesPerSecond.
	finishTimeout         = 4 * time.Second
	restoreBytesPerSecond = 4 << 20
	maxCompletionRounds   = 6
	completionRetryDelay  = 100 * time.Millisecond
)

// transfer is one upload at its gateway.
type transfer struct {
	uploader     *Uploader
	view         peer.View
	fields       videoid.Fields
	chunkDigests []videoid.Digest
	wholeVideo   []byte // Set if the video is shorter than a chunk, and so is sent in one step.
	isBatched    bool   // wholeVideo first goes through a collector.

	mutex   sync.Mutex
	targets clustermap.SlotSet // The slots that have acknowledged every step so far.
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

// streamChunks stages chunk, and the rest of body, on the targets.
func (transfer *transfer) streamChunks(ctx context.Context, chunk []byte, body io.Reader) (err error) {
	var window errgroup.Group
	window.SetLimit(windowChunks)
	defer func() { _ = window.Wait() }() // A failed step only shrinks the targets.
	for index := 0; len(chunk) > 0; index++ {
		if transfer.getTargets() == 0 {
			return ErrNotDurable
		}
		if err := transfer.uploader.inFlight.Acquire(ctx, videoid.ChunkBytes); err != nil {
			return err
		}
		transfer.addChunk(chunk)
		request := wire.WriteReplicaRequest{Step: wire.WriteStepAppend, ChunkIndex: index, Data: chunk}
		window.Go(func() error {
			defer transfer.uploader.inFlight.Release(videoid.ChunkBytes)
			transfer.runStep(ctx, request, peer.Options{Class: rpc.ClassBulk, Timeout: chunkTimeout})
			return nil
		})
		if len(chunk) < videoid.ChunkBytes {
			break
		}
		if chunk, err = transfer.uploader.readChunk(body); err != nil {
			return err
		}
	}
	return nil
}

// runStep performs one step on the targets, and removes those that do not acknowledge it.
func (transfer *transfer) runStep(ctx context.Context, request wire.WriteReplicaRequest, options peer.Options) {
	request.UploadKey = transfer.fields.Key
	acknowledged, unreached := transfer.sendRequests(ctx, transfer.buildRequests(request), options)
	// Every target forwards some chunks, so otherwise one failure would cost a region all its targets.
	if request.Step == wire.WriteStepAppend && len(unreached) > 0 {
		repeated, _ := transfer.sendRequests(ctx, peer.Address(unreached, &request), options)
		acknowledged |= repeated
	}
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	transfer.targets &= acknowledged
}

// sendRequests also returns the responsive nodes whose forwarder has failed.
func (transfer *transfer) sendRequests(ctx context.Context, requests map[clustermap.NodeIndex]*wire.WriteReplicaRequest, options peer.Options,
) (acknowledged clustermap.SlotSet, unreached []clustermap.NodeIndex) {
	view := transfer.view
	for reply := range peer.Broadcast(ctx, view, wire.WriteReplica, requests, options) {
		if reply.Err != nil {
			unreached = append(unreached, requests[reply.Node].Forward...)
			continue
		}
		acknowledged |= findSlots(view, transfer.fields.Group, reply.Response.Nodes)
	}
	return acknowledged, slices.DeleteFunc(unreached, func(node clustermap.NodeIndex) bool { return !view.IsResponsive(node) })
}

// findSlots returns the slots of a group that nodes hold.
func findSlots(view peer.View, group uint32, nodes []clustermap.NodeIndex) (slots clustermap.SlotSet) {
	for _, node := range nodes {
		if slot, isHolder := view.FindSlot(group, node); isHolder {
			slots = slots.With(slot)
		}
	}
	return slots
}

// buildRequests addresses a step to each target of the gateway's own region, and to one target of each
// remote region, which forwards it. The forwarders take turns by chunk, because a connection carries
// only one congestion window and one send buffer per round trip.
func (transfer *transfer) buildRequests(step wire.WriteReplicaRequest) map[clustermap.NodeIndex]*wire.WriteReplicaRequest {
	view, targets := transfer.view, transfer.getTargets()
	requests := map[clustermap.NodeIndex]*wire.WriteReplicaRequest{}
	for region := range clustermap.RegionCount {
		var nodes []clustermap.NodeIndex
		for slot := range (targets & view.GetRegionSlots(region)).All() {
			nodes = append(nodes, view.GetNode(transfer.fields.Group, slot))
		}
		if region == view.Region || len(nodes) == 0 {
			maps.Copy(requests, peer.Address(nodes, &step))
			continue
		}
		request, position := step, step.ChunkIndex%len(nodes)
		requests[nodes[position]] = &request
		request.Forward = slices.Delete(nodes, position, position+1)
	}
	return requests
}

func (transfer *transfer) cancel() {
	for node, request := range transfer.buildRequests(wire.WriteReplicaRequest{Step: wire.WriteStepCancel, UploadKey: transfer.fields.Key}) {
		peer.Notify(transfer.view, node, wire.WriteReplica, request, peer.Options{Class: rpc.ClassBulk, Timeout: chunkTimeout})
	}
}

// finish makes the video durable under id.
func (transfer *transfer) finish(ctx context.Context, id videoid.ID) error {
	group := transfer.fields.Group
	timeout := finishTimeout + time.Duration(id.GetSizeBytes())*time.Second/restoreBytesPerSecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := wire.WriteReplicaRequest{Step: wire.WriteStepSeal, ID: id}
	if transfer.wholeVideo != nil {
		request.Step, request.Data = wire.WriteStepWhole, transfer.wholeVideo
	}
	options := peer.Options{Timeout: timeout / 2}
	var failed clustermap.SlotSet
	attempted := transfer.targets
	if !transfer.isBatched || !transfer.storeThroughCollector(ctx, request, options.Timeout) {
		transfer.runStep(ctx, request, options)
	}
	for round := range maxCompletionRounds {
		if transfer.view.AreReplicasDurable(group, transfer.targets) {
			return nil
		}
		// The first failure of a slot may have been its forwarder's. After that, others are preferred.
		if round > 0 {
			failed |= attempted &^ transfer.targets
		}
		if !wait.Sleep(ctx, time.Duration(round)*completionRetryDelay) {
			break
		}
		attempted = transfer.completeReplicas(ctx, request, failed, options)
	}
	if transfer.view.AreReplicasDurable(group, transfer.targets) {
		return nil
	}
	return ErrNotDurable
}

// completeReplicas adds holders to a video that is not yet durable, and returns the slots that it asked.
func (transfer *transfer) completeReplicas(ctx context.Context, request wire.WriteReplicaRequest, failed clustermap.SlotSet, options peer.Options) clustermap.SlotSet {
	view, group := transfer.uploader.Network.GetView(), transfer.fields.Group
	source := clustermap.NoNode
	for slot := range transfer.targets.All() {
		source = transfer.view.GetNode(group, slot)
	}
	if !view.IsUnchangedSince(group, transfer.view.Epoch) {
		transfer.targets = 0 // Acknowledgements under two versions could count one copy twice.
	}
	transfer.view = view
	stored, responsive := transfer.targets, view.GetResponsiveSlots(group, view.GetCandidateSlots())
	targets := chooseTargets(view.Map, group, stored|responsive&^failed)
	if targets == 0 {
		targets = chooseTargets(view.Map, group, stored|responsive)
	}
	targets &^= stored
	if transfer.wholeVideo != nil {
		transfer.targets = targets
		transfer.runStep(ctx, request, options)
		transfer.targets |= stored
		return targets
	}
	restore := wire.RestoreRequest{IDs: []videoid.ID{request.ID}, Source: source}
	transfer.targets |= peer.CollectAcknowledgements(peer.RestoreReplicas(ctx, view, targets, restore, options), 1)[0]
	return targets
}
