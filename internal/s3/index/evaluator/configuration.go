package evaluator

import (
	"slices"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func (e *evaluation) readBucket(name string) (bucket model.Bucket, err error) {
	err = e.readSummary(rowkey.KindBucket+name, &bucket, model.ErrNoSuchBucket)
	return bucket, err
}

func (e *evaluation) checkAuthorization(authorization model.Authorization) error {
	if id := authorization.AccessKeyID; id != "" && !e.readRow(rowkey.KindAccessKey+id).IsPresent() {
		return model.ErrNoSuchAccessKey
	}
	for name, expectedID := range authorization.BucketIDs {
		bucket, err := e.readBucket(name)
		if err != nil {
			return err
		}
		if bucket.ID != expectedID {
			return model.ErrNoSuchBucket
		}
	}
	return nil
}

func (e *evaluation) writeBucket(bucket *model.Bucket) {
	e.writeRow(format.Row{Key: rowkey.KindBucket + bucket.Name, Summary: format.EncodeValue(bucket)})
}

func (e *evaluation) createBucket(request *model.CreateBucket) error {
	if e.readRow(rowkey.KindBucket + request.Name).IsPresent() {
		return model.ErrBucketExists
	}
	e.writeBucket(&model.Bucket{Name: request.Name, ID: e.getSerialNumber(), CreatedAt: e.time, BucketSettings: request.Settings})
	return nil
}

func (e *evaluation) updateBucket(request *model.UpdateBucket) error {
	bucket, err := e.readBucket(request.Name)
	if err != nil {
		return err
	}
	if request.IfPolicy != nil && *request.IfPolicy != string(bucket.Policy) {
		return model.ErrPreconditionFailed
	}
	if request.Fields&model.FieldPolicy != 0 {
		bucket.Policy = request.Settings.Policy
	}
	if request.Fields&model.FieldCORS != 0 {
		bucket.CORS = request.Settings.CORS
	}
	if request.Fields&model.FieldLifecycle != 0 {
		bucket.Lifecycle = request.Settings.Lifecycle
	}
	if request.Fields&model.FieldReadKeys != 0 {
		bucket.ReadKeys = slices.Concat(request.Settings.ReadKeys, bucket.ReadKeys[:min(len(bucket.ReadKeys), 1)])
	}
	if request.Fields&model.FieldRedirectURL != 0 {
		bucket.RedirectURL = request.Settings.RedirectURL
	}
	if request.Fields&model.FieldStaleSeconds != 0 {
		bucket.StaleSeconds = request.Settings.StaleSeconds
	}
	e.writeBucket(&bucket)
	return nil
}

// deleteBucket leaves the bucket's uploads to the next run of expireUploads. No name resolves to them.
func (e *evaluation) deleteBucket(request *model.DeleteBucket) error {
	bucket, err := e.readBucket(request.Name)
	if err != nil {
		return err
	}
	if e.objectCounts[bucket.ID] > 0 {
		return model.ErrBucketNotEmpty
	}
	e.deleteRow(rowkey.KindBucket + request.Name)
	return nil
}

func (e *evaluation) createAccessKey(request *model.CreateAccessKey) error {
	accessKey := request.AccessKey
	if e.readRow(rowkey.KindAccessKey + accessKey.ID).IsPresent() {
		return model.ErrAccessKeyExists
	}
	accessKey.CreatedAt = e.time
	e.writeRow(format.Row{Key: rowkey.KindAccessKey + accessKey.ID, Summary: format.EncodeValue(&accessKey)})
	return nil
}

func (e *evaluation) deleteAccessKey(request *model.DeleteAccessKey) error {
	if !e.readRow(rowkey.KindAccessKey + request.ID).IsPresent() {
		return model.ErrNoSuchAccessKey
	}
	e.deleteRow(rowkey.KindAccessKey + request.ID)
	return nil
}
