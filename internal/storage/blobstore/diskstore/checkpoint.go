package diskstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/indexdb"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
)

// Keys of the database. Numbers in keys are big-endian, and those in values little-endian.
//
//	'c'                 summary, field by field, then the IDs of index.suspects
//	'd' group(4) kind   per non-empty bucket: bucket(1) count(4) sum(8)
//	'e' group(4)        count(4) of abort markers, unless it is 0
//	'r' ID              blob number(4) of the video's replica
//	's' segment(4)      segmentUsage, field by field
//	'v' ID              indexdb.Locations.AppendEncoded
//
// Open loads the 'v' keys only if they are few.
const (
	prefixSummary = 'c'
	prefixDigests = 'd'
	prefixAborts  = 'e'
	prefixReplica = 'r'
	prefixSegment = 's'
	prefixEntry   = 'v'

	encodedDigestBytes = 13
)

func encodeVideoKey(prefix byte, id *videoid.ID) []byte {
	return append(append(make([]byte, 0, 2+len(id)), prefix), id[:]...)
}

func encodeNumberKey(prefix byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{prefix}, number)
}

func encodeStruct(value any) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(fmt.Sprintf("encode fixed-size value: type=%T: %v", value, err))
	}
	return encoded
}

func encodeDigests(digests *[blobstore.BucketCount]blobstore.Digest) (encoded []byte) {
	for bucket, digest := range digests {
		if digest.Count > 0 {
			encoded = binary.LittleEndian.AppendUint32(append(encoded, byte(bucket)), digest.Count)
			encoded = binary.LittleEndian.AppendUint64(encoded, digest.Sum)
		}
	}
	return encoded
}

// checkpoint is a consistent copy of everything that changed since the previous one.
type checkpoint struct {
	version                    uint64
	logEnd                     logformat.Position
	document                   checkpointDocument
	tailRecordCount, tailBytes int64
	metadata                   map[string][]byte   // 'c', 'd' and 's' keys
	changes                    map[uint32][]change // per group
}

func (index *index) captureCheckpoint() *checkpoint {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	storedSummary := index.summary
	storedSummary.NeedsReconciliation = storedSummary.NeedsReconciliation || index.hasUnscannedGap.Load() ||
		index.dropRequestCount > index.endedDropRequestCount
	encodedSummary := encodeStruct(storedSummary)
	for id := range index.suspects {
		encodedSummary = append(encodedSummary, id[:]...)
	}
	captured := &checkpoint{
		version: index.version, logEnd: index.summary.LogEnd, tailRecordCount: index.tailRecordCount, tailBytes: index.tailBytes,
		metadata: map[string][]byte{string(rune(prefixSummary)): encodedSummary}, changes: map[uint32][]change{},
		document: checkpointDocument{
			FormatVersion: formatVersion, LogEnd: index.summary.LogEnd, SkippedBytes: map[uint32]int64{},
		},
	}
	index.version++
	for number, group := range index.groups {
		if group.version > index.checkpointVersion {
			captured.addGroup(number, group)
		}
	}
	for number, segment := range index.segments {
		if segment.LiveBytes > 0 {
			captured.document.SegmentEnds = append(captured.document.SegmentEnds, logformat.Position{Segment: number, Offset: uint32(segment.SizeBytes)})
		}
		if segment.SkippedBytes > 0 {
			captured.document.SkippedBytes[number] = segment.SkippedBytes
		}
		switch {
		case segment.isRemoved:
			captured.metadata[string(encodeNumberKey(prefixSegment, number))] = nil
		case segment.version > index.checkpointVersion:
			captured.metadata[string(encodeNumberKey(prefixSegment, number))] = encodeStruct(segment.segmentUsage)
		}
	}
	return captured
}

func (checkpoint *checkpoint) addGroup(number uint32, group *groupState) {
	for kind, digests := range group.digests {
		if digests != nil {
			checkpoint.metadata[string(append(encodeNumberKey(prefixDigests, number), byte(kind)))] = encodeDigests(digests)
		}
	}
	var abortMarkerCount []byte // nil deletes the key.
	if group.abortMarkerCount > 0 {
		abortMarkerCount = binary.LittleEndian.AppendUint32(nil, group.abortMarkerCount)
	}
	if group.digests[blobstore.KindTombstone] != nil {
		checkpoint.metadata[string(encodeNumberKey(prefixAborts, number))] = abortMarkerCount
	}
	checkpoint.changes[number] = group.changes
}

// listLatestChanges returns the last change of each video in ID order, and updates the replica keys.
func (checkpoint *checkpoint) listLatestChanges() (latest []*change) {
	type sortedChange struct {
		prefix   uint64
		position int // within its group, and so by age
		*change
	}
	sorted := make([]sortedChange, 0, checkpoint.tailRecordCount)
	for _, changes := range checkpoint.changes {
		for position := range changes {
			sorted = append(sorted, sortedChange{getIDPrefix(&changes[position].id), position, &changes[position]})
		}
	}
	slices.SortFunc(sorted, func(a, b sortedChange) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(compareIDs(&a.id, &b.id), cmp.Compare(a.position, b.position))
	})
	hadReplica := false
	for index, current := range sorted {
		hadReplica = hadReplica || current.previous.HasKind(blobstore.KindReplica)
		if index+1 == len(sorted) || sorted[index+1].id != current.id {
			checkpoint.updateReplicaKey(current.change, hadReplica)
			latest, hadReplica = append(latest, current.change), false
		}
	}
	return latest
}

func (checkpoint *checkpoint) updateReplicaKey(changed *change, hadReplica bool) {
	if replica, hasReplica := changed.entry.FindRecord(blobstore.KindReplica, 0); hasReplica {
		checkpoint.metadata[string(encodeVideoKey(prefixReplica, &changed.id))] = binary.LittleEndian.AppendUint32(nil, replica.Blob)
	} else if hadReplica {
		checkpoint.metadata[string(encodeVideoKey(prefixReplica, &changed.id))] = nil
	}
}

func (checkpoint *checkpoint) writeChanges(set indexdb.SetFunction) {
	latest := checkpoint.listLatestChanges()
	for _, key := range slices.Sorted(maps.Keys(checkpoint.metadata)) {
		set([]byte(key), checkpoint.metadata[key])
	}
	var key, value []byte
	for _, changed := range latest {
		key, value = append(append(key[:0], prefixEntry), changed.id[:]...), changed.entry.AppendEncoded(value[:0])
		set(key, value)
	}
}

// persistCheckpoint stores the checkpoint, then frees the memory of what has not changed again.
func (index *index) persistCheckpoint(captured *checkpoint) error {
	if err := index.database.IngestChanges(captured.writeChanges); err != nil {
		return fmt.Errorf("write checkpoint: recordCount=%d: %w", captured.tailRecordCount, err)
	}
	index.mutex.Lock()
	index.storedLogEnd = captured.logEnd
	index.mutex.Unlock()
	if err := index.database.Directory.WriteDocument(checkpointFileName, captured.document); err != nil {
		return fmt.Errorf("write %s: %w", checkpointFileName, err)
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.checkpointVersion = captured.version
	index.checkpointEnd = captured.document.LogEnd
	index.tailRecordCount -= captured.tailRecordCount
	index.tailBytes -= captured.tailBytes
	index.sealedTailEnds = slices.DeleteFunc(index.sealedTailEnds, func(end logformat.Position) bool { return !captured.logEnd.IsBefore(end) })
	for number, persisted := range captured.changes {
		group := index.groups[number]
		group.changes = append([]change(nil), group.changes[len(persisted):]...)
	}
	if !index.isResident {
		index.retainChangedEntries()
	}
	maps.DeleteFunc(index.groups, func(_ uint32, group *groupState) bool { return group.changes == nil && group.isEmpty() })
	maps.DeleteFunc(index.segments, func(_ uint32, segment *segmentState) bool {
		return segment.isRemoved && segment.version <= captured.version
	})
	return nil
}

// loadCheckpoint fills an empty index that is not shared yet.
func (index *index) loadCheckpoint() error {
	err := index.database.ScanRange([]byte{prefixSummary}, []byte{prefixEntry}, math.MaxInt, func(key, value []byte) error {
		if !index.loadKey(key[0], key[1:], value) {
			return fmt.Errorf("load checkpoint: prefix=%q keyBytes=%d valueBytes=%d: %w", key[0], len(key), len(value), indexdb.ErrIndexCorrupt)
		}
		return nil
	})
	index.storedLogEnd = index.summary.LogEnd
	// No kind has more records than there are entries, except for a video's rare second fragment.
	entryCount := slices.Max(index.summary.RecordCounts[:])
	if err != nil || entryCount >= int64(index.residentLimit) {
		return err
	}
	index.isResident = true
	for _, number := range slices.Sorted(maps.Keys(index.groups)) {
		index.groups[number].locators, err = index.readLocators(number, func(id *videoid.ID, entry indexdb.Locations) {
			if index.isResident {
				index.storeEntry(id, entry)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (index *index) loadKey(prefix byte, key, value []byte) (isValid bool) {
	var err error
	switch {
	case prefix == prefixSummary:
		var summaryBytes int
		summaryBytes, err = binary.Decode(value, binary.LittleEndian, &index.summary)
		for ids := value[summaryBytes:]; len(ids) >= videoid.EncodedBytes; ids = ids[videoid.EncodedBytes:] {
			index.suspects[videoid.ID(ids)] = struct{}{}
		}
	case prefix == prefixDigests && len(key) == 5 && key[4] < blobstore.KindCount && len(value)%encodedDigestBytes == 0:
		digests := new([blobstore.BucketCount]blobstore.Digest)
		for encoded := range slices.Chunk(value, encodedDigestBytes) {
			digests[encoded[0]%blobstore.BucketCount] = blobstore.Digest{Count: binary.LittleEndian.Uint32(encoded[1:]), Sum: binary.LittleEndian.Uint64(encoded[5:])}
		}
		group := index.getOrAddGroup(binary.BigEndian.Uint32(key))
		group.digests[key[4]] = digests
		group.locators = nil
	case prefix == prefixAborts && len(key) == 4 && len(value) == 4:
		index.getOrAddGroup(binary.BigEndian.Uint32(key)).abortMarkerCount = binary.LittleEndian.Uint32(value)
	case prefix == prefixReplica && len(key) == videoid.EncodedBytes && len(value) == 4:
		index.replicas[videoid.ID(key)] = binary.LittleEndian.Uint32(value)
	case prefix == prefixSegment && len(key) == 4:
		segment := &segmentState{}
		_, err = binary.Decode(slices.Concat(value, make([]byte, 16)), binary.LittleEndian, &segment.segmentUsage) // The last two fields may be absent.
		index.segments[binary.BigEndian.Uint32(key)] = segment
		index.liveBytes += segment.LiveBytes
		index.allocatedBytes += segment.getAllocatedBytes()
	default:
		return false
	}
	return err == nil
}
