package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// These two are the defaults of the SDK's uploader.
	partBytes       = 5 << 20
	partConcurrency = 5

	deletionBatchSize = 1000
)

func (b *benchmark) createBucket(ctx context.Context, _ *measurement) error {
	_, err := b.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &b.bucket})
	return err
}

func (b *benchmark) uploadObjects(
	ctx context.Context, m *measurement, uploadObject func(ctx context.Context, key string, content []byte) error,
) error {
	return b.runTasks(ctx, b.library.objectCount, func(ctx context.Context, index int) error {
		content := b.library.getContent(index)
		defer m.recordOperation(time.Now(), 1, len(content))
		return uploadObject(ctx, formatKey(index)+b.keySuffix, content)
	})
}

func (b *benchmark) putObjects(ctx context.Context, m *measurement) error {
	return b.uploadObjects(ctx, m, func(ctx context.Context, key string, content []byte) error {
		input := &s3.PutObjectInput{Bucket: &b.bucket, Key: &key, Body: bytes.NewReader(content)}
		// MD5 after the request would add a quarter to the time of a large one.
		expectedETag := make(chan string, 1)
		go func() { expectedETag <- computeETag(content, "") }()
		output, err := b.client.PutObject(ctx, input)
		if err != nil {
			return err
		}
		return checkETag(output.ETag, <-expectedETag)
	})
}

func (b *benchmark) uploadInParts(ctx context.Context, m *measurement) error {
	return b.uploadObjects(ctx, m, b.uploadParts)
}

func (b *benchmark) uploadParts(ctx context.Context, key string, content []byte) error {
	upload, err := b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: &b.bucket, Key: &key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	})
	if err != nil {
		return err
	}
	bodies := slices.Collect(slices.Chunk(content, partBytes))
	parts := make([]types.CompletedPart, len(bodies))
	digests := make([]byte, len(bodies)*md5.Size)
	var group errgroup.Group
	group.SetLimit(partConcurrency)
	for partIndex, body := range bodies {
		group.Go(func() error {
			number := int32(partIndex + 1)
			output, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &b.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number,
				Body: bytes.NewReader(body), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
			})
			if err != nil {
				return err
			}
			parts[partIndex] = types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32}
			digest := md5.Sum(body)
			copy(digests[partIndex*md5.Size:], digest[:])
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	output, err := b.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &b.bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	if err != nil {
		return err
	}
	return checkETag(output.ETag, computeETag(digests, fmt.Sprintf("-%d", len(parts))))
}

// listObjects reads the whole bucket on one connection, and expects each key once, in order and with its size.
func (b *benchmark) listObjects(ctx context.Context, m *measurement) error {
	previousKey := ""
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.bucket}); pages.HasMorePages(); {
		startedAt := time.Now()
		page, err := pages.NextPage(ctx)
		if err != nil {
			return err
		}
		m.recordOperation(startedAt, len(page.Contents), 0)
		for _, object := range page.Contents {
			key := aws.ToString(object.Key)
			index, err := b.library.parseKey(key)
			if err != nil {
				return err
			}
			if key <= previousKey || aws.ToInt64(object.Size) != int64(len(b.library.getContent(index))) {
				return fmt.Errorf("key=%s after previousKey=%s is out of order, or has a wrong size", key, previousKey)
			}
			previousKey = key
		}
	}
	if m.objectCount != b.library.objectCount {
		return fmt.Errorf("listedCount=%d expectedCount=%d", m.objectCount, b.library.objectCount)
	}
	return nil
}

// deleteObjects deletes in batches. Without keySuffix, it then expects an empty bucket.
func (b *benchmark) deleteObjects(ctx context.Context, m *measurement) error {
	batchCount := (b.library.objectCount + deletionBatchSize - 1) / deletionBatchSize
	err := b.runTasks(ctx, batchCount, func(ctx context.Context, batchIndex int) error {
		var batch types.Delete
		for index := batchIndex; index < b.library.objectCount; index += batchCount {
			batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new(formatKey(index) + b.keySuffix)})
		}
		defer m.recordOperation(time.Now(), len(batch.Objects), 0)
		output, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.bucket, Delete: &batch})
		if err == nil && len(output.Deleted) != len(batch.Objects) {
			return fmt.Errorf("deletedCount=%d expectedCount=%d", len(output.Deleted), len(batch.Objects))
		}
		return err
	})
	if err != nil || b.keySuffix != "" {
		return err
	}
	page, err := b.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &b.bucket, MaxKeys: new(int32(1))})
	if err == nil && len(page.Contents) > 0 {
		return fmt.Errorf("key=%s remains", aws.ToString(page.Contents[0].Key))
	}
	return err
}
