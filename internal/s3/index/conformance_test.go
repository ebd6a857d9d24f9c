package index

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/sqldb"
)

// conformanceCases run on SQLite in simulated time, and on PostgreSQL in real time.
var conformanceCases = map[string]func(testing.TB, *fixture){
	"Objects":                   testObjects,
	"Conditions":                testConditions,
	"ConcurrentCreation":        testConcurrentCreation,
	"InvalidRequests":           testInvalidRequests,
	"Multipart":                 testMultipart,
	"Buckets":                   testBuckets,
	"Secrets":                   testSecrets,
	"SaturatedReadPool":         testSaturatedReadPool,
	"Version1Journal":           testVersion1Journal,
	"Version2Journal":           testVersion2Journal,
	"Listing":                   testListing,
	"UploadListing":             testUploadListing,
	"Collection":                testCollection,
	"Lifecycle":                 testLifecycle,
	"ScanOfLargeObjects":        testScanOfLargeObjects,
	"LargeDeletion":             testLargeDeletion,
	"UploadExpiry":              testUploadExpiry,
	"Initialization":            testInitialization,
	"Rebuild":                   testRebuild,
	"PointInTimeRebuild":        testRebuildDiscardsLaterBatches,
	"RefusedDeletions":          testRefusedDeletions,
	"ListingDuringRebuild":      testListingDuringRebuild,
	"FailedRebuild":             testFailedRebuildKeepsDatabase,
	"DiscardIsJournaled":        testDiscardIsJournaled,
	"UntilNeedsExtents":         testUntilNeedsExtents,
	"PauseSurvivesRebuild":      testPauseSurvivesRebuild,
	"GarbageSurvivesRebuild":    testGarbageSurvivesRebuild,
	"LostLastSegment":           testLostLastSegment,
	"RowsDifferFromJournal":     testRowsDifferFromJournal,
	"WriterDecidesOrphans":      testWriterDecidesOrphans,
	"Checkpoint":                testCheckpoint,
	"RestoredBackup":            testRestoredBackup,
	"RebuildFencesOriginal":     testRebuildFencesOriginal,
	"RebuildFencesPausedWriter": testRebuildFencesPausedWriter,
	"OriginalFencesRebuild":     testOriginalFencesRebuild,
	"UnjournaledRowIsHidden":    testUnjournaledRowIsHidden,
	"UnreadableMarker":          testUnreadableMarker,
	"Orphans":                   testOrphans,
	"DamageIsReported":          testDamageIsReported,
	"UnregisteredCheckpoint":    testUnregisteredCheckpoint,
	"CommandWithoutAGateway":    testCommandWithoutGateway,
	"ForeignJournalStopsFsck":   testForeignJournalStopsFsck,
}

func TestSQLiteConformance(t *testing.T) {
	for name, runCase := range conformanceCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInBubble(t, func(t *testing.T) { runCase(t, newFixture(t, createSQLitePath)) })
		})
	}
}

func testObjects(t testing.TB, f *fixture) {
	const key = "a\x00\xff/../'é ?"
	expected := model.Object{
		Summary: model.Summary{SizeBytes: 2, ETag: `"e"`, StorageClass: "STANDARD_IA",
			Checksum: model.Checksum{Algorithm: "CRC32", Type: "FULL_OBJECT", Value: "AAAA"}},
		Content: model.Content{
			Headers:  map[string]string{"Content-Type": "text/plain"},
			Metadata: map[string]string{"name": "\xfe"},
			Extents:  []model.Extent{{SizeBytes: 2, Inline: []byte("hi")}},
		},
	}
	result := f.submitRequest(model.Request{PutObject: &model.PutObject{Bucket: testBucket, Key: key, Object: expected}}, nil)
	expected.Version = result.Version
	expected.ModifiedAt = result.ModifiedAt
	requireEqual(t, "object", *f.requireText(key, "hi"), expected)
	f.requireText("a", "")

	f.putObject(key, "second")
	f.requireText(key, "second")
	f.requireUsage(Usage{ObjectCount: 1, ObjectBytes: 6})
	f.submitRequest(buildDelete(key, key, "absent", strings.Repeat("k", 9000)), nil)
	f.requireText(key, "")
	f.requireUsage(Usage{})
	_, err := f.Lookup(t.Context(), "absent", key)
	requireError(t, err, model.ErrNoSuchBucket)
}

func testConditions(t testing.TB, f *fixture) {
	putIf := func(key, text string, condition model.Condition, expectedErr error) {
		t.Helper()
		request := f.buildPut(key, text)
		request.PutObject.Condition = condition
		f.submitRequest(request, expectedErr)
	}
	putIf("key", "first", model.Condition{IfETag: "*"}, model.ErrNoSuchKey)
	putIf("key", "first", model.Condition{IfAbsent: true}, nil)
	putIf("key", "second", model.Condition{IfAbsent: true}, model.ErrPreconditionFailed)
	putIf("key", "second", model.Condition{IfETag: "other"}, model.ErrPreconditionFailed)
	first := f.requireText("key", "first")
	putIf("key", "second", model.Condition{IfETag: `"first"`}, nil)
	f.submitRequest(buildCopy("copy", "key", first), model.ErrSourceChanged)

	second := f.requireText("key", "second")
	result := f.submitRequest(model.Request{DeleteObjects: &model.DeleteObjects{Bucket: testBucket, Objects: []model.Deletion{
		{Key: "key", Condition: model.Condition{IfVersion: first.Version}},
		{Key: "key", Condition: model.Condition{IfVersion: second.Version}},
		{Key: "key", Condition: model.Condition{IfETag: "second"}},
	}}}, nil)
	for keyIndex, expectedErr := range []error{model.ErrPreconditionFailed, nil, model.ErrNoSuchKey} {
		requireError(t, result.GetKeyError(keyIndex), expectedErr)
	}
	f.submitRequest(buildCopy("copy", "key", second), model.ErrSourceChanged)
}

func testConcurrentCreation(t testing.TB, f *fixture) {
	processes := []*fixture{f, f.openCommand()}
	var successCount atomic.Int32
	var puts sync.WaitGroup
	for putIndex := range 40 {
		puts.Go(func() {
			request := f.buildPut("key", fmt.Sprint(putIndex))
			request.PutObject.Condition.IfAbsent = true
			_, err := processes[putIndex%2].Submit(t.Context(), request)
			if err == nil {
				successCount.Add(1)
			} else if ignoreRefusal(err) != nil {
				t.Error(err)
			}
		})
	}
	puts.Wait()
	requireEqual(t, "successCount", successCount.Load(), 1)
}

func testInvalidRequests(_ testing.TB, f *fixture) {
	for _, corrupt := range []func(*model.Request){
		func(r *model.Request) { r.PutObject = nil },
		func(r *model.Request) { r.Barrier = &model.Barrier{} },
		func(r *model.Request) { r.PutObject.Key = "" },
		func(r *model.Request) { r.PutObject.Key = strings.Repeat("k", model.MaxKeyBytes+1) },
		func(r *model.Request) { r.PutObject.Object.SizeBytes++ },
		func(r *model.Request) { r.PutObject.Object.Extents[0].VideoID = "text" },
		func(r *model.Request) { r.PutObject.Object.Extents[0].VideoID = "" },
		func(r *model.Request) { r.PutObject.Object.Extents[0].Inline = []byte("text") },
		func(r *model.Request) {
			*r = model.Request{PutPart: &model.PutPart{Part: model.Part{Number: model.MaxPartNumber + 1}}}
		},
		func(r *model.Request) { *r = model.Request{CompleteUpload: &model.CompleteUpload{}} },
		func(r *model.Request) {
			*r = buildCompletion(model.UploadName{}, model.CompletedPart{Number: 1, ETag: "a"}, model.CompletedPart{Number: 1, ETag: "a"})
		},
		func(r *model.Request) { *r = buildDelete(make([]string, model.MaxDeleteCount+1)...) },
	} {
		request := f.buildPut("key", "text")
		corrupt(&request)
		f.submitRequest(request, model.ErrInvalidRequest)
	}
	f.requireUsage(Usage{})
}

// buildCompletion assumes that the ETag of each part is its text.
func buildCompletion(name model.UploadName, parts ...model.CompletedPart) model.Request {
	request := &model.CompleteUpload{UploadName: name, Parts: parts, Fingerprint: fmt.Sprint(parts)}
	for _, part := range parts {
		request.Object.SizeBytes += int64(len(part.ETag))
	}
	return model.Request{CompleteUpload: request}
}

func testMultipart(t testing.TB, f *fixture) {
	key := strings.Repeat("\x00", model.MaxKeyBytes)
	name := f.createUpload(key)
	f.putPart(name, 300, "replaced", nil)
	f.putPart(name, 300, "tail", nil)
	f.putPart(name, 2, "head", nil)
	f.putPart(name, model.MaxPartNumber, "unused", nil)
	f.putPart(model.UploadName{Bucket: testBucket, Key: "other", UploadID: name.UploadID}, 1, "refused", model.ErrNoSuchUpload)
	f.requireUsage(Usage{PartCount: 3, PartBytes: 14})
	parts, isTruncated, err := f.ListParts(t.Context(), name, 2, 1)
	requireSuccess(t, err)
	requireEqual(t, "page", fmt.Sprintf("%d %s %t", len(parts), parts[0].ETag, isTruncated), "1 tail true")

	f.submitRequest(buildCompletion(name, model.CompletedPart{Number: 2, ETag: "head"}, model.CompletedPart{Number: 300, ETag: "liat"}), model.ErrInvalidPart)
	f.submitRequest(buildCompletion(name, model.CompletedPart{Number: 1, ETag: "head"}), model.ErrInvalidPart)
	completion := buildCompletion(name, model.CompletedPart{Number: 2, ETag: "head"}, model.CompletedPart{Number: 300, ETag: "tail"})
	result := f.submitRequest(completion, nil)
	requireEqual(t, "repeatedResult", f.submitRequest(completion, nil), result)
	f.submitRequest(buildCompletion(name, model.CompletedPart{Number: 2, ETag: "head"}), model.ErrNoSuchUpload)
	f.submitRequest(model.Request{AbortUpload: &model.AbortUpload{UploadName: name}}, model.ErrNoSuchUpload)
	f.putPart(name, 1, "late", model.ErrNoSuchUpload)
	_, _, err = f.ListParts(t.Context(), name, 0, 10)
	requireError(t, err, model.ErrNoSuchUpload)

	abortedName := f.createUpload(key)
	f.putPart(abortedName, 1, "aborted", nil)
	f.submitRequest(model.Request{AbortUpload: &model.AbortUpload{UploadName: abortedName}}, nil)
	f.requireUsage(Usage{ObjectCount: 1, ObjectBytes: 8})
	f.collectAllGarbage(2)
	f.requireText(key, "headtail")
}

func testBuckets(t testing.TB, f *fixture) {
	creation := model.Request{CreateBucket: &model.CreateBucket{Name: testBucket}}
	deletion := model.Request{DeleteBucket: &model.DeleteBucket{Name: testBucket}}
	f.submitRequest(creation, model.ErrBucketExists)
	settings := model.BucketSettings{Policy: []byte("policy"), CORS: []byte("cors"), RedirectURL: "url"}
	f.submitRequest(model.Request{UpdateBucket: &model.UpdateBucket{Name: testBucket, Fields: model.FieldPolicy | model.FieldCORS, Settings: settings}}, nil)
	f.submitRequest(model.Request{UpdateBucket: &model.UpdateBucket{Name: testBucket, Fields: model.FieldCORS}}, nil)
	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	requireEqual(t, "settings", bucket.BucketSettings, model.BucketSettings{Policy: settings.Policy})

	name := f.createUpload("key")
	f.putObject("key", "text")
	f.submitRequest(deletion, model.ErrBucketNotEmpty)
	f.submitRequest(buildDelete("key"), nil)
	f.submitRequest(deletion, nil)
	f.submitRequest(f.buildPut("key", "text"), model.ErrNoSuchBucket)
	f.submitRequest(creation, nil)
	_, err = f.GetUpload(t.Context(), name)
	requireError(t, err, model.ErrNoSuchUpload)
}

func testSecrets(t testing.TB, f *fixture) {
	const secret = "plaintext of the secret"
	command := f.openCommand()
	creation := model.Request{CreateAccessKey: &model.CreateAccessKey{AccessKey: model.AccessKey{ID: "application", Secret: secret}}}
	command.submitRequest(creation, nil)
	accessKey, err := f.GetAccessKey(t.Context(), "application")
	requireSuccess(t, err)
	requireEqual(t, "secret", accessKey.Secret, secret)
	f.submitRequest(creation, model.ErrAccessKeyExists)

	settings := model.BucketSettings{ReadKeys: [][]byte{[]byte(secret)}}
	f.submitRequest(model.Request{UpdateBucket: &model.UpdateBucket{Name: testBucket, Fields: model.FieldReadKeys, Settings: settings}}, nil)
	bucket, err := command.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	requireEqual(t, "readKeys", bucket.ReadKeys, [][]byte{[]byte(secret)})
	for _, value := range dumpTables(t, f.database, "s3_rows")["s3_rows"] {
		if column, _ := value.([]byte); bytes.Contains(column, []byte(secret)) {
			t.Fatalf("the database has a secret in plaintext: column=%q", column)
		}
	}

	command.submitRequest(model.Request{DeleteAccessKey: &model.DeleteAccessKey{ID: "application"}}, nil)
	_, err = f.GetAccessKey(t.Context(), "application")
	requireError(t, err, model.ErrNoSuchAccessKey)
}

func testCommandWithoutGateway(t testing.TB, f *fixture) {
	requireSuccess(t, f.Close())
	f.openCommand().putObject("key", "first")
	gateway := f.openProcess(f.options)
	gateway.requireText("key", "first")
	gateway.putObject("key", "second")
	gateway.requireText("key", "second")
}

func testSaturatedReadPool(t testing.TB, f *fixture) {
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 32 {
		reads.Go(func() {
			_ = f.readPool.Query(ctx, "SELECT 1", nil, func(sqldb.ScanFunc) error {
				<-ctx.Done()
				return nil
			})
		})
	}
	time.Sleep(cacheValidity)
	f.putObject("key", "text")
}
