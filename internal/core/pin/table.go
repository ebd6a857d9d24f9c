package pin

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

const (
	// MaxRecordCount is the capacity of a node's table: 98,304 videos for each region, if no two regions pin the same.
	MaxRecordCount = clustermap.RegionCount * 3 << 15
	// An eviction frees at least 1/evictionDivisor of the capacity, which amortizes its scan of the table.
	evictionDivisor = 16
)

// Digest is an order-independent fingerprint of a set of records.
type Digest struct {
	Count uint32
	Sum   uint64
}

// BucketDigests holds one digest for each bucket of a group.
type BucketDigests [videoid.BucketCount]Digest

type groupRecords struct {
	records map[uint64]Record // By Key.Hash. Never empty.
	digests BucketDigests
}

// Table holds the records of one node.
type Table struct {
	capacity    int
	recordCount int
	groups      map[uint32]*groupRecords
	// versionFloor is at least the version of every record that the table has removed or declined. Another candidate
	// may still have such a record, so later requests must exceed it.
	versionFloor int64
	// evictedExpiry is the latest ExpiryUnixSeconds of an evicted record. It keeps peers from restoring those records.
	evictedExpiry uint32
}

// NewTable returns an empty table that accepts requests for at most capacity videos.
func NewTable(capacity int) *Table {
	return &Table{capacity: capacity, groups: map[uint32]*groupRecords{}}
}

// GetRecord returns the record of a video, or the zero value.
func (table *Table) GetRecord(key Key) Record {
	if group := table.groups[key.Group]; group != nil {
		return group.records[key.Hash]
	}
	return Record{}
}

// GetVersionFloor returns the version that a request must exceed for any video.
func (table *Table) GetVersionFloor() int64 { return table.versionFloor }

// RaiseVersionFloor makes GetVersionFloor return at least version.
func (table *Table) RaiseVersionFloor(version int64) {
	table.versionFloor = max(table.versionFloor, version)
}

// GetDigests returns the digests of a group's records.
func (table *Table) GetDigests(group uint32) BucketDigests {
	if stored := table.groups[group]; stored != nil {
		return stored.digests
	}
	return BucketDigests{}
}

// ListGroups returns the groups that have records, ascending.
func (table *Table) ListGroups() []uint32 { return slices.Sorted(maps.Keys(table.groups)) }

// IterateRecords yields the records of groups, in no particular order within each.
func (table *Table) IterateRecords(groups ...uint32) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, group := range groups {
			if table.groups[group] == nil {
				continue
			}
			for _, record := range table.groups[group].records {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// HasSpace reports whether the table can accept a new request for a video.
func (table *Table) HasSpace(key Key) bool {
	return table.recordCount < table.capacity || table.GetRecord(key) != (Record{})
}

// MergeRecord merges record with the stored one, and returns the stored record before and after that.
//
// It declines a further video's record that has expired, or that is evictable and has no space. Any other record may
// be part of an acknowledged request, so the table takes it even beyond its capacity.
func (table *Table) MergeRecord(record Record, now time.Time) (previous, merged Record) {
	previous = table.GetRecord(record.Key)
	hasNoSpace := table.recordCount >= table.capacity || record.ExpiryUnixSeconds <= table.evictedExpiry
	if previous == (Record{}) && (record.isExpired(now) || hasNoSpace && record.IsEvictable(now)) {
		table.RaiseVersionFloor(record.GetHighestVersion())
		return previous, previous
	}
	merged = MergeRecords(previous, record)
	if merged != previous {
		table.replaceRecord(previous, merged)
	}
	return previous, merged
}

// FreeSpace evicts the oldest evictable records if fewer than requiredCount further ones fit.
func (table *Table) FreeSpace(requiredCount int, now time.Time) {
	missingCount := table.recordCount + requiredCount - table.capacity
	if missingCount <= 0 {
		return
	}
	var expiries []uint32
	for record := range table.IterateRecords(table.ListGroups()...) {
		if record.IsEvictable(now) {
			expiries = append(expiries, record.ExpiryUnixSeconds)
		}
	}
	if len(expiries) == 0 {
		return
	}
	slices.Sort(expiries)
	evictionCount := min(missingCount+table.capacity/evictionDivisor, len(expiries))
	lastExpiry := expiries[evictionCount-1]
	table.evictedExpiry = max(table.evictedExpiry, lastExpiry)
	table.removeRecords(table.ListGroups(), func(record Record) bool {
		return record.IsEvictable(now) && record.ExpiryUnixSeconds <= lastExpiry
	})
}

// RemoveExpired removes the records that have expired.
func (table *Table) RemoveExpired(now time.Time) {
	table.removeRecords(table.ListGroups(), func(record Record) bool { return record.isExpired(now) })
}

// RemoveGroups removes every record of groups.
func (table *Table) RemoveGroups(groups []uint32) {
	table.removeRecords(groups, func(Record) bool { return true })
}

func (table *Table) removeRecords(groups []uint32, isSelected func(Record) bool) {
	for record := range table.IterateRecords(groups...) {
		if isSelected(record) {
			table.versionFloor = max(table.versionFloor, record.GetHighestVersion())
			table.replaceRecord(record, Record{})
		}
	}
}

// replaceRecord is the only function that changes the records. The zero value stands for an absent one.
func (table *Table) replaceRecord(previous, next Record) {
	if previous != (Record{}) {
		group := table.groups[previous.Key.Group]
		group.digests[previous.Key.Bucket].Count--
		group.digests[previous.Key.Bucket].Sum -= previous.computeHash()
		delete(group.records, previous.Key.Hash)
		table.recordCount--
		if len(group.records) == 0 {
			delete(table.groups, previous.Key.Group)
		}
	}
	if next != (Record{}) {
		group := table.groups[next.Key.Group]
		if group == nil {
			group = &groupRecords{records: map[uint64]Record{}}
			table.groups[next.Key.Group] = group
		}
		group.digests[next.Key.Bucket].Count++
		group.digests[next.Key.Bucket].Sum += next.computeHash()
		group.records[next.Key.Hash] = next
		table.recordCount++
	}
}

func (record Record) computeHash() uint64 {
	digest := videoid.ComputeDigest(appendFixedSize(nil, record))
	return binary.LittleEndian.Uint64(digest[:])
}
