package index

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// damageCases run like conformanceCases.
var damageCases = map[string]func(testing.TB, *fixture){
	"Content":        testDamagedContent,
	"Summary":        testDamagedSummary,
	"Head":           testDamagedHead,
	"PendingBatch":   testDamagedPendingBatch,
	"ReferenceCount": testDamagedReferenceCount,
	"VideoID":        testHiddenReferenceCount,
	"Usage":          testDamagedUsage,
}

func TestSQLiteDamage(t *testing.T) {
	for name, runCase := range damageCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInBubble(t, func(t *testing.T) { runCase(t, newFixture(t, createSQLitePath)) })
		})
	}
}

// flipLastBit changes a column of the only row of table that satisfies condition.
func (f *fixture) flipLastBit(table, column, condition string) {
	f.t.Helper()
	var value []byte
	_, err := sqldb.QueryRow(f.t.Context(), f.database, fmt.Sprintf("SELECT %s FROM %s WHERE %s", column, table, condition), nil, &value)
	requireSuccess(f.t, err)
	value[len(value)-1] ^= 1
	rowCount, err := f.database.Execute(f.t.Context(), fmt.Sprintf("UPDATE %s SET %s = ? WHERE %s", table, column, condition), value)
	requireSuccess(f.t, err)
	requireEqual(f.t, "rowCount", rowCount, 1)
}

func (f *fixture) requireDamagedSnapshot(request model.Request) {
	f.t.Helper()
	_, err := loadSnapshot(f.t.Context(), f.database, []format.Submission{{Request: request}})
	requireError(f.t, err, format.ErrDamagedDatabase)
}

func testDamagedContent(t testing.TB, f *fixture) {
	object := model.Object{Summary: model.Summary{SizeBytes: 2}, Content: model.Content{Extents: []model.Extent{{SizeBytes: 2, Inline: []byte("hi")}}}}
	f.submitRequest(model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: "key", Object: object}}, nil)
	f.flipLastBit("s3_rows", "content", "content IS NOT NULL")
	_, err := f.Lookup(t.Context(), testBucket, "key")
	requireError(t, err, format.ErrDamagedDatabase)
	f.requireDamagedSnapshot(buildDelete("key"))
	requireError(t, f.WriteCheckpoint(t.Context()), format.ErrDamagedDatabase)
	report := f.runCheck(CheckOptions{ShouldDeleteOrphans: true})
	requireEqual(t, "reportsDamage", strings.Contains(fmt.Sprint(report.Problems), format.ErrDamagedDatabase.Error()), true)

	requireSuccess(t, f.Close())
	_, err = Rebuild(t.Context(), f.options, RebuildOptions{ShouldReplace: true})
	requireSuccess(t, err)
	f.openProcess(f.options).requireText("key", "hi")
}

func testDamagedSummary(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	f.flipLastBit("s3_rows", "summary", "content IS NOT NULL")
	_, err := f.List(t.Context(), testBucket, ListQuery{Limit: 1})
	requireError(t, err, format.ErrDamagedDatabase)
	keys := rowkey.GetPrefixRange(rowkey.KindObject)
	_, _, err = readVersionedRange(t.Context(), f.database, skipScanStatements[f.database.GetEngine()], keys, 9, 1, []byte("/"))
	requireError(t, err, format.ErrDamagedDatabase)
}

func testDamagedHead(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	requireSuccess(t, f.Close())
	stopped := f.openReader(f.openDatabase())
	stopped.flipLastBit("s3_head", "state", "TRUE")
	_, err := Open(t.Context(), f.options)
	requireError(t, err, format.ErrDamagedDatabase)
	_, err = Rebuild(t.Context(), f.options, RebuildOptions{ShouldReplace: true})
	requireSuccess(t, err)
	f.openProcess(f.options).requireText("key", "text")
}

func testDamagedPendingBatch(t testing.TB, f *fixture) {
	requireSuccess(t, f.Close())
	stopped := f.openReader(f.openDatabase())
	requireSuccess(t, insertPendingBatch(t.Context(), stopped.database, format.Batch{RetiredMarkerIDs: []string{"marker"}}))
	stopped.flipLastBit("s3_pending", "batch", "TRUE")
	_, err := readPendingBatch(t.Context(), stopped.database, format.Position{})
	requireError(t, err, format.ErrDamagedDatabase)
}

func testDamagedReferenceCount(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	_, err := f.database.Execute(t.Context(), "UPDATE s3_videos SET reference_count = (reference_count | 1) - (reference_count & 1)")
	requireSuccess(t, err)
	_, err = f.collectVideos(t.Context(), time.Now().Add(time.Hour), skipFence)
	requireSuccess(t, err)
	requireEqual(t, "extentCount", countVideos(t, f.videos.Store, videoid.ContentTypeS3Extent), 1)
}

func testHiddenReferenceCount(_ testing.TB, f *fixture) {
	f.putObject("source", "text")
	f.flipLastBit("s3_videos", "video_id", "reference_count > 0")
	f.requireDamagedSnapshot(buildCopy("copy", "source", f.requireText("source", "text")))
}

func testDamagedUsage(t testing.TB, f *fixture) {
	f.putObject("key", "text")
	_, err := f.database.Execute(t.Context(), "UPDATE s3_usage SET object_count = 0")
	requireSuccess(t, err)
	f.requireDamagedSnapshot(model.Request{DeleteBucket: &model.DeleteBucket{Name: testBucket}})
}

// rowRead is a read of s3_rows with a comparable result.
type rowRead func(sqldb.Querier) (any, error)

// listRowReads returns each kind of read, for the given keys and for the ranges between them.
func listRowReads(t *testing.T, rowKeys []string) (reads []rowRead) {
	for keyIndex, rowKey := range rowKeys {
		keys := rowkey.Range{Start: rowKey, End: rowKeys[min(keyIndex+3, len(rowKeys)-1)] + "\x00"}
		reads = append(reads, func(q sqldb.Querier) (any, error) {
			storedRow, _, err := readVersionedRow(t.Context(), q, rowKey, time.Minute)
			return storedRow, err
		}, func(q sqldb.Querier) (any, error) {
			rows := map[string]format.Row{}
			return rows, loadRows(t.Context(), q, []string{rowKey}, rows)
		}, func(q sqldb.Querier) (any, error) {
			return readRange(t.Context(), q, scanSummariesStatement, keys, len(rowKeys))
		}, func(q sqldb.Querier) (any, error) {
			rows, _, err := readVersionedRange(t.Context(), q, skipScanStatements[sqldb.SQLite], keys, len(rowKeys), 1, []byte("/"))
			return rows, err
		})
	}
	return reads
}

// TestFlippedKeyGivesNoWrongResult flips bits in the file, where each key has a copy in the table and one in its index.
func TestFlippedKeyGivesNoWrongResult(t *testing.T) {
	t.Parallel()
	options := buildOptions(createSQLitePath(t), nil)
	opened, err := openStorage(options, sqldb.OpenOrCreate)
	requireSuccess(t, err)
	rowKeys := []string{"o0/key", "o3/key", "o3/key2", "o5-key", "o7/key", "oA/key", "oa-key"}
	requireSuccess(t, replaceSchema(t.Context(), opened.database, opened.key))
	requireSuccess(t, insertHead(t.Context(), opened.database, headState{}))
	for _, rowKey := range rowKeys {
		requireSuccess(t, writeRows(t.Context(), opened.database, []format.Row{{Key: rowKey, Summary: []byte("summary"), Content: []byte("content")}}))
	}
	reads := listRowReads(t, rowKeys)
	expectedResults := make([]any, len(reads))
	for readIndex, read := range reads {
		expectedResults[readIndex], err = read(opened.database)
		requireSuccess(t, err)
	}
	requireSuccess(t, opened.database.Close())
	original, err := os.ReadFile(options.Database)
	requireSuccess(t, err)

	errorCount := 0
	checkFlip := func(offset int, mask byte) {
		damaged := slices.Clone(original)
		damaged[offset] ^= mask
		requireSuccess(t, os.WriteFile(options.Database, damaged, 0o600))
		database, err := sqldb.Open(options.Database)
		requireSuccess(t, err)
		defer database.Close()
		for readIndex, read := range reads {
			if result, err := read(database); errors.Is(err, format.ErrDamagedDatabase) {
				errorCount++
			} else if err != nil || !reflect.DeepEqual(result, expectedResults[readIndex]) {
				t.Fatalf("offset=%d mask=%#x readIndex=%d error=%v result=%q, expected %q",
					offset, mask, readIndex, err, result, expectedResults[readIndex])
			}
		}
	}
	for _, rowKey := range rowKeys {
		for _, offset := range []int{bytes.Index(original, []byte(rowKey)), bytes.LastIndex(original, []byte(rowKey))} {
			for _, mask := range []byte{0x01, 0x04, 0x20, 0x80} {
				checkFlip(offset+1, mask)
			}
		}
	}
	if errorCount == 0 {
		t.Error("no read has reported a flipped bit")
	}
}
