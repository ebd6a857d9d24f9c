package diskstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// mutation holds the locks of some videos, knows their entries on every volume, and commits records
// for them. Puts, drops, compaction and reconciliation all go through it.
type mutation struct {
	store *DiskStore
	*volumeSet
	videos        []*videoState     // parallel to the IDs that were locked; equal IDs share a state
	queues        [][]*queuedRecord // per volume: records that are not committed yet
	unusedRecords []queuedRecord    // the rest of one allocation for all videos
	copyBuffers   []*buffer.Buffer  // hold the payloads of queueCopy until their commit
	isRelocation  bool              // see operation
}

type videoState struct {
	id       videoid.ID
	entries  []indexdb.Locations // per volume
	sameHash *videoState         // the next video of the mutation with the same ID.GetHash
	// err is set if the video is not locked, or a volume did not answer. Nothing may be written for it then.
	err      error
	lastPlan int // of a putBatch: position in planned, plus one
}

type queuedRecord struct {
	operation
	video       *videoState
	volumeIndex int
}

func newMutation(store *DiskStore, set *volumeSet) *mutation {
	return &mutation{store: store, volumeSet: set, queues: make([][]*queuedRecord, len(set.volumes))}
}

// withMutation locks the videos and runs action.
func (store *DiskStore) withMutation(set *volumeSet, ids []videoid.ID, action func(*mutation) error) error {
	return store.withPartialMutation(set, ids, requireAllVideos(action))
}

// requireAllVideos returns the err of a video in place of running action.
func requireAllVideos(action func(*mutation) error) func(*mutation) error {
	return func(mutation *mutation) error {
		for _, video := range mutation.videos {
			if video.err != nil {
				return video.err
			}
		}
		return action(mutation)
	}
}

// withPartialMutation is withMutation for an action that checks videoState.err.
func (store *DiskStore) withPartialMutation(set *volumeSet, ids []videoid.ID, action func(*mutation) error) error {
	hashes := make([]uint64, len(ids))
	for index := range ids {
		hashes[index] = ids[index].GetHash()
	}
	skipped := store.locks.lockVideos(hashes, set.checkBlockedSince)
	defer store.locks.unlockVideos(hashes, skipped)
	mutation := newMutation(store, set)
	mutation.loadEntries(ids, skipped)
	return action(mutation)
}

// mutateVideos is withMutation for a store that is serving.
func (store *DiskStore) mutateVideos(ids []videoid.ID, action func(*mutation) error) error {
	return store.mutateAvailableVideos(ids, requireAllVideos(action))
}

// mutateAvailableVideos is withPartialMutation for a store that is serving.
func (store *DiskStore) mutateAvailableVideos(ids []videoid.ID, action func(*mutation) error) error {
	store.mutationGate.RLock()
	defer store.mutationGate.RUnlock()
	set, err := store.getVolumes()
	if err != nil {
		return err
	}
	defer store.reconcileWithJoiningVolume(set, ids)
	return store.withPartialMutation(set, ids, func(mutation *mutation) error {
		// The state file must record that a failed volume is absent from set before any write, so that the volume is
		// reconciled when it returns.
		if err := store.state.recordMembership(&store.volumes); err != nil {
			return err
		}
		return action(mutation)
	})
}

func (mutation *mutation) loadEntries(ids []videoid.ID, lockErrs map[uint64]error) {
	volumeCount := len(mutation.volumes)
	states, entries := make([]videoState, len(ids)), make([]indexdb.Locations, len(ids)*volumeCount)
	statesByHash := make(map[uint64]*videoState, len(ids))
	mutation.videos = make([]*videoState, len(ids))
	for index := range ids {
		id := &ids[index]
		video := statesByHash[id.GetHash()]
		for video != nil && video.id != *id {
			video = video.sameHash
		}
		if video == nil {
			video = &states[index]
			video.id, video.entries, video.sameHash = *id, entries[index*volumeCount:][:volumeCount], statesByHash[id.GetHash()]
			video.err = lockErrs[id.GetHash()]
			for volumeIndex := 0; volumeIndex < volumeCount && video.err == nil; volumeIndex++ {
				video.entries[volumeIndex], video.err = mutation.volumes[volumeIndex].appendEntry(nil, id)
			}
			statesByHash[id.GetHash()] = video
		}
		mutation.videos[index] = video
	}
}

// findKind returns the index of the volume that holds the video's records of a kind, or -1.
func (video *videoState) findKind(kind blobstore.Kind) int {
	return slices.IndexFunc(video.entries, func(entry indexdb.Locations) bool { return entry.HasKind(kind) })
}

func (mutation *mutation) queueRecord(video *videoState, volumeIndex int, record logformat.Header) *queuedRecord {
	if len(mutation.unusedRecords) == 0 {
		mutation.unusedRecords = make([]queuedRecord, max(1, len(mutation.videos)))
	}
	queued := &mutation.unusedRecords[0]
	mutation.unusedRecords = mutation.unusedRecords[1:]
	*queued = queuedRecord{operation{Header: record, entry: &video.entries[volumeIndex], isRelocation: mutation.isRelocation}, video, volumeIndex}
	if mutation.queues[volumeIndex] == nil {
		mutation.queues[volumeIndex] = make([]*queuedRecord, 0, len(mutation.videos))
	}
	mutation.queues[volumeIndex] = append(mutation.queues[volumeIndex], queued)
	return queued
}

func (mutation *mutation) queueDrop(video *videoState, volumeIndex int, record indexdb.Location) {
	mutation.queueRecord(video, volumeIndex, logformat.NewDropHeader(record.GetKey(video.id), record.Position))
}

// commitQueues commits the queued records, on all volumes at once, and returns them with the first error.
func (mutation *mutation) commitQueues() (records []*queuedRecord, err error) {
	var commits sync.WaitGroup
	records = slices.Concat(mutation.queues...)
	for volumeIndex, queue := range mutation.queues {
		if volume := mutation.volumes[volumeIndex]; len(queue) > 0 && len(queue) == len(records) {
			volume.commitQueue(queue)
		} else if len(queue) > 0 {
			commits.Go(func() { volume.commitQueue(queue) })
		}
	}
	commits.Wait()
	clear(mutation.queues)
	for _, owner := range mutation.copyBuffers {
		owner.Release()
	}
	mutation.copyBuffers = nil
	for _, record := range records {
		err = cmp.Or(err, record.err)
	}
	return records, err
}

func listOperations(queue []*queuedRecord) []*operation {
	operations := make([]*operation, len(queue))
	for index, queued := range queue {
		operations[index] = &queued.operation
	}
	return operations
}

func (volume *volume) commitQueue(queue []*queuedRecord) {
	volume.commitAboveHeadroom(listOperations(queue))
	volume.limitTail()
	volume.scheduleMaintenance()
}

// commitForcedDrops commits drops that must take effect even on a full or stalled disk. Those that cannot be
// logged change only the index, and so are durable with the next checkpoint.
func (mutation *mutation) commitForcedDrops() (isDurable bool) {
	for _, record := range slices.Concat(mutation.queues...) {
		record.isForced = true
	}
	records, err := mutation.commitQueues()
	for _, record := range records {
		if volume := mutation.volumes[record.volumeIndex]; record.err != nil && volume.isHealthy() {
			record.at = logformat.Position{}
			volume.index.applyOperations([]*operation{&record.operation})
			volume.scheduleMaintenance()
		}
	}
	return err == nil
}

// canSupersedeRemotely reports whether a record can supersede records that are on another volume.
// Fragments and commit markers cannot: they are written to the volume that already has their kind.
func canSupersedeRemotely(record *logformat.Header) bool {
	return record.Action != logformat.ActionDrop && (record.Kind == blobstore.KindReplica || record.Kind == blobstore.KindTombstone)
}

func (record *queuedRecord) hasRemoteEffect() bool {
	for volumeIndex, entry := range record.video.entries {
		if volumeIndex != record.volumeIndex && (record.Kind == blobstore.KindTombstone && len(entry) > 0 || entry.HasKind(record.Kind)) {
			return true
		}
	}
	return false
}

// commitAndSupersede commits the queued puts and links, then drops what they supersede. The drops
// need a second commit: within one, a torn write could keep a drop and lose the record that justifies it.
func (mutation *mutation) commitAndSupersede() {
	for _, record := range slices.Concat(mutation.queues...) {
		if index := mutation.volumes[record.volumeIndex].index; record.hasRemoteEffect() {
			index.setSuspect(&record.ID, true)
			defer index.setSuspect(&record.ID, false)
		}
	}
	records, _ := mutation.commitQueues() // Each record carries its own error.
	for _, record := range records {
		if record.err == nil {
			mutation.queueSupersededDrops(record)
		}
	}
	if !mutation.commitForcedDrops() {
		mutation.requestReconciliationOfDrops()
	}
}

// queueSupersededDrops also logs a drop for an old record that the new one has already replaced in the same
// volume's index. Otherwise an index rebuild could restore the old record after the new one is dropped and
// compacted.
func (mutation *mutation) queueSupersededDrops(record *queuedRecord) {
	for volumeIndex, entry := range record.video.entries {
		if volumeIndex == record.volumeIndex {
			entry = record.previous
		}
		for _, old := range entry {
			// The compaction of a drop voids the header of its target.
			isOverwritten := volumeIndex == record.volumeIndex && old.Position == record.at
			if record.Kind == blobstore.KindTombstone && !isOverwritten || (old.Kind == record.Kind && old.Fragment == record.Fragment) {
				mutation.queueDrop(record.video, volumeIndex, old)
			}
		}
	}
}

// queueCopy queues the live record at source for appending to the volume at targetVolumeIndex. It returns
// ErrCorrupt if the payload is unreadable. A link record can only move within its volume.
func (mutation *mutation) queueCopy(video *videoState, sourceVolumeIndex, targetVolumeIndex int, source indexdb.Location) (err error) {
	var payload []byte
	if source.Blob == 0 {
		var owner *buffer.Buffer
		payload, owner, err = mutation.volumes[sourceVolumeIndex].readInterruptibly(video.id, source, 0, int64(source.PayloadBytes))
		mutation.copyBuffers = append(mutation.copyBuffers, owner)
	}
	if err == nil {
		mutation.queueRecord(video, targetVolumeIndex, source.GetHeader(video.id)).payload.Head = payload
	}
	return err
}
