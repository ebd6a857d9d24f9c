package index

import (
	"encoding/base64"
	"os"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/s3/index/indextest"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

func testVersion1Journal(t testing.TB, f *fixture) {
	checkStoredJournal(t, f, "testdata/journal-v1.txt")
}

func testVersion2Journal(t testing.TB, f *fixture) {
	checkStoredJournal(t, f, "testdata/journal-v2.txt")
}

// loadStore returns a store with the videos of a file that has an ID and a video in base64 on each line.
func loadStore(t testing.TB, path string) *indextest.Store {
	lines, err := os.ReadFile(path)
	requireSuccess(t, err)
	store := indextest.NewStore()
	for line := range strings.FieldsSeq(string(lines)) {
		videoID, encoded, _ := strings.Cut(line, ":")
		video, err := base64.StdEncoding.DecodeString(encoded)
		requireSuccess(t, err)
		store.ImportVideo(videoID, video)
	}
	return store
}

// checkStoredJournal rebuilds the journal at path.
// Every later release must pass this check with the same files.
func checkStoredJournal(t testing.TB, f *fixture, path string) {
	options := buildOptions(f.createDatabase(t), loadStore(t, path))
	// The files have no extents.
	report, err := Rebuild(t.Context(), options, RebuildOptions{AllowsMissingExtents: true})
	requireSuccess(t, err)
	requireEqual(t, "pageCount", report.PageCount, 1)

	f = f.openProcess(options)
	f.requireUsage(Usage{ObjectCount: 2, ObjectBytes: 7, PartCount: 1, PartBytes: 4})
	f.requireText("deleted", "")
	object := f.requireText("inline", "hi")
	requireEqual(t, "attributes",
		[]string{object.ETag, object.StorageClass, object.Checksum.Value, object.Headers["h"], object.Metadata["m"]},
		[]string{"etag", "class", "checksum", "header", "metadata"})
	accessKey, err := f.GetAccessKey(t.Context(), "application")
	requireSuccess(t, err)
	requireEqual(t, "secret", accessKey.Secret, "secret")
	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	requireEqual(t, "settings", bucket.BucketSettings, model.BucketSettings{
		Policy: []byte("policy"), CORS: []byte("cors"), ReadKeys: [][]byte{[]byte("read key")}, RedirectURL: "url",
		Lifecycle: []model.LifecycleRule{{ID: "rule", Prefix: "stories/", ExpirationDays: 1, AbortUploadDays: 2}},
	})
	uploads, err := f.ListUploads(t.Context(), testBucket, ListQuery{Limit: 1})
	requireSuccess(t, err)
	name := model.UploadName{Bucket: testBucket, Key: "upload", UploadID: uploads.Entries[0].Value.ID}
	f.submitRequest(buildCompletion(name, model.CompletedPart{Number: 1, ETag: "part"}), nil)
}
