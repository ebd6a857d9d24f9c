package index

import (
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

// readSet names the rows on which the evaluation of requests depends.
type readSet struct {
	rowKeys []string
	// partPrefixes select all parts of an upload.
	partPrefixes []string
	// sourceKeys are those of rowKeys whose extents a copy references again.
	sourceKeys []string
}

// addRequest adds the rows of request. The rows within a bucket are added only if findBucketID returns
// its ID, which is never 0.
func (s *readSet) addRequest(request model.Request, findBucketID func(name string) int64) {
	addBucket := func(name string) int64 {
		s.rowKeys = append(s.rowKeys, rowkey.KindBucket+name)
		return findBucketID(name)
	}
	for name := range request.Authorization.BucketIDs {
		addBucket(name)
	}
	if id := request.Authorization.AccessKeyID; id != "" {
		s.rowKeys = append(s.rowKeys, rowkey.KindAccessKey+id)
	}
	switch {
	case request.PutObject != nil:
		s.addObject(addBucket(request.PutObject.Bucket), request.PutObject.Key)
		if source := request.PutObject.Source; source != nil {
			bucketID := addBucket(source.Bucket)
			s.addObject(bucketID, source.Key)
			s.sourceKeys = append(s.sourceKeys, rowkey.EncodeObjectKey(bucketID, source.Key))
		}
	case request.DeleteObjects != nil:
		bucketID := addBucket(request.DeleteObjects.Bucket)
		for _, deletion := range request.DeleteObjects.Objects {
			s.addObject(bucketID, deletion.Key)
		}
	case request.CreateUpload != nil:
		addBucket(request.CreateUpload.Bucket)
	case request.PutPart != nil:
		put := request.PutPart
		if bucketID := addBucket(put.Bucket); bucketID != 0 {
			s.rowKeys = append(s.rowKeys,
				rowkey.EncodeUploadKey(bucketID, put.Key, put.UploadID),
				rowkey.EncodePartKey(bucketID, put.UploadID, put.Part.Number))
		}
	case request.CompleteUpload != nil:
		name := request.CompleteUpload.UploadName
		bucketID := addBucket(name.Bucket)
		s.addObject(bucketID, name.Key)
		s.addUploadWithParts(bucketID, name.Key, name.UploadID)
	case request.AbortUpload != nil:
		name := request.AbortUpload.UploadName
		s.addUploadWithParts(addBucket(name.Bucket), name.Key, name.UploadID)
	case request.ExpireUpload != nil:
		addBucket(request.ExpireUpload.Bucket)
		s.addUploadWithParts(request.ExpireUpload.BucketID, request.ExpireUpload.Key, request.ExpireUpload.UploadID)
	case request.CreateBucket != nil:
		addBucket(request.CreateBucket.Name)
	case request.UpdateBucket != nil:
		addBucket(request.UpdateBucket.Name)
	case request.DeleteBucket != nil:
		addBucket(request.DeleteBucket.Name)
	case request.CreateAccessKey != nil:
		s.rowKeys = append(s.rowKeys, rowkey.KindAccessKey+request.CreateAccessKey.AccessKey.ID)
	case request.DeleteAccessKey != nil:
		s.rowKeys = append(s.rowKeys, rowkey.KindAccessKey+request.DeleteAccessKey.ID)
	}
}

func (s *readSet) addObject(bucketID int64, key string) {
	if bucketID != 0 {
		s.rowKeys = append(s.rowKeys, rowkey.EncodeObjectKey(bucketID, key))
	}
}

func (s *readSet) addUploadWithParts(bucketID int64, key, uploadID string) {
	if bucketID != 0 {
		uploadKey := rowkey.EncodeUploadKey(bucketID, key, uploadID)
		s.rowKeys = append(s.rowKeys, uploadKey, rowkey.GetCompletionKey(uploadKey))
		s.partPrefixes = append(s.partPrefixes, rowkey.EncodePartPrefix(bucketID, uploadID))
	}
}

// listNewVideoIDs returns the videos that the gateway uploaded for request.
func listNewVideoIDs(request model.Request) []string {
	switch {
	case request.PutObject != nil && request.PutObject.Source == nil:
		return listVideoIDs(request.PutObject.Object.Extents)
	case request.PutPart != nil:
		return listVideoIDs(request.PutPart.Part.Extents)
	default:
		return nil
	}
}

func listVideoIDs(extents []model.Extent) (videoIDs []string) {
	for _, extent := range extents {
		if extent.VideoID != "" {
			videoIDs = append(videoIDs, extent.VideoID)
		}
	}
	return videoIDs
}
