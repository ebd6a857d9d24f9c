package diskstore

import (
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// applyOperations publishes fsynced records. The zero position is that of a drop that was not logged.
func (index *index) applyOperations(operations []*operation) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for _, op := range operations {
		if op.at != (logformat.Position{}) {
			index.advanceLogEnd(&op.Header, op.at)
		} else {
			index.unloggedDropVersion = index.version
		}
		index.applyToEntry(op)
	}
}

// applyOverwrites publishes fsynced tombstones in place. Like an unlogged drop, they need erasure marks until the next checkpoint.
func (index *index) applyOverwrites(operations []*operation) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.unloggedDropVersion = index.version
	for _, op := range operations {
		index.applyToEntry(op)
	}
}

func (index *index) applyToEntry(op *operation) {
	index.tailRecordCount++
	op.previous = *op.entry
	*op.entry = op.previous.ApplyRecord(&op.Header, op.at)
	index.replaceEntry(&op.ID, op.previous, *op.entry)
}

func (index *index) advanceLogEnd(record *logformat.Header, at logformat.Position) {
	end := int64(at.Offset) + record.GetRecordBytes()
	if previous := index.summary.LogEnd; previous.Segment != at.Segment {
		index.sealedTailEnds = append(index.sealedTailEnds, previous)
	}
	index.summary.LogEnd = logformat.Position{Segment: at.Segment, Offset: uint32(end)}
	index.tailBytes += record.GetRecordBytes()
	if record.Action == logformat.ActionLink {
		index.summary.LastFile = max(index.summary.LastFile, record.Argument)
	}
	index.updateSegmentLocked(at.Segment, func(segment *segmentState) {
		segment.SizeBytes = max(segment.SizeBytes, end)
		if record.Action == logformat.ActionDrop {
			segment.ErasedBytes += logformat.HeaderBytes
			index.garbageSegments[at.Segment] = struct{}{}
		}
	})
}

func (index *index) replaceEntry(id *videoid.ID, old, updated indexdb.Locations) {
	for _, record := range old {
		if !slices.Contains(updated, record) {
			index.accountRecord(record, -1)
			index.queueGarbage(id, record, updated)
		}
	}
	for _, record := range updated {
		if !slices.Contains(old, record) {
			index.accountRecord(record, +1)
		}
	}
	if replica, hasReplica := updated.FindRecord(blobstore.KindReplica, 0); hasReplica {
		index.replicas[*id] = replica.Blob
	} else if removed, hadReplica := old.FindRecord(blobstore.KindReplica, 0); hadReplica {
		delete(index.replicas, *id)
		if id.GetMediaType() == videoid.MediaTypeS3Journal {
			index.journalGrant.AddBytes(-removed.GetSegmentBytes() - removed.GetBlobBytes())
		}
	}
	group := index.getOrAddGroup(id.GetGroup())
	group.updateDigests(id, old, updated)
	if id.IsAbortMarker() {
		group.updateAbortMarkerCount(old, updated)
	}
	group.version = index.version
	group.changes = append(group.changes, change{id: *id, previous: old, entry: updated})
	index.storeEntry(id, updated)
	if group.locators != nil {
		group.locators.replaceEntry(id, old, updated)
	} else {
		index.needsLocators = true
	}
}

// storeEntry updates the table of entries, and ends its residence once that is too large.
func (index *index) storeEntry(id *videoid.ID, entry indexdb.Locations) {
	if index.isResident && len(entry) == 0 {
		index.entries.deleteEntry(id)
		return
	}
	index.entries.setEntry(id, entry)
	if index.isResident && index.entries.inline.CountEntries() > index.residentLimit {
		index.isResident = false
		index.retainChangedEntries()
	}
}

// retainChangedEntries removes the entries that the database has from the table.
func (index *index) retainChangedEntries() {
	index.entries = entryTable{}
	for _, group := range index.groups {
		for position := range group.changes {
			index.entries.setEntry(&group.changes[position].id, group.changes[position].entry)
		}
	}
}

func (index *index) getOrAddGroup(number uint32) *groupState {
	if index.groups[number] == nil {
		index.groups[number] = &groupState{locators: newLocatorTable()}
	}
	return index.groups[number]
}

func (group *groupState) updateDigests(id *videoid.ID, old, updated indexdb.Locations) {
	for kind := range blobstore.Kind(blobstore.KindCount) {
		hasKind := updated.HasKind(kind)
		if hasKind == old.HasKind(kind) {
			continue
		}
		if group.digests[kind] == nil {
			group.digests[kind] = new([blobstore.BucketCount]blobstore.Digest)
		}
		if digest := &group.digests[kind][id.GetBucket()]; hasKind {
			*digest = blobstore.Digest{Count: digest.Count + 1, Sum: digest.Sum + id.GetHash()}
		} else {
			*digest = blobstore.Digest{Count: digest.Count - 1, Sum: digest.Sum - id.GetHash()}
		}
	}
}

// accountRecord adds a record to the totals (sign=+1) or subtracts it (sign=-1).
func (index *index) accountRecord(record indexdb.Location, sign int64) {
	index.summary.RecordCounts[record.Kind] += sign
	index.summary.PayloadBytes[record.Kind] += sign * int64(record.PayloadBytes)
	index.summary.BlobBytes += sign * record.GetBlobBytes()
	index.updateSegmentLocked(record.Segment, func(segment *segmentState) { segment.LiveBytes += sign * record.GetSegmentBytes() })
}
