package protocol

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// CompleteMultipartUpload moves no bytes: the object gets the extents of its parts.
func (b *objectBackend) CompleteMultipartUpload(ctx context.Context, input *s3.CompleteMultipartUploadInput) (
	output s3response.CompleteMultipartUploadResult, versionID string, err error,
) {
	if err := completeUpload.validateRequest(ctx); err != nil {
		return output, "", err
	}
	request, err := parseCompletion(input)
	if err != nil {
		return output, "", err
	}
	setChecksum(input, findQueryChecksum(ctx))
	request.Object, err = b.assembleObject(ctx, request, input)
	if errors.Is(err, s3err.GetAPIError(s3err.ErrNoSuchUpload)) {
		// A retry is submitted too, so that it is acknowledged only once every gateway serves the object.
		request.Object.Summary, err = b.findCompletion(ctx, request.UploadName)
	}
	if err != nil {
		return output, "", err
	}
	if _, err := b.submitRequest(ctx, model.Request{CompleteUpload: request}); err != nil {
		return output, "", err
	}
	output = s3response.CompleteMultipartUploadResult{Bucket: input.Bucket, Key: input.Key, ETag: &request.Object.ETag}
	if checksum := request.Object.Checksum; checksum.Value != "" {
		output.ChecksumType = new(types.ChecksumType(checksum.Type))
		setChecksum(&output, checksum)
	}
	return output, "", nil
}

// parseCompletion returns the request without its Object.
func parseCompletion(input *s3.CompleteMultipartUploadInput) (request *model.CompleteUpload, err error) {
	request = &model.CompleteUpload{
		UploadName: model.UploadName{Bucket: *input.Bucket, Key: *input.Key, UploadID: *input.UploadId},
	}
	fingerprint := sha256.New()
	previousNumber := int32(0)
	for _, part := range input.MultipartUpload.Parts {
		switch {
		case part.PartNumber == nil || part.ETag == nil:
			return nil, s3err.GetAPIError(s3err.ErrMalformedXML)
		case *part.PartNumber < 1:
			return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgCompleteMpPartNumber, fmt.Sprint(*part.PartNumber))
		case *part.PartNumber <= previousNumber:
			return nil, s3err.GetInvalidPartOrderErr(request.UploadID)
		}
		previousNumber = *part.PartNumber
		etag := strings.Trim(*part.ETag, `"`)
		request.Parts = append(request.Parts, model.CompletedPart{Number: int(*part.PartNumber), ETag: etag})
		fmt.Fprintf(fingerprint, "%d %q\n", *part.PartNumber, etag)
	}
	request.Fingerprint = hex.EncodeToString(fingerprint.Sum(nil))
	request.Condition, err = parseWriteCondition(input.IfMatch, input.IfNoneMatch)
	return request, err
}

func (b *objectBackend) findCompletion(ctx context.Context, name model.UploadName) (model.Summary, error) {
	upload, err := b.Index.GetUpload(getIndexContext(ctx), name)
	if err != nil || upload.Completion == nil {
		return model.Summary{}, b.convertError(cmp.Or[error](err, model.ErrNoSuchUpload))
	}
	return upload.Completion.Summary, nil
}

// assembleObject derives the object's row, without extents, from the upload and its stored parts.
func (b *objectBackend) assembleObject(
	ctx context.Context,
	request *model.CompleteUpload,
	input *s3.CompleteMultipartUploadInput,
) (
	object model.Object, err error,
) {
	upload, err := b.findActiveUpload(ctx, request.UploadName)
	if err != nil {
		return object, err
	}
	parts, err := b.findListedParts(ctx, request.UploadName, upload, input.MultipartUpload.Parts)
	if err != nil {
		return object, err
	}
	object.StorageClass = upload.StorageClass
	object.Headers = upload.Headers
	object.Metadata = upload.Metadata
	object.Checksum, err = verifyObjectChecksum(upload, parts, input)
	if err != nil {
		return object, b.convertError(err)
	}
	for _, part := range parts {
		entry := model.ObjectPart{Number: part.Number, SizeBytes: part.SizeBytes}
		if upload.Checksum.Algorithm != "" {
			entry.Checksum = part.Checksum.Value
		}
		object.Parts = append(object.Parts, entry)
		object.SizeBytes += part.SizeBytes
	}
	if input.MpuObjectSize != nil && *input.MpuObjectSize != object.SizeBytes {
		return object, s3err.GetIncorrectMpObjectSizeErr(object.SizeBytes, *input.MpuObjectSize)
	}
	object.ETag, err = backend.ComputeMultipartETagFromPartETags(request.UploadID, input.MultipartUpload.Parts)
	return object, err
}

// findListedParts returns the stored part for each element of the client's list.
func (b *objectBackend) findListedParts(
	ctx context.Context,
	name model.UploadName,
	upload *model.Upload,
	listedParts []types.CompletedPart,
) (
	parts []model.Part, err error,
) {
	storedParts, _, err := b.Index.ListParts(getIndexContext(ctx), name, 0, model.MaxPartNumber)
	if err != nil {
		return nil, b.convertError(err)
	}
	compareNumber := func(part model.Part, number int32) int { return cmp.Compare(part.Number, int(number)) }
	for listIndex, listed := range listedParts {
		storedIndex, isStored := slices.BinarySearchFunc(storedParts, *listed.PartNumber, compareNumber)
		if !isStored || !backend.AreEtagsSame(storedParts[storedIndex].ETag, *listed.ETag) {
			return nil, s3err.GetInvalidPartErr(name.UploadID, *listed.PartNumber, *listed.ETag)
		}
		part := storedParts[storedIndex]
		if listIndex < len(listedParts)-1 && part.SizeBytes < b.MinPartBytes {
			return nil, s3err.GetEntityTooSmallErr(part.SizeBytes, b.MinPartBytes)
		}
		if err := verifyPartChecksum(upload, part, listed); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func verifyPartChecksum(upload *model.Upload, part model.Part, listed types.CompletedPart) error {
	checksums := listChecksums(&listed)
	if len(checksums) == 0 && upload.Checksum.Type == compositeType {
		return newRequestError("The upload has a composite checksum, so partNumber=%d needs its %s checksum.",
			part.Number, upload.Checksum.Algorithm)
	}
	for _, checksum := range checksums {
		if !utils.IsValidChecksum(checksum.Value, types.ChecksumAlgorithm(checksum.Algorithm)) || len(checksums) > 1 {
			return s3err.GetInvalidArgumentErr(s3err.InvalidArgChecksumPart, checksum.Value)
		}
		if checksum.Algorithm != part.Checksum.Algorithm || checksum.Value != part.Checksum.Value {
			return s3err.GetInvalidPartErr(upload.ID, *listed.PartNumber, *listed.ETag)
		}
	}
	return nil
}

// verifyObjectChecksum returns the checksum of the whole object, if it equals the one that the client declares.
func verifyObjectChecksum(
	upload *model.Upload,
	parts []model.Part,
	input *s3.CompleteMultipartUploadInput,
) (model.Checksum, error) {
	if input.ChecksumType != "" && string(input.ChecksumType) != upload.Checksum.Type {
		return model.Checksum{}, s3err.GetChecksumTypeMismatchOnMpErr(
			types.ChecksumType(cmp.Or(upload.Checksum.Type, "null")),
		)
	}
	actual, err := combineChecksums(
		cmp.Or(upload.Checksum.Algorithm, defaultAlgorithm), cmp.Or(upload.Checksum.Type, fullObjectType), parts)
	declared := cmp.Or(listChecksums(input)...)
	valueWithoutCount, _, _ := strings.Cut(actual.Value, "-")
	switch {
	case err != nil || declared.Value == "":
		return actual, err
	case declared.Algorithm != actual.Algorithm:
		return actual, s3err.GetChecksumTypeMismatchErr(
			types.ChecksumAlgorithm(
				cmp.Or(upload.Checksum.Algorithm, "null"),
			),
			types.ChecksumAlgorithm(declared.Algorithm),
		)
	case declared.Value != actual.Value && declared.Value != valueWithoutCount:
		return actual, s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(declared.Algorithm))
	default:
		return actual, nil
	}
}
