package protocol

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// objectRead is a request for an object's bytes or headers.
type objectRead struct {
	bucket        string
	key           string
	preconditions backend.PreConditions
	byteRange     string
	ifRange       string
	partNumber    int32 // 0 if absent
}

// selection is the range of an object that answers an objectRead.
type selection struct {
	*model.Object
	offset    int64
	length    int64
	isPartial bool
}

func (s selection) formatContentRange() string {
	return fmt.Sprintf("bytes %d-%d/%d", s.offset, s.offset+s.length-1, s.SizeBytes)
}

// selectRange looks up the object, and evaluates the preconditions and the range. The selection has the object
// even if they fail.
func (b *objectBackend) selectRange(ctx context.Context, read objectRead) (selected selection, err error) {
	selected.Object, err = b.Index.Lookup(getIndexContext(ctx), read.bucket, read.key)
	if err != nil {
		return selection{}, err
	}
	advanceDate(selected.ModifiedAt)
	preconditions := read.preconditions
	preconditions.IfMatch = findInETagList(preconditions.IfMatch, selected.ETag, "")
	if listsVideoETag(read.preconditions.IfMatch, selected.Object) {
		preconditions.IfMatch = backend.TrimEtag(&selected.ETag)
	}
	preconditions.IfNoneMatch = findInETagList(preconditions.IfNoneMatch, selected.ETag, "W/")
	if err := backend.EvaluatePreconditions(selected.ETag, selected.ModifiedAt, preconditions); err != nil {
		return selected, err
	}
	if read.partNumber > 0 {
		return selectPart(selected.Object, read.partNumber)
	}
	// A date never matches, because two versions can have the same second.
	if read.ifRange != "" && read.ifRange != selected.ETag {
		read.byteRange = ""
	}
	selected.offset, selected.length, selected.isPartial, err = backend.ParseObjectRange(
		selected.SizeBytes,
		read.byteRange,
	)
	return selected, err
}

// findInETagList reduces a list that contains etag to that member, because the library compares only one.
func findInETagList(list *string, etag, ignoredPrefix string) *string {
	for member := range strings.SplitSeq(aws.ToString(list), ",") {
		if backend.AreEtagsSame(strings.TrimPrefix(strings.TrimSpace(member), ignoredPrefix), etag) {
			return backend.TrimEtag(&etag)
		}
	}
	return list
}

// selectPart counts the parts from 1. An object that was not uploaded in parts has one.
func selectPart(object *model.Object, partNumber int32) (selection, error) {
	parts := object.Parts
	if len(parts) == 0 {
		parts = []model.ObjectPart{{SizeBytes: object.SizeBytes}}
	}
	selected := selection{Object: object}
	if int(partNumber) > len(parts) {
		return selected, s3err.GetInvalidPartNumberRangeErr(int32(len(parts)), partNumber)
	}
	for _, part := range parts[:partNumber-1] {
		selected.offset += part.SizeBytes
	}
	selected.length = parts[partNumber-1].SizeBytes
	selected.isPartial = selected.length > 0
	return selected, nil
}

// openRange replaces a stalled download if the limit of downloads is reached.
func (b *objectBackend) openRange(stored []model.Extent, offset, length int64) (*extents.Reader, error) {
	body, err := b.Extents.OpenRange(stored, offset, length)
	for errors.Is(err, extents.ErrBusy) && b.stalled.EvictOldest() && b.Extents.WaitForSpareDownload(evictionTimeout) {
		body, err = b.Extents.OpenRange(stored, offset, length)
	}
	return body, err
}

// openSelection opens *selected. If collection has deleted its extent since the lookup, it selects the current object.
func (b *objectBackend) openSelection(
	request *fasthttp.RequestCtx, read objectRead, selected *selection,
) (*extents.Reader, error) {
	for {
		body, openErr := b.openRange(selected.Extents, selected.offset, selected.length)
		if !errors.Is(openErr, client.ErrDeleted) {
			if openErr == nil && !request.IsTLS() {
				body.IsZeroCopy = true
				getConnection(request).body = body
			}
			return body, openErr
		}
		previousVersion := selected.Version
		var err error
		*selected, err = b.selectRange(request, read)
		if err != nil || selected.Version == previousVersion {
			return nil, cmp.Or(err, openErr)
		}
	}
}

// GetObject also serves HeadObject, for which it opens no body.
func (b *objectBackend) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	if err := getObject.validateRequest(ctx); err != nil {
		return nil, err
	}
	if err := validateReadOptions(input.VersionId, input.SSECustomerAlgorithm); err != nil {
		return nil, err
	}
	request := getRequest(ctx)
	read := objectRead{
		bucket:     *input.Bucket,
		key:        *input.Key,
		byteRange:  aws.ToString(input.Range),
		ifRange:    string(request.Request.Header.Peek("If-Range")),
		partNumber: aws.ToInt32(input.PartNumber),
		preconditions: backend.PreConditions{
			IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
			IfModSince: input.IfModifiedSince, IfUnmodeSince: input.IfUnmodifiedSince,
		},
	}
	selected, err := b.selectRange(ctx, read)
	var body *extents.Reader
	if err == nil && !request.IsHead() {
		body, err = b.openSelection(request, read, &selected)
	}
	if selected.Object == nil {
		return nil, b.convertError(err)
	}
	if strings.EqualFold(findQueryOption(request, "x-amz-checksum-mode"), string(types.ChecksumModeEnabled)) {
		input.ChecksumMode = types.ChecksumModeEnabled
	}
	output := describeSelection(selected, input) // A 304 has these headers too.
	if body != nil {
		output.Body = body
	}
	return output, b.convertError(err)
}

func validateReadOptions(versionID, encryptionAlgorithm *string) error {
	if backend.HasSSEC(encryptionAlgorithm) {
		return newNotImplementedError("Server-side encryption")
	}
	return validateVersionID(aws.ToString(versionID))
}

func describeSelection(selected selection, input *s3.GetObjectInput) *s3.GetObjectOutput {
	getHeader := func(name string) *string { return backend.GetPtrFromString(selected.Headers[name]) }
	output := &s3.GetObjectOutput{
		AcceptRanges:       new("bytes"),
		ETag:               &selected.ETag,
		LastModified:       &selected.ModifiedAt,
		ContentLength:      &selected.length,
		ContentType:        getHeader(contentTypeHeader),
		ContentEncoding:    getHeader(contentEncodingHeader),
		ContentDisposition: getHeader(contentDispositionHeader),
		ContentLanguage:    getHeader(contentLanguageHeader),
		CacheControl:       getHeader(cacheControlHeader),
		ExpiresString:      getHeader(expiresHeader),
		Metadata:           selected.Metadata,
		StorageClass:       getStorageClass(selected.StorageClass),
	}
	if selected.isPartial {
		output.ContentRange = new(selected.formatContentRange())
	}
	checksum := selected.Checksum
	switch partNumber := int(aws.ToInt32(input.PartNumber)); {
	case partNumber > 0 && partNumber <= len(selected.Parts):
		output.PartsCount = new(int32(len(selected.Parts)))
		checksum.Value = selected.Parts[partNumber-1].Checksum
	case selected.length != selected.SizeBytes:
		checksum.Value = ""
	}
	if input.ChecksumMode == types.ChecksumModeEnabled && checksum.Value != "" {
		output.ChecksumType = types.ChecksumType(checksum.Type)
		setChecksum(output, checksum)
	}
	return output
}

func (b *objectBackend) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	found, err := b.GetObject(ctx, &s3.GetObjectInput{
		Bucket: input.Bucket, Key: input.Key, VersionId: input.VersionId,
		Range: input.Range, PartNumber: input.PartNumber,
		IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
		IfModifiedSince: input.IfModifiedSince, IfUnmodifiedSince: input.IfUnmodifiedSince,
		ChecksumMode: input.ChecksumMode, SSECustomerAlgorithm: input.SSECustomerAlgorithm,
	})
	if found == nil {
		return nil, err
	}
	output := &s3.HeadObjectOutput{
		AcceptRanges: found.AcceptRanges, ETag: found.ETag, LastModified: found.LastModified,
		ContentLength: found.ContentLength, ContentRange: found.ContentRange, PartsCount: found.PartsCount,
		ContentType: found.ContentType, ContentEncoding: found.ContentEncoding,
		ContentDisposition: found.ContentDisposition, ContentLanguage: found.ContentLanguage,
		CacheControl: found.CacheControl, ExpiresString: found.ExpiresString,
		Metadata: found.Metadata, StorageClass: found.StorageClass, ChecksumType: found.ChecksumType,
	}
	setChecksum(output, cmp.Or(listChecksums(found)...))
	return output, err
}

func (b *objectBackend) GetObjectAttributes(ctx context.Context, input *s3.GetObjectAttributesInput) (
	output s3response.GetObjectAttributesResponse, err error,
) {
	if err := getObjectAttributes.validateRequest(ctx); err != nil {
		return output, err
	}
	if err := validateReadOptions(input.VersionId, input.SSECustomerAlgorithm); err != nil {
		return output, err
	}
	object, err := b.Index.Lookup(getIndexContext(ctx), *input.Bucket, *input.Key)
	if err != nil {
		return output, b.convertError(err)
	}
	output = s3response.GetObjectAttributesResponse{
		ETag:         backend.TrimEtag(&object.ETag),
		ObjectSize:   &object.SizeBytes,
		StorageClass: getStorageClass(object.StorageClass),
	}
	// The library would send output.LastModified in the format of asctime, which minio-go cannot parse.
	getRequest(ctx).Response.Header.SetLastModified(object.ModifiedAt)
	advanceDate(object.ModifiedAt)
	if object.Checksum.Value != "" {
		output.Checksum = &types.Checksum{ChecksumType: types.ChecksumType(object.Checksum.Type)}
		value, _, _ := strings.Cut(object.Checksum.Value, "-") // Here S3 omits the number of parts.
		setChecksum(output.Checksum, model.Checksum{Algorithm: object.Checksum.Algorithm, Value: value})
	}
	if len(object.Parts) > 0 {
		output.ObjectParts, err = describeObjectParts(object, input)
	}
	return output, err
}

func describeObjectParts(object *model.Object, input *s3.GetObjectAttributesInput) (*s3response.ObjectParts, error) {
	marker, err := parsePartMarker(input.PartNumberMarker)
	if err != nil || input.MaxParts == nil {
		return nil, cmp.Or(err, newArgumentError("x-amz-max-parts must be an integer of at least 0."))
	}
	page := &s3response.ObjectParts{
		PartNumberMarker: marker,
		MaxParts:         int(*input.MaxParts),
		PartsCount:       new(int32(len(object.Parts))),
	}
	for partIndex, part := range object.Parts {
		number := partIndex + 1 // As in selectPart, the gaps between the upload's numbers are closed.
		if number <= marker {
			continue
		}
		if len(page.Parts) == page.MaxParts {
			page.IsTruncated = true
			break
		}
		entry := types.ObjectPart{PartNumber: new(int32(number)), Size: &part.SizeBytes}
		setChecksum(&entry, model.Checksum{Algorithm: object.Checksum.Algorithm, Value: part.Checksum})
		page.Parts = append(page.Parts, entry)
		page.NextPartNumberMarker = number
	}
	if !page.IsTruncated {
		page.NextPartNumberMarker = 0
	}
	return page, nil
}

// GetObjectTagging returns no tags. The AWS CLI asks for them before a multipart copy.
func (b *objectBackend) GetObjectTagging(ctx context.Context, bucket, key, versionID string) (map[string]string, error) {
	if err := getObjectTagging.validateRequest(ctx); err != nil {
		return nil, err
	}
	_, err := b.Index.Lookup(getIndexContext(ctx), bucket, key)
	return map[string]string{}, cmp.Or(validateVersionID(versionID), b.convertError(err))
}
