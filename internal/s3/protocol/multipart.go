package protocol

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

func (b *objectBackend) CreateMultipartUpload(ctx context.Context, input s3response.CreateMultipartUploadInput) (
	s3response.InitiateMultipartUploadResult, error,
) {
	if err := createUpload.validateRequest(ctx); err != nil {
		return s3response.InitiateMultipartUploadResult{}, err
	}
	options, optionsErr := parseWriteOptions(ctx, *input.Key, input.Metadata)
	// The library does not pass these on. Some clients send them only here, and others again with the completion.
	getHeader := func(name string) *string {
		return backend.GetPtrFromString(utils.TrimQuotes(string(getRequest(ctx).Request.Header.Peek(name))))
	}
	condition, conditionErr := parseWriteCondition(getHeader("If-Match"), getHeader("If-None-Match"))
	if err := cmp.Or(optionsErr, conditionErr); err != nil {
		return s3response.InitiateMultipartUploadResult{}, err
	}
	upload := model.Upload{
		Key:          *input.Key,
		Initiator:    getAccessKey(ctx),
		StorageClass: options.storageClass,
		Checksum:     model.Checksum{Algorithm: string(input.ChecksumAlgorithm), Type: string(input.ChecksumType)},
		Metadata:     options.metadata,
		Condition:    condition,
		Headers: buildHeaders(input.ContentType, input.ContentEncoding, input.ContentDisposition,
			input.ContentLanguage, input.CacheControl, input.Expires),
	}
	result, err := b.submitRequest(ctx,
		model.Request{CreateUpload: &model.CreateUpload{Bucket: *input.Bucket, Upload: upload}},
	)
	return s3response.InitiateMultipartUploadResult{
		Bucket:   *input.Bucket,
		Key:      *input.Key,
		UploadId: result.UploadID,
	}, err
}

// findActiveUpload returns an upload that is not completed, unless the request has an option that would be ignored.
// Clients repeat the options of CreateMultipartUpload in the later requests.
func (b *objectBackend) findActiveUpload(ctx context.Context, name model.UploadName) (*model.Upload, error) {
	metadata, metadataErr := utils.GetUserMetaData(&getRequest(ctx).Request.Header)
	options, optionsErr := parseWriteOptions(ctx, name.Key, metadata)
	if err := cmp.Or(metadataErr, optionsErr); err != nil {
		return nil, err
	}
	upload, err := b.Index.GetUpload(getIndexContext(ctx), name)
	if errors.Is(err, model.ErrNoSuchUpload) || err == nil && upload.Completion != nil {
		err = s3err.GetNoSuchUploadErr(name.UploadID)
	}
	if err != nil {
		return nil, b.convertError(err)
	}
	if options.hasStorageClass && options.storageClass != upload.StorageClass {
		return nil, newNotImplementedError("Another storage class than that of CreateMultipartUpload")
	}
	for name, value := range options.metadata {
		if stored, isStored := upload.Metadata[name]; !isStored || stored != value {
			return nil, newNotImplementedError("Other metadata than that of CreateMultipartUpload")
		}
	}
	return upload, nil
}

func (b *objectBackend) UploadPart(ctx context.Context, input *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	if err := uploadPart.validateRequest(ctx); err != nil {
		return nil, err
	}
	name := model.UploadName{Bucket: *input.Bucket, Key: *input.Key, UploadID: *input.UploadId}
	upload, err := b.findActiveUpload(ctx, name)
	if err != nil {
		return nil, err
	}
	declared := findDeclaredChecksum(ctx, input, input.ChecksumAlgorithm, input.Body)
	isOptional := upload.Checksum.Algorithm == "" || declared.Algorithm == "" && upload.Checksum.Type == fullObjectType
	if declared.Algorithm != upload.Checksum.Algorithm && !isOptional {
		return nil, s3err.GetChecksumTypeMismatchErr(
			types.ChecksumAlgorithm(
				upload.Checksum.Algorithm,
			),
			types.ChecksumAlgorithm(cmp.Or(declared.Algorithm, "null")),
		)
	}
	body, err := openContent(ctx, input.Body, *input.ContentLength)
	if err != nil {
		return nil, err
	}
	part, err := b.storePart(ctx, name, upload, *input.PartNumber, body, declared)
	if err != nil {
		return nil, err
	}
	output := &s3.UploadPartOutput{ETag: &part.ETag}
	if declared.Algorithm != "" || upload.Checksum.Algorithm != "" {
		setChecksum(output, part.Checksum)
	}
	return output, nil
}

func (b *objectBackend) storePart(ctx context.Context, name model.UploadName, upload *model.Upload, number int32,
	body io.Reader, declared model.Checksum,
) (model.Part, error) {
	declared.Algorithm = cmp.Or(declared.Algorithm, upload.Checksum.Algorithm)
	// Without an algorithm of the upload, the object gets the default one, whichever the client chooses for a part.
	defaultHashType := utils.HashTypeNone
	if upload.Checksum.Algorithm == "" && cmp.Or(declared.Algorithm, defaultAlgorithm) != defaultAlgorithm {
		defaultHashType = getHashType(defaultAlgorithm)
	}
	hashedBody, _ := utils.NewHashReader(body, "", defaultHashType) // It fails only for an unknown type.
	part, err := b.storeBody(hashedBody, declared, upload.StorageClass)
	if err != nil {
		return model.Part{}, err
	}
	part.DefaultChecksum = hashedBody.Sum()
	part.Number = int(number)
	result, err := b.submitRequest(ctx,
		model.Request{PutPart: &model.PutPart{UploadName: name, Part: part}},
		part.Extents...)
	part.ModifiedAt = result.ModifiedAt
	return part, err
}

func (b *objectBackend) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput) error {
	if err := abortUpload.validateRequest(ctx); err != nil {
		return err
	}
	name := model.UploadName{Bucket: *input.Bucket, Key: *input.Key, UploadID: *input.UploadId}
	if input.IfMatchInitiatedTime != nil {
		upload, err := b.findActiveUpload(ctx, name)
		if err != nil {
			return err
		}
		if upload.CreatedAt.Unix() != input.IfMatchInitiatedTime.Unix() {
			return s3err.GetAPIError(s3err.ErrPreconditionFailed)
		}
	}
	_, err := b.submitRequest(ctx, model.Request{AbortUpload: &model.AbortUpload{UploadName: name}})
	return err
}

func parsePartMarker(marker *string) (int, error) {
	number, err := strconv.ParseUint(cmp.Or(aws.ToString(marker), "0"), 10, 31)
	if err != nil {
		return 0, newArgumentError("The part number marker must be an integer of at least 0.")
	}
	return int(number), nil
}

func (b *objectBackend) ListParts(
	ctx context.Context,
	input *s3.ListPartsInput,
) (output s3response.ListPartsResult, err error) {
	if err := listParts.validateRequest(ctx); err != nil {
		return output, err
	}
	name := model.UploadName{Bucket: *input.Bucket, Key: *input.Key, UploadID: *input.UploadId}
	marker, markerErr := parsePartMarker(input.PartNumberMarker)
	upload, err := b.findActiveUpload(ctx, name)
	if err := cmp.Or(markerErr, err); err != nil {
		return output, err
	}
	parts, isTruncated, err := b.Index.ListParts(getIndexContext(ctx), name, marker, int(*input.MaxParts))
	output = s3response.ListPartsResult{
		Bucket: name.Bucket, Key: name.Key, UploadID: name.UploadID,
		Initiator:         s3response.Initiator{ID: upload.Initiator},
		Owner:             s3response.Owner{ID: b.RootAccessKey},
		StorageClass:      getStorageClass(upload.StorageClass),
		ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Checksum.Algorithm),
		ChecksumType:      types.ChecksumType(upload.Checksum.Type),
		PartNumberMarker:  marker, MaxParts: int(*input.MaxParts), IsTruncated: isTruncated,
	}
	for _, part := range parts {
		entry := s3response.Part{
			PartNumber:   part.Number,
			ETag:         part.ETag,
			Size:         part.SizeBytes,
			LastModified: part.ModifiedAt,
		}
		if upload.Checksum.Algorithm != "" {
			setChecksum(&entry, part.Checksum)
		}
		output.Parts = append(output.Parts, entry)
		marker = part.Number
	}
	if isTruncated { // Otherwise correctLastPage removes the element.
		output.NextPartNumberMarker = marker
	}
	return output, b.convertError(err)
}

func (b *objectBackend) ListMultipartUploads(ctx context.Context, input *s3.ListMultipartUploadsInput) (
	s3response.ListMultipartUploadsResult, error,
) {
	if err := listUploads.validateRequest(ctx); err != nil {
		return s3response.ListMultipartUploadsResult{}, err
	}
	query := buildListQuery(input.Prefix, input.Delimiter, input.KeyMarker, input.MaxUploads)
	query.AfterUploadID = aws.ToString(input.UploadIdMarker)
	page, err := readLimitedPage(ctx, b.Index.ListUploads, *input.Bucket, query)
	output := s3response.ListMultipartUploadsResult{
		Bucket: *input.Bucket, Prefix: query.Prefix, Delimiter: query.Delimiter, MaxUploads: query.Limit,
		KeyMarker: query.After, UploadIDMarker: query.AfterUploadID,
		IsTruncated: page.IsTruncated, NextKeyMarker: page.NextAfter, NextUploadIDMarker: page.NextAfterUploadID,
	}
	for _, entry := range page.Entries {
		upload := entry.Value
		output.Uploads = append(output.Uploads, s3response.Upload{
			Key: entry.Key, UploadID: upload.ID, Initiated: upload.CreatedAt,
			Initiator:         s3response.Initiator{ID: upload.Initiator},
			Owner:             s3response.Owner{ID: b.RootAccessKey},
			StorageClass:      getStorageClass(upload.StorageClass),
			ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Checksum.Algorithm),
			ChecksumType:      types.ChecksumType(upload.Checksum.Type),
		})
	}
	for _, prefix := range page.CommonPrefixes {
		output.CommonPrefixes = append(output.CommonPrefixes, s3response.CommonPrefix{Prefix: prefix})
	}
	return output, b.convertError(err)
}
