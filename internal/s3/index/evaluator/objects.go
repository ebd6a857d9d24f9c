package evaluator

import (
	"errors"
	"strings"

	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/s3/index/rowkey"
)

func (e *evaluation) putObject(put *model.PutObject, result *model.Result) error {
	bucket, err := e.readBucket(put.Bucket)
	if err != nil {
		return err
	}
	object := put.Object
	if put.Source != nil {
		source, err := e.readCopySource(put.Source)
		if err != nil {
			return err
		}
		object = deriveCopy(put, *source)
		result.Copy = &object.Summary
	}
	return e.writeObject(bucket.ID, put.Key, &object, put.Condition)
}

func deriveCopy(put *model.PutObject, source model.Object) model.Object {
	if put.Source.Version != 0 {
		object := put.Object
		object.Extents = source.Extents
		object.SizeBytes = source.SizeBytes
		return object
	}
	source.StorageClass = put.Object.StorageClass
	if len(put.Object.Headers) > 0 {
		source.Headers = put.Object.Headers
		source.Metadata = put.Object.Metadata
	}
	return source
}

// readCopySource returns a current row, so a copy never references a video whose count has reached 0.
func (e *evaluation) readCopySource(source *model.CopySource) (*model.Object, error) {
	bucket, err := e.readBucket(source.Bucket)
	if err != nil {
		return nil, err
	}
	sourceRow := e.readRow(rowkey.EncodeObjectKey(bucket.ID, source.Key))
	if !sourceRow.IsPresent() && source.Version == 0 {
		return nil, model.ErrNoSuchKey
	}
	if !sourceRow.IsPresent() {
		return nil, model.ErrSourceChanged
	}
	object, err := DecodeObject(sourceRow)
	if err == nil && source.Version != 0 && object.Version != source.Version {
		return nil, model.ErrSourceChanged
	}
	return object, err
}

// writeObject sets the Version and ModifiedAt of object, and stores it if condition holds.
func (e *evaluation) writeObject(bucketID int64, key string, object *model.Object, condition model.Condition) error {
	rowKey := rowkey.EncodeObjectKey(bucketID, key)
	if err := e.checkCondition(rowKey, condition); err != nil {
		return err
	}
	if !e.readRow(rowKey).IsPresent() {
		e.objectCounts[bucketID]++
	}
	object.Version = e.position.Sequence
	object.ModifiedAt = e.time
	e.writeRow(format.Row{Key: rowKey, Summary: format.EncodeValue(&object.Summary), Content: format.EncodeValue(&object.Content)})
	return nil
}

func (e *evaluation) deleteObjects(request *model.DeleteObjects, result *model.Result) error {
	bucket, err := e.readBucket(request.Bucket)
	if err != nil {
		return err
	}
	result.KeyRefusals = make([]model.Refusal, len(request.Objects))
	for keyIndex, deletion := range request.Objects {
		rowKey := rowkey.EncodeObjectKey(bucket.ID, deletion.Key)
		err := e.checkCondition(rowKey, deletion.Condition)
		if err == nil && deletion.ExpiryAgeDays != 0 && !IsObjectExpired(&bucket, deletion.Key, deletion.ExpiryAgeDays) {
			err = model.ErrPreconditionFailed
		}
		if err != nil && !errors.As(err, &result.KeyRefusals[keyIndex]) {
			return err
		}
		if err == nil && e.readRow(rowKey).IsPresent() {
			e.objectCounts[bucket.ID]--
			e.deleteRow(rowKey)
		}
	}
	return nil
}

func (e *evaluation) checkCondition(rowKey string, condition model.Condition) error {
	if condition.IfAbsent && e.readRow(rowKey).IsPresent() {
		return model.ErrPreconditionFailed
	}
	if condition.IfETag == "" && condition.IfVersion == 0 {
		return nil
	}
	var current model.Summary
	if err := e.readSummary(rowKey, &current, model.ErrNoSuchKey); err != nil {
		return err
	}
	matchesETag := condition.IfETag == "" || condition.IfETag == "*" || areETagsEqual(condition.IfETag, current.ETag)
	matchesVersion := condition.IfVersion == 0 || condition.IfVersion == current.Version
	if !matchesETag || !matchesVersion {
		return model.ErrPreconditionFailed
	}
	return nil
}

func areETagsEqual(left, right string) bool {
	return strings.Trim(left, `"`) == strings.Trim(right, `"`)
}

// DecodeObject decodes the summary and the content of an object's row.
func DecodeObject(objectRow format.Row) (*model.Object, error) {
	object := &model.Object{}
	err := errors.Join(format.DecodeValue(objectRow.Summary, &object.Summary), format.DecodeValue(objectRow.Content, &object.Content))
	return object, err
}
