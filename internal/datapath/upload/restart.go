package upload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/rpc"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// maxRestartCount bounds the restarts of an upload between two chunks of its body.
	maxRestartCount = 16
	// restartTimeout is how long after the last read of the body a failed transfer is restarted, unless it met a full
	// disk. It keeps a refusal within 5 s.
	restartTimeout = 2 * time.Second
	// maxReadBackChunks lets a successor read 4 MiB per round trip from its predecessors.
	maxReadBackChunks = 16
)

var errTooFewTargets = errors.New("the transfer has too few targets left, and has a successor")

// restartDrawer returns a destination without the nodes of avoided, or one without targets.
type restartDrawer func(ctx context.Context, avoided peer.Failures) destination

// runTransfers calls store for a transfer to first, and then for its successors while the cluster may still store the
// body. A successor gets the chunks that source no longer has from its predecessors.
func (uploader *Uploader) runTransfers(
	ctx context.Context, first destination, source *chunkSource, draw restartDrawer, store func(*transfer) error,
) error {
	current, avoided := uploader.newTransfer(first, source, draw), peer.Failures{}
	for restartCount := 0; ; restartCount++ {
		previousBytes := source.sizeBytes
		err := store(current)
		failures := current.getFailures()
		hasFullNode := uploader.getGroupSampler(source).recordFullNodes(failures)
		if err == nil {
			return nil
		}
		if source.sizeBytes > previousBytes {
			restartCount, avoided = 0, peer.Failures{}
		}
		next := current.successor
		if maps.Copy(avoided, failures); errors.Is(err, ErrNotDurable) && (source.canReplay() || current.hasChunkHolders()) &&
			(time.Since(source.readAt) < restartTimeout || hasFullNode && !hasSeveralStalls(avoided)) {
			next = draw(ctx, avoided)
		}
		if next.targets == 0 || restartCount == maxRestartCount {
			current.cancelTargets()
			if errors.Is(err, errTooFewTargets) {
				return failures.WrapError(current.view.Map, ErrNotDurable)
			}
			return err
		}
		predecessor := current
		current = uploader.newTransfer(next, source, draw)
		current.predecessor = predecessor
	}
}

// hasSeveralStalls reports whether another group would probably delay a refusal by a further timeout.
func hasSeveralStalls(failures peer.Failures) bool {
	stallCount := 0
	for _, status := range failures {
		if status == wire.StatusStalled || status == wire.StatusDiskStalled {
			stallCount++
		}
	}
	return stallCount > 1
}

// checkTargets returns the failure of the transfer. It ends one that needs a successor, if it finds that.
func (transfer *transfer) checkTargets(ctx context.Context) error {
	transfer.mutex.Lock()
	active, needsSuccessor := transfer.machine.active, transfer.machine.needsSuccessor()
	transfer.mutex.Unlock()
	err := transfer.checkNotFailed()
	if err != nil || !needsSuccessor || time.Since(transfer.drawnAt) < renewalInterval {
		return err
	}
	defer func() { transfer.drawnAt = time.Now() }()
	failures := transfer.getFailures()
	// A successor needs the earlier chunks, from the source or from a target.
	if hasSeveralStalls(failures) || !transfer.source.canReplay() && transfer.fetchStagedChunk(ctx, active, 0) == nil {
		return nil
	}
	maps.DeleteFunc(failures, func(_ clustermap.NodeIndex, status wire.Status) bool { return !isPermanent(status) })
	if transfer.successor = transfer.draw(ctx, failures); transfer.successor.targets == 0 {
		return nil
	}
	transfer.applyEvent(func(time.Time) { transfer.machine.parkTargets() })
	return errTooFewTargets
}

// loadChunk returns a chunk of the body with a reference to its buffer, or no data after the last chunk.
func (transfer *transfer) loadChunk(ctx context.Context, index int) (chunk, error) {
	if index == len(transfer.source.digests) {
		transfer.releasePredecessor()
	}
	if !transfer.source.isReleased(index) {
		loaded, err := transfer.source.getChunk(index)
		return chunk{loaded.data, loaded.owner.Retain()}, err
	}
	if len(transfer.readAhead) == 0 {
		transfer.readAhead = transfer.readBackChunks(ctx, index)
	} else {
		transfer.uploader.budget.replay.Release(1)
	}
	loaded := transfer.readAhead[0]
	if transfer.readAhead = slices.Delete(transfer.readAhead, 0, 1); loaded.data == nil {
		return chunk{}, transfer.predecessor.getFailures().WrapError(transfer.view.Map, ErrNotDurable)
	}
	return loaded, nil
}

// readBackChunks reads released chunks from firstIndex on concurrently. Each but the first holds one unit of the replay budget.
func (transfer *transfer) readBackChunks(ctx context.Context, firstIndex int) []chunk {
	chunkCount := 1
	for chunkCount < maxReadBackChunks && transfer.source.isReleased(firstIndex+chunkCount) && transfer.uploader.budget.replay.TryAcquire(1) {
		chunkCount++
	}
	chunks := make([]chunk, chunkCount)
	var reads sync.WaitGroup
	for offset := range chunks {
		reads.Go(func() { chunks[offset] = transfer.readBackChunk(ctx, firstIndex+offset) })
	}
	reads.Wait()
	return chunks
}

// readBackChunk returns a chunk from the latest predecessor that has it, or no data.
func (transfer *transfer) readBackChunk(ctx context.Context, index int) chunk {
	for previous := transfer.predecessor; previous != nil; previous = previous.predecessor {
		previous.mutex.Lock()
		kept, parked, wasSent := previous.keptChunks[index], previous.machine.parked, index < previous.machine.sentChunkCount
		previous.mutex.Unlock()
		if kept.data == nil && wasSent {
			kept.data = previous.fetchStagedChunk(ctx, parked, index)
		}
		if kept.data == nil {
			kept.data = previous.fetchSealedChunk(ctx, index)
		}
		if kept.data != nil {
			return chunk{kept.data, kept.owner.Retain()}
		}
	}
	return chunk{}
}

func (transfer *transfer) releaseReadAhead() {
	for _, unsent := range transfer.readAhead {
		unsent.owner.Release()
		transfer.uploader.budget.replay.Release(1)
	}
	transfer.readAhead = nil
}

func (transfer *transfer) releasePredecessor() {
	if transfer.predecessor != nil {
		transfer.predecessor.cancelTargets()
		transfer.predecessor = nil
	}
}

// fetchStagedChunk returns a verified chunk from one of slots, or nil. It asks the gateway's region first.
func (transfer *transfer) fetchStagedChunk(ctx context.Context, slots clustermap.SlotSet, index int) []byte {
	view, request := transfer.view, &wire.ReadStagedChunkRequest{UploadKey: transfer.key, ChunkIndex: index}
	healthy := view.GetResponsiveSlots(transfer.group, slots) &^ view.GetStalledSlots(transfer.group, slots)
	local, options := view.GetRegionSlots(transfer.group, view.Region), peer.Options{Class: rpc.ClassBulk, Timeout: minWriteTimeout}
	for _, selected := range []clustermap.SlotSet{healthy & local, healthy &^ local, slots &^ healthy} {
		for slot := range selected.All() {
			response, err := peer.Call(ctx, view, transfer.getNode(slot), wire.ReadStagedChunk, request, options)
			if err == nil && videoid.ComputeDigest(response.Data) == transfer.source.digests[index] {
				return response.Data
			}
		}
	}
	return nil
}

// fetchSealedChunk returns a verified chunk from a node that has stored the video under this transfer's ID, or nil. It asks
// the gateway's region first.
func (transfer *transfer) fetchSealedChunk(ctx context.Context, index int) []byte {
	transfer.mutex.Lock()
	finalStep, sources := transfer.finalStep, slices.Clone(transfer.machine.sources)
	transfer.mutex.Unlock()
	for _, isLocal := range []bool{true, false} {
		for _, node := range sources {
			if view := finalStep.view; (view.Nodes[node].Region == view.Region) != isLocal || !view.IsResponsive(node) {
				continue
			}
			request := &wire.ReadChunksRequest{Range: wire.ChunkRange{ID: finalStep.request.ID, First: index, Count: 1}, Priority: wire.PriorityStarted}
			response, err := peer.Call(ctx, finalStep.view, node, wire.ReadChunks, request, peer.Options{Class: rpc.ClassBulk, Timeout: minWriteTimeout})
			if err != nil {
				continue
			}
			data := slices.Concat(response.Chunks...)
			if response.Release(); videoid.ComputeDigest(data) == transfer.source.digests[index] {
				return data
			}
		}
	}
	return nil
}
