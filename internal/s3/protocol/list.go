package protocol

import (
	"context"
	"encoding/base64"
	"encoding/xml"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

func buildListQuery(prefix, delimiter, after *string, limit *int32) index.ListQuery {
	return index.ListQuery{
		Prefix:    aws.ToString(prefix),
		Delimiter: aws.ToString(delimiter),
		After:     aws.ToString(after),
		Limit:     int(aws.ToInt32(limit)),
	}
}

// readLimitedPage returns a page with fewer elements if the XML of the requested one could exceed maxResponseBytes.
// Only keys with many escaped characters can. With encoding-type=url, a byte becomes at most three, which always fits.
func readLimitedPage[T any](
	ctx context.Context,
	list func(context.Context, string, index.ListQuery) (index.Page[T], error), bucketName string, query index.ListQuery,
) (index.Page[T], error) {
	const (
		maxEscapeBytes = len("&amp;")
		// maxMarkupBytes bounds an element apart from its key.
		maxMarkupBytes = 1 << 10
		// maxElementsBytes leaves room for the prefix and the markers.
		maxElementsBytes = maxResponseBytes - 128<<10
	)
	page, err := list(getIndexContext(ctx), bucketName, query)
	keys := slices.Clone(page.CommonPrefixes)
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	text := strings.Join(keys, "")
	maxTextBytes := maxElementsBytes - len(keys)*maxMarkupBytes
	if err != nil || len(text)*maxEscapeBytes <= maxTextBytes {
		return page, err
	}
	var escaped strings.Builder
	if _ = xml.EscapeText(&escaped, []byte(text)); escaped.Len() <= maxTextBytes { // A Builder never fails.
		return page, nil
	}
	query.Limit = maxElementsBytes / (model.MaxKeyBytes*maxEscapeBytes + maxMarkupBytes)
	return list(getIndexContext(ctx), bucketName, query)
}

func (b *objectBackend) ListObjects(ctx context.Context, input *s3.ListObjectsInput) (
	s3response.ListObjectsResult, error,
) {
	return b.listPage(ctx, &listObjects, input)
}

// listPage serves the three forms of a listing.
func (b *objectBackend) listPage(ctx context.Context, form *operation, input *s3.ListObjectsInput) (
	s3response.ListObjectsResult, error,
) {
	if err := form.validateRequest(ctx); err != nil {
		return s3response.ListObjectsResult{}, err
	}
	query := buildListQuery(input.Prefix, input.Delimiter, input.Marker, input.MaxKeys)
	page, err := readLimitedPage(ctx, b.Index.List, *input.Bucket, query)
	output := s3response.ListObjectsResult{
		Name:        input.Bucket,
		Prefix:      &query.Prefix,
		Delimiter:   backend.GetPtrFromString(query.Delimiter),
		MaxKeys:     input.MaxKeys,
		IsTruncated: &page.IsTruncated,
		NextMarker:  backend.GetPtrFromString(page.NextAfter),
	}
	owner := &types.Owner{ID: &b.RootAccessKey}
	for _, entry := range page.Entries {
		summary := entry.Value
		object := s3response.Object{
			Key:          &entry.Key,
			ETag:         &summary.ETag,
			Size:         &summary.SizeBytes,
			LastModified: &summary.ModifiedAt,
			Owner:        owner,
			StorageClass: types.ObjectStorageClass(getStorageClass(summary.StorageClass)),
			ChecksumType: types.ChecksumType(summary.Checksum.Type),
		}
		if summary.Checksum.Algorithm != "" {
			object.ChecksumAlgorithm = []types.ChecksumAlgorithm{types.ChecksumAlgorithm(summary.Checksum.Algorithm)}
		}
		output.Contents = append(output.Contents, object)
	}
	for _, prefix := range page.CommonPrefixes {
		output.CommonPrefixes = append(output.CommonPrefixes, types.CommonPrefix{Prefix: &prefix})
	}
	return output, b.convertError(err)
}

// ListObjectsV2 uses the base64url of the page's last key or common prefix as its continuation token.
func (b *objectBackend) ListObjectsV2(
	ctx context.Context,
	input *s3.ListObjectsV2Input,
) (s3response.ListObjectsV2Result, error) {
	token := aws.ToString(input.ContinuationToken)
	startAfter := aws.ToString(input.StartAfter)
	lastKey, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return s3response.ListObjectsV2Result{}, newArgumentError(
			"continuation-token is not the NextContinuationToken of a page.",
		)
	}
	page, err := b.listPage(ctx, &listObjectsV2, &s3.ListObjectsInput{
		Bucket: input.Bucket, Prefix: input.Prefix, Delimiter: input.Delimiter, MaxKeys: input.MaxKeys,
		Marker: new(max(string(lastKey), startAfter)),
	})
	if !aws.ToBool(input.FetchOwner) {
		for objectIndex := range page.Contents {
			page.Contents[objectIndex].Owner = nil
		}
	}
	nextToken := base64.RawURLEncoding.EncodeToString([]byte(aws.ToString(page.NextMarker)))
	return s3response.ListObjectsV2Result{
		Name: page.Name, Prefix: page.Prefix, Delimiter: page.Delimiter, MaxKeys: page.MaxKeys,
		Contents: page.Contents, CommonPrefixes: page.CommonPrefixes, IsTruncated: page.IsTruncated,
		KeyCount:              new(int32(len(page.Contents) + len(page.CommonPrefixes))),
		StartAfter:            backend.GetPtrFromString(startAfter),
		ContinuationToken:     backend.GetPtrFromString(token),
		NextContinuationToken: backend.GetPtrFromString(nextToken),
	}, err
}

// ListObjectVersions lists each object as the version "null", because tools empty a bucket with it.
func (b *objectBackend) ListObjectVersions(ctx context.Context, input *s3.ListObjectVersionsInput) (
	s3response.ListVersionsResult, error,
) {
	if err := validateVersionID(aws.ToString(input.VersionIdMarker)); err != nil {
		return s3response.ListVersionsResult{}, err
	}
	page, err := b.listPage(ctx, &listObjectVersions, &s3.ListObjectsInput{
		Bucket:    input.Bucket,
		Prefix:    input.Prefix,
		Delimiter: input.Delimiter,
		MaxKeys:   input.MaxKeys,
		Marker:    input.KeyMarker,
	})
	output := s3response.ListVersionsResult{
		Name: page.Name, Prefix: page.Prefix, Delimiter: page.Delimiter, MaxKeys: page.MaxKeys,
		KeyMarker: input.KeyMarker, VersionIdMarker: input.VersionIdMarker,
		CommonPrefixes: page.CommonPrefixes, IsTruncated: page.IsTruncated, NextKeyMarker: page.NextMarker,
	}
	if page.NextMarker != nil {
		output.NextVersionIdMarker = new(nullVersionID)
	}
	for _, object := range page.Contents {
		output.Versions = append(output.Versions, s3response.ObjectVersion{
			Key:               object.Key,
			ETag:              object.ETag,
			Size:              object.Size,
			LastModified:      object.LastModified,
			Owner:             object.Owner,
			ChecksumAlgorithm: object.ChecksumAlgorithm,
			ChecksumType:      object.ChecksumType,
			VersionId:         new(nullVersionID),
			IsLatest:          new(true),
			StorageClass:      types.ObjectVersionStorageClass(object.StorageClass),
		})
	}
	return output, err
}
