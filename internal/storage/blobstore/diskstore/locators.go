package diskstore

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sort"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// An index keeps a locatorTable per group. It has the prefix of every record, from which inventories are compared. For an
// index that is too large to be resident, it also tells which kinds of record a video has on the volume, and where their
// payloads are, so that neither needs a disk read. It is not persisted: a resident index loads it at the start, and
// maintenance loads the others from the database while the volume serves.

// tagKindMask selects the low bits of a tag, which hold the record's kind. The high videoid.BucketPrefixBits bits are
// those of the ID's prefix, so the database yields tags in ascending order. A tag of 64 bits has a hash of the ID between them.
const tagKindMask = 7

// The sizes of the elements of a locatorBucket.
const tagBytes, locatorBytes = 8, 16

// kindSet has one bit per Kind.
type kindSet uint8

const allKinds = ^kindSet(0)

func (kinds kindSet) has(kind blobstore.Kind) bool { return kinds&(1<<kind) != 0 }

// locator is a record with an inline payload, in 16 bytes. About one absent video in 100,000 matches its
// tag. The checksums of a payload cover the key and the profile, so a read through a false match fails.
type locator struct {
	tag uint32
	logformat.Position
	payloadBytes uint32
}

// locatorBucket has two sorted sets. A match among the 61 random bits of tags counts as exact.
type locatorBucket struct {
	tags     []uint64 // the tags of commit markers, tombstones and replicas
	locators []locator
}

type locatorTable struct {
	seed    maphash.Seed
	buckets [blobstore.BucketCount]locatorBucket
}

// isUnlocatedKind reports whether the table knows exactly that a record of the kind exists, but not where.
func isUnlocatedKind(kind blobstore.Kind) bool {
	return kind == blobstore.KindReplica || kind == blobstore.KindCommitMarker || kind == blobstore.KindTombstone
}

func compareLocators(a, b locator) int {
	return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
}

func newLocatorTable() *locatorTable { return &locatorTable{seed: maphash.MakeSeed()} }

// getLocatorTag returns locator.tag without a kind.
func getLocatorTag(id *videoid.ID) uint32 {
	return uint32(id.GetPrefix()) << (32 - videoid.BucketPrefixBits)
}

// getExactTag returns an element of locatorBucket.tags without a kind.
func (table *locatorTable) getExactTag(id *videoid.ID) uint64 {
	return uint64(getLocatorTag(id))<<32 | maphash.Bytes(table.seed, id[:])>>videoid.BucketPrefixBits&^tagKindMask
}

// findFirstLocator returns the index of the first locator whose tag is at least tag. Tags are uniform, so the search
// starts at the expected index, which spares most cache misses of a binary search.
func (bucket *locatorBucket) findFirstLocator(tag uint32) int {
	locators := bucket.locators
	low := int(uint64(tag) * uint64(len(locators)) >> 32)
	high := low
	for step := 8; low > 0 && locators[low-1].tag >= tag; step *= 2 {
		high = low
		low = max(0, low-step)
	}
	for step := 8; high < len(locators) && locators[high].tag < tag; step *= 2 {
		low = high
		high = min(len(locators), high+step)
	}
	return low + sort.Search(high-low, func(offset int) bool { return locators[low+offset].tag >= tag })
}

// setMembership adds element to a sorted set or removes it. Unlike append, it leaves at most a 16th unused.
func setMembership[Element any](set []Element, element Element, isMember bool, compare func(a, b Element) int) []Element {
	switch index, isFound := slices.BinarySearchFunc(set, element, compare); {
	case isFound == isMember:
		return set
	case isFound:
		return slices.Delete(set, index, index+1)
	default:
		if len(set) == cap(set) {
			set = append(make([]Element, 0, len(set)+len(set)/16+1), set...)
		}
		return slices.Insert(set, index, element)
	}
}

// replaceEntry is idempotent.
func (table *locatorTable) replaceEntry(id *videoid.ID, old, updated indexdb.Locations) {
	for _, record := range old {
		if !slices.Contains(updated, record) {
			table.setRecord(id, record, false)
		}
	}
	for _, record := range updated {
		table.setRecord(id, record, true)
	}
}

func (table *locatorTable) setRecord(id *videoid.ID, record indexdb.Location, isMember bool) {
	bucket := &table.buckets[id.GetBucket()]
	if isUnlocatedKind(record.Kind) {
		bucket.tags = setMembership(bucket.tags, table.getExactTag(id)|uint64(record.Kind), isMember, cmp.Compare)
	} else {
		bucket.locators = setMembership(bucket.locators, newLocator(id, record), isMember, compareLocators)
	}
}

func newLocator(id *videoid.ID, record indexdb.Location) locator {
	return locator{getLocatorTag(id) | uint32(record.Kind), record.Position, record.PayloadBytes}
}

// findKinds returns every kind of record that the video has, and rarely one more that has a locator.
func (table *locatorTable) findKinds(id *videoid.ID) (kinds kindSet) {
	bucket, exactTag, locatorTag := &table.buckets[id.GetBucket()], table.getExactTag(id), getLocatorTag(id)
	index, _ := slices.BinarySearch(bucket.tags, exactTag)
	for ; index < len(bucket.tags) && bucket.tags[index]&^tagKindMask == exactTag; index++ {
		kinds |= 1 << (bucket.tags[index] & tagKindMask)
	}
	index = bucket.findFirstLocator(locatorTag)
	for ; index < len(bucket.locators) && bucket.locators[index].tag&^tagKindMask == locatorTag; index++ {
		kinds |= 1 << (bucket.locators[index].tag & tagKindMask)
	}
	return kinds
}

// hasPrefix reports whether any record has the prefix of id.
func (table *locatorTable) hasPrefix(id *videoid.ID) bool {
	bucket, locatorTag := &table.buckets[id.GetBucket()], getLocatorTag(id)
	index, _ := slices.BinarySearch(bucket.tags, uint64(locatorTag)<<32)
	if index < len(bucket.tags) && uint32(bucket.tags[index]>>32)&^tagKindMask == locatorTag {
		return true
	}
	index = bucket.findFirstLocator(locatorTag)
	return index < len(bucket.locators) && bucket.locators[index].tag&^tagKindMask == locatorTag
}

func (table *locatorTable) appendPrefixes(prefixes []videoid.Prefix, bucket int, kind blobstore.Kind) []videoid.Prefix {
	start := videoid.Prefix(bucket) << videoid.BucketPrefixBits
	if !isUnlocatedKind(kind) {
		for _, found := range table.buckets[bucket].locators {
			prefixes = append(prefixes, start|videoid.Prefix(found.tag>>(32-videoid.BucketPrefixBits)))
		}
		return prefixes
	}
	for _, tag := range table.buckets[bucket].tags {
		if blobstore.Kind(tag&tagKindMask) == kind {
			prefixes = append(prefixes, start|videoid.Prefix(tag>>(64-videoid.BucketPrefixBits)))
		}
	}
	return prefixes
}

// findLocator returns the probable location of key, assuming that the record has profile.
func (index *index) findLocator(key *blobstore.Key, profile uint32) (record indexdb.Location, isFound bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.findLocatorLocked(key, profile)
}

func (index *index) findLocatorLocked(key *blobstore.Key, profile uint32) (record indexdb.Location, isFound bool) {
	if index.isResident {
		return indexdb.Location{}, false
	}
	group := index.groups[key.ID.GetGroup()]
	if group == nil || group.locators == nil {
		return indexdb.Location{}, false
	}
	bucket := &group.locators.buckets[key.ID.GetBucket()]
	tag := getLocatorTag(&key.ID) | uint32(key.Kind)
	locatorIndex := bucket.findFirstLocator(tag)
	if locatorIndex == len(bucket.locators) || bucket.locators[locatorIndex].tag != tag {
		return indexdb.Location{}, false
	}
	found := bucket.locators[locatorIndex]
	return indexdb.Location{Position: found.Position, PayloadBytes: found.payloadBytes, Profile: profile, Kind: key.Kind, Fragment: key.Fragment}, true
}

// listGroupsWithoutLocators returns the groups for which loadLocators is due.
func (index *index) listGroupsWithoutLocators() (numbers []uint32) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for number, group := range index.groups {
		if group.locators == nil {
			numbers = append(numbers, number)
		}
	}
	index.needsLocators = len(numbers) > 0
	slices.Sort(numbers)
	return numbers
}

// readLocators returns the table of a group's stored entries, and passes each of them to visit.
// visit may retain only an entry of over inlineRecordCount records.
func (index *index) readLocators(number uint32, visit func(id *videoid.ID, entry indexdb.Locations)) (*locatorTable, error) {
	table := newLocatorTable()
	var pending locatorBucket
	pendingIndex := 0
	finishBucket := func() {
		// Only the records of one prefix are out of order.
		slices.Sort(pending.tags)
		slices.SortFunc(pending.locators, compareLocators)
		table.buckets[pendingIndex].tags = append([]uint64(nil), pending.tags...)
		table.buckets[pendingIndex].locators = append([]locator(nil), pending.locators...)
		pending = locatorBucket{pending.tags[:0], pending.locators[:0]}
	}
	start, end := videoid.GetBucketStart(number, 0), getBucketEnd(number, blobstore.BucketCount-1)
	lower, upper := encodeVideoKey(prefixEntry, &start), encodeVideoKey(prefixEntry, &end)
	var buffer inlineRecords
	err := index.database.ScanRange(lower, upper, maxListCount, func(key, value []byte) error {
		id := (*videoid.ID)(key[1:])
		if id.GetBucket() != pendingIndex {
			finishBucket()
			pendingIndex = id.GetBucket()
		}
		entry, err := indexdb.Locations(buffer[:0]).AppendDecoded(value)
		for _, record := range entry {
			if isUnlocatedKind(record.Kind) {
				pending.tags = append(pending.tags, table.getExactTag(id)|uint64(record.Kind))
			} else {
				pending.locators = append(pending.locators, newLocator(id, record))
			}
		}
		visit(id, entry)
		return err
	})
	finishBucket()
	return table, err
}

// loadLocators builds the table of one group. No checkpoint may be written meanwhile.
func (index *index) loadLocators(number uint32) error {
	table, err := index.readLocators(number, func(*videoid.ID, indexdb.Locations) {})
	if err != nil {
		return err
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if group := index.groups[number]; group != nil {
		for position := range group.changes {
			changed := &group.changes[position]
			table.replaceEntry(&changed.id, changed.previous, changed.entry)
		}
		group.locators = table
	}
	return nil
}

// loadLocators reads the database in key order, and lets checkpoints pass between two groups.
func (store *DiskStore) loadLocators(volume *volume) (err error) {
	if percent := store.computeGCPercent(); store.options.SetGCPercent != nil && int(store.gcPercent.Swap(int32(percent))) != percent {
		store.options.SetGCPercent(percent)
	}
	for _, number := range volume.index.listGroupsWithoutLocators() {
		if err != nil || store.isClosed.Load() {
			break
		}
		volume.checkpointMutex.Lock()
		err = volume.handleError(volume.index.loadLocators(number))
		volume.checkpointMutex.Unlock()
	}
	return err
}

// computeGCPercent returns the GOGC with which the locator tables are not counted twice. At the default of 100, garbage
// would accumulate up to their size. They hold no pointers, so a collection does not scan them.
func (store *DiskStore) computeGCPercent() int {
	const otherHeapBytes, minPercent = 64 << 20, 10
	return max(minPercent, int(100*otherHeapBytes/(otherHeapBytes+store.countLocatorBytes())))
}

// EstimateLocatorBytes returns the heap that the locator tables of all volumes take, with their spare capacity.
func (store *DiskStore) EstimateLocatorBytes() int64 { return store.countLocatorBytes() * 5 / 4 }

// countLocatorBytes includes failed volumes, which keep their tables.
func (store *DiskStore) countLocatorBytes() (tableBytes int64) {
	for _, volume := range store.volumes.Load().volumes {
		if volume.index == nil { // It was never opened.
			continue
		}
		if usage := volume.index.getUsage(); !usage.isResident {
			for kind, recordCount := range usage.RecordCounts {
				if tableBytes += recordCount * tagBytes; !isUnlocatedKind(blobstore.Kind(kind)) {
					tableBytes += recordCount * (locatorBytes - tagBytes)
				}
			}
		}
	}
	return tableBytes
}
