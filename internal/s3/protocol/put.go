package protocol

import (
	"cmp"
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// storeBody stores body if it has the declared checksum. The result has no part number.
func (b *objectBackend) storeBody(body io.Reader, declared model.Checksum, storageClass string) (model.Part, error) {
	algorithm := cmp.Or(declared.Algorithm, defaultAlgorithm)
	verifier, err := utils.NewHashReader(body, declared.Value, getHashType(algorithm))
	if err != nil {
		return model.Part{}, s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
	}
	digest := newETagWriter(&b.buffers)
	storedExtents, err := b.Extents.WriteBody(io.TeeReader(verifier, digest), storageClass == coldStorageClass)
	summary := model.Summary{
		ETag:         digest.getETag(),
		StorageClass: storageClass,
		Checksum:     model.Checksum{Algorithm: algorithm, Type: fullObjectType, Value: verifier.Sum()},
	}
	for _, extent := range storedExtents {
		summary.SizeBytes += extent.SizeBytes
	}
	return model.Part{Summary: summary, Extents: storedExtents}, b.convertError(err)
}

// PutObject also serves the upload of a form.
func (b *objectBackend) PutObject(ctx context.Context, input s3response.PutObjectInput) (
	output s3response.PutObjectOutput, err error,
) {
	if getRequest(ctx).IsPost() {
		err = cmp.Or(postObject.validateRequest(ctx), validateFormFields(ctx, *input.Bucket))
	} else {
		err = putObject.validateRequest(ctx)
	}
	if err != nil {
		return output, err
	}
	options, optionsErr := parseWriteOptions(ctx, *input.Key, input.Metadata)
	condition, conditionErr := parseWriteCondition(input.IfMatch, input.IfNoneMatch)
	body, bodyErr := openContent(ctx, input.Body, *input.ContentLength)
	if err := cmp.Or(optionsErr, conditionErr, bodyErr, validateContentRange(ctx, input.ContentLength)); err != nil {
		return output, err
	}
	declared := findDeclaredChecksum(ctx, &input, input.ChecksumAlgorithm, input.Body)
	stored, err := b.storeBody(body, declared, options.storageClass)
	if err != nil {
		return output, err
	}
	object := model.Object{Summary: stored.Summary, Content: model.Content{
		Headers: buildHeaders(input.ContentType, input.ContentEncoding, input.ContentDisposition,
			input.ContentLanguage, input.CacheControl, input.Expires),
		Metadata: options.metadata,
		Extents:  stored.Extents,
	}}
	put := &model.PutObject{Bucket: *input.Bucket, Key: *input.Key, Object: object, Condition: condition}
	if _, err := b.submitRequest(ctx, model.Request{PutObject: put}, stored.Extents...); err != nil {
		return output, err
	}
	output = s3response.PutObjectOutput{
		ETag:         stored.ETag,
		Size:         &stored.SizeBytes,
		ChecksumType: types.ChecksumTypeFullObject,
	}
	setChecksum(&output, stored.Checksum)
	return output, nil
}
