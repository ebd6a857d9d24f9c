// Package storetest holds the conformance suite of blobstore.Store and the helpers of its tests.
package storetest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// GroupCount is the number of placement groups over which NewRecord spreads its videos.
const GroupCount = 3

// T is the part of testing.T that rapid.T has too.
type T interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NewRecord returns a record of the video with the given number. Commit markers and tombstones get no payload.
func NewRecord(videoNumber int, kind blobstore.Kind, payloadBytes int) blobstore.Record {
	id, _ := videotest.GenerateVideo(uint64(videoNumber), uint32(videoNumber%GroupCount), 1)
	record := blobstore.Record{Key: blobstore.Key{ID: id, Kind: kind}}
	if kind < blobstore.KindCommitMarker {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], id.GetHash()+uint64(payloadBytes)<<2+uint64(kind))
		record.Payload = make([]byte, payloadBytes)
		_, _ = rand.NewChaCha8(seed).Read(record.Payload) // ChaCha8.Read never fails.
	}
	return record
}

// NewRecords returns one record for each video number in [first, first+count).
func NewRecords(first, count int, kind blobstore.Kind, payloadBytes int) []blobstore.Record {
	records := make([]blobstore.Record, count)
	for index := range records {
		records[index] = NewRecord(first+index, kind, payloadBytes)
	}
	return records
}

// ListKeys returns the keys of the records.
func ListKeys(records []blobstore.Record) (keys []blobstore.Key) {
	for index := range records {
		keys = append(keys, records[index].Key)
	}
	return keys
}

// ExpectError fails the test unless errors.Is(actual, expected). expected may be nil.
func ExpectError(t T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("actualError=%v expectedError=%v", actual, expected)
	}
}

// PutRecords fails the test unless every record is stored.
func PutRecords(t T, store blobstore.Store, records ...blobstore.Record) {
	t.Helper()
	ExpectError(t, errors.Join(store.Put(records)...), nil)
}

// ExpectRecords fails the test unless every record verifies and reads back exactly.
func ExpectRecords(t T, store blobstore.Store, records ...blobstore.Record) {
	t.Helper()
	for _, record := range records {
		actual, err := ReadRange(store, record.Key, record.Profile, 0, -1)
		if err = errors.Join(err, store.Verify(record.Key)); err != nil || !bytes.Equal(actual, record.Payload) {
			t.Fatalf("%s: actualBytes=%d expectedBytes=%d err=%v", record.GetLabel(), len(actual), len(record.Payload), err)
		}
	}
}

// StageContent writes content to a new staged replica, last chunk first.
func StageContent(store blobstore.Store, content []byte) (blobstore.Staged, error) {
	staged, err := store.StageReplica(blobstore.StageOptions{})
	for offset := (len(content) - 1) / videoid.ChunkBytes * videoid.ChunkBytes; offset >= 0 && err == nil; offset -= videoid.ChunkBytes {
		if err = staged.WriteAt(content[offset:min(offset+videoid.ChunkBytes, len(content))], int64(offset)); err != nil {
			staged.Abort()
		}
	}
	return staged, err
}

// StageRecord stores a replica through StageReplica. Its payload beyond the ID's size is the trailer.
func StageRecord(store blobstore.Store, record blobstore.Record) error {
	staged, err := StageContent(store, record.Payload[:record.ID.GetSizeBytes()])
	if err != nil {
		return err
	}
	defer staged.Abort()
	return staged.Commit(record.ID, record.Payload[record.ID.GetSizeBytes():])
}

// NewLargeReplica returns a replica for StageRecord, with a trailer.
func NewLargeReplica(videoNumber, sizeBytes int) blobstore.Record {
	id, content := videotest.GenerateVideo(uint64(videoNumber), uint32(videoNumber%GroupCount), sizeBytes)
	return blobstore.Record{Key: blobstore.Key{ID: id}, Payload: append(content, "trailer"...)}
}

// ReadRange returns a copy of a range of a payload, and releases the store's buffer.
func ReadRange(store blobstore.Store, key blobstore.Key, profile uint32, offset, length int64) ([]byte, error) {
	data, owner, err := store.ReadRange(blobstore.Range{Key: key, Profile: profile, Offset: offset, Length: length})
	defer owner.Release()
	return bytes.Clone(data), err
}
