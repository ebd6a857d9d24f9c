package evaluator

import (
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func (e *evaluation) createUpload(request *model.CreateUpload, result *model.Result) error {
	bucket, err := e.readBucket(request.Bucket)
	if err != nil {
		return err
	}
	upload := request.Upload
	upload.ID = fmt.Sprintf("%016x%x", e.getSerialNumber(), e.position.BatchID[:8])
	upload.CreatedAt = e.time
	upload.Completion = nil
	e.writeRow(format.Row{Key: rowkey.EncodeUploadKey(bucket.ID, upload.Key, upload.ID), Summary: format.EncodeValue(&upload)})
	result.UploadID = upload.ID
	return nil
}

func (e *evaluation) putPart(put *model.PutPart) error {
	bucketID, _, err := e.readUpload(put.UploadName)
	if err != nil {
		return err
	}
	part := put.Part
	part.Version = e.position.Sequence
	part.ModifiedAt = e.time
	e.writeRow(format.Row{Key: rowkey.EncodePartKey(bucketID, put.UploadID, part.Number), Summary: format.EncodeValue(&part)})
	return nil
}

func (e *evaluation) completeUpload(request *model.CompleteUpload, result *model.Result) error {
	bucketID, upload, err := e.readUpload(request.UploadName)
	uploadKey := rowkey.EncodeUploadKey(bucketID, request.Key, request.UploadID)
	if errors.Is(err, model.ErrNoSuchUpload) {
		return e.repeatCompletion(rowkey.GetCompletionKey(uploadKey), request.Fingerprint, result)
	}
	if err != nil {
		return err
	}
	object := request.Object
	object.Extents, err = e.concatenateParts(bucketID, request)
	if err != nil {
		return err
	}
	if err := e.checkCondition(rowkey.EncodeObjectKey(bucketID, request.Key), upload.Condition); err != nil {
		return err
	}
	if err := e.writeObject(bucketID, request.Key, &object, request.Condition); err != nil {
		return err
	}
	e.deleteParts(bucketID, upload.ID)
	upload.Completion = &model.Completion{Fingerprint: request.Fingerprint, Summary: object.Summary}
	e.deleteRow(uploadKey)
	e.writeRow(format.Row{Key: rowkey.GetCompletionKey(uploadKey), Summary: format.EncodeValue(&upload)})
	return nil
}

func (e *evaluation) repeatCompletion(completionKey, fingerprint string, result *model.Result) error {
	var upload model.Upload
	if err := e.readSummary(completionKey, &upload, model.ErrNoSuchUpload); err != nil {
		return err
	}
	if upload.Completion.Fingerprint != fingerprint {
		return model.ErrNoSuchUpload
	}
	result.Version = upload.Completion.Summary.Version
	result.ModifiedAt = upload.Completion.Summary.ModifiedAt
	return nil
}

func (e *evaluation) concatenateParts(bucketID int64, request *model.CompleteUpload) ([]model.Extent, error) {
	var extents []model.Extent
	for _, completedPart := range request.Parts {
		var part model.Part
		partKey := rowkey.EncodePartKey(bucketID, request.UploadID, completedPart.Number)
		if err := e.readSummary(partKey, &part, model.ErrInvalidPart); err != nil {
			return nil, err
		}
		if !areETagsEqual(part.ETag, completedPart.ETag) {
			return nil, model.ErrInvalidPart
		}
		extents = append(extents, part.Extents...)
	}
	if len(extents) > model.MaxExtentCount {
		return nil, model.ErrTooManyExtents
	}
	if model.SumExtentBytes(extents) != request.Object.SizeBytes {
		return nil, model.ErrInvalidPart
	}
	return extents, nil
}

func (e *evaluation) abortUpload(request *model.AbortUpload) error {
	bucketID, _, err := e.readUpload(request.UploadName)
	if err != nil {
		return err
	}
	e.deleteParts(bucketID, request.UploadID)
	e.deleteRow(rowkey.EncodeUploadKey(bucketID, request.Key, request.UploadID))
	return nil
}

func (e *evaluation) expireUpload(request *model.ExpireUpload) error {
	uploadKey := rowkey.EncodeUploadKey(request.BucketID, request.Key, request.UploadID)
	if request.IsCompleted {
		uploadKey = rowkey.GetCompletionKey(uploadKey)
	}
	var upload model.Upload
	if err := e.readSummary(uploadKey, &upload, model.ErrNoSuchUpload); err != nil {
		return err
	}
	bucket, err := e.readBucket(request.Bucket)
	if err != nil && !errors.Is(err, model.ErrNoSuchBucket) {
		return err
	}
	if bucket.ID == request.BucketID && !IsUploadExpired(&bucket, upload, request.AgeDays) {
		return model.ErrPreconditionFailed
	}
	e.deleteParts(request.BucketID, request.UploadID)
	e.deleteRow(uploadKey)
	return nil
}

func (e *evaluation) readUpload(name model.UploadName) (bucketID int64, upload model.Upload, err error) {
	bucket, err := e.readBucket(name.Bucket)
	if err != nil {
		return 0, model.Upload{}, err
	}
	err = e.readSummary(rowkey.EncodeUploadKey(bucket.ID, name.Key, name.UploadID), &upload, model.ErrNoSuchUpload)
	return bucket.ID, upload, err
}

func (e *evaluation) deleteParts(bucketID int64, uploadID string) {
	for _, partKey := range e.partKeys[rowkey.EncodePartPrefix(bucketID, uploadID)] {
		e.deleteRow(partKey)
	}
}
