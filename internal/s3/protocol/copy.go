package protocol

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// maxCopyAttempts bounds the attempts of a copy that depends on the version of a source which is overwritten meanwhile.
const maxCopyAttempts = 4

// copySource is the object that x-amz-copy-source names.
type copySource struct {
	*model.Object
	name          model.CopySource
	hasConditions bool
}

func (b *objectBackend) findCopySource(
	ctx context.Context,
	header string,
	expectedOwner *string,
	conditions backend.PreConditions,
) (copySource, error) {
	bucket, key, versionID, err := backend.ParseCopySource(header)
	if err := cmp.Or(err, validateVersionID(versionID)); err != nil {
		return copySource{}, err
	}
	if owner := aws.ToString(expectedOwner); owner != "" && owner != b.RootAccessKey {
		return copySource{}, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	conditions.IfModSince, err = parseDateCondition(ctx, "x-amz-copy-source-if-modified-since", conditions.IfModSince)
	if err != nil {
		return copySource{}, err
	}
	conditions.IfUnmodeSince, err = parseDateCondition(ctx, "x-amz-copy-source-if-unmodified-since", conditions.IfUnmodeSince)
	if err != nil {
		return copySource{}, err
	}
	object, err := b.Index.Lookup(getIndexContext(ctx), bucket, key)
	if err != nil {
		return copySource{}, b.convertError(err)
	}
	name := model.CopySource{Bucket: bucket, Key: key, Version: object.Version}
	source := copySource{object, name, conditions != backend.PreConditions{}}
	conditions.IfMatch = findInETagList(conditions.IfMatch, object.ETag, "")
	conditions.IfNoneMatch = findInETagList(conditions.IfNoneMatch, object.ETag, "W/")
	return source, backend.EvaluateCopySourcePreconditions(object.ETag, object.ModifiedAt, conditions)
}

// parseDateCondition returns parsed, the library's result, unless that has dropped the header's date
// because of its format.
func parseDateCondition(ctx context.Context, name string, parsed *time.Time) (*time.Time, error) {
	value := string(getRequest(ctx).Request.Header.Peek(name))
	if parsed != nil || value == "" {
		return parsed, nil
	}
	date, err := s3response.ParseIfMatchTime(value)
	if err != nil {
		return nil, newArgumentError("%s=%q is not an HTTP date.", name, value)
	}
	if date.Unix() < 0 || date.After(time.Now()) {
		return nil, nil //nolint:nilnil // In S3, such a date is no condition. SDKs send the former for an unset time.
	}
	return &date, nil
}

// CopyObject moves no bytes: the copy refers to the extents of its source, so STANDARD_IA demotes both.
func (b *objectBackend) CopyObject(ctx context.Context, input s3response.CopyObjectInput) (
	output s3response.CopyObjectOutput, err error,
) {
	if err := copyObject.validateRequest(ctx); err != nil {
		return output, err
	}
	options, optionsErr := parseWriteOptions(ctx, *input.Key, input.Metadata)
	condition, conditionErr := parseWriteCondition(input.IfMatch, input.IfNoneMatch)
	if err := cmp.Or(optionsErr, conditionErr); err != nil {
		return output, err
	}
	for range maxCopyAttempts {
		output.CopyObjectResult, err = b.attemptCopy(ctx, &input, options, condition)
		if !errors.Is(err, errConflict) {
			break
		}
	}
	return output, err
}

func (b *objectBackend) attemptCopy(
	ctx context.Context,
	input *s3response.CopyObjectInput,
	options writeOptions,
	condition model.Condition,
) (
	*s3response.CopyObjectResult, error,
) {
	source, err := b.findCopySource(ctx, *input.CopySource, input.ExpectedSourceBucketOwner, backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return nil, err
	}
	object, err := b.deriveCopy(source, input, options)
	if err != nil {
		return nil, b.convertError(err)
	}
	put := &model.PutObject{
		Bucket:    *input.Bucket,
		Key:       *input.Key,
		Object:    object,
		Condition: condition,
		Source:    &source.name,
	}
	if !source.hasConditions && input.ChecksumAlgorithm == "" {
		// Nothing depends on this version of the source, so the writer copies the current one.
		put.Source.Version = 0
		if input.MetadataDirective != types.MetadataDirectiveReplace {
			put.Object.Headers = nil
		}
	}
	result, err := b.submitRequest(ctx, model.Request{PutObject: put})
	if err != nil {
		return nil, err
	}
	copied := result.Copy
	if copied.StorageClass == coldStorageClass {
		b.demoteCopy(put.Bucket, put.Key, copied.Version)
	}
	output := &s3response.CopyObjectResult{
		ETag: &copied.ETag, LastModified: &result.ModifiedAt, ChecksumType: types.ChecksumType(copied.Checksum.Type),
	}
	setChecksum(output, copied.Checksum)
	return output, nil
}

// demoteCopy leaves the extents to the tiering policy if it cannot find that version of the key.
func (b *objectBackend) demoteCopy(bucketName, key string, version int64) {
	if object, err := b.Index.Lookup(indexContext, bucketName, key); err == nil && object.Version == version {
		b.Extents.DemoteVideos(object.Extents)
	}
}

// deriveCopy returns the row of a copy, without extents. It reads the source only to compute another kind of checksum.
func (b *objectBackend) deriveCopy(
	source copySource,
	input *s3response.CopyObjectInput,
	options writeOptions,
) (model.Object, error) {
	object := *source.Object
	object.Extents = nil
	object.StorageClass = options.storageClass
	algorithm := strings.ToUpper(string(input.ChecksumAlgorithm))
	isSameKey := source.name.Bucket == *input.Bucket && source.name.Key == *input.Key
	if input.MetadataDirective == types.MetadataDirectiveReplace {
		object.Metadata = options.metadata
		object.Headers = buildHeaders(input.ContentType, input.ContentEncoding, input.ContentDisposition,
			input.ContentLanguage, input.CacheControl, input.Expires)
	} else if isSameKey && input.StorageClass == "" && algorithm == "" {
		return object, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	if algorithm == "" || algorithm == source.Checksum.Algorithm && source.Checksum.Type == fullObjectType {
		return object, nil
	}
	body, err := b.openRange(source.Extents, 0, source.SizeBytes)
	if err != nil {
		return object, err
	}
	defer body.Close()
	object.Parts = slices.Clone(object.Parts)
	for partIndex := range object.Parts {
		object.Parts[partIndex].Checksum = ""
	}
	object.Checksum, err = computeChecksum(body, algorithm)
	return object, err
}

// UploadPartCopy streams the bytes, because a range need not consist of whole extents.
func (b *objectBackend) UploadPartCopy(ctx context.Context, input *s3.UploadPartCopyInput) (
	output s3response.CopyPartResult, err error,
) {
	if err := uploadPartCopy.validateRequest(ctx); err != nil {
		return output, err
	}
	name := model.UploadName{Bucket: *input.Bucket, Key: *input.Key, UploadID: *input.UploadId}
	upload, err := b.findActiveUpload(ctx, name)
	if err != nil {
		return output, err
	}
	source, err := b.findCopySource(ctx, *input.CopySource, input.ExpectedSourceBucketOwner, backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return output, err
	}
	offset, length, err := backend.ParseCopySourceRange(source.SizeBytes, aws.ToString(input.CopySourceRange))
	if err != nil {
		return output, err
	}
	length = min(length, source.SizeBytes-offset) // For "bytes=N-", the library returns one byte too many.
	if length > maxBodyBytes {
		return output, s3err.GetCopySourceObjectTooLargeErr(maxBodyBytes)
	}
	body, err := b.openRange(source.Extents, offset, length)
	if err != nil {
		return output, b.convertError(err)
	}
	defer body.Close()
	part, err := b.storePart(ctx, name, upload, *input.PartNumber, body, model.Checksum{})
	output = s3response.CopyPartResult{ETag: &part.ETag, LastModified: part.ModifiedAt}
	if upload.Checksum.Algorithm != "" {
		setChecksum(&output, part.Checksum)
	}
	return output, err
}
