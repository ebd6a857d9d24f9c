package index

import (
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func TestWriterChecksTheAuthorization(t *testing.T) {
	f := newFixture(t, createSQLitePath)
	f.submitRequest(model.Request{CreateAccessKey: &model.CreateAccessKey{AccessKey: model.AccessKey{ID: "application", Secret: "secret"}}}, nil)
	bucket, err := f.GetBucket(t.Context(), testBucket)
	requireSuccess(t, err)
	submitPut := func(authorization model.Authorization, text string, expectedErr error) {
		request := f.buildPut("key", text)
		request.Authorization = authorization
		f.submitRequest(request, expectedErr)
	}
	bucketIDs := map[string]int64{testBucket: bucket.ID}
	submitPut(model.Authorization{BucketIDs: bucketIDs, AccessKeyID: "application"}, "authorized", nil)

	f.submitRequest(model.Request{DeleteAccessKey: &model.DeleteAccessKey{ID: "application"}}, nil)
	submitPut(model.Authorization{BucketIDs: bucketIDs, AccessKeyID: "application"}, "revoked", model.ErrNoSuchAccessKey)
	f.requireText("key", "authorized")

	f.submitRequest(buildDelete("key"), nil)
	f.submitRequest(model.Request{DeleteBucket: &model.DeleteBucket{Name: testBucket}}, nil)
	f.submitRequest(model.Request{CreateBucket: &model.CreateBucket{Name: testBucket}}, nil)
	submitPut(model.Authorization{BucketIDs: bucketIDs}, "former bucket", model.ErrNoSuchBucket)
	f.requireText("key", "")
}

// The scan reads the rules while the batch that removes them is being journaled.
func TestExpirySparesRowsWhoseRuleWasRemoved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, createSQLitePath)
		f.putObject("key", "text")
		name := f.createUpload("key")
		for kind, expirePage := range map[string]func([]format.Row) error{
			rowkey.KindObject: func(rows []format.Row) error { return f.expireObjects(t.Context(), getLaterCalendar(2), rows) },
			rowkey.KindUpload: func(rows []format.Row) error { return f.expireUploads(t.Context(), getLaterCalendar(2), rows) },
		} {
			f.setLifecycle(model.LifecycleRule{ExpirationDays: 1, AbortUploadDays: 1})
			rows, err := readRange(t.Context(), f.database, scanSummariesStatement, rowkey.GetPrefixRange(kind), 10)
			requireSuccess(t, err)
			resume := make(chan struct{})
			f.videos.setUploadHook(func(upload func() (string, error)) (string, error) {
				<-resume
				return upload()
			})
			results := make(chan error)
			go func() {
				_, err := f.Submit(t.Context(), model.Request{UpdateBucket: &model.UpdateBucket{Name: testBucket, Fields: model.FieldLifecycle}})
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
