package blobstore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// applyOperations publishes fsynced records. The zero position is that of a drop that was not logged.
func (x *index) applyOperations(operations []*operation) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, op := range operations {
		if op.at != (position{}) {
			x.advanceLogEnd(&op.header, op.at)
		}
		x.tailRecordCount++
		op.previous = *op.entry
		*op.entry = op.previous.applyRecord(&op.header, op.at)
		x.replaceEntry(&op.ID, op.previous, *op.entry)
	}
}

func (x *index) advanceLogEnd(record *header, at position) {
	end := int64(at.Offset) + record.getRecordBytes()
	x.summary.LogEnd = position{Segment: at.Segment, Offset: uint32(end)}
	x.tailBytes += record.getRecordBytes()
	if record.action == actionLink {
		x.summary.LastFile = max(x.summary.LastFile, record.argument)
	}
	x.updateSegmentLocked(at.Segment, func(segment *segmentState) {
		segment.SizeBytes = max(segment.SizeBytes, end)
		if record.action == actionDrop {
			segment.ErasedBytes += headerBytes
			x.garbageSegments[at.Segment] = struct{}{}
		}
	})
}

func (x *index) replaceEntry(id *videoid.ID, old, updated locations) {
	for _, record := range old {
		if !slices.Contains(updated, record) {
			x.accountRecord(record, -1)
			x.queueGarbage(id, record, updated)
		}
	}
	for _, record := range updated {
		if !slices.Contains(old, record) {
			x.accountRecord(record, +1)
		}
	}
	if replica, hasReplica := updated.findRecord(KindReplica, 0); hasReplica {
		x.replicas[*id] = replica.blob
	} else if old.hasKind(KindReplica) {
		delete(x.replicas, *id)
	}
	group := x.getOrAddGroup(id.GetGroup())
	group.updateDigests(id, old, updated)
	group.version = x.version
	group.changes = append(group.changes, change{id: *id, previous: old, entry: updated})
	x.storeEntry(id, updated)
	if group.locators != nil {
		group.locators.replaceEntry(id, old, updated)
	} else if !x.isResident {
		x.needsLocators = true
	}
}

// storeEntry updates the table of entries, and ends its residence once that is too large.
func (x *index) storeEntry(id *videoid.ID, entry locations) {
	if x.isResident && len(entry) == 0 {
		x.entries.deleteEntry(id)
		return
	}
	x.entries.setEntry(id, entry)
	if x.isResident && x.entries.inline.CountEntries() > x.residentLimit {
		x.isResident = false
		x.retainChangedEntries()
	}
}

// retainChangedEntries removes the entries that the database has from the table.
func (x *index) retainChangedEntries() {
	x.entries = entryTable{}
	for _, group := range x.groups {
		for position := range group.changes {
			x.entries.setEntry(&group.changes[position].id, group.changes[position].entry)
		}
	}
}

func (x *index) getOrAddGroup(number uint32) *groupState {
	if x.groups[number] == nil {
		x.groups[number] = &groupState{}
	}
	return x.groups[number]
}

func (group *groupState) updateDigests(id *videoid.ID, old, updated locations) {
	for kind := range Kind(KindCount) {
		hasKind := updated.hasKind(kind)
		if hasKind == old.hasKind(kind) {
			continue
		}
		if group.digests[kind] == nil {
			group.digests[kind] = new([BucketCount]Digest)
		}
		if digest := &group.digests[kind][id.GetBucket()]; hasKind {
			*digest = Digest{Count: digest.Count + 1, Sum: digest.Sum + id.GetHash()}
		} else {
			*digest = Digest{Count: digest.Count - 1, Sum: digest.Sum - id.GetHash()}
		}
	}
}

// accountRecord adds a record to the totals (sign=+1) or subtracts it (sign=-1).
func (x *index) accountRecord(record location, sign int64) {
	x.summary.RecordCounts[record.kind] += sign
	x.summary.PayloadBytes[record.kind] += sign * int64(record.payloadBytes)
	x.summary.BlobBytes += sign * record.getBlobBytes()
	x.updateSegmentLocked(record.Segment, func(segment *segmentState) { segment.LiveBytes += sign * record.getSegmentBytes() })
}
