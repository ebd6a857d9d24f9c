package index

import (
	"testing"
	"testing/synctest"
)

func TestWriterChecksTheAuthorization(t *testing.T) {
	f := newFixture(t, createSQLitePath)
	f.submitRequest(Request{CreateAccessKey: &CreateAccessKey{AccessKey{ID: "application", Secret: "secret"}}}, nil)
	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	submitPut := func(authorization Authorization, text string, expectedErr error) {
		request := f.buildPut("key", text)
		request.Authorization = authorization
		f.submitRequest(request, expectedErr)
	}
	bucketIDs := map[string]int64{testBucket: bucket.ID}
	submitPut(Authorization{bucketIDs, "application"}, "authorized", nil)

	f.submitRequest(Request{DeleteAccessKey: &DeleteAccessKey{"application"}}, nil)
	submitPut(Authorization{bucketIDs, "application"}, "revoked", ErrNoSuchAccessKey)
	f.requireText("key", "authorized")

	f.submitRequest(buildDelete("key"), nil)
	f.submitRequest(Request{DeleteBucket: &DeleteBucket{testBucket}}, nil)
	f.submitRequest(Request{CreateBucket: &CreateBucket{Name: testBucket}}, nil)
	submitPut(Authorization{BucketIDs: bucketIDs}, "former bucket", ErrNoSuchBucket)
	f.requireText("key", "")
}

// The scan reads the rules while the batch that removes them is being journaled.
func TestExpirySparesRowsWhoseRuleWasRemoved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		name := f.createUpload("key")
		for kind, expirePage := range map[string]func([]row) error{
			kindObject: func(rows []row) error { return f.expireObjects(t.Context(), getLaterCalendar(2), rows) },
			kindUpload: func(rows []row) error { return f.expireUploads(t.Context(), getLaterCalendar(2), rows) },
		} {
			f.setLifecycle(LifecycleRule{ExpirationDays: 1, AbortUploadDays: 1})
			rows, err := readRange(t.Context(), f.database, scanSummariesStatement, getPrefixRange(kind), 10)
			requireSuccess(t, err)
			resume := make(chan struct{})
			f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
				<-resume
				return upload()
			})
			results := make(chan error)
			go func() {
				_, err := f.Submit(t.Context(), Request{UpdateBucket: &UpdateBucket{Name: testBucket, Fields: FieldLifecycle}})
				results <- err
			}()
			synctest.Wait()
			go func() { results <- expirePage(rows) }()
			synctest.Wait()
			close(resume)
			requireSuccess(t, <-results)
			requireSuccess(t, <-results)
		}
		_, err := f.GetUpload(t.Context(), name)
		requireSuccess(t, err)
		f.requireText("key", "text")
	})
}
