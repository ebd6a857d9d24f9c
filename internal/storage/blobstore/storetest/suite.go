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
		"Ranges": checkRanges, "Replacement": checkReplacement, "Tombstone": checkTombstone, "Drop": checkDrop,
		"InvalidArguments": checkInvalidArguments, "Corruption": checkCorruption, "Inventory": checkInventory,
		"Values": checkValues, "Staging": checkStaging, "InvalidStaging": checkInvalidStaging, "Concurrency": checkConcurrency,
	} {
		t.Run(name, func(t *testing.T) {
			c := &suiteCase{T: t}
			c.Subject = newSubject(t, func(keys []blobstore.Key) { c.lostKeys = append(c.lostKeys, keys...) })
			check(c)
		})
	}
}

func (c *suiteCase) expectEntry(expected blobstore.Entry) {
	c.Helper()
	if actual, err := c.GetEntry(expected.ID); err != nil || actual != expected {
		c.Fatalf("actualEntry=%+v expectedEntry=%+v err=%v", actual, expected, err)
	}
}

func (c *suiteCase) expectReadError(key blobstore.Key, profile uint32, offset, length int64, expected error) {
	c.Helper()
	_, err := c.Read(key, profile, offset, length)
	ExpectError(c, err, expected)
}

func (c *suiteCase) expectValue(name, expected string) {
	c.Helper()
	if actual, err := c.GetValue(name); err != nil || string(actual) != expected || (actual == nil) != (expected == "") {
		c.Fatalf("name=%q actualValue=%q expectedValue=%q err=%v", name, actual, expected, err)
	}
}

func checkRanges(c *suiteCase) {
	const payloadBytes = 3*4096 + 5
	record := NewRecord(1, blobstore.KindFragment, payloadBytes)
	record.Fragment, record.Profile = 63, 7
	PutRecords(c, c.Store, record)
	boundaries := []int64{0, 1, 4095, 4096, 4097, 8192, payloadBytes - 1, payloadBytes}
	for index, start := range boundaries {
		for _, end := range boundaries[index:] {
			if actual, err := c.Read(record.Key, 7, start, end-start); err != nil || !bytes.Equal(actual, record.Payload[start:end]) {
				c.Fatalf("start=%d end=%d actualBytes=%d err=%v", start, end, len(actual), err)
			}
		}
	}
	c.expectReadError(record.Key, 8, 0, 1, blobstore.ErrNotFound)
	c.expectReadError(blobstore.Key{ID: record.ID}, 7, 0, 1, blobstore.ErrNotFound)
	for _, invalid := range [][2]int64{{-1, 1}, {0, payloadBytes + 1}, {payloadBytes + 1, -1}, {1, math.MaxInt64}} {
		c.expectReadError(record.Key, 7, invalid[0], invalid[1], blobstore.ErrInvalid)
	}
}

func checkReplacement(c *suiteCase) {
	first, second := NewRecord(1, blobstore.KindReplica, 100), NewRecord(1, blobstore.KindReplica, 200)
	PutRecords(c, c.Store, first, first)
	PutRecords(c, c.Store, second, first)
	ExpectRecords(c, c.Store, first)
	PutRecords(c, c.Store, second)
	c.Store = c.Restart()
	ExpectRecords(c, c.Store, second)
	if usage := c.GetUsage(); usage.ReplicaCount != 1 || usage.ReplicaBytes != 200 {
		c.Fatalf("usage=%+v, expected one replica of 200 bytes", usage)
	}
}

func checkTombstone(c *suiteCase) {
	replica, fragment := NewRecord(1, blobstore.KindReplica, 100), NewRecord(1, blobstore.KindFragment, 10)
	mark, tombstone := NewRecord(1, blobstore.KindMark, 0), NewRecord(1, blobstore.KindTombstone, 0)
	PutRecords(c, c.Store, replica, mark)
	for index, err := range c.Put([]blobstore.Record{fragment, tombstone, replica, tombstone}) {
		ExpectError(c, err, []error{nil, nil, blobstore.ErrDeleted, nil}[index])
	}
	c.Store = c.Restart()
	c.expectEntry(blobstore.Entry{ID: replica.ID, IsDeleted: true})
	for _, record := range []blobstore.Record{replica, fragment, mark} {
		c.expectReadError(record.Key, 0, 0, -1, blobstore.ErrDeleted)
		ExpectError(c, c.Put([]blobstore.Record{record})[0], blobstore.ErrDeleted)
		if digests := c.GetDigests(record.ID.GetGroup(), record.Kind); digests != [blobstore.BucketCount]blobstore.Digest{} {
			c.Fatalf("kind=%s: the digests still count the deleted video", record.Kind)
		}
	}
	ExpectError(c, StageRecord(c.Store, replica), blobstore.ErrDeleted)
	ExpectRecords(c, c.Store, tombstone)
}

func checkDrop(c *suiteCase) {
	replica, mark := NewRecord(1, blobstore.KindReplica, 100), NewRecord(1, blobstore.KindMark, 0)
	absent := NewRecord(2, blobstore.KindReplica, 1)
	PutRecords(c, c.Store, replica, mark)
	ExpectError(c, c.Drop([]blobstore.Key{replica.Key, absent.Key, replica.Key}), nil)
	c.Store = c.Restart()
	c.expectEntry(blobstore.Entry{ID: replica.ID, IsCommitted: true})
	ExpectError(c, c.Drop([]blobstore.Key{mark.Key}), nil)
	if groups := c.ListGroups(); len(groups) != 0 || len(c.lostKeys) != 0 {
		c.Fatalf("groups=%v lostKeyCount=%d, expected none", groups, len(c.lostKeys))
	}
	PutRecords(c, c.Store, replica)
	ExpectRecords(c, c.Store, replica)
}

func checkInvalidArguments(c *suiteCase) {
	valid := NewRecord(1, blobstore.KindReplica, 1)
	errs := c.Put([]blobstore.Record{
		valid,
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindCount}},
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindFragment, Fragment: 64}},
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindReplica, Fragment: 1}},
		{Key: blobstore.Key{ID: valid.ID, Kind: blobstore.KindMark}, Payload: []byte{1}},
	})
	ExpectError(c, errs[0], nil)
	for _, err := range errs[1:] {
		ExpectError(c, err, blobstore.ErrInvalid)
	}
	_, err := c.ListBucket(0, blobstore.BucketCount)
	ExpectError(c, err, blobstore.ErrInvalid)
	ExpectError(c, c.Drop([]blobstore.Key{{Kind: blobstore.KindCount}}), blobstore.ErrInvalid)
}

func checkCorruption(c *suiteCase) {
	records := NewRecords(0, 5, blobstore.KindFragment, 550)
	PutRecords(c, c.Store, records...)
	for _, record := range records[:3] {
		c.Corrupt(record.Key)
	}
	PutRecords(c, c.Store, records[2]) // A repeated Put heals.
	c.expectReadError(records[0].Key, 0, 0, -1, blobstore.ErrCorrupt)
	errs := c.VerifyAll([]blobstore.Key{records[0].Key, records[1].Key, records[3].Key})
	ExpectError(c, errs[0], blobstore.ErrNotFound)
	ExpectError(c, errs[1], blobstore.ErrCorrupt)
	ExpectError(c, errs[2], nil)
	ExpectError(c, c.Discard(records[4].Key), nil)
	lost := []blobstore.Key{records[0].Key, records[1].Key, records[4].Key}
	if !slices.Equal(c.lostKeys, lost) {
		c.Fatalf("actualLostKeyCount=%d expectedLostKeyCount=%d", len(c.lostKeys), len(lost))
	}
	c.Store = c.Restart()
	for _, key := range lost {
		c.expectEntry(blobstore.Entry{ID: key.ID})
	}
	ExpectRecords(c, c.Store, records[2:4]...)
}

func checkInventory(c *suiteCase) {
	var expected []blobstore.Entry
	var expectedDigests [blobstore.BucketCount]blobstore.Digest
	for videoNumber := range 150 {
		first, second := NewRecord(videoNumber, blobstore.KindFragment, 5), NewRecord(videoNumber, blobstore.KindFragment, 6)
		second.Fragment = 9
		PutRecords(c, c.Store, first, second, NewRecord(videoNumber, blobstore.KindReplica, 5))
		if first.ID.GetGroup() == 1 {
			expected = append(expected, blobstore.Entry{ID: first.ID, HasReplica: true, Fragments: 1 | 1<<9})
			expectedDigests[first.ID.GetBucket()].Count++
			expectedDigests[first.ID.GetBucket()].Sum += first.ID.GetHash()
		}
	}
	slices.SortFunc(expected, func(a, b blobstore.Entry) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	c.Store = c.Restart()

	var paged, bucketed []blobstore.Entry
	for after := (videoid.ID{}); len(paged) < len(expected); after = paged[len(paged)-1].ID {
		page, err := c.ListEntries(1, after, 7)
		if err != nil || len(page) != min(7, len(expected)-len(paged)) {
			c.Fatalf("listedCount=%d pageLength=%d err=%v", len(paged), len(page), err)
		}
		paged = append(paged, page...)
	}
	for bucket := range blobstore.BucketCount {
		entries, err := c.ListBucket(1, bucket)
		ExpectError(c, err, nil)
		bucketed = append(bucketed, entries...)
	}
	replicas, err := c.ListReplicas()
	for index := range replicas {
		replicas[index].Fragments ^= expected[0].Fragments // ListReplicas leaves them out.
	}
	if err != nil || len(replicas) != 150 || !slices.Equal(replicas[50:100], expected) || !slices.Equal(paged, expected) || !slices.Equal(bucketed, expected) {
		c.Fatalf("listings differ: replicaCount=%d pagedCount=%d bucketedCount=%d err=%v", len(replicas), len(paged), len(bucketed), err)
	}
	if c.GetDigests(1, blobstore.KindFragment) != expectedDigests || !slices.Equal(c.ListGroups(), []uint32{0, 1, 2}) {
		c.Fatalf("digests or groups differ: groups=%v", c.ListGroups())
	}
}

func checkValues(c *suiteCase) {
	tombstone := NewRecord(1, blobstore.KindTombstone, 0)
	PutRecords(c, c.Store, tombstone)
	c.expectValue("kept", "")
	for _, pair := range [][2]string{{"kept", "old"}, {"kept", "new"}, {"removed", "old"}, {"removed", ""}} {
		ExpectError(c, c.SetValue(pair[0], []byte(pair[1])), nil)
	}
	c.Store = c.Restart()
	c.expectValue("kept", "new")
	c.expectValue("removed", "")
	c.Corrupt(tombstone.Key)
	ExpectError(c, c.Verify(tombstone.Key), blobstore.ErrCorrupt)
	c.expectValue("kept", "")
	ExpectError(c, c.SetValue("later", []byte("value")), nil)
	c.expectValue("later", "value")
}

func checkStaging(c *suiteCase) {
	var records []blobstore.Record
	for index, sizeBytes := range []int{1, 4090, 4096, videoid.ChunkBytes, 2*videoid.ChunkBytes + 4097} {
		records = append(records, NewLargeReplica(index, sizeBytes))
		ExpectError(c, StageRecord(c.Store, records[index]), nil)
	}
	ExpectError(c, StageRecord(c.Store, records[0]), nil)
	_, err := StageContent(c.Store, make([]byte, 5000))
	ExpectError(c, err, nil)
	c.Store = c.Restart()
	ExpectRecords(c, c.Store, records...)
	if usage := c.GetUsage(); usage.ReplicaCount != int64(len(records)) {
		c.Fatalf("actualReplicaCount=%d expectedReplicaCount=%d", usage.ReplicaCount, len(records))
	}
}

func checkInvalidStaging(c *suiteCase) {
	record := NewLargeReplica(1, 2*videoid.ChunkBytes)
	for _, offset := range []int64{0, videoid.ChunkBytes} { // One of the two chunks is missing.
		staged, err := c.StageReplica()
		ExpectError(c, err, nil)
		ExpectError(c, staged.WriteAt([]byte{1}, 4096), blobstore.ErrInvalid)
		ExpectError(c, staged.WriteAt(record.Payload[:videoid.ChunkBytes], offset), nil)
		ExpectError(c, staged.Commit(record.ID, nil), blobstore.ErrInvalid)
		ExpectError(c, staged.WriteAt([]byte{1}, 0), blobstore.ErrInvalid)
	}
	staged, err := StageContent(c.Store, record.Payload[:2*videoid.ChunkBytes])
	ExpectError(c, err, nil)
	staged.Abort()
	ExpectError(c, staged.Commit(record.ID, nil), blobstore.ErrInvalid)
	c.expectEntry(blobstore.Entry{ID: record.ID})
	if usage := c.GetUsage(); usage.Fast.AllocatedBytes != 0 {
		c.Fatalf("allocatedBytes=%d after only failed stagings", usage.Fast.AllocatedBytes)
	}
}

// checkConcurrency races puts against a tombstone of the same videos: the tombstone must take precedence.
func checkConcurrency(c *suiteCase) {
	var writers sync.WaitGroup
	for kind := range blobstore.Kind(blobstore.KindCount) {
		writers.Go(func() {
			for batch := range slices.Chunk(NewRecords(0, 120, kind, 100), 3) {
				c.Put(batch)
			}
		})
	}
	writers.Wait()
	if usage := c.GetUsage(); usage.TombstoneCount != 120 || usage.ReplicaCount+usage.FragmentCount != 0 {
		c.Fatalf("usage=%+v, expected only 120 tombstones", usage)
	}
}
