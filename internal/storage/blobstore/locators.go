package blobstore

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// An index that is too large to be resident keeps a locatorTable per group instead. It tells which kinds of
// record a video has on the volume, and where their payloads are, so that neither needs a disk read.
// It is not persisted: maintenance loads it from the database while the volume serves.

// tagKindMask selects the low bits of a tag, which hold the record's kind. The other bits are a hash of the ID.
const tagKindMask = 7

// The sizes of the elements of a locatorBucket.
const tagBytes, locatorBytes = 8, 16

// kindSet has one bit per Kind.
type kindSet uint8

func (kinds kindSet) has(kind Kind) bool { return kinds&(1<<kind) != 0 }

// locator is a record with an inline payload, in 16 bytes. About one absent video in a million matches its
// tag. The checksums of a payload cover the key and the profile, so a read through a false match fails.
type locator struct {
	tag uint32
	position
	payloadBytes uint32
}

// locatorBucket has two sorted sets. A match among the 61 hash bits of tags counts as exact.
type locatorBucket struct {
	tags     []uint64 // the tags of commit markers, tombstones and replicas
	locators []locator
}

type locatorTable struct {
	seed    maphash.Seed
	buckets [BucketCount]locatorBucket
}

// isUnlocatedKind reports whether the table knows exactly that a record of the kind exists, but not where.
func isUnlocatedKind(kind Kind) bool {
	return kind == KindReplica || kind == KindCommitMarker || kind == KindTombstone
}

func compareLocators(a, b locator) int {
	return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
}

func (table *locatorTable) findBucket(id *videoid.ID) (bucket *locatorBucket, videoTag uint64) {
	return &table.buckets[id.GetBucket()], maphash.Bytes(table.seed, id[:]) &^ tagKindMask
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
func (table *locatorTable) replaceEntry(id *videoid.ID, old, updated locations) {
	bucket, videoTag := table.findBucket(id)
	for index, record := range slices.Concat(old, updated) {
		if tag, isMember := videoTag|uint64(record.kind), index >= len(old); isUnlocatedKind(record.kind) {
			bucket.tags = setMembership(bucket.tags, tag, isMember, cmp.Compare)
		} else {
			bucket.locators = setMembership(bucket.locators, locator{uint32(tag), record.position, record.payloadBytes}, isMember, compareLocators)
		}
	}
}

// findKinds returns every kind of record that the video has, and rarely one more that has a locator.
func (table *locatorTable) findKinds(id *videoid.ID) (kinds kindSet) {
	bucket, videoTag := table.findBucket(id)
	index, _ := slices.BinarySearch(bucket.tags, videoTag)
	for ; index < len(bucket.tags) && bucket.tags[index]&^tagKindMask == videoTag; index++ {
		kinds |= 1 << (bucket.tags[index] & tagKindMask)
	}
	index, _ = slices.BinarySearchFunc(bucket.locators, locator{tag: uint32(videoTag)}, compareLocators)
	for ; index < len(bucket.locators) && bucket.locators[index].tag&^tagKindMask == uint32(videoTag); index++ {
		kinds |= 1 << (bucket.locators[index].tag & tagKindMask)
	}
	return kinds
}

// findLocator returns the probable location of key, assuming that the record has profile.
func (index *index) findLocator(key *Key, profile uint32) (record location, isFound bool) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	group := index.groups[key.ID.GetGroup()]
	if group == nil || group.locators == nil {
		return location{}, false
	}
	bucket, videoTag := group.locators.findBucket(&key.ID)
	tag := uint32(videoTag) | uint32(key.Kind)
	locatorIndex, _ := slices.BinarySearchFunc(bucket.locators, locator{tag: tag}, compareLocators)
	if locatorIndex == len(bucket.locators) || bucket.locators[locatorIndex].tag != tag {
		return location{}, false
	}
	found := bucket.locators[locatorIndex]
	return location{position: found.position, payloadBytes: found.payloadBytes, profile: profile, kind: key.Kind, fragment: key.Fragment}, true
}

// listGroupsWithoutLocators returns the groups for which loadLocators is due.
func (index *index) listGroupsWithoutLocators() (numbers []uint32) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for number, group := range index.groups {
		if !index.isResident && group.locators == nil {
			numbers = append(numbers, number)
		}
	}
	index.needsLocators = len(numbers) > 0
	slices.Sort(numbers)
	return numbers
}

// loadLocators builds the table of one group. No checkpoint may be written meanwhile.
func (index *index) loadLocators(number uint32) error {
	table := &locatorTable{seed: maphash.MakeSeed()}
	start, end := videoid.GetBucketStart(number, 0), getBucketEnd(number, BucketCount-1)
	var buffer inlineRecords
	if err := index.database.scanRange(encodeVideoKey(prefixEntry, &start), encodeVideoKey(prefixEntry, &end), maxListCount, func(key, value []byte) error {
		entry, err := locations(buffer[:0]).appendDecoded(value)
		table.replaceEntry((*videoid.ID)(key[1:]), nil, entry)
		return err
	}); err != nil {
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
	var tableBytes int64
	for _, volume := range store.volumes.Load().listHealthy() {
		if usage := volume.index.getUsage(); !usage.isResident {
			for kind, recordCount := range usage.RecordCounts {
				if tableBytes += recordCount * tagBytes; !isUnlocatedKind(Kind(kind)) {
					tableBytes += recordCount * (locatorBytes - tagBytes)
				}
			}
		}
	}
	return max(minPercent, int(100*otherHeapBytes/(otherHeapBytes+tableBytes)))
}
