package storetest

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
)

// Subject is an empty store under test.
type Subject struct {
	blobstore.Store
	// Corrupt damages the first stored byte of a record's payload, or its header if it has none.
	Corrupt func(blobstore.Key)
	// Restart crashes the store and returns its successor.
	Restart func() blobstore.Store
}

type suiteCase struct {
	*testing.T
	Subject
	lostKeys []blobstore.Key
}

// RunSuite checks the contract of blobstore.Store. newSubject passes onLoss to the store.
func RunSuite(t *testing.T, newSubject func(t *testing.T, onLoss func([]blobstore.Key)) Subject) {
	for name, check := range map[string]func(*suiteCase){
		"Ranges": checkRanges, "Replacement": checkReplacement, "Tombstone": checkTombstone, "Drop": checkDrop, "Trailer": checkTrailer,
		"InvalidArguments": checkInvalidArguments, "Corruption": checkCorruption, "Inventory": checkInventory,
		"Values": checkValues, "Staging": checkStaging, "InvalidStaging": checkInvalidStaging, "Concurrency": checkConcurrency,
	} {
		t.Run(name, func(t *testing.T) {
			suite := &suiteCase{T: t}
			suite.Subject = newSubject(t, func(keys []blobstore.Key) { suite.lostKeys = append(suite.lostKeys, keys...) })
			check(suite)
		})
	}
}

func (suite *suiteCase) expectEntry(expected blobstore.Entry) {
	suite.Helper()
	if actual, err := suite.GetEntry(expected.ID); err != nil || actual != expected {
		suite.Fatalf("actualEntry=%+v expectedEntry=%+v err=%v", actual, expected, err)
	}
}

func (suite *suiteCase) expectReadError(key blobstore.Key, profile uint32, offset, length int64, expected error) {
	suite.Helper()
	_, err := ReadRange(suite, key, profile, offset, length)
	ExpectError(suite, err, expected)
}

func (suite *suiteCase) expectValue(name, expected string) {
	suite.Helper()
	if actual, err := suite.GetValue(name); err != nil || string(actual) != expected || (actual == nil) != (expected == "") {
		suite.Fatalf("name=%q actualValue=%q expectedValue=%q err=%v", name, actual, expected, err)
	}
}

func checkTrailer(suite *suiteCase) {
	for index, headBytes := range []int{0, 100, 4095, 4096, 1<<20 - 1} {
		joined := NewRecord(index, blobstore.KindFragment, headBytes+5000)
		split := blobstore.Record{Key: joined.Key, Payload: joined.Payload[:headBytes]}
		split.Trailer = [][]byte{joined.Payload[headBytes:][:1], nil, joined.Payload[headBytes+1:]}
		PutRecords(suite, suite.Store, split, split)
		ExpectRecords(suite, suite.Store, joined)
	}
}

func checkRanges(suite *suiteCase) {
	const payloadBytes = 3*4096 + 5
	record := NewRecord(1, blobstore.KindFragment, payloadBytes)
	record.Fragment, record.Profile = 63, 7
	PutRecords(suite, suite.Store, record)
	boundaries := []int64{0, 1, 4095, 4096, 4097, 8192, payloadBytes - 1, payloadBytes}
	for index, start := range boundaries {
		for _, end := range boundaries[index:] {
			actual, err := ReadRange(suite, record.Key, 7, start, end-start)
			if err != nil || !bytes.Equal(actual, record.Payload[start:end]) {
				suite.Fatalf("start=%d end=%d actualBytes=%d err=%v", start, end, len(actual), err)
			}
		}
	}
	suite.expectReadError(record.Key, 8, 0, 1, blobstore.ErrNotFound)
	suite.expectReadError(blobstore.Key{ID: record.ID}, 7, 0, 1, blobstore.ErrNotFound)
	for _, invalid := range [][2]int64{{-1, 1}, {0, payloadBytes + 1}, {payloadBytes + 1, -1}, {1, math.MaxInt64}} {
		suite.expectReadError(record.Key, 7, invalid[0], invalid[1], blobstore.ErrInvalid)
	}
}

func checkReplacement(suite *suiteCase) {
	first, second := NewRecord(1, blobstore.KindReplica, 100), NewRecord(1, blobstore.KindReplica, 200)
	PutRecords(suite, suite.Store, first, first)
	PutRecords(suite, suite.Store, second, first)
	ExpectRecords(suite, suite.Store, first)
	PutRecords(suite, suite.Store, second)
	suite.Store = suite.Restart()
	ExpectRecords(suite, suite.Store, second)
	if usage := suite.GetUsage(); usage.ReplicaCount != 1 || usage.ReplicaBytes != 200 {
		suite.Fatalf("usage=%+v, expected one replica of 200 bytes", usage)
	}
}

func checkTombstone(suite *suiteCase) {
	replica, fragment := NewRecord(1, blobstore.KindReplica, 100), NewRecord(1, blobstore.KindFragment, 10)
	marker, tombstone := NewRecord(1, blobstore.KindCommitMarker, 0), NewRecord(1, blobstore.KindTombstone, 0)
	PutRecords(suite, suite.Store, replica, marker)
	for index, err := range suite.Put([]blobstore.Record{fragment, tombstone, replica, tombstone}) {
		ExpectError(suite, err, []error{nil, nil, blobstore.ErrDeleted, nil}[index])
	}
	suite.Store = suite.Restart()
	suite.expectEntry(blobstore.Entry{ID: replica.ID, IsDeleted: true})
	for _, record := range []blobstore.Record{replica, fragment, marker} {
		suite.expectReadError(record.Key, 0, 0, -1, blobstore.ErrDeleted)
		ExpectError(suite, suite.Put([]blobstore.Record{record})[0], blobstore.ErrDeleted)
		if digests := suite.GetDigests(record.ID.GetGroup(), record.Kind); digests != [blobstore.BucketCount]blobstore.Digest{} {
			suite.Fatalf("kind=%s: the digests still count the deleted video", record.Kind)
		}
	}
	ExpectError(suite, StageRecord(suite.Store, replica), blobstore.ErrDeleted)
	ExpectRecords(suite, suite.Store, tombstone)
}

func checkDrop(suite *suiteCase) {
	replica, marker := NewRecord(1, blobstore.KindReplica, 100), NewRecord(1, blobstore.KindCommitMarker, 0)
	absent := NewRecord(2, blobstore.KindReplica, 1)
	PutRecords(suite, suite.Store, replica, marker)
	ExpectError(suite, suite.Drop([]blobstore.Key{replica.Key, absent.Key, replica.Key}), nil)
	suite.Store = suite.Restart()
	suite.expectEntry(blobstore.Entry{ID: replica.ID, IsCommitted: true})
	ExpectError(suite, suite.Drop([]blobstore.Key{marker.Key}), nil)
	if groups := suite.ListGroups(); len(groups) != 0 || len(suite.lostKeys) != 0 {
		suite.Fatalf("groups=%v lostKeyCount=%d, expected none", groups, len(suite.lostKeys))
	}
	PutRecords(suite, suite.Store, replica)
	ExpectRecords(suite, suite.Store, replica)
}

func checkInvalidArguments(suite *suiteCase) {
	valid := NewRecord(1, blobstore.KindReplica, 1)
	errs := suite.Put([]blobstore.Record{
		valid,
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindCount}},
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindFragment, Fragment: 64}},
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindReplica, Fragment: 1}},
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindCommitMarker}, Payload: []byte{1}},
	})
	ExpectError(suite, errs[0], nil)
	for _, err := range errs[1:] {
		ExpectError(suite, err, blobstore.ErrInvalid)
	}
	_, err := suite.ListBucket(0, blobstore.BucketCount)
	ExpectError(suite, err, blobstore.ErrInvalid)
	ExpectError(suite, suite.Drop([]blobstore.Key{{Kind: blobstore.KindCount}}), blobstore.ErrInvalid)
}

func checkCorruption(suite *suiteCase) {
	records := NewRecords(0, 5, blobstore.KindFragment, 550)
	PutRecords(suite, suite.Store, records...)
	for _, record := range records[:3] {
		suite.Corrupt(record.Key)
	}
	PutRecords(suite, suite.Store, records[2]) // A repeated Put heals.
	suite.expectReadError(records[0].Key, 0, 0, -1, blobstore.ErrCorrupt)
	errs := suite.VerifyAll([]blobstore.Key{records[0].Key, records[1].Key, records[3].Key})
	ExpectError(suite, errs[0], blobstore.ErrNotFound)
	ExpectError(suite, errs[1], blobstore.ErrCorrupt)
	ExpectError(suite, errs[2], nil)
	ExpectError(suite, suite.Discard(records[4].Key), nil)
	lost := []blobstore.Key{records[0].Key, records[1].Key, records[4].Key}
	if !slices.Equal(suite.lostKeys, lost) {
		suite.Fatalf("actualLostKeyCount=%d expectedLostKeyCount=%d", len(suite.lostKeys), len(lost))
	}
	suite.Store = suite.Restart()
	for _, key := range lost {
		suite.expectEntry(blobstore.Entry{ID: key.ID})
	}
	ExpectRecords(suite, suite.Store, records[2:4]...)
}

func checkInventory(suite *suiteCase) {
	var expected []blobstore.Entry
	var expectedDigests [blobstore.BucketCount]blobstore.Digest
	for videoNumber := range 150 {
		first, second := NewRecord(videoNumber, blobstore.KindFragment, 5), NewRecord(videoNumber, blobstore.KindFragment, 6)
		second.Fragment = 9
		PutRecords(suite, suite.Store, first, second, NewRecord(videoNumber, blobstore.KindReplica, 5))
		if first.ID.GetGroup() == 1 {
			expected = append(expected, blobstore.Entry{ID: first.ID, HasReplica: true, Fragments: 1 | 1<<9})
			expectedDigests[first.ID.GetBucket()].Count++
			expectedDigests[first.ID.GetBucket()].Sum += first.ID.GetHash()
		}
	}
	slices.SortFunc(expected, func(a, b blobstore.Entry) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	suite.Store = suite.Restart()

	var paged, bucketed []blobstore.Entry
	for after := (videoid.ID{}); len(paged) < len(expected); after = paged[len(paged)-1].ID {
		page, err := suite.ListEntries(1, after, 7)
		if err != nil || len(page) != min(7, len(expected)-len(paged)) {
			suite.Fatalf("listedCount=%d pageLength=%d err=%v", len(paged), len(page), err)
		}
		paged = append(paged, page...)
	}
	for bucket := range blobstore.BucketCount {
		entries, err := suite.ListBucket(1, bucket)
		ExpectError(suite, err, nil)
		bucketed = append(bucketed, entries...)
	}
	replicas, _, err := suite.ListReplicas()
	for index := range replicas {
		replicas[index].Fragments ^= expected[0].Fragments // ListReplicas leaves them out.
	}
	if err != nil || len(replicas) != 150 || !slices.Equal(replicas[50:100], expected) || !slices.Equal(paged, expected) || !slices.Equal(bucketed, expected) {
		suite.Fatalf("listings differ: replicaCount=%d pagedCount=%d bucketedCount=%d err=%v", len(replicas), len(paged), len(bucketed), err)
	}
	ExpectPrefixes(suite, suite.Store, 1, expected)
	if suite.GetDigests(1, blobstore.KindFragment) != expectedDigests || !slices.Equal(suite.ListGroups(), []uint32{0, 1, 2}) {
		suite.Fatalf("digests or groups differ: groups=%v", suite.ListGroups())
	}
}

func checkValues(suite *suiteCase) {
	tombstone := NewRecord(1, blobstore.KindTombstone, 0)
	PutRecords(suite, suite.Store, tombstone)
	suite.expectValue("kept", "")
	for _, pair := range [][2]string{{"kept", "old"}, {"kept", "new"}, {"removed", "old"}, {"removed", ""}} {
		ExpectError(suite, suite.SetValue(pair[0], []byte(pair[1])), nil)
	}
	suite.Store = suite.Restart()
	suite.expectValue("kept", "new")
	suite.expectValue("removed", "")
	suite.Corrupt(tombstone.Key)
	ExpectError(suite, suite.Verify(tombstone.Key), blobstore.ErrCorrupt)
	suite.expectValue("kept", "")
	ExpectError(suite, suite.SetValue("later", []byte("value")), nil)
	suite.expectValue("later", "value")
}

func checkStaging(suite *suiteCase) {
	var records []blobstore.Record
	for index, sizeBytes := range []int{1, 4090, 4096, videoid.ChunkBytes, 2*videoid.ChunkBytes + 4097} {
		records = append(records, NewLargeReplica(index, sizeBytes))
		ExpectError(suite, StageRecord(suite.Store, records[index]), nil)
	}
	ExpectError(suite, StageRecord(suite.Store, records[0]), nil)
	_, err := StageContent(suite.Store, make([]byte, 5000))
	ExpectError(suite, err, nil)
	suite.Store = suite.Restart()
	ExpectRecords(suite, suite.Store, records...)
	if usage := suite.GetUsage(); usage.ReplicaCount != int64(len(records)) {
		suite.Fatalf("actualReplicaCount=%d expectedReplicaCount=%d", usage.ReplicaCount, len(records))
	}
}

func checkInvalidStaging(suite *suiteCase) {
	record := NewLargeReplica(1, 2*videoid.ChunkBytes)
	for _, offset := range []int64{0, videoid.ChunkBytes} { // One of the two chunks is missing.
		staged, err := suite.StageReplica(blobstore.StageOptions{IsInterruptible: true})
		ExpectError(suite, err, nil)
		ExpectError(suite, staged.WriteAt([]byte{1}, 4096), blobstore.ErrInvalid)
		ExpectError(suite, staged.WriteAt(record.Payload[:videoid.ChunkBytes], offset), nil)
		if chunk, err := staged.ReadChunk(offset); !slices.Equal(chunk, record.Payload[:videoid.ChunkBytes]) {
			suite.Fatalf("the staged chunk at offset=%d differs: err=%v", offset, err)
		}
		_, err = staged.ReadChunk(videoid.ChunkBytes - offset)
		ExpectError(suite, err, blobstore.ErrNotFound)
		ExpectError(suite, staged.Commit(record.ID, nil), blobstore.ErrInvalid)
		ExpectError(suite, staged.WriteAt([]byte{1}, 0), blobstore.ErrInvalid)
	}
	staged, err := StageContent(suite.Store, record.Payload[:2*videoid.ChunkBytes])
	ExpectError(suite, err, nil)
	staged.Abort()
	ExpectError(suite, staged.Commit(record.ID, nil), blobstore.ErrInvalid)
	suite.expectEntry(blobstore.Entry{ID: record.ID})
	if usage := suite.GetUsage(); usage.Fast.AllocatedBytes != 0 {
		suite.Fatalf("allocatedBytes=%d after only failed stagings", usage.Fast.AllocatedBytes)
	}
}

// checkConcurrency races puts against a tombstone of the same videos: the tombstone must take precedence.
func checkConcurrency(suite *suiteCase) {
	var writers sync.WaitGroup
	for kind := range blobstore.Kind(blobstore.KindCount) {
		writers.Go(func() {
			for batch := range slices.Chunk(NewRecords(0, 120, kind, 100), 3) {
				suite.Put(batch)
			}
		})
	}
	writers.Wait()
	if usage := suite.GetUsage(); usage.TombstoneCount != 120 || usage.ReplicaCount+usage.FragmentCount != 0 {
		suite.Fatalf("usage=%+v, expected only 120 tombstones", usage)
	}
}
