package repair

import (
	"context"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/erasure"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// moveFragments pushes fragments to the holders of their slots, and reports whether all are gone.
func (handoff *handoff) moveFragments(ctx context.Context, keys []blobstore.Key) (areMoved bool) {
	areMoved = true
	for len(keys) > 0 {
		var batch []blobstore.Key
		batch, keys = cutHandoffBatch(handoff, blobstore.KindFragment, keys, func(key blobstore.Key) videoid.ID { return key.ID })
		targets := handoff.view.GetResponsiveSlots(handoff.group, handoff.view.GetAllSlots(handoff.group)&^handoff.failedSlots)
		reachable := slices.DeleteFunc(slices.Clone(batch), func(key blobstore.Key) bool { return !targets.Has(int(key.Fragment)) })
		areMoved = handoff.moveFragmentBatch(ctx, reachable) && len(reachable) == len(batch) && areMoved
	}
	return areMoved
}

func (handoff *handoff) moveFragmentBatch(ctx context.Context, keys []blobstore.Key) (areMoved bool) {
	ids, payloads, sent := make([]videoid.ID, len(keys)), make([][]byte, len(keys)), make([]clustermap.SlotSet, len(keys))
	for index, key := range keys {
		ids[index] = key.ID
	}
	getSlot := func(index int) clustermap.SlotSet { return clustermap.SlotSet(0).With(int(keys[index].Fragment)) }
	lease := handoff.Local.IssueLease()
	// The new holder may have rebuilt the fragment already, or know that the video is deleted.
	targets := peer.InspectRecords(ctx, handoff.view, ids, getSlot, true, replicate.GetBulkOptions())
	var deletedIDs []videoid.ID
	var failed, succeeded clustermap.SlotSet
	for index, target := range targets {
		switch {
		case target.IsDeleted:
			deletedIDs = append(deletedIDs, ids[index])
		case target.Answered == 0:
			failed |= getSlot(index)
		case target.Fragments == 0:
			var err error // If the fragment is corrupt, the new holder rebuilds it.
			if payloads[index], err = handoff.Local.ReadFragment(ids[index], int(keys[index].Fragment)); err == nil {
				sent[index] = getSlot(index)
			}
		}
	}
	handoff.Local.PutTombstones(deletedIDs)
	stored := handoff.Replicator.PutFragments(ctx, handoff.view, ids, func(index int) clustermap.SlotSet { return sent[index] },
		func(target peer.Target) wire.Fragment {
			id, payload := ids[target.Index], payloads[target.Index]
			head := handoff.Local.ReadHeadOrStartShard(id, target.Slot)
			return wire.Fragment{ID: id, Index: target.Slot, Checksum: erasure.ComputeChecksum(payload), Payload: payload, Head: head}
		})
	var confirmations []peer.RecordLocations
	if !handoff.Local.IsLeaseFresh(lease) {
		lease = handoff.Local.IssueLease()
		confirmations = peer.InspectRecords(ctx, handoff.view, ids, getSlot, false, peer.Options{Timeout: callTimeout})
	}
	var movedKeys []blobstore.Key
	var writtenBytes int64
	for index, key := range keys {
		failed, succeeded = failed|sent[index], succeeded|stored[index]
		writtenBytes += int64(stored[index].Count() * len(payloads[index]))
		isConfirmed := confirmations == nil || confirmations[index].Fragments != 0
		if isConfirmed && canDropFragment(targets[index], stored[index] != 0, handoff.hasOwnFragment(key.ID)) {
			movedKeys = append(movedKeys, key)
		}
	}
	handoff.failedSlots |= failed &^ succeeded
	areMoved = handoff.dropRecords(ctx, lease, movedKeys) && len(movedKeys) == len(keys)
	handoff.chargeBatch(ctx, writtenBytes) // After the drop, so that the wait does not use up the lease.
	return areMoved
}

// hasOwnFragment reports whether this node has the video's fragment of ownSlot.
func (handoff *handoff) hasOwnFragment(id videoid.ID) bool {
	if handoff.ownSlot == noSlot {
		return false
	}
	entry, err := handoff.Local.GetEntry(id)
	return err == nil && clustermap.SlotSet(entry.Fragments).Has(handoff.ownSlot)
}
