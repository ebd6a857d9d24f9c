package protocol

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index"
)

// maxBodyBytes is S3's limit of one PutObject or UploadPart.
const maxBodyBytes = 5 << 30

// requestBody attributes every failure of a request's body to the client.
type requestBody struct {
	reader io.Reader
	// rawStream is the HTTP body below reader. It repeats the error with which it ended.
	rawStream io.Reader
	// minBytes is the declared size.
	minBytes  int64
	readBytes int64
}

func newRequestBody(ctx context.Context, reader io.Reader, declaredBytes *int64) *requestBody {
	body := &requestBody{reader: reader, rawStream: http.NoBody}
	if rawStream, hasStream := ctx.Value(string(utils.ContextKeyBodyStream)).(io.Reader); hasStream {
		body.rawStream = rawStream
	}
	if !getRequest(ctx).IsPost() { // For a form, declaredBytes is only an upper bound.
		body.minBytes = aws.ToInt64(declaredBytes)
	}
	return body
}

// isComplete verifies an io.EOF of reader, because the library's digest readers also return it for a truncated body.
func (body *requestBody) isComplete() bool {
	_, err := body.rawStream.Read(make([]byte, 1))
	return body.readBytes >= body.minBytes && (err == nil || err == io.EOF)
}

func (body *requestBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.reader.Read(buffer)
	body.readBytes += int64(byteCount)
	if sizeBytes := max(body.readBytes, body.minBytes); sizeBytes > maxBodyBytes {
		return 0, s3err.GetEntityTooLargeErr(sizeBytes, maxBodyBytes)
	}
	_, isS3Error := errors.AsType[s3err.S3Error](err)
	switch {
	case err == nil || isS3Error || err == io.EOF && body.isComplete():
		return byteCount, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, errRequestTimeout
	default:
		return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
}

// storeBody stores body if it has the declared checksum. The result has no part number.
func (b *objectBackend) storeBody(body io.Reader, declared index.Checksum, storageClass string) (index.Part, error) {
	algorithm := cmp.Or(declared.Algorithm, defaultAlgorithm)
	verifier, err := utils.NewHashReader(body, declared.Value, getHashType(algorithm))
	if err != nil {
		return index.Part{}, s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
	}
	digest := newETagWriter(&b.buffers)
	storedExtents, err := b.Extents.WriteBody(io.TeeReader(verifier, digest), storageClass == coldStorageClass)
	summary := index.Summary{
		ETag:         digest.getETag(),
		StorageClass: storageClass,
		Checksum:     index.Checksum{Algorithm: algorithm, Type: fullObjectType, Value: verifier.Sum()},
	}
	for _, extent := range storedExtents {
		summary.SizeBytes += extent.SizeBytes
	}
	return index.Part{Summary: summary, Extents: storedExtents}, b.convertError(err)
}

// PutObject also serves the upload of a form.
func (b *objectBackend) PutObject(ctx context.Context, input s3response.PutObjectInput) (
	output s3response.PutObjectOutput, err error,
) {
	form := &putObject
	if getRequest(ctx).IsPost() {
		form = &postObject
	}
	if err := form.validateRequest(ctx); err != nil {
		return output, err
	}
	options, optionsErr := parseWriteOptions(ctx, *input.Key, input.Metadata)
	condition, conditionErr := parseWriteCondition(input.IfMatch, input.IfNoneMatch)
	body, bodyErr := verifyPayload(ctx, newRequestBody(ctx, input.Body, input.ContentLength))
	if err := cmp.Or(optionsErr, conditionErr, bodyErr, validateContentRange(ctx, input.ContentLength)); err != nil {
		return output, err
	}
	declared := findDeclaredChecksum(ctx, &input, input.ChecksumAlgorithm, input.Body)
	stored, err := b.storeBody(body, declared, options.storageClass)
	if err != nil {
		return output, err
	}
	object := index.Object{Summary: stored.Summary, Content: index.Content{
		Headers: buildHeaders(input.ContentType, input.ContentEncoding, input.ContentDisposition,
			input.ContentLanguage, input.CacheControl, input.Expires),
		Metadata: options.metadata,
		Extents:  stored.Extents,
	}}
	put := &index.PutObject{Bucket: *input.Bucket, Key: *input.Key, Object: object, Condition: condition}
	if _, err := b.submitRequest(index.Request{PutObject: put}, stored.Extents...); err != nil {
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
