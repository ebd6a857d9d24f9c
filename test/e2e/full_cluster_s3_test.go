package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

// fillCluster uploads until every node refuses a small video, and so has recorded the others as full.
func (c cluster) fillCluster() {
	const maxVideoCount = 2000
	videoCount := 0
	for _, sizeBytes := range []int{multiChunkBytes, 100_000} {
		for _, node := range c.getNodes() {
			for {
				_, err := c.tryUpload(node, generateContent(sizeBytes))
				if errors.Is(err, errUnavailable) && strings.Contains(err.Error(), "the disk is full") {
					break
				}
				if !errors.Is(err, errUnavailable) && !errors.Is(err, errOutcomeUnknown) {
					c.requireSuccess(err)
				}
				if videoCount++; videoCount > maxVideoCount {
					c.Fatalf("the cluster is not full after maxVideoCount=%d: err=%v", maxVideoCount, err)
				}
			}
		}
	}
}

func TestS3DeletesFreeAFullCluster(t *testing.T) {
	const objectCount = 12
	c := startS3Cluster(t, "--s3-set", "collection_delay=1s", "--set", "storage.fast_limit_bytes=16MiB", "--set", "storage.capacity_limit_bytes=2MiB")
	c.runCommand("cluster", "pause-demotion", "--yes")
	gateway, bucket := c.newS3Client(0), new("videos")
	c.createBucket(gateway, bucket)
	putObject := func(index int) error {
		input := &s3.PutObjectInput{Bucket: bucket, Key: new(strconv.Itoa(index)), Body: bytes.NewReader(generateContent(1 << 20))}
		_, err := gateway.PutObject(t.Context(), input)
		return err
	}
	for index := range objectCount {
		c.waitUntil(func() error { return putObject(index) })
	}
	c.fillCluster()

	// A segment of a whole chunk is staged before it has an ID.
	segment := generateContent(videoid.ChunkBytes)
	c.requireSuccess(retryUnavailable(func() error {
		_, err := c.tryRequest(http.StatusCreated, http.MethodPost, c.getNodes()[0].URL+"/v1/videos", segment, "Content-Type", videoid.ContentTypeS3Journal)
		return err
	}))
	for index := range objectCount {
		_, err := gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(strconv.Itoa(index))})
		c.requireSuccess(err)
	}
	c.waitUntil(func() error { return putObject(0) })
}

func TestS3DeleteSucceedsAfterInlineObjectsFillTheCluster(t *testing.T) {
	const maxObjectCount, maxFailureCount = 10_000, 10
	c := startS3Cluster(t, "--set", "storage.fast_limit_bytes=1MiB", "--set", "storage.capacity_limit_bytes=1MiB")
	c.runCommand("cluster", "pause-demotion", "--yes")
	gateway, bucket := c.newS3Client(0), new("videos")
	c.createBucket(gateway, bucket)
	disableRetries := func(options *s3.Options) { options.RetryMaxAttempts = 1 }
	putObject := func(index int) error {
		input := &s3.PutObjectInput{Bucket: bucket, Key: new(strconv.Itoa(index)), Body: bytes.NewReader(generateContent(4096))}
		_, err := gateway.PutObject(t.Context(), input, disableRetries)
		return err
	}
	c.waitUntil(func() error { return putObject(0) })
	// A put can also fail on an overloaded machine. The puts then resume.
	for index, failureCount := 1, 1; ; failureCount++ {
		previousLineCount := c.countDiskFullLines()
		puts, ctx := errgroup.WithContext(t.Context())
		puts.SetLimit(concurrency)
		for ; index < maxObjectCount && ctx.Err() == nil; index++ {
			objectIndex := index
			puts.Go(func() error { return putObject(objectIndex) })
		}
		err := puts.Wait()
		if err == nil {
			t.Fatalf("the cluster is not full after maxObjectCount=%d", maxObjectCount)
		}
		apiError, isAPIError := errors.AsType[smithy.APIError](err)
		if isAPIError && apiError.ErrorCode() == "ServiceUnavailable" && c.countDiskFullLines() > previousLineCount {
			break
		}
		t.Logf("failureCount=%d: a put failed before index=%d, but not for a full disk: %v", failureCount, index, err)
		if failureCount == maxFailureCount {
			t.Fatalf("puts failed maxFailureCount=%d times, and never for a full disk", maxFailureCount)
		}
	}
	_, err := gateway.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("0")}, disableRetries)
	knownbug.ExpectRace(t, err)
}

// countDiskFullLines counts the gateways' log lines about a full disk, because a 503 does not name its cause.
func (c cluster) countDiskFullLines() (lineCount int) {
	for _, gateway := range c.getState().S3.Gateways {
		for line := range strings.Lines(c.readFile(gateway.LogFile)) {
			if strings.Contains(line, "the disk is full") {
				lineCount++
			}
		}
	}
	return lineCount
}
