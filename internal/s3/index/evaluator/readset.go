package evaluator

import (
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

// ReadSet names the rows on which the evaluation of requests depends.
type ReadSet struct {
	RowKeys []string
	// PartPrefixes select all parts of an upload.
	PartPrefixes []string
	// SourceKeys are those of RowKeys whose extents a copy references again.
	SourceKeys []string
}

// AddRequest adds the rows of request. The rows within a bucket are added only if findBucketID returns
// its ID, which is never 0.
func (s *ReadSet) AddRequest(request model.Request, findBucketID func(name string) int64) {
	addBucket := func(name string) int64 {
		s.RowKeys = append(s.RowKeys, rowkey.KindBucket+name)
		return findBucketID(name)
	}
	for name := range request.Authorization.BucketIDs {
		addBucket(name)
	}
	if id := request.Authorization.AccessKeyID; id != "" {
		s.RowKeys = append(s.RowKeys, rowkey.KindAccessKey+id)
	}
	switch {
	case request.PutObject != nil:
		s.addObject(addBucket(request.PutObject.Bucket), request.PutObject.Key)
		if source := request.PutObject.Source; source != nil {
			bucketID := addBucket(source.Bucket)
			s.addObject(bucketID, source.Key)
			s.SourceKeys = append(s.SourceKeys, rowkey.EncodeObjectKey(bucketID, source.Key))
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
			s.RowKeys = append(s.RowKeys,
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
		s.RowKeys = append(s.RowKeys, rowkey.KindAccessKey+request.CreateAccessKey.AccessKey.ID)
	case request.DeleteAccessKey != nil:
		s.RowKeys = append(s.RowKeys, rowkey.KindAccessKey+request.DeleteAccessKey.ID)
	}
}

func (s *ReadSet) addObject(bucketID int64, key string) {
	if bucketID != 0 {
		s.RowKeys = append(s.RowKeys, rowkey.EncodeObjectKey(bucketID, key))
	}
}

func (s *ReadSet) addUploadWithParts(bucketID int64, key, uploadID string) {
	if bucketID != 0 {
		uploadKey := rowkey.EncodeUploadKey(bucketID, key, uploadID)
		s.RowKeys = append(s.RowKeys, uploadKey, rowkey.GetCompletionKey(uploadKey))
		s.PartPrefixes = append(s.PartPrefixes, rowkey.EncodePartPrefix(bucketID, uploadID))
	}
}

// ListNewVideoIDs returns the videos that the gateway uploaded for request.
func ListNewVideoIDs(request model.Request) []string {
	switch {
	case request.PutObject != nil && request.PutObject.Source == nil:
		return ListVideoIDs(request.PutObject.Object.Extents)
	case request.PutPart != nil:
		return ListVideoIDs(request.PutPart.Part.Extents)
	default:
		return nil
	}
}

// ListVideoIDs returns the videos of the extents that are not inline.
func ListVideoIDs(extents []model.Extent) (videoIDs []string) {
	for _, extent := range extents {
		if extent.VideoID != "" {
			videoIDs = append(videoIDs, extent.VideoID)
		}
	}
	return videoIDs
}
