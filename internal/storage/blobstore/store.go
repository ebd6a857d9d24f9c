// Package blobstore defines Store, which holds the replicas, fragments, commit markers and tombstones of one node,
// with its records, errors and named values. Package diskstore implements it on disks, package memorystore in memory
// for simulations, and package storetest is the conformance suite of both.
package blobstore

import (
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
)

const (
	// BucketCount is the number of digests per placement group and record kind.
	BucketCount = videoid.BucketCount
	// MaxFragmentCount bounds Key.Fragment, because Entry.Fragments has one bit per index.
	MaxFragmentCount = 64
	// MaxPayloadBytes bounds the payload of a record.
	MaxPayloadBytes = 3 << 29
)

var (
	// ErrNotFound reports that no healthy volume holds the record.
	ErrNotFound = errors.New("record not found")
	// ErrCorrupt reports bytes that failed verification. The record counts as missing afterwards.
	ErrCorrupt = errors.New("record is corrupt")
	// ErrDeleted reports that the video has a tombstone. It is videoid.ErrDeleted.
	ErrDeleted = videoid.ErrDeleted
	// ErrFull reports that no healthy volume has space for the record.
	ErrFull = errors.New("storage is full")
	// ErrUnavailable reports a failed volume or a closed store.
	ErrUnavailable = errors.New("storage is unavailable")
	// ErrOutOfResources accompanies ErrUnavailable if the volume is healthy, and the process lacks descriptors or memory.
	ErrOutOfResources = errors.New("out of file descriptors or memory")
	// ErrStalled reports a volume whose disk does not answer. It keeps its records, and recovers by itself.
	ErrStalled = fmt.Errorf("disk is stalled: %w", ErrUnavailable)
	// ErrInvalid reports a malformed argument, such as a range beyond the payload.
	ErrInvalid = errors.New("invalid argument")
	// ErrUnformatted reports a directory without an identity file.
	ErrUnformatted = errors.New("directory is not formatted")
	// ErrForeign reports a directory of another cluster, node, class or format version.
	ErrForeign = errors.New("directory has another identity")
	// ErrOpening is the Disk.Failure of a volume that will serve once it has replayed its log or rebuilt its index.
	ErrOpening = fmt.Errorf("the volume is still opening: %w", ErrUnavailable)
)

// Kind is the type of a record.
type Kind uint8

// The record kinds.
const (
	KindReplica      Kind = iota // a full copy of a video
	KindFragment                 // one erasure-coded fragment
	KindCommitMarker             // the stripe is committed; no payload
	KindTombstone                // the video is deleted; no payload

	// KindCount is the number of record kinds.
	KindCount = 4
)

// String returns the name of the kind.
func (kind Kind) String() string {
	if kind >= KindCount {
		return fmt.Sprintf("kind(%d)", uint8(kind))
	}
	return [KindCount]string{"replica", "fragment", "commit_marker", "tombstone"}[kind]
}

// Key names a record. Fragment is 0 unless Kind is KindFragment.
type Key struct {
	ID       videoid.ID
	Kind     Kind
	Fragment uint8
}

// Validate returns an error wrapping ErrInvalid if no record can have this key.
func (key Key) Validate() error {
	if key.Kind >= KindCount || key.Fragment >= MaxFragmentCount || (key.Fragment != 0 && key.Kind != KindFragment) {
		return fmt.Errorf("%w: %s", ErrInvalid, key.GetLabel())
	}
	return nil
}

// GetLabel describes the key for logs and errors without revealing the video ID.
func (key Key) GetLabel() string {
	return fmt.Sprintf("video=%s kind=%s fragmentIndex=%d", key.ID.GetLabel(), key.Kind, key.Fragment)
}

// Record is a key with its bytes.
type Record struct {
	Key
	Profile uint32 // opaque to the store: the erasure profile of a fragment
	Payload []byte
	Trailer [][]byte // further parts of the payload, which the caller then need not join
}

// GetPayloadBytes returns the length of Payload and Trailer together.
func (record *Record) GetPayloadBytes() int {
	payloadBytes := len(record.Payload)
	for _, part := range record.Trailer {
		payloadBytes += len(part)
	}
	return payloadBytes
}

// Validate returns an error wrapping ErrInvalid if the record cannot be stored.
func (record *Record) Validate() error {
	if payloadBytes := record.GetPayloadBytes(); payloadBytes > MaxPayloadBytes || (payloadBytes > 0 && record.Kind >= KindCommitMarker) {
		return fmt.Errorf("%w: %s payloadBytes=%d", ErrInvalid, record.GetLabel(), payloadBytes)
	}
	return record.Key.Validate()
}

// Range selects bytes of a record's payload. One beyond the payload is ErrInvalid.
type Range struct {
	Key
	Profile uint32 // A record with another profile is ErrNotFound.
	Offset  int64
	Length  int64 // negative: to the end
	// SkipsReadAhead reads no more of a fragment from the disk than the range.
	SkipsReadAhead bool
	// Class is the urgency of the read, if it needs the disk.
	Class diskqueue.Class
}

// Entry lists the fsynced records of one video on healthy volumes.
type Entry struct {
	ID          videoid.ID
	HasReplica  bool
	IsCommitted bool
	IsDeleted   bool   // excludes every other record
	Fragments   uint64 // one bit per fragment index
}

// CountRecords returns the number of the entry's records of one kind.
func (entry Entry) CountRecords(kind Kind) int {
	switch {
	case kind == KindFragment:
		return bits.OnesCount64(entry.Fragments)
	case kind == KindReplica && entry.HasReplica, kind == KindCommitMarker && entry.IsCommitted,
		kind == KindTombstone && entry.IsDeleted:
		return 1
	}
	return 0
}

// Digest summarizes the videos of one bucket that have a record of one kind.
// A video with two fragments counts once.
type Digest struct {
	Count uint32
	Sum   uint64 // wrapping sum of ID.GetHash()
}

// ClassUsage describes the volumes of one disk class.
type ClassUsage struct {
	LiveBytes      int64 // records that the index refers to, with their headers
	AllocatedBytes int64 // LiveBytes plus space that is not reclaimed yet
	LimitBytes     int64
	// AvailableBytes is what the class can still accept: the remainder of its limit or the free space of
	// its file systems, whichever is less, without the reserves. Classes on one file system share it.
	AvailableBytes int64
	// MaxReplicaBytes is the largest replica that one of the volumes admits. It leaves the space that demotion needs.
	MaxReplicaBytes   int64
	VolumeCount       int // configured volumes, failed ones included
	FailedVolumeCount int
}

// Usage describes a store. ReplicaBytes and FragmentBytes count payloads.
type Usage struct {
	Fast, Capacity ClassUsage
	ReplicaCount   int64
	FragmentCount  int64
	TombstoneCount int64
	ReplicaBytes   int64
	FragmentBytes  int64
}

// Disk describes one volume. ReadLatency and WriteLatency are those of its fastest recent probes, and SyncLatency
// a recent median or 0.
type Disk struct {
	Directory, Class                           string
	IsStalled                                  bool
	ReadLatency, WriteLatency, SyncLatency     time.Duration
	Failure                                    error // nil unless the volume has failed
	AllocatedBytes, LimitBytes, AvailableBytes int64
}

// ScrubResult is the result of Store.ScrubSegment, also after an error.
type ScrubResult struct {
	Cursor      uint32  // The next value of after. It is 0 after the last segment.
	Share       float64 // The part of a cycle over the volume that was done.
	RecordCount int
}

// Inventory tells which records exist.
type Inventory interface {
	// GetEntry returns the entry of a video, with zero flags if it has no record.
	GetEntry(id videoid.ID) (Entry, error)
	// GetReplicaEntry is GetEntry without Entry.Fragments. It reads no disk, except just after a start.
	GetReplicaEntry(id videoid.ID) (Entry, error)
	// GetDigests returns the inventory digests of a group without I/O.
	GetDigests(group uint32, kind Kind) [BucketCount]Digest
}

// Store holds the records of one node. All methods are safe for concurrent use.
type Store interface {
	Inventory
	// CountAbortMarkers returns the number of a group's tombstones for which videoid.ID.IsAbortMarker holds, without I/O.
	CountAbortMarkers(group uint32) uint32
	// Put returns one error per record, nil only once the record is fsynced. It is idempotent, and a
	// different payload replaces the old one. A tombstone removes the video's other records, and
	// later Puts of them return ErrDeleted. Put does not retain the payloads.
	Put(records []Record) []error
	// StageReplica starts a large replica that is streamed before its ID is known.
	StageReplica(options StageOptions) (Staged, error)
	// ReadRange returns verified bytes, with a reference to their buffer, which may be nil. A record that returns
	// ErrCorrupt counts as missing from then on, and is reported to OnLoss.
	ReadRange(request Range) (data []byte, owner *buffer.Buffer, err error)
	// LoadRanges brings ranges of one class into the page cache, with one seek for adjacent ones. It leaves every
	// error to the reads that follow.
	LoadRanges(ranges []Range)
	// TryReadPayload is ReadRange for an event loop. It fills destination with a whole payload of that length, up to
	// videoid.SmallBytes. It never blocks, and reports false for every other outcome, which ReadRange then has.
	TryReadPayload(key Key, profile uint32, destination []byte) (isRead bool)
	// TryGetReplicaEntry is GetReplicaEntry in the same way.
	TryGetReplicaEntry(id videoid.ID) (entry Entry, isKnown bool)
	// Verify checks the header and the payload on the device, past the page cache, with the same errors and consequences as ReadRange.
	Verify(key Key) error
	// VerifyAll is Verify for each key, at less cost for small records.
	VerifyAll(keys []Key) []error
	// CountVolumes returns the number of configured volumes.
	CountVolumes() int
	// ScrubSegment is Verify for all records but the replicas in the first segment of a volume above the cursor after, with
	// sequential reads. It does nothing if that segment's ScrubResult.Share exceeds maxShare, or if the volume has failed.
	ScrubSegment(volumeIndex int, after uint32, maxShare float64) (ScrubResult, error)
	// Discard removes a record that the caller proved corrupt, and reports it to OnLoss.
	Discard(key Key) error
	// Drop durably removes records. Missing records are ignored. One that only a failed volume has is ErrUnavailable.
	Drop(keys []Key) error
	// Evict removes records even if no drop can be logged, as on a full disk. Such a record may return, perhaps corrupt,
	// after a crash before the next checkpoint.
	Evict(keys []Key) error
	// HasBytes reports whether any file holds payload bytes of a video, in a live record or an unerased
	// dead one. It returns ErrUnavailable if it finds none but cannot rule them out. It ignores a Staged.
	HasBytes(id videoid.ID) (bool, error)
	// ListEntries returns at most limit entries of a group with IDs above after, in byte order.
	ListEntries(group uint32, after videoid.ID, limit int) ([]Entry, error)
	// ListBucket returns the entries of one bucket in byte order.
	ListBucket(group uint32, bucket int) ([]Entry, error)
	// AppendPrefixes appends the prefix of each record of one kind in a bucket, in no order, and returns the digest of
	// exactly those records. It reads no disk, except just after a start.
	AppendPrefixes(prefixes []videoid.Prefix, group uint32, bucket int, kind Kind) ([]videoid.Prefix, Digest, error)
	// FindVideos returns the videos of a group that have one of prefixes and any record, in byte order.
	FindVideos(group uint32, prefixes []videoid.Prefix) ([]videoid.ID, error)
	// ListReplicas returns the entries of all videos with a replica in byte order, without Entry.Fragments and without I/O.
	// Until the locators are loaded after a start, isComplete is false, and an entry may lack Entry.IsCommitted.
	ListReplicas() (entries []Entry, isComplete bool, err error)
	// ListReplayedTombstones returns the latest tombstones that each volume found after its checkpoint when it was opened.
	ListReplayedTombstones() []videoid.ID
	// ListGroups returns the groups with any record in ascending order.
	ListGroups() []uint32
	// GetResponsiveInventory leaves out the records of stalled volumes. It returns nil if no volume is stalled.
	GetResponsiveInventory() Inventory
	// CheckWritable fails if every volume has failed or is stalled. It makes no system call.
	CheckWritable() error
	// GetValue returns a value, or nil if it is absent. DeleteDependentValues applies when a volume with more than
	// replicas fails or one is first found missing, and when a tombstone is found corrupt.
	GetValue(name string) ([]byte, error)
	// SetValue durably stores a value. An empty value removes the name. The heat, the scrubber's cursor and each
	// level of the pins are written alone. The other values are all rewritten together, and must be small.
	SetValue(name string, value []byte) error
	// ClearValues durably applies DeleteDependentValues, and removes the small values of names.
	// Without free space it removes the other small values from the disks too.
	ClearValues(names ...string) error
	// GetUsage returns counters, and free space that is at most a second old. It reads no file.
	GetUsage() Usage
	// ListDisks describes every volume. It reads no file.
	ListDisks() []Disk
	// GetDiskBacklog returns the disk time of the clients' waiting requests, as the mean of the capacity disks. It takes no lock.
	GetDiskBacklog() time.Duration
}

// StageOptions are the options of Store.StageReplica.
type StageOptions struct {
	// Only if IsInterruptible does a write that a stalled disk blocks return when the volume fails. That costs a
	// goroutine switch per write, which only a caller that other work waits for needs.
	IsInterruptible bool
	// IsS3Journal lets the replica use a part of the reserve, as Put does for videoid.MediaTypeS3Journal.
	IsS3Journal bool
}

// Staged is a replica under construction. It is invisible until Commit, and a crash removes it.
type Staged interface {
	// WriteAt stores data at a multiple of videoid.ChunkBytes. Calls may be concurrent and in any order.
	WriteAt(data []byte, offset int64) error
	// ReadChunk returns a copy of the videoid.ChunkBytes that one WriteAt has stored at offset, or ErrNotFound.
	ReadChunk(offset int64) ([]byte, error)
	// Commit fsyncs and publishes the replica with profile 0. Its payload is the id.GetSizeBytes()
	// written bytes, then trailer. The Staged is unusable afterwards, except that after ErrFull ReadChunk works until Abort.
	Commit(id videoid.ID, trailer []byte) error
	// Abort frees the space, and does not wait for a write in progress. It does nothing if the space is committed or freed.
	Abort()
}
