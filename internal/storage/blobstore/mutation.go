package blobstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// mutation holds the locks of some videos, knows their entries on every volume, and commits records
// for them. Puts, drops, compaction and reconciliation all go through it.
type mutation struct {
	store *DiskStore
	*volumeSet
	videos        []*videoState     // parallel to the IDs that were locked; equal IDs share a state
	queues        [][]*queuedRecord // per slot: records that are not committed yet
	unusedRecords []queuedRecord    // the rest of one allocation for all videos
}

type videoState struct {
	id       videoid.ID
	entries  []locations // per slot
	sameHash *videoState // the next video of the mutation with the same ID.GetHash
	// err is set if the video is not locked, or a volume did not answer. Nothing may be written for it then.
	err      error
	lastPlan int // of a putBatch: position in planned, plus one
}

type queuedRecord struct {
	operation
	video *videoState
	slot  int
}

// withMutation locks the videos and runs action. The caller holds mutationGate.
func (s *DiskStore) withMutation(set *volumeSet, ids []videoid.ID, action func(*mutation) error) error {
	return s.withPartialMutation(set, ids, requireAllVideos(action))
}

// requireAllVideos returns the err of a video in place of running action.
func requireAllVideos(action func(*mutation) error) func(*mutation) error {
	return func(m *mutation) error {
		for _, video := range m.videos {
			if video.err != nil {
				return video.err
			}
		}
		return action(m)
	}
}

// withPartialMutation is withMutation for an action that checks videoState.err.
func (s *DiskStore) withPartialMutation(set *volumeSet, ids []videoid.ID, action func(*mutation) error) error {
	hashes := make([]uint64, len(ids))
	for index := range ids {
		hashes[index] = ids[index].GetHash()
	}
	skipped := s.locks.lockVideos(hashes, set.checkBlockedSince)
	defer s.locks.unlockVideos(hashes, skipped)
	m := &mutation{store: s, volumeSet: set, queues: make([][]*queuedRecord, len(set.volumes))}
	m.loadEntries(ids, skipped)
	return action(m)
}

// mutateVideos is withMutation for a store that is serving.
func (s *DiskStore) mutateVideos(ids []videoid.ID, action func(*mutation) error) error {
	return s.mutateAvailableVideos(ids, requireAllVideos(action))
}

// mutateAvailableVideos is withPartialMutation for a store that is serving.
func (s *DiskStore) mutateAvailableVideos(ids []videoid.ID, action func(*mutation) error) error {
	s.mutationGate.RLock()
	defer s.mutationGate.RUnlock()
	set, err := s.getVolumes()
	if err != nil {
		return err
	}
	return s.withPartialMutation(set, ids, func(m *mutation) error {
		// A volume that this mutation ignores must be known as absent before anything is written.
		if err := s.state.recordMembership(set); err != nil {
			return err
		}
		return action(m)
	})
}

func (m *mutation) loadEntries(ids []videoid.ID, lockErrs map[uint64]error) {
	slotCount := len(m.volumes)
	states, entries := make([]videoState, len(ids)), make([]locations, len(ids)*slotCount)
	statesByHash := make(map[uint64]*videoState, len(ids))
	m.videos = make([]*videoState, len(ids))
	for index := range ids {
		id := &ids[index]
		video := statesByHash[id.GetHash()]
		for video != nil && video.id != *id {
			video = video.sameHash
		}
		if video == nil {
			video = &states[index]
			video.id, video.entries, video.sameHash = *id, entries[index*slotCount:][:slotCount], statesByHash[id.GetHash()]
			video.err = lockErrs[id.GetHash()]
			for slot := 0; slot < slotCount && video.err == nil; slot++ {
				video.entries[slot], video.err = m.volumes[slot].appendEntry(nil, id)
			}
			statesByHash[id.GetHash()] = video
		}
		m.videos[index] = video
	}
}

// findKind returns the slot that holds the video's records of a kind, or -1.
func (video *videoState) findKind(kind Kind) int {
	return slices.IndexFunc(video.entries, func(entry locations) bool { return entry.hasKind(kind) })
}

func (m *mutation) queueRecord(video *videoState, slot int, record header, payload []byte) *queuedRecord {
	if len(m.unusedRecords) == 0 {
		m.unusedRecords = make([]queuedRecord, max(1, len(m.videos)))
	}
	queued := &m.unusedRecords[0]
	m.unusedRecords = m.unusedRecords[1:]
	*queued = queuedRecord{operation{header: record, payload: payload, entry: &video.entries[slot]}, video, slot}
	if m.queues[slot] == nil {
		m.queues[slot] = make([]*queuedRecord, 0, len(m.videos))
	}
	m.queues[slot] = append(m.queues[slot], queued)
	return queued
}

func (m *mutation) queueDrop(video *videoState, slot int, record location) {
	m.queueRecord(video, slot, newDropHeader(record.getKey(video.id), record.position), nil)
}

// commitQueues commits the queued records, on all volumes at once, and returns them with the first error.
func (m *mutation) commitQueues() (records []*queuedRecord, err error) {
	var commits sync.WaitGroup
	records = slices.Concat(m.queues...)
	for slot, queue := range m.queues {
		if v := m.volumes[slot]; len(queue) > 0 && len(queue) == len(records) {
			v.commitQueue(queue)
		} else if len(queue) > 0 {
			commits.Go(func() { v.commitQueue(queue) })
		}
	}
	commits.Wait()
	clear(m.queues)
	for _, record := range records {
		err = cmp.Or(err, record.err)
	}
	return records, err
}

func (v *volume) commitQueue(queue []*queuedRecord) {
	operations := make([]*operation, len(queue))
	for index, queued := range queue {
		operations[index] = &queued.operation
	}
	v.commitWithBallast(operations)
	v.limitTail()
	v.scheduleMaintenance()
}

// commitForcedDrops commits drops that must take effect even on a full or stalled disk. Those that cannot be
// logged change only the index, and so are durable with the next checkpoint.
func (m *mutation) commitForcedDrops() (isDurable bool) {
	records, err := m.commitQueues()
	for _, record := range records {
		if v := m.volumes[record.slot]; record.err != nil && v.isHealthy() {
			record.at = position{}
			v.index.applyOperations([]*operation{&record.operation})
			v.scheduleMaintenance()
		}
	}
	return err == nil
}

// canSupersedeRemotely reports whether a record can supersede records that are on another volume.
// Fragments and marks cannot: they are written to the volume that already has their kind.
func canSupersedeRemotely(record *header) bool {
	return record.action != actionDrop && (record.Kind == KindReplica || record.Kind == KindTombstone)
}

func (record *queuedRecord) hasRemoteEffect() bool {
	for slot, entry := range record.video.entries {
		if slot != record.slot && (record.Kind == KindTombstone && len(entry) > 0 || entry.hasKind(record.Kind)) {
			return true
		}
	}
	return false
}

// commitAndSupersede commits the queued puts and links, then drops what they supersede. The drops
// need a second commit: within one, a torn write could keep a drop and lose the record that justifies it.
func (m *mutation) commitAndSupersede() {
	for _, record := range slices.Concat(m.queues...) {
		if index := m.volumes[record.slot].index; record.hasRemoteEffect() {
			index.setSuspect(&record.ID, true)
			defer index.setSuspect(&record.ID, false)
		}
	}
	records, _ := m.commitQueues() // Each record carries its own error.
	for _, record := range records {
		if record.err == nil {
			m.queueSupersededDrops(record)
		}
	}
	if !m.commitForcedDrops() {
		for _, v := range m.listHealthy() {
			v.index.setNeedsReconciliation(true)
		}
	}
}

// queueSupersededDrops also logs what the record has already displaced from its own volume's index.
// Without that drop, a rebuild could revive the old record once the new one is gone.
func (m *mutation) queueSupersededDrops(record *queuedRecord) {
	for slot, entry := range record.video.entries {
		if slot == record.slot {
			entry = record.previous
		}
		for _, old := range entry {
			if record.Kind == KindTombstone || (old.kind == record.Kind && old.fragment == record.Fragment) {
				m.queueDrop(record.video, slot, old)
			}
		}
	}
}

// queueCopy queues the live record at source for appending to the target slot. It returns ErrCorrupt
// if the payload is unreadable. A link record can only move within its volume.
func (m *mutation) queueCopy(video *videoState, sourceSlot, targetSlot int, source location) (err error) {
	var payload []byte
	if source.blob == 0 {
		payload, err = m.volumes[sourceSlot].readPayload(&video.id, source)
	}
	if err == nil {
		m.queueRecord(video, targetSlot, source.getHeader(video.id), payload)
	}
	return err
}
