// Package memorystore is a blobstore.Store in memory, with fault injection, for simulations.
//
// It behaves like a store with one fast and two capacity volumes of unlimited size, and passes the same
// conformance suite. Every completed write is durable. It starts no goroutine and uses no clock or
// randomness, so it is deterministic.
package memorystore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// limitBytes is the size that GetUsage reports for each class.
const limitBytes = 1 << 40

var errCrashed = fmt.Errorf("store has crashed: %w", blobstore.ErrUnavailable)

// Options configures a Store. Its functions may be nil, and are called without locks.
type Options struct {
	// OnLoss is diskstore.Options.OnLoss.
	OnLoss func(keys []blobstore.Key)
	// OnVolumeChange is diskstore.Options.OnVolumeChange.
	OnVolumeChange func()
	// OnWrite runs before and after every write. An error before it prevents the write, and an error
	// after it hides its success. OnWrite may block, or call Crash.
	OnWrite func(Write) error
	// OnVerify runs before every verification, and may block.
	OnVerify func(blobstore.Key)
}

// Store implements blobstore.Store.
type Store struct {
	maxStagedBytes   atomic.Int64
	isStagingStalled atomic.Bool

	options Options
	buffers buffer.Pool

	mutex      sync.RWMutex
	groups     map[uint32]map[videoid.ID][]record // the slices and payloads are immutable
	values     map[string][]byte
	usage      blobstore.Usage
	volumes    [VolumeCount]volumeState
	hasCrashed bool
	tail       logTail
	// unmountedRecords are those of the volumes with the state volumeUnmounted. The map is immutable.
	unmountedRecords map[videoid.ID][]record
}

type record struct {
	kind        blobstore.Kind
	fragment    uint8
	profile     uint32
	payload     []byte
	isCorrupt   bool
	volumeIndex int
}

var _ blobstore.Store = (*Store)(nil)

// New returns an empty store.
func New(options Options) *Store {
	return &Store{options: options, groups: map[uint32]map[videoid.ID][]record{}, values: map[string][]byte{}}
}

func (store *Store) getRecords(id videoid.ID) []record { return store.groups[id.GetGroup()][id] }

func (store *Store) setRecords(id videoid.ID, records []record) {
	store.accountRecords(store.getRecords(id), -1)
	store.accountRecords(records, +1)
	group := id.GetGroup()
	if store.groups[group] == nil {
		store.groups[group] = map[videoid.ID][]record{}
	}
	if store.groups[group][id] = records; len(records) == 0 {
		delete(store.groups[group], id)
	}
	if len(store.groups[group]) == 0 {
		delete(store.groups, group)
	}
}

func (store *Store) accountRecords(records []record, sign int64) {
	for _, stored := range records {
		switch stored.kind {
		case blobstore.KindReplica:
			store.usage.ReplicaCount += sign
			store.usage.ReplicaBytes += sign * int64(len(stored.payload))
		case blobstore.KindFragment:
			store.usage.FragmentCount += sign
			store.usage.FragmentBytes += sign * int64(len(stored.payload))
		case blobstore.KindTombstone:
			store.usage.TombstoneCount += sign
		}
	}
}

func findRecord(records []record, key blobstore.Key) int {
	return slices.IndexFunc(records, func(stored record) bool { return stored.kind == key.Kind && stored.fragment == key.Fragment })
}

func isDeleted(records []record) bool {
	return len(records) > 0 && records[0].kind == blobstore.KindTombstone
}

func (store *Store) removeRecord(key blobstore.Key) (isRemoved bool) {
	records := store.getRecords(key.ID)
	index := findRecord(records, key)
	if index >= 0 {
		store.setRecords(key.ID, slices.Concat(records[:index], records[index+1:]))
	}
	return index >= 0
}

// Put implements blobstore.Store.
func (store *Store) Put(records []blobstore.Record) []error {
	errs, keys := make([]error, len(records)), make([]blobstore.Key, len(records))
	for index := range records {
		keys[index] = records[index].Key
	}
	writeErr := store.runWrite(Write{Operation: OperationPut, Keys: keys}, func() {
		for index := range records {
			errs[index] = store.putRecord(&records[index])
		}
	})
	for index := range errs {
		if errs[index] == nil {
			errs[index] = writeErr
		}
	}
	return errs
}

func (store *Store) putRecord(added *blobstore.Record) error {
	if err := added.Validate(); err != nil {
		return err
	}
	volumeIndex, err := store.selectVolume(added.Key)
	if err != nil {
		return err
	}
	var kept []record
	if added.Kind != blobstore.KindTombstone {
		records := store.getRecords(added.ID)
		if isDeleted(records) {
			return blobstore.ErrDeleted
		}
		if index := findRecord(records, added.Key); index >= 0 && store.isStalled(records[index]) {
			return blobstore.ErrStalled
		}
		store.removeRecord(added.Key)
		kept = slices.Clip(store.getRecords(added.ID))
	} else {
		store.tail.addTombstone(added.ID)
	}
	store.setRecords(added.ID, append(kept, record{
		kind: added.Kind, fragment: added.Fragment, profile: added.Profile,
		payload: slices.Concat(added.Payload, bytes.Join(added.Trailer, nil)), volumeIndex: volumeIndex,
	}))
	return nil
}

func (store *Store) getRecord(key blobstore.Key) (record, error) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	records := store.getRecords(key.ID)
	switch index := findRecord(records, key); {
	case store.hasCrashed:
		return record{}, errCrashed
	case index >= 0 && store.isStalled(records[index]):
		return record{}, blobstore.ErrStalled
	case index >= 0:
		return records[index], nil
	case isDeleted(records):
		return record{}, blobstore.ErrDeleted
	default:
		return record{}, blobstore.ErrNotFound
	}
}

// ReadRange implements blobstore.Store.
func (store *Store) ReadRange(request blobstore.Range) ([]byte, *buffer.Buffer, error) {
	stored, err := store.getRecord(request.Key)
	if err != nil {
		return nil, nil, err
	}
	if stored.profile != request.Profile {
		return nil, nil, blobstore.ErrNotFound
	}
	length, err := blobstore.ResolveRange(int64(len(stored.payload)), request.Offset, request.Length)
	if err != nil {
		return nil, nil, err
	}
	if stored.isCorrupt && length > 0 {
		return nil, nil, store.reportCorruption(request.Key)
	}
	owner := store.buffers.Get(int(length))
	copy(owner.Bytes(), stored.payload[request.Offset:])
	return owner.Bytes(), owner, nil
}

// Verify implements blobstore.Store.
func (store *Store) Verify(key blobstore.Key) error {
	if store.options.OnVerify != nil {
		store.options.OnVerify(key)
	}
	stored, err := store.getRecord(key)
	if err == nil && stored.isCorrupt {
		return store.reportCorruption(key)
	}
	return err
}

func (store *Store) reportCorruption(key blobstore.Key) error {
	if err := store.discardRecord(key, func(stored record) bool { return stored.isCorrupt }); err != nil {
		return err
	}
	return fmt.Errorf("read record: %s: %w", key.GetLabel(), blobstore.ErrCorrupt)
}

// LoadRanges implements blobstore.Store. Everything is in memory already.
func (*Store) LoadRanges([]blobstore.Range) {}

// Discard implements blobstore.Store.
func (store *Store) Discard(key blobstore.Key) error {
	if err := key.Validate(); err != nil {
		return err
	}
	return store.discardRecord(key, func(record) bool { return true })
}

func (store *Store) discardRecord(key blobstore.Key, isCorruptCopy func(record) bool) error {
	keys, isRemoved := []blobstore.Key{key}, false
	err := store.runWrite(Write{Operation: OperationDiscard, Keys: keys}, func() {
		records := store.getRecords(key.ID)
		if index := findRecord(records, key); index >= 0 && isCorruptCopy(records[index]) {
			isRemoved = store.removeRecord(key)
		}
		if isRemoved && key.Kind == blobstore.KindTombstone {
			blobstore.DeleteDependentValues(store.values)
		}
	})
	if isRemoved && store.options.OnLoss != nil {
		store.options.OnLoss(keys)
	}
	return err
}

// Drop implements blobstore.Store.
func (store *Store) Drop(keys []blobstore.Key) error {
	for _, key := range keys {
		if err := key.Validate(); err != nil {
			return err
		}
	}
	return store.runWrite(Write{Operation: OperationDrop, Keys: keys}, func() {
		for _, key := range keys {
			store.removeRecord(key)
		}
	})
}

// GetReplicaEntry implements blobstore.Store.
func (store *Store) GetReplicaEntry(id videoid.ID) (blobstore.Entry, error) {
	entry, err := store.GetEntry(id)
	entry.Fragments = 0
	return entry, err
}

// Evict implements blobstore.Store. It ignores an ErrFull of Options.OnWrite.
func (store *Store) Evict(keys []blobstore.Key) error {
	if err := store.Drop(keys); !errors.Is(err, blobstore.ErrFull) {
		return err
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, key := range keys {
		store.removeRecord(key)
	}
	return nil
}

// GetValue implements blobstore.Store.
func (store *Store) GetValue(name string) ([]byte, error) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if store.hasCrashed {
		return nil, errCrashed
	}
	return slices.Clone(store.values[name]), nil
}

// SetValue implements blobstore.Store.
func (store *Store) SetValue(name string, value []byte) error {
	return store.runWrite(Write{Operation: OperationSetValue}, func() {
		if store.values[name] = slices.Clone(value); len(value) == 0 {
			delete(store.values, name)
		}
	})
}

// ClearValues implements blobstore.Store.
func (store *Store) ClearValues(names ...string) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.hasCrashed {
		return errCrashed
	}
	blobstore.DeleteDependentValues(store.values)
	for _, name := range names {
		delete(store.values, name)
	}
	return nil
}

// GetUsage implements blobstore.Store. It counts payloads only.
func (store *Store) GetUsage() blobstore.Usage {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	usage := store.usage
	usage.Fast, usage.Capacity = buildClassUsage(usage.ReplicaBytes), buildClassUsage(usage.FragmentBytes)
	for volumeIndex, class := range [VolumeCount]*blobstore.ClassUsage{&usage.Fast, &usage.Capacity, &usage.Capacity} {
		if store.volumes[volumeIndex] == volumeFailed {
			class.FailedVolumeCount++
		}
	}
	return usage
}

func buildClassUsage(usedBytes int64) blobstore.ClassUsage {
	return blobstore.ClassUsage{
		LiveBytes: usedBytes, AllocatedBytes: usedBytes, LimitBytes: limitBytes,
		AvailableBytes: limitBytes - usedBytes, MaxReplicaBytes: limitBytes - usedBytes, VolumeCount: 1,
	}
}

func buildEntry(id videoid.ID, records []record) blobstore.Entry {
	entry := blobstore.Entry{ID: id, IsDeleted: isDeleted(records)}
	for _, stored := range records {
		entry.HasReplica = entry.HasReplica || stored.kind == blobstore.KindReplica
		entry.IsCommitted = entry.IsCommitted || stored.kind == blobstore.KindCommitMarker
		if stored.kind == blobstore.KindFragment {
			entry.Fragments |= 1 << stored.fragment
		}
	}
	return entry
}

// GetEntry implements blobstore.Store.
func (store *Store) GetEntry(id videoid.ID) (blobstore.Entry, error) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if store.hasCrashed {
		return blobstore.Entry{ID: id}, errCrashed
	}
	return buildEntry(id, store.getRecords(id)), nil
}

// HasBytes implements blobstore.Store. A removed record leaves no bytes.
func (store *Store) HasBytes(id videoid.ID) (bool, error) {
	entry, err := store.GetEntry(id)
	return entry.HasReplica || entry.Fragments != 0, err
}

// listMatches returns the sorted entries of the groups that satisfy isMatch.
func (store *Store) listMatches(groups []uint32, isMatch func(*blobstore.Entry) bool) (entries []blobstore.Entry, err error) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if store.hasCrashed {
		return nil, errCrashed
	}
	for _, group := range groups {
		for id, records := range store.groups[group] {
			if entry := buildEntry(id, records); isMatch(&entry) {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b blobstore.Entry) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return entries, nil
}

// ListEntries implements blobstore.Store.
func (store *Store) ListEntries(group uint32, after videoid.ID, limit int) ([]blobstore.Entry, error) {
	entries, err := store.listMatches([]uint32{group}, func(entry *blobstore.Entry) bool { return bytes.Compare(entry.ID[:], after[:]) > 0 })
	return entries[:min(max(limit, 0), len(entries))], err
}

// ListBucket implements blobstore.Store.
func (store *Store) ListBucket(group uint32, bucket int) ([]blobstore.Entry, error) {
	if bucket < 0 || bucket >= blobstore.BucketCount {
		return nil, fmt.Errorf("%w: bucket=%d bucketCount=%d", blobstore.ErrInvalid, bucket, blobstore.BucketCount)
	}
	return store.listMatches([]uint32{group}, func(entry *blobstore.Entry) bool { return entry.ID.GetBucket() == bucket })
}

// ListReplicas implements blobstore.Store.
func (store *Store) ListReplicas() (entries []blobstore.Entry, isComplete bool, err error) {
	entries, err = store.listMatches(store.ListGroups(), func(entry *blobstore.Entry) bool {
		entry.Fragments = 0
		return entry.HasReplica
	})
	return entries, err == nil, err
}

// ListGroups implements blobstore.Store.
func (store *Store) ListGroups() []uint32 {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return slices.Sorted(maps.Keys(store.groups))
}

// GetDigests implements blobstore.Store.
func (store *Store) GetDigests(group uint32, kind blobstore.Kind) (digests [blobstore.BucketCount]blobstore.Digest) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	for id, records := range store.groups[group] {
		if slices.ContainsFunc(records, func(stored record) bool { return stored.kind == kind }) {
			digests[id.GetBucket()].Count++
			digests[id.GetBucket()].Sum += id.GetHash()
		}
	}
	return digests
}

// CountAbortMarkers implements blobstore.Store.
func (store *Store) CountAbortMarkers(group uint32) (markerCount uint32) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	for id, records := range store.groups[group] {
		if isDeleted(records) && id.IsAbortMarker() {
			markerCount++
		}
	}
	return markerCount
}

// VerifyAll implements blobstore.Store.
func (store *Store) VerifyAll(keys []blobstore.Key) []error {
	errs := make([]error, len(keys))
	for index, key := range keys {
		errs[index] = store.Verify(key)
	}
	return errs
}
