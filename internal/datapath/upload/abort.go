package upload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/datapath/replicate"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/transport/peer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	// abortsValueName names the stored queue, which is the concatenation of its IDs.
	abortsValueName = blobstore.AbortsValueName
	// A gateway with maxPendingAborts starts no transfer to a group that has a pending abort.
	maxPendingAborts = 2048
	// abortWaitTimeout is how long a refusal waits for its tombstone. It keeps the refusal within 5 s.
	abortWaitTimeout   = 250 * time.Millisecond
	abortRetryInterval = time.Second
)

// abortQueue deletes the videos of refused uploads, whose IDs were never revealed. It keeps an ID, also across
// restarts, until its tombstone is durable. It is safe for concurrent use.
type abortQueue struct {
	network                   *peer.Network
	store                     blobstore.Store
	signer                    *videoid.Signer
	retryTrigger, saveTrigger wait.Trigger

	mutex               sync.Mutex
	pending             map[videoid.ID]struct{}
	pendingCountByGroup map[uint32]int
}

func openAbortQueue(network *peer.Network, store blobstore.Store, signer *videoid.Signer) (*abortQueue, error) {
	queue := &abortQueue{
		network: network, store: store, retryTrigger: wait.NewTrigger(), saveTrigger: wait.NewTrigger(), pending: map[videoid.ID]struct{}{},
		pendingCountByGroup: map[uint32]int{}, signer: signer,
	}
	value, err := store.GetValue(abortsValueName)
	if err != nil {
		return nil, fmt.Errorf("load value=%s: %w", abortsValueName, err)
	}
	for encoded := range slices.Chunk(value, len(videoid.ID{})) {
		var id videoid.ID
		copy(id[:], encoded)
		queue.addPendingLocked(id)
		queue.retryTrigger.Fire()
	}
	return queue, nil
}

// abortUpload reports whether the tombstone of id is durable. Otherwise it has queued id.
func (queue *abortQueue) abortUpload(id videoid.ID) (isDeleted bool) {
	ctx, cancel := context.WithTimeout(context.Background(), abortWaitTimeout)
	defer cancel()
	if len(queue.storeTombstones(ctx, []videoid.ID{id})) > 0 {
		return true
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.addPendingLocked(id)
	queue.saveTrigger.Fire()
	queue.retryTrigger.Fire()
	return false
}

func (queue *abortQueue) addPendingLocked(id videoid.ID) {
	if _, isPending := queue.pending[id]; !isPending {
		queue.pending[id] = struct{}{}
		queue.pendingCountByGroup[id.GetGroup()]++
	}
}

// hasBacklog reports whether the queue has maxPendingAborts IDs, and one of them is in group.
func (queue *abortQueue) hasBacklog(group uint32) bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.pending) >= maxPendingAborts && queue.pendingCountByGroup[group] > 0
}

// storeTombstones returns those of ids whose tombstones are durable.
func (queue *abortQueue) storeTombstones(ctx context.Context, ids []videoid.ID) (deletedIDs []videoid.ID) {
	view, stored := queue.network.GetView(), make([]clustermap.SlotSet, len(ids))
	writtenIDs := slices.Clone(ids)
	for _, id := range ids {
		writtenIDs = append(writtenIDs, queue.signer.IssueAbortMarker(id))
	}
	for target, status := range peer.WriteFlags(ctx, view, wire.PutTombstones, writtenIDs, peer.Options{Timeout: minWriteTimeout}) {
		if target.Index >= len(ids) { // A marker travels in its video's request, and repair completes it.
			continue
		}
		id, slots := ids[target.Index], &stored[target.Index]
		if status != wire.StatusOK || view.AreReplicasDurable(id.GetGroup(), *slots) {
			continue
		}
		if *slots = slots.With(target.Slot); view.AreReplicasDurable(id.GetGroup(), *slots) {
			if deletedIDs = append(deletedIDs, id); len(deletedIDs) == len(ids) {
				break
			}
		}
	}
	return deletedIDs
}

func (queue *abortQueue) listPending() []videoid.ID {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return slices.Collect(maps.Keys(queue.pending))
}

func (queue *abortQueue) countPending() int {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.pending)
}

// runLoops retries and saves on separate goroutines, so that a stalled disk delays no tombstone.
func (queue *abortQueue) runLoops(ctx context.Context) {
	repeatOnTrigger := func(trigger wait.Trigger, attempt func() (hasSucceeded bool)) {
		for trigger.WaitForRequest(ctx) {
			if !attempt() && wait.Sleep(ctx, abortRetryInterval) {
				trigger.Fire()
			}
		}
	}
	var loops sync.WaitGroup
	loops.Go(func() { repeatOnTrigger(queue.saveTrigger, queue.savePending) })
	repeatOnTrigger(queue.retryTrigger, func() bool { return queue.retryPending(ctx) })
	loops.Wait()
}

func (queue *abortQueue) savePending() (isSaved bool) {
	var value []byte
	for _, id := range queue.listPending() {
		value = append(value, id[:]...)
	}
	return queue.store.SetValue(abortsValueName, value) == nil
}

func (queue *abortQueue) retryPending(ctx context.Context) (isEmpty bool) {
	for batch := range slices.Chunk(queue.listPending(), replicate.MaxBatchCount) {
		deletedIDs := queue.storeTombstones(ctx, batch)
		queue.mutex.Lock()
		for _, id := range deletedIDs {
			delete(queue.pending, id)
			queue.pendingCountByGroup[id.GetGroup()]--
			queue.saveTrigger.Fire()
		}
		queue.mutex.Unlock()
	}
	return queue.countPending() == 0
}
