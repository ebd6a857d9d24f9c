package diskstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/storetest"
)

const (
	smallFragmentBytes = 550
	libraryCount       = 100_000
)

func newSyntheticRecords(first, count int, kind blobstore.Kind, payload []byte) []blobstore.Record {
	records := make([]blobstore.Record, count)
	for index := range records {
		records[index] = blobstore.Record{Key: newSyntheticKey(first+index, kind), Payload: payload}
	}
	return records
}

// newLibraryHarness holds libraryCount small fragments and 5,000 other videos' replicas, all checkpointed.
func newLibraryHarness(b *testing.B, configure ...func(*diskstore.Options)) *harness {
	harness := newDiskHarness(b, configure...)
	storetest.PutRecords(b, harness, newSyntheticRecords(0, libraryCount, blobstore.KindFragment, make([]byte, smallFragmentBytes))...)
	storetest.PutRecords(b, harness, newSyntheticRecords(libraryCount, 5000, blobstore.KindReplica, make([]byte, 8300))...)
	harness.expectSuccess(harness.WriteCheckpoints())
	return harness
}

// runWithBothIndexes measures an index that is resident in memory, and one that is too large for that.
func runWithBothIndexes(b *testing.B, run func(*testing.B, func(*diskstore.Options))) {
	b.Run("Resident", func(b *testing.B) { run(b, func(*diskstore.Options) {}) })
	b.Run("Pebble", func(b *testing.B) { run(b, diskstore.WithResidentLimit(1)) })
}

func BenchmarkRead(b *testing.B) { runWithBothIndexes(b, measureReads) }

func measureReads(b *testing.B, configure func(*diskstore.Options)) {
	harness := newLibraryHarness(b, configure)
	for _, testCase := range []struct {
		name         string
		kind         blobstore.Kind
		first, count int
		expectedErr  error
	}{
		{"Fragment", blobstore.KindFragment, 0, libraryCount, nil},
		{"Replica", blobstore.KindReplica, libraryCount, 5000, nil},
		{"ReplicaOfColdVideo", blobstore.KindReplica, 0, libraryCount, blobstore.ErrNotFound},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				key := newSyntheticKey(testCase.first+rand.IntN(testCase.count), testCase.kind)
				_, owner, err := harness.ReadRange(blobstore.Range{Key: key, Length: -1})
				if owner.Release(); !errors.Is(err, testCase.expectedErr) {
					b.Fatal(err)
				}
			}
		})
	}
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	storetest.ExpectError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), nil)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPut reports the CPU time of the process, with fdatasync and checkpoints.
func BenchmarkPut(b *testing.B) { runWithBothIndexes(b, measurePuts) }

func measurePuts(b *testing.B, configure func(*diskstore.Options)) {
	for _, batchCount := range []int{1, 42} {
		b.Run(fmt.Sprint(batchCount), func(b *testing.B) {
			harness, payload := newLibraryHarness(b, configure), make([]byte, smallFragmentBytes)
			first, start := 2*libraryCount, measureCPUTime(b)
			for ; b.Loop(); first += batchCount {
				storetest.PutRecords(b, harness, newSyntheticRecords(first, batchCount, blobstore.KindFragment, payload)...)
			}
			b.ReportMetric(float64(measureCPUTime(b)-start)/float64(b.N*batchCount), "cpu-ns/record")
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	for name, harness := range map[string]*harness{"Empty": newDiskHarness(b), "Library": newLibraryHarness(b)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				harness.restartWith(func() {})
			}
		})
	}
}

// BenchmarkLargeRead reads from the page cache: a chunk of a replica, and one and sixteen shards of a fragment.
func BenchmarkLargeRead(b *testing.B) {
	const recordCount, payloadBytes, shardBytes = 200, 560_000, 17_477
	harness := newDiskHarness(b)
	for _, testCase := range []struct {
		kind   blobstore.Kind
		length int64
	}{{blobstore.KindReplica, videoid.ChunkBytes}, {blobstore.KindFragment, shardBytes}, {blobstore.KindFragment, 16 * shardBytes}} {
		storetest.PutRecords(b, harness, newSyntheticRecords(0, recordCount, testCase.kind, make([]byte, payloadBytes))...)
		b.Run(fmt.Sprint(testCase.kind, testCase.length), func(b *testing.B) {
			b.ReportAllocs()
			start := measureCPUTime(b)
			for b.Loop() {
				key := newSyntheticKey(rand.IntN(recordCount), testCase.kind)
				_, owner, err := harness.ReadRange(blobstore.Range{Key: key, Length: testCase.length})
				if owner.Release(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(measureCPUTime(b)-start)/float64(b.N), "cpu-ns/read")
		})
	}
}
