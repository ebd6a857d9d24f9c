package protocol

import (
	"cmp"
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

func (b *objectBackend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if err := deleteObject.validateRequest(ctx); err != nil {
		return nil, err
	}
	keyErrors, err := b.deleteAuditedKeys(ctx, *input.Bucket, []types.ObjectIdentifier{{
		Key: input.Key, VersionId: input.VersionId,
		ETag: input.IfMatch, LastModifiedTime: input.IfMatchLastModifiedTime, Size: input.IfMatchSize,
	}})
	return &s3.DeleteObjectOutput{}, cmp.Or(err, keyErrors[0])
}

func (b *objectBackend) DeleteObjects(
	ctx context.Context,
	input *s3.DeleteObjectsInput,
) (output s3response.DeleteResult, err error) {
	if err := deleteObjects.validateRequest(ctx); err != nil {
		return output, err
	}
	keyErrors, err := b.deleteAuditedKeys(ctx, *input.Bucket, input.Delete.Objects)
	if err != nil {
		return output, err
	}
	for objectIndex, object := range input.Delete.Objects {
		if keyErr := keyErrors[objectIndex]; keyErr != nil {
			output.Error = append(output.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, keyErr))
		} else {
			output.Deleted = append(output.Deleted, types.DeletedObject{Key: object.Key, VersionId: object.VersionId})
		}
	}
	return output, nil
}

// deleteKeys deletes objects in one request, and returns the outcome of each.
func (b *objectBackend) deleteKeys(ctx context.Context, bucket string, objects []types.ObjectIdentifier) (
	keyErrors []error, err error,
) {
	keyErrors = make([]error, len(objects))
	request := &model.DeleteObjects{Bucket: bucket}
	var submittedIndexes []int
	for objectIndex, object := range objects {
		condition, err := b.buildDeleteCondition(ctx, bucket, object)
		keyErrors[objectIndex] = b.convertError(err)
		if err == nil {
			request.Objects = append(request.Objects, model.Deletion{Key: *object.Key, Condition: condition})
			submittedIndexes = append(submittedIndexes, objectIndex)
		}
	}
	if len(submittedIndexes) == 0 {
		return keyErrors, nil
	}
	result, err := b.submitRequest(ctx, model.Request{DeleteObjects: request})
	if err != nil {
		return keyErrors, err
	}
	for resultIndex, objectIndex := range submittedIndexes {
		keyErrors[objectIndex] = b.convertError(result.GetKeyError(resultIndex))
	}
	return keyErrors, nil
}

// buildDeleteCondition evaluates a condition on the size or the time itself, and binds the deletion to that version.
func (b *objectBackend) buildDeleteCondition(
	ctx context.Context, bucket string, target types.ObjectIdentifier,
) (model.Condition, error) {
	if err := cmp.Or(validateKey(*target.Key), validateVersionID(aws.ToString(target.VersionId))); err != nil {
		return model.Condition{}, err
	}
	if target.Size == nil && target.LastModifiedTime == nil {
		return model.Condition{IfETag: strings.Replace(aws.ToString(target.ETag), `"*"`, "*", 1)}, nil
	}
	object, err := b.Index.Lookup(getIndexContext(ctx), bucket, *target.Key)
	if err != nil {
		return model.Condition{}, err
	}
	err = backend.EvaluateObjectDeletePreconditions(
		object.ETag,
		object.ModifiedAt,
		object.SizeBytes,
		backend.ObjectDeletePreconditions{
			IfMatch:            target.ETag,
			IfMatchLastModTime: target.LastModifiedTime,
			IfMatchSize:        target.Size,
		},
	)
	return model.Condition{IfETag: object.ETag, IfVersion: object.Version}, err
}
