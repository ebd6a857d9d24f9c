package replicate

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/health"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// maxConcurrentFetches hides the round trips of videos that this node has no replica of.
const maxConcurrentFetches = 64

// EncodeTask asks for the fragments of some slots of one video.
type EncodeTask struct {
	ID    videoid.ID
	Slots clustermap.SlotSet
}

// handleEncode writes one region's fragments. That is normally its own, so a demotion sends no video bytes across regions.
func (replicator *Replicator) handleEncode(
	ctx context.Context, origin peer.Origin, request *wire.EncodeRequest,
) (*wire.EncodeResponse, error) {
	view := replicator.Network.GetView()
	encodings := make([]wire.Encoding, len(request.IDs))
	var tasks []EncodeTask
	var taskIndexes []int
	assumed := make([]clustermap.SlotSet, len(request.IDs))
	copy(assumed, request.Assumed)
	for index, id := range request.IDs {
		group := id.GetGroup()
		regionSlots := view.GetRegionSlots(group, view.Region)
		if index < len(request.Regions) && uint(request.Regions[index]) < clustermap.RegionCount {
			regionSlots = view.GetRegionSlots(group, request.Regions[index])
		}
		if index >= len(request.Assumed) {
			assumed[index] = view.GetAllSlots(group) &^ regionSlots
		}
		entry, err := replicator.Local.GetEntry(id)
		switch {
		case err != nil:
			encodings[index].Status = wire.GetStatus(err)
		case entry.IsCommitted:
			encodings[index].Status = wire.StatusCommitted
		case !view.IsUnchangedSince(id.GetGroup(), origin.Epoch):
			encodings[index].Status = wire.StatusStale
		case request.RequiresReplica && !entry.HasReplica && id.GetChunkCount() > 1:
			encodings[index] = wire.Encoding{Status: wire.StatusMissing, LacksReplica: true}
		default:
			// An unresponsive holder gets its grace period, because the repair of its fragment would cross regions.
			slots := view.SelectSlots(group, regionSlots&^assumed[index], health.Unresponsive, view.GetWidth(group))
			tasks, taskIndexes = append(tasks, EncodeTask{ID: id, Slots: slots}), append(taskIndexes, index)
		}
	}
	isSufficient := func(index int, acknowledged, _ clustermap.SlotSet) bool {
		return view.IsStripeDurable(tasks[index].ID.GetGroup(), acknowledged|assumed[taskIndexes[index]])
	}
	encode := replicator.encodeInPasses
	if len(request.Regions) > 0 {
		encode = replicator.encodeOnce
	}
	for position, encoding := range encode(ctx, view, tasks, isSufficient) {
		encodings[taskIndexes[position]] = encoding
	}
	return &wire.EncodeResponse{Encodings: encodings}, nil
}

// encodeFragments computes the tasks' fragments from verified bytes, and stores them on their slots' holders.
func (replicator *Replicator) encodeFragments(ctx context.Context, view peer.View, tasks []EncodeTask,
	isSufficient func(index int, acknowledged, pending clustermap.SlotSet) bool,
) []wire.Encoding {
	ids, encodings := make([]videoid.ID, len(tasks)), make([]wire.Encoding, len(tasks))
	var sizeBytes int64
	offsets := make([]int, len(tasks)+1) // Of the stripes in their buffer.
	for index, task := range tasks {
		ids[index], sizeBytes = task.ID, min(sizeBytes+task.ID.GetSizeBytes(), encodingBudgetBytes)
		offsets[index+1] = offsets[index] + replicator.Network.GetCodec(task.ID.GetGroup()).GetStripeBytes(task.ID, uint64(task.Slots))
	}
	releaseMemory, err := replicator.ReserveFragmentMemory(ctx, int64(offsets[len(tasks)]))
	if err != nil {
		return encodings
	}
	defer releaseMemory()
	if replicator.encoding.Acquire(ctx, sizeBytes) != nil {
		return encodings
	}
	defer replicator.encoding.Release(sizeBytes)

	stripes, owner := make([]*erasure.Stripe, len(tasks)), replicator.buffers.Get(offsets[len(tasks)])
	defer owner.Release()
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentFetches)
	for index, task := range tasks {
		encode := func() error {
			var err error
			stripes[index], err = replicator.encodeIntoMemory(ctx, task, owner.Bytes()[offsets[index]:offsets[index+1]])
			encodings[index].Status = wire.GetStatus(err)
			return nil
		}
		// Local replicas are encoded one at a time, which leaves the other cores to reads.
		if replicator.Local.HasReplica(task.ID) {
			_ = encode()
		} else {
			fetches.Go(encode)
		}
	}
	_ = fetches.Wait() // Each outcome is in encodings.

	getSlots := func(index int) clustermap.SlotSet {
		if stripes[index] == nil {
			return 0
		}
		return tasks[index].Slots
	}
	getFragment := SelectFragments(ids, stripes)
	batch := replicator.newFragmentBatch(ids, getSlots, func(target peer.Target) wire.Fragment {
		fragment := getFragment(target)
		fragment.Owner = owner
		return fragment
	})
	batch.IsSufficient = isSufficient
	for target, status := range scatterFragments(ctx, view, batch) {
		if encoding := &encodings[target.Index]; status == wire.StatusOK {
			encoding.Stored = encoding.Stored.With(target.Slot)
		} else {
			node := view.GetNode(ids[target.Index].GetGroup(), target.Slot)
			encoding.Failures = append(encoding.Failures, wire.NodeStatus{Node: node, Status: status})
		}
	}
	for index, stripe := range stripes {
		if stripe != nil {
			encodings[index].Fingerprint = stripe.GetFingerprint()
		}
	}
	return encodings
}

// EncodeVideo computes the fragments of a task from verified bytes of any source.
func (replicator *Replicator) EncodeVideo(ctx context.Context, task EncodeTask) (*erasure.Stripe, error) {
	return replicator.encodeIntoMemory(ctx, task, make([]byte, replicator.Network.GetCodec(task.ID.GetGroup()).GetStripeBytes(task.ID, uint64(task.Slots))))
}

func (replicator *Replicator) encodeIntoMemory(ctx context.Context, task EncodeTask, memory []byte) (stripe *erasure.Stripe, err error) {
	chunkCount, rangeChunks := task.ID.GetChunkCount(), wire.MaxRangeChunks
	if replicator.Local.HasReplica(task.ID) {
		rangeChunks = 1 // The chunk is then encoded while it is still in the processor's cache.
	}
	for first := 0; first < chunkCount; first += rangeChunks {
		chunkRange := wire.ChunkRange{ID: task.ID, First: first, Count: min(rangeChunks, chunkCount-first)}
		span, err := replicator.Resolver.FetchInBackground(ctx, chunkRange, clustermap.NoNode)
		if errors.Is(err, wire.ErrCommitted) {
			return nil, wire.ErrMissing // Only this node's own commit marker may tell a coordinator that the video is committed.
		} else if err != nil {
			return nil, err
		}
		if stripe == nil {
			stripe = replicator.Network.GetCodec(task.ID.GetGroup()).StartStripe(task.ID, span.Manifest, uint64(task.Slots), memory)
			if replicator.Network.GetView().AllowsFormat(clustermap.FormatVersion4) {
				stripe.KeepHeads(replicator.Local.GetHeadLayout(), span.Manifest)
			} else {
				stripe.KeepStartShards()
			}
		}
		for position := 0; err == nil && position < len(span.Chunks); position++ {
			err = stripe.AppendChunk(span.Chunks[position])
		}
		if span.Release(); err != nil {
			replicator.Logger.Error("encode a verified chunk", "video", task.ID.GetLabel(), "error", err)
			return nil, err
		}
	}
	return stripe, nil
}

// SelectFragments returns the getFragment of PutFragments for one stripe per video.
func SelectFragments(ids []videoid.ID, stripes []*erasure.Stripe) func(peer.Target) wire.Fragment {
	return func(target peer.Target) wire.Fragment {
		stripe, slot := stripes[target.Index], target.Slot
		return wire.Fragment{
			ID: ids[target.Index], Index: slot, Checksum: stripe.Checksums[slot],
			Payload: stripe.Fragments[slot], Head: stripe.Heads[slot],
		}
	}
}

// PutFragments sends fragments to the holders of their slots, and returns the slots of each video
// that acknowledged.
func (replicator *Replicator) PutFragments(ctx context.Context, view peer.View, ids []videoid.ID,
	getSlots func(index int) clustermap.SlotSet, getFragment func(peer.Target) wire.Fragment,
) []clustermap.SlotSet {
	getFragment = replicator.addMissingHeads(ctx, view, ids, getSlots, getFragment)
	return peer.CollectAcknowledgements(scatterFragments(ctx, view, replicator.newFragmentBatch(ids, getSlots, getFragment)), len(ids))
}

func (replicator *Replicator) newFragmentBatch(ids []videoid.ID,
	getSlots func(index int) clustermap.SlotSet, getFragment func(peer.Target) wire.Fragment,
) peer.Batch[wire.PutFragmentsRequest, wire.StatusList, wire.Status] {
	return peer.Batch[wire.PutFragmentsRequest, wire.StatusList, wire.Status]{
		Method: wire.PutFragments, IDs: ids, GetSlots: getSlots, GetResults: peer.GetStatuses,
		BuildRequest: func(_ clustermap.NodeIndex, _ []videoid.ID, targets []peer.Target) *wire.PutFragmentsRequest {
			profile := replicator.Network.GetCodec(ids[targets[0].Index].GetGroup()).GetProfile()
			request := &wire.PutFragmentsRequest{Profile: uint32(profile), Fragments: make([]wire.Fragment, len(targets))}
			for position, target := range targets {
				request.Fragments[position] = getFragment(target)
			}
			return request
		},
	}
}
