package index

import "slices"

func (e *evaluation) readBucket(name string) (bucket Bucket, err error) {
	err = e.readSummary(kindBucket+name, &bucket, ErrNoSuchBucket)
	return bucket, err
}

func (e *evaluation) checkAuthorization(authorization Authorization) error {
	if id := authorization.AccessKeyID; id != "" && !e.readRow(kindAccessKey+id).isPresent() {
		return ErrNoSuchAccessKey
	}
	for name, expectedID := range authorization.BucketIDs {
		bucket, err := e.readBucket(name)
		if err != nil {
			return err
		}
		if bucket.ID != expectedID {
			return ErrNoSuchBucket
		}
	}
	return nil
}

func (e *evaluation) writeBucket(bucket *Bucket) {
	e.writeRow(row{Key: kindBucket + bucket.Name, Summary: encodeValue(bucket)})
}

func (e *evaluation) createBucket(request *CreateBucket) error {
	if e.readRow(kindBucket + request.Name).isPresent() {
		return ErrBucketExists
	}
	e.writeBucket(&Bucket{Name: request.Name, ID: e.getSerialNumber(), CreatedAt: e.time, BucketSettings: request.Settings})
	return nil
}

func (e *evaluation) updateBucket(request *UpdateBucket) error {
	bucket, err := e.readBucket(request.Name)
	if err != nil {
		return err
	}
	if request.IfPolicy != nil && *request.IfPolicy != string(bucket.Policy) {
		return ErrPreconditionFailed
	}
	if request.Fields&FieldPolicy != 0 {
		bucket.Policy = request.Settings.Policy
	}
	if request.Fields&FieldCORS != 0 {
		bucket.CORS = request.Settings.CORS
	}
	if request.Fields&FieldLifecycle != 0 {
		bucket.Lifecycle = request.Settings.Lifecycle
	}
	if request.Fields&FieldReadKeys != 0 {
		bucket.ReadKeys = slices.Concat(request.Settings.ReadKeys, bucket.ReadKeys[:min(len(bucket.ReadKeys), 1)])
	}
	if request.Fields&FieldRedirectURL != 0 {
		bucket.RedirectURL = request.Settings.RedirectURL
	}
	if request.Fields&FieldStaleSeconds != 0 {
		bucket.StaleSeconds = request.Settings.StaleSeconds
	}
	e.writeBucket(&bucket)
	return nil
}

// deleteBucket leaves the bucket's uploads to the next run of expireUploads. No name resolves to them.
func (e *evaluation) deleteBucket(request *DeleteBucket) error {
	bucket, err := e.readBucket(request.Name)
	if err != nil {
		return err
	}
	if e.objectCounts[bucket.ID] > 0 {
		return ErrBucketNotEmpty
	}
	e.deleteRow(kindBucket + request.Name)
	return nil
}

func (e *evaluation) createAccessKey(request *CreateAccessKey) error {
	accessKey := request.AccessKey
	if e.readRow(kindAccessKey + accessKey.ID).isPresent() {
		return ErrAccessKeyExists
	}
	accessKey.CreatedAt = e.time
	e.writeRow(row{Key: kindAccessKey + accessKey.ID, Summary: encodeValue(&accessKey)})
	return nil
}

func (e *evaluation) deleteAccessKey(request *DeleteAccessKey) error {
	if !e.readRow(kindAccessKey + request.ID).isPresent() {
		return ErrNoSuchAccessKey
	}
	e.deleteRow(kindAccessKey + request.ID)
	return nil
}
