package diskstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/reserve"
)

// maxResidentEntryCount is the size up to which the indexes of one disk class are also kept in memory,
// in 64 MiB. That covers a production fast volume, and spares its lookups Pebble's 3 microseconds.
const maxResidentEntryCount = 750_000

// index maps the videos of one volume to their records, and keeps the totals derived from them.
// Every change stamps its subject with the current version; a checkpoint persists what is newer
// than checkpointVersion.
type index struct {
	mutex sync.RWMutex
	// While isResident is set, entries holds every entry. Otherwise it holds those, empty ones
	// included, that have changed since the last checkpoint.
	isResident    bool
	entries       entryTable
	residentLimit int
	needsLocators bool // a group may lack its locatorTable
	database      *indexdb.Database

	version             uint64
	checkpointVersion   uint64
	unloggedDropVersion uint64 // the version of the last drop without a record in the log
	summary             summary
	groups              map[uint32]*groupState
	segments            map[uint32]*segmentState
	replicas            map[videoid.ID]uint32 // every replica of the volume, with its blob number
	// suspects have a record here whose drops on other volumes are in progress. A checkpoint takes that
	// record out of the tail, so it lists them for the reconciliation after a crash.
	suspects                   map[videoid.ID]struct{}
	reconciliationRequestCount uint64
	// While dropRequestCount exceeds endedDropRequestCount, a restart may bring back records that another volume has dropped
	// without logging it. A checkpoint stores this as NeedsReconciliation.
	dropRequestCount, endedDropRequestCount uint64
	// hasUnscannedGap is set until the scan after a gap in the log has succeeded. A checkpoint may take that gap out of
	// the tail, so it stores this as NeedsReconciliation.
	hasUnscannedGap atomic.Bool
	journalGrant    reserve.JournalGrant

	liveBytes, allocatedBytes int64 // sums over segments
	tailRecordCount           int64 // records since the last checkpoint
	tailBytes                 int64
	sealedTailEnds            []logformat.Position // see listTailEnds
	contiguousEnds            map[uint32]uint32    // see replayer
	storedLogEnd              logformat.Position   // summary.LogEnd in the database
	checkpointEnd             logformat.Position   // see getCheckpointEnd

	// Work for reclamation. It is not persisted: Open derives it again.
	deadBlobs       []deadRecord
	unerasedSince   map[uint32]time.Time // per segment: when its first unerased record died; zero if it must not wait
	garbageSegments map[uint32]struct{}
}

// summary is the fixed-size part of a checkpoint.
type summary struct {
	LogEnd       logformat.Position // the index reflects exactly the records before this position
	LastFile     uint32             // highest segment or blob number ever used
	RecordCounts [blobstore.KindCount]int64
	PayloadBytes [blobstore.KindCount]int64
	BlobBytes    int64
	// NeedsReconciliation is set while the volume may conflict with another one anywhere in its index.
	NeedsReconciliation bool
}

type groupState struct {
	version  uint64
	digests  [blobstore.KindCount]*[blobstore.BucketCount]blobstore.Digest // nil for a kind that the group never had
	changes  []change                                                      // newer than the database, oldest first; elements are never modified
	locators *locatorTable                                                 // nil until it is loaded

	abortMarkerCount uint32
}

type change struct {
	id              videoid.ID
	previous, entry indexdb.Locations
}

func newIndex(database *indexdb.Database, residentLimit int) *index {
	return &index{
		database: database, version: 1, residentLimit: residentLimit,
		groups: map[uint32]*groupState{}, segments: map[uint32]*segmentState{},
		replicas: map[videoid.ID]uint32{}, suspects: map[videoid.ID]struct{}{},
		garbageSegments: map[uint32]struct{}{}, unerasedSince: map[uint32]time.Time{},
	}
}

func (group *groupState) countBucketVideos(bucket int) (videoCount uint32) {
	for _, digests := range group.digests {
		if digests != nil {
			videoCount += digests[bucket].Count
		}
	}
	return videoCount
}

func (group *groupState) isEmpty() bool {
	for bucket := range blobstore.BucketCount {
		if group.countBucketVideos(bucket) > 0 {
			return false
		}
	}
	return true
}

type videoEntry struct {
	id    videoid.ID
	entry indexdb.Locations
}

func compareIDs(a, b *videoid.ID) int {
	if order := cmp.Compare(getIDPrefix(a), getIDPrefix(b)); order != 0 {
		return order
	}
	return bytes.Compare(a[:], b[:])
}

// getIDPrefix returns the bytes that decide most comparisons: the group and 24 random bits.
func getIDPrefix(id *videoid.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// listEntries returns the first limit entries with after < ID < before. Both bounds delimit one group.
func (index *index) listEntries(group uint32, after, before videoid.ID, limit int) ([]videoEntry, error) {
	changes := index.listLatestChanges(group, &after, &before, limit)
	var entries []videoEntry
	takeChange := func() {
		if len(changes[0].entry) > 0 {
			entries = append(entries, videoEntry{changes[0].id, changes[0].entry})
		}
		changes = changes[1:]
	}
	lower, upper := append(encodeVideoKey(prefixEntry, &after), 0), encodeVideoKey(prefixEntry, &before)
	// Each change can hide one stored entry.
	err := index.database.ScanRange(lower, upper, limit+len(changes), func(key, value []byte) error {
		id := videoid.ID(key[1:])
		for len(changes) > 0 && compareIDs(&changes[0].id, &id) < 0 {
			takeChange()
		}
		if len(changes) > 0 && changes[0].id == id {
			takeChange()
			return nil
		}
		if len(entries) == cap(entries) {
			entries = slices.Grow(entries, len(entries)) // append grows a long slice by only a quarter.
		}
		entry, err := indexdb.Locations(nil).AppendDecoded(value)
		entries = append(entries, videoEntry{id, entry})
		return err
	})
	for len(changes) > 0 {
		takeChange()
	}
	return entries[:min(limit, len(entries))], err
}

// listLatestChanges returns the latest change of each video with after < ID < before, in byte order. It omits the videos
// after the first limit whose entries are not empty, so that a short page does not sort all changes of the group.
func (index *index) listLatestChanges(group uint32, after, before *videoid.ID, limit int) (latest []*change) {
	var changes []change
	index.mutex.RLock()
	if state := index.groups[group]; state != nil {
		changes = state.changes
	}
	index.mutex.RUnlock()
	sortAndTruncate := func() {
		slices.SortStableFunc(latest, func(a, b *change) int { return compareIDs(&a.id, &b.id) })
		latest = slices.CompactFunc(latest, func(a, b *change) bool { return a.id == b.id })
		entryCount := 0
		for position, changed := range latest {
			if entryCount == limit {
				before = &changed.id
				latest = latest[:position]
				return
			}
			entryCount += min(len(changed.entry), 1)
		}
	}
	sortedCount := limit
	for position := len(changes) - 1; position >= 0; position-- {
		changed := &changes[position]
		if compareIDs(&changed.id, before) < 0 && compareIDs(after, &changed.id) < 0 {
			latest = append(latest, changed)
		}
		if len(latest)/2 > sortedCount {
			sortAndTruncate()
			sortedCount = max(len(latest), limit)
		}
	}
	sortAndTruncate()
	return latest
}

func (index *index) hasGroup(number uint32) bool {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return index.groups[number] != nil && !index.groups[number].isEmpty()
}

func (index *index) listGroups() []uint32 {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(index.groups)), func(group uint32) bool { return index.groups[group].isEmpty() })
}

func (index *index) appendReplicaIDs(ids []videoid.ID) []videoid.ID {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return slices.AppendSeq(ids, maps.Keys(index.replicas))
}

func (index *index) addDigests(total *[blobstore.BucketCount]blobstore.Digest, group uint32, kind blobstore.Kind) {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	if state := index.groups[group]; state != nil && state.digests[kind] != nil {
		for bucket, digest := range state.digests[kind] {
			total[bucket].Count += digest.Count
			total[bucket].Sum += digest.Sum
		}
	}
}

// volumeUsage includes blob files.
type volumeUsage struct {
	summary
	liveBytes, allocatedBytes                    int64
	tailRecordCount, tailBytes                   int64
	hasGarbage, needsLocators, isResident        bool
	reconciliationRequestCount, dropRequestCount uint64
}

func (index *index) getUsage() volumeUsage {
	index.mutex.RLock()
	defer index.mutex.RUnlock()
	return volumeUsage{
		summary: index.summary, tailRecordCount: index.tailRecordCount, tailBytes: index.tailBytes,
		liveBytes: index.liveBytes + index.summary.BlobBytes, allocatedBytes: index.allocatedBytes + index.summary.BlobBytes,
		hasGarbage: len(index.garbageSegments)+len(index.unerasedSince)+len(index.deadBlobs) > 0, needsLocators: index.needsLocators,
		isResident: index.isResident, reconciliationRequestCount: index.reconciliationRequestCount, dropRequestCount: index.dropRequestCount,
	}
}

// allocateFile returns an unused segment or blob number.
func (index *index) allocateFile() uint32 {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.summary.LastFile++
	return index.summary.LastFile
}

func (index *index) requestReconciliation() {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.summary.NeedsReconciliation = true
	index.reconciliationRequestCount++
	index.tailRecordCount++ // makes a checkpoint due
}

func (index *index) requestCheckpoint() {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.tailRecordCount++
}

func (index *index) addDropRequest() {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.dropRequestCount++
	index.tailRecordCount++ // makes a checkpoint due
}

// endDropRequests ends the first requestCount requests, and reports whether that makes a checkpoint due.
func (index *index) endDropRequests(requestCount uint64) bool {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if requestCount <= index.endedDropRequestCount {
		return false
	}
	index.endedDropRequestCount = requestCount
	index.tailRecordCount++
	return true
}

// finishReconciliation ends one that began at requestCount.
func (index *index) finishReconciliation(requestCount uint64) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.summary.NeedsReconciliation && requestCount == index.reconciliationRequestCount {
		index.summary.NeedsReconciliation = false
		index.tailRecordCount++
	}
}

// setSuspect adds a video, whose lock the caller holds, to suspects or removes it.
func (index *index) setSuspect(id *videoid.ID, isSuspect bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if isSuspect {
		index.suspects[*id] = struct{}{}
	} else {
		delete(index.suspects, *id)
	}
}

// BeginSweep is indexdb.Database.BeginSweep for each healthy volume.
func (set *volumeSet) beginSweep() (endSweep func()) {
	var endFunctions []func()
	for _, volume := range set.listHealthy() {
		endFunctions = append(endFunctions, volume.index.database.BeginSweep())
	}
	return func() {
		for _, end := range endFunctions {
			end()
		}
	}
}

func sortUniqueIDs(ids []videoid.ID) []videoid.ID {
	slices.SortFunc(ids, func(a, b videoid.ID) int { return compareIDs(&a, &b) })
	return slices.Compact(ids)
}

// loadEntries looks ids up in ascending order. It reorders them.
func (index *index) loadEntries(ids []videoid.ID) (entries map[videoid.ID]indexdb.Locations, err error) {
	entries = map[videoid.ID]indexdb.Locations{}
	for _, id := range sortUniqueIDs(ids) {
		if entries[id], err = index.appendEntry(nil, &id); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
