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
	expected := Object{
		Summary{SizeBytes: 2, ETag: `"e"`, StorageClass: "STANDARD_IA", Checksum: Checksum{"CRC32", "FULL_OBJECT", "AAAA"}},
		Content{
			Headers:  map[string]string{"Content-Type": "text/plain"},
			Metadata: map[string]string{"name": "\xfe"},
			Extents:  []Extent{{SizeBytes: 2, Inline: []byte("hi")}},
		},
	}
	result := f.submitRequest(Request{PutObject: &PutObject{Bucket: testBucket, Key: key, Object: expected}}, nil)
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
	requireError(t, err, ErrNoSuchBucket)
}

func testConditions(t testing.TB, f *fixture) {
	putIf := func(key, text string, condition Condition, expectedErr error) {
		t.Helper()
		request := f.buildPut(key, text)
		request.PutObject.Condition = condition
		f.submitRequest(request, expectedErr)
	}
	putIf("key", "first", Condition{IfETag: "*"}, ErrNoSuchKey)
	putIf("key", "first", Condition{IfAbsent: true}, nil)
	putIf("key", "second", Condition{IfAbsent: true}, ErrPreconditionFailed)
	putIf("key", "second", Condition{IfETag: "other"}, ErrPreconditionFailed)
	first := f.requireText("key", "first")
	putIf("key", "second", Condition{IfETag: `"first"`}, nil)
	f.submitRequest(buildCopy("copy", "key", first), ErrSourceChanged)

	second := f.requireText("key", "second")
	result := f.submitRequest(Request{DeleteObjects: &DeleteObjects{testBucket, []Deletion{
		{Key: "key", Condition: Condition{IfVersion: first.Version}},
		{Key: "key", Condition: Condition{IfVersion: second.Version}},
		{Key: "key", Condition: Condition{IfETag: "second"}},
	}}}, nil)
	for keyIndex, expectedErr := range []error{ErrPreconditionFailed, nil, ErrNoSuchKey} {
		requireError(t, result.GetKeyError(keyIndex), expectedErr)
	}
	f.submitRequest(buildCopy("copy", "key", second), ErrSourceChanged)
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
	for _, corrupt := range []func(*Request){
		func(r *Request) { r.PutObject = nil },
		func(r *Request) { r.Barrier = &Barrier{} },
		func(r *Request) { r.PutObject.Key = "" },
		func(r *Request) { r.PutObject.Key = strings.Repeat("k", MaxKeyBytes+1) },
		func(r *Request) { r.PutObject.Object.SizeBytes++ },
		func(r *Request) { r.PutObject.Object.Extents[0].VideoID = "text" },
		func(r *Request) { r.PutObject.Object.Extents[0].VideoID = "" },
		func(r *Request) { r.PutObject.Object.Extents[0].Inline = []byte("text") },
		func(r *Request) { *r = Request{PutPart: &PutPart{Part: Part{Number: MaxPartNumber + 1}}} },
		func(r *Request) { *r = Request{CompleteUpload: &CompleteUpload{}} },
		func(r *Request) { *r = buildCompletion(UploadName{}, CompletedPart{1, "a"}, CompletedPart{1, "a"}) },
		func(r *Request) { *r = buildDelete(make([]string, MaxDeleteCount+1)...) },
	} {
		request := f.buildPut("key", "text")
		corrupt(&request)
		f.submitRequest(request, ErrInvalidRequest)
	}
	f.requireUsage(Usage{})
}

// buildCompletion assumes that the ETag of each part is its text.
func buildCompletion(name UploadName, parts ...CompletedPart) Request {
	request := &CompleteUpload{UploadName: name, Parts: parts, Fingerprint: fmt.Sprint(parts)}
	for _, part := range parts {
		request.Object.SizeBytes += int64(len(part.ETag))
	}
	return Request{CompleteUpload: request}
}

func testMultipart(t testing.TB, f *fixture) {
	key := strings.Repeat("\x00", MaxKeyBytes)
	name := f.createUpload(key)
	f.putPart(name, 300, "replaced", nil)
	f.putPart(name, 300, "tail", nil)
	f.putPart(name, 2, "head", nil)
	f.putPart(name, MaxPartNumber, "unused", nil)
	f.putPart(UploadName{testBucket, "other", name.UploadID}, 1, "refused", ErrNoSuchUpload)
	f.requireUsage(Usage{PartCount: 3, PartBytes: 14})
	parts, isTruncated, err := f.ListParts(t.Context(), name, 2, 1)
	requireSuccess(t, err)
	requireEqual(t, "page", fmt.Sprintf("%d %s %t", len(parts), parts[0].ETag, isTruncated), "1 tail true")

	f.submitRequest(buildCompletion(name, CompletedPart{2, "head"}, CompletedPart{300, "liat"}), ErrInvalidPart)
	f.submitRequest(buildCompletion(name, CompletedPart{1, "head"}), ErrInvalidPart)
	completion := buildCompletion(name, CompletedPart{2, "head"}, CompletedPart{300, "tail"})
	result := f.submitRequest(completion, nil)
	requireEqual(t, "repeatedResult", f.submitRequest(completion, nil), result)
	f.submitRequest(buildCompletion(name, CompletedPart{2, "head"}), ErrNoSuchUpload)
	f.submitRequest(Request{AbortUpload: &AbortUpload{name}}, ErrNoSuchUpload)
	f.putPart(name, 1, "late", ErrNoSuchUpload)
	_, _, err = f.ListParts(t.Context(), name, 0, 10)
	requireError(t, err, ErrNoSuchUpload)

	abortedName := f.createUpload(key)
	f.putPart(abortedName, 1, "aborted", nil)
	f.submitRequest(Request{AbortUpload: &AbortUpload{abortedName}}, nil)
	f.requireUsage(Usage{ObjectCount: 1, ObjectBytes: 8})
	f.collectAllGarbage(2)
	f.requireText(key, "headtail")
}

func testBuckets(t testing.TB, f *fixture) {
	creation := Request{CreateBucket: &CreateBucket{Name: testBucket}}
	deletion := Request{DeleteBucket: &DeleteBucket{Name: testBucket}}
	f.submitRequest(creation, ErrBucketExists)
	settings := BucketSettings{Policy: []byte("policy"), CORS: []byte("cors"), RedirectURL: "url"}
	f.submitRequest(Request{UpdateBucket: &UpdateBucket{Name: testBucket, Fields: FieldPolicy | FieldCORS, Settings: settings}}, nil)
	f.submitRequest(Request{UpdateBucket: &UpdateBucket{Name: testBucket, Fields: FieldCORS}}, nil)
	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	requireEqual(t, "settings", bucket.BucketSettings, BucketSettings{Policy: settings.Policy})

	name := f.createUpload("key")
	f.putObject("key", "text")
	f.submitRequest(deletion, ErrBucketNotEmpty)
	f.submitRequest(buildDelete("key"), nil)
	f.submitRequest(deletion, nil)
	f.submitRequest(f.buildPut("key", "text"), ErrNoSuchBucket)
	f.submitRequest(creation, nil)
	_, err = f.GetUpload(t.Context(), name)
	requireError(t, err, ErrNoSuchUpload)
}

func testSecrets(t testing.TB, f *fixture) {
	const secret = "plaintext of the secret"
	command := f.openCommand()
	creation := Request{CreateAccessKey: &CreateAccessKey{AccessKey{ID: "application", Secret: secret}}}
	command.submitRequest(creation, nil)
	accessKey, err := f.GetAccessKey(t.Context(), "application")
	requireSuccess(t, err)
	requireEqual(t, "secret", accessKey.Secret, secret)
	f.submitRequest(creation, ErrAccessKeyExists)

	settings := BucketSettings{ReadKeys: [][]byte{[]byte(secret)}}
	f.submitRequest(Request{UpdateBucket: &UpdateBucket{Name: testBucket, Fields: FieldReadKeys, Settings: settings}}, nil)
	bucket, err := command.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	requireEqual(t, "readKeys", bucket.ReadKeys, [][]byte{[]byte(secret)})
	for _, value := range dumpTables(t, f.database, "s3_rows")["s3_rows"] {
		if column, _ := value.([]byte); bytes.Contains(column, []byte(secret)) {
			t.Fatalf("the database has a secret in plaintext: column=%q", column)
		}
	}

	command.submitRequest(Request{DeleteAccessKey: &DeleteAccessKey{"application"}}, nil)
	_, err = f.GetAccessKey(t.Context(), "application")
	requireError(t, err, ErrNoSuchAccessKey)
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
