package index

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

var (
	benchmarkNameCount = flag.Int("names", 100_000, "number of names of the benchmarks")
	preloadedNameCount = flag.Int("preloaded-names", 0, "insert this many further names first, and measure only writes")
)

func BenchmarkSQLite(b *testing.B) {
	f := newFixture(b, createSQLitePath)
	measureIndex(b, f)
}

// formatBenchmarkKey scatters consecutive indexes over directories of 100 names.
func formatBenchmarkKey(nameIndex int) string {
	directory := uint32(nameIndex%max(1, (*benchmarkNameCount+*preloadedNameCount)/100)) * 2654435761
	return fmt.Sprintf("users/%08x/videos/%09d/720p.mp4", directory, nameIndex)
}

// measureIndex fills an index through gateways, beside a store whose uploads take 100 ms, and then reads it.
func measureIndex(b *testing.B, gateways ...*fixture) {
	const clientCount = 4096
	f := gateways[0]
	ctx := b.Context()
	nameCount := *benchmarkNameCount
	reportRate := func(unit string, count int, action func()) {
		startedAt := time.Now()
		action()
		b.ReportMetric(float64(count)/time.Since(startedAt).Seconds(), unit)
	}
	f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
		time.Sleep(100 * time.Millisecond)
		return upload()
	})
	f.preloadNames(*preloadedNameCount)
	latencies := make([]time.Duration, nameCount)
	reportRate("writes/s", nameCount, func() {
		var startedCount atomic.Int64
		var clients sync.WaitGroup
		for clientIndex := range clientCount {
			clients.Go(func() {
				for count := int(startedCount.Add(1)); count <= nameCount; count = int(startedCount.Add(1)) {
					latencies[count-1] = gateways[clientIndex%len(gateways)].measurePut(formatBenchmarkKey(count - 1))
				}
			})
		}
		clients.Wait()
	})
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[nameCount*99/100].Milliseconds()), "write-p99-ms")
	if *preloadedNameCount > 0 {
		return
	}

	reportRate("listed-keys/s", nameCount, func() { f.listAll(ListQuery{}, nameCount) })
	reportRate("listed-prefixes/s", nameCount/100, func() { f.listAll(ListQuery{Prefix: "users/", Delimiter: "/"}, nameCount/100) })
	nameIndexes := rand.Perm(nameCount)[:min(nameCount, 10_000)]
	for _, unit := range []string{"uncached-lookups/s", "cached-lookups/s"} {
		reportRate(unit, len(nameIndexes), func() {
			for _, nameIndex := range nameIndexes {
				if _, err := f.Lookup(ctx, testBucket, formatBenchmarkKey(nameIndex)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	reportRate("checkpoint-names/s", nameCount, func() { requireSuccess(b, f.WriteCheckpoint(ctx)) })
	reportRate("rebuilt-names/s", nameCount, func() {
		// The benchmark only issues the IDs of its extents.
		report, err := Rebuild(ctx, buildOptions(f.createDatabase(b), f.videos), RebuildOptions{AllowsMissingExtents: true})
		requireSuccess(b, err)
		requireEqual(b, "objectCount", report.ObjectCount, int64(nameCount))
	})
}

// preloadNames inserts rows and their reference counts without the writer or the journal. For speed, both
// the keys and the video IDs ascend, evenly spread over the range of the later writes.
func (f *fixture) preloadNames(nameCount int) {
	ctx := f.t.Context()
	bucket, err := f.GetBucket(ctx, testBucket)
	requireSuccess(f.t, err)
	for nameIndex := 0; nameIndex < nameCount; {
		var page format.ChangeSet
		for ; nameIndex < nameCount && len(page.Rows) < 20_000; nameIndex++ {
			object := f.buildBenchmarkObject()
			position := uint32(nameIndex << 32 / nameCount)
			id := parseVideoID(object.Extents[0].VideoID)
			const videoKeyOffset = 5
			binary.BigEndian.PutUint32(id[videoKeyOffset:], position)
			object.Extents[0].VideoID = id.String()
			rowKey := rowkey.EncodeObjectKey(bucket.ID, fmt.Sprintf("users/%08x/videos/%09d/360p.mp4", position, nameIndex))
			page.Rows = append(page.Rows, format.Row{Key: rowKey, Summary: format.EncodeValue(&object.Summary), Content: format.EncodeValue(&object.Content)})
		}
		requireSuccess(f.t, sqldb.RunLongTransaction(ctx, f.database, func(q sqldb.Querier) error {
			return applyChanges(ctx, q, page, listAbsentRows(page))
		}))
	}
}

func (f *fixture) buildBenchmarkObject() model.Object {
	const sizeBytes = 8 << 20
	return model.Object{
		Summary: model.Summary{SizeBytes: sizeBytes, ETag: fmt.Sprintf("%034d", 0),
			Checksum: model.Checksum{Algorithm: "CRC64NVME", Type: "FULL_OBJECT", Value: "AAAAAAAAAAA="}},
		Content: model.Content{
			Headers: map[string]string{"Content-Type": "video/mp4"},
			Extents: []model.Extent{{VideoID: f.videos.IssueID(videoid.ContentTypeS3Extent, sizeBytes), SizeBytes: sizeBytes}},
		},
	}
}

func (f *fixture) measurePut(key string) time.Duration {
	object := f.buildBenchmarkObject()
	startedAt := time.Now()
	if _, err := f.Submit(f.t.Context(), model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: key, Object: object}}); err != nil {
		f.t.Error(err)
	}
	return time.Since(startedAt)
}

func (f *fixture) listAll(query ListQuery, expectedCount int) {
	query.Limit = 1000
	actualCount := 0
	for isTruncated := true; isTruncated; {
		page, err := f.List(f.t.Context(), testBucket, query)
		requireSuccess(f.t, err)
		actualCount += len(page.Entries) + len(page.CommonPrefixes)
		query.After = page.NextAfter
		isTruncated = page.IsTruncated
	}
	requireEqual(f.t, "elementCount", actualCount, expectedCount)
}

// BenchmarkCachedLookup reads keys of uneven popularity on all cores.
func BenchmarkCachedLookup(b *testing.B) {
	f := newFixture(b, createSQLitePath)
	keys := make([]string, 10_000)
	for keyIndex := range keys {
		keys[keyIndex] = formatBenchmarkKey(keyIndex)
	}
	f.putObjects(keys)
	distribution := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(len(keys)-1))
	var requestedKeys []string
	for _, key := range keys {
		f.requireText(key, key)
		requestedKeys = append(requestedKeys, keys[distribution.Uint64()])
	}
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for requestIndex := rand.IntN(len(keys)); iterations.Next(); requestIndex++ {
			if _, err := f.Lookup(b.Context(), testBucket, requestedKeys[requestIndex%len(keys)]); err != nil {
				b.Error(err)
			}
		}
	})
}
