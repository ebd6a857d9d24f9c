package index

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func testLargeDeletion(t testing.TB, f *fixture) {
	keys, objectBytes := f.putLargeObjects()
	objectCount := len(keys)
	name := f.createUpload("upload")
	f.putPart(name, 1, "part", nil)
	previousVersion := f.putObject("kept", "text").Version

	request := buildDelete(append(keys, "kept")...)
	request.DeleteObjects.Objects[objectCount].Condition.IfETag = "other"
	result := f.submitRequest(request, nil)
	requireEqual(t, "refusals", result.KeyRefusals, append(make([]model.Refusal, objectCount), model.ErrPreconditionFailed))
	f.requireUsage(Usage{ObjectCount: 1, ObjectBytes: 4, PartCount: 1, PartBytes: 4})
	if batchCount := int(result.Version - previousVersion); batchCount*(maxLoadedBytes+objectBytes) < objectCount*objectBytes {
		t.Errorf("batchCount=%d deleted objectCount=%d with objectBytes=%d", batchCount, objectCount, objectBytes)
	}

	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	partBytes, err := measureParts(t.Context(), f.database, rowkey.GetPrefixRange(rowkey.EncodePartPrefix(bucket.ID, name.UploadID)))
	requireSuccess(t, err)
	requireEqual(t, "partBytes exceeds a video's ID", partBytes > int64(len(f.videos.IssueID("", 1))), true)
}

// putLargeObjects returns the keys of objects whose rows together have about three times maxLoadedBytes.
func (f *fixture) putLargeObjects() (keys []string, objectBytes int) {
	object := model.Object{Summary: model.Summary{SizeBytes: model.MaxExtentCount}}
	object.Extents = slices.Repeat(uploadObject(f.videos.Store, "a").Extents, model.MaxExtentCount)
	objectBytes = len(format.EncodeValue(&object.Content))
	for keyIndex := range 10 {
		keys = append(keys, strconv.Itoa(keyIndex))
		f.submitRequest(model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: keys[keyIndex], Object: object}}, nil)
	}
	return keys, objectBytes
}

func testScanOfLargeObjects(t testing.TB, f *fixture) {
	keys, objectBytes := f.putLargeObjects()
	f.putObject("small", "text")
	rowCount := 0
	requireSuccess(t, scanRange(t.Context(), f.database, scanRowsStatement, rowkey.GetPrefixRange(rowkey.KindObject), func(rows []format.Row) error {
		rowCount += len(rows)
		if (len(rows)-2)*objectBytes > maxLoadedBytes {
			t.Errorf("a page has rowCount=%d with objectBytes=%d", len(rows), objectBytes)
		}
		return nil
	}))
	requireEqual(t, "rowCount", rowCount, len(keys)+1)
	requireEqual(t, "extentCount", f.runCheck(CheckOptions{}).ExtentCount, int64(len(keys)*model.MaxExtentCount+1))
}

func TestLargeDeletionWaitsForTheCachesOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		keys, _ := f.putLargeObjects()
		options := f.options
		options.IsGateway = false // A process without the lock of the file waits like a gateway of PostgreSQL.
		command := f.openProcess(options)
		startedAt := time.Now()
		command.submitRequest(buildDelete(keys...), nil)
		if elapsed := time.Since(startedAt); elapsed < invalidationDelay || elapsed >= 2*invalidationDelay {
			t.Errorf("elapsed=%s invalidationDelay=%s", elapsed, invalidationDelay)
		}
	})
}
