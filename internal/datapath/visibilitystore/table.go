package visibilitystore

import (
	"container/heap"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/visibility"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

// table holds a node's records. It evicts none (Guard: RecordIsNeverEvicted).
type table struct {
	groups      map[uint32]*groupEntries
	recordCount int
	retained    expiryQueue
}

type groupEntries struct {
	entries map[videoid.ID]*entry // Never empty.
	digests [videoid.BucketCount]wire.Digest
}

type entry struct {
	record visibility.Record
	// The remaining fields apply while the record is deleted, and so in the expiryQueue.
	checkAtUnixMillis int64 // By this node's clock.
	isDeferred        bool  // The candidates that precede this node have had their time, or have it now.
	queueIndex        int
}

func newTable() table { return table{groups: map[uint32]*groupEntries{}} }

func (table *table) findEntry(id videoid.ID) *entry {
	if group := table.groups[id.GetGroup()]; group != nil {
		return group.entries[id]
	}
	return nil
}

func (table *table) getRecord(id videoid.ID) visibility.Record {
	if found := table.findEntry(id); found != nil {
		return found.record
	}
	return visibility.Record{}
}

func (table *table) getDigests(group uint32) (digests [videoid.BucketCount]wire.Digest) {
	if stored := table.groups[group]; stored != nil {
		return stored.digests
	}
	return digests
}

func (table *table) listGroups() []uint32 { return slices.Sorted(maps.Keys(table.groups)) }

// iterateRecords yields the records of a group, in no particular order.
func (table *table) iterateRecords(group uint32) iter.Seq[visibility.Record] {
	return func(yield func(visibility.Record) bool) {
		if table.groups[group] == nil {
			return
		}
		for _, stored := range table.groups[group].entries {
			if !yield(stored.record) {
				return
			}
		}
	}
}

// mergeRecord merges record with the stored one, and returns the stored record before and after that.
func (table *table) mergeRecord(record visibility.Record) (previous, merged visibility.Record) {
	previous = table.getRecord(record.ID)
	if merged = visibility.MergeRecords(previous, record); merged == previous {
		return previous, merged
	}
	added := &entry{record: merged, checkAtUnixMillis: merged.GetDueUnixMillis()}
	if previous.IsDeleted() && previous.GetDueUnixMillis() == merged.GetDueUnixMillis() {
		*added = *table.findEntry(record.ID)
		added.record = merged
	}
	table.removeRecord(record.ID)
	table.addEntry(added)
	return previous, merged
}

func (table *table) addEntry(added *entry) {
	id := added.record.ID
	group := table.groups[id.GetGroup()]
	if group == nil {
		group = &groupEntries{entries: map[videoid.ID]*entry{}}
		table.groups[id.GetGroup()] = group
	}
	group.entries[id] = added
	group.digests[id.GetBucket()].Count++
	group.digests[id.GetBucket()].Sum += computeHash(added.record)
	table.recordCount++
	if added.record.IsDeleted() {
		heap.Push(&table.retained, added)
	}
}

func (table *table) removeRecord(id videoid.ID) {
	removed := table.findEntry(id)
	if removed == nil {
		return
	}
	group := table.groups[id.GetGroup()]
	delete(group.entries, id)
	group.digests[id.GetBucket()].Count--
	group.digests[id.GetBucket()].Sum -= computeHash(removed.record)
	table.recordCount--
	if len(group.entries) == 0 {
		delete(table.groups, id.GetGroup())
	}
	if removed.record.IsDeleted() {
		heap.Remove(&table.retained, removed.queueIndex)
	}
}

// scheduleCheck sets the time of the next check of a deleted video. It ignores any other.
func (table *table) scheduleCheck(id videoid.ID, unixMillis int64) {
	if found := table.findEntry(id); found != nil && found.record.IsDeleted() {
		found.checkAtUnixMillis = unixMillis
		heap.Fix(&table.retained, found.queueIndex)
	}
}

func computeHash(record visibility.Record) uint64 {
	digest := videoid.ComputeDigest(visibility.AppendRecord(make([]byte, 0, visibility.RecordBytes), record))
	return binary.LittleEndian.Uint64(digest[:])
}

// expiryQueue is a heap.Interface of the deleted videos, by the time of their next check.
type expiryQueue []*entry

func (queue *expiryQueue) Len() int { return len(*queue) }

func (queue *expiryQueue) Less(left, right int) bool {
	return (*queue)[left].checkAtUnixMillis < (*queue)[right].checkAtUnixMillis
}

func (queue *expiryQueue) Swap(left, right int) {
	entries := *queue
	entries[left], entries[right] = entries[right], entries[left]
	entries[left].queueIndex, entries[right].queueIndex = left, right
}

func (queue *expiryQueue) Push(element any) {
	added := element.(*entry)
	added.queueIndex, *queue = len(*queue), append(*queue, added)
}

func (queue *expiryQueue) Pop() any {
	last := (*queue)[len(*queue)-1]
	*queue = slices.Delete(*queue, len(*queue)-1, len(*queue))
	return last
}
