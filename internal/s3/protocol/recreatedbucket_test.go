package protocol

import (
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"

	"github.com/coralreel/coralreel/internal/s3/access"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

// The test calls the backend as the library does, because no client can pause a read after its authorization.
func TestReadEndsWithTheBucketThatAuthorizedIt(t *testing.T) {
	f := startFixture(t)
	b, bucket, key := f.server.backend, new(testBucket), new("clip")
	request := &fasthttp.RequestCtx{}
	request.Init(&fasthttp.Request{}, nil, nil)
	request.Request.Header.SetMethod(fasthttp.MethodHead)
	oldBucket, err := b.findAuthorizingBucket(request, testBucket)
	f.requireSuccess(err)

	_, err = f.root.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: bucket})
	f.requireSuccess(err)
	_, err = f.root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	f.requireSuccess(err)
	f.putObject(newPut("clip", "private"))
	uploadID, limit := f.createUpload("clip"), new(int32(10))

	signedRequest := &fasthttp.RequestCtx{}
	signedRequest.Request.Header.SetMethod(fasthttp.MethodHead)
	err = f.server.sendObject(fiber.New().AcquireCtx(signedRequest), oldBucket, access.ReadPath{Bucket: testBucket, Key: *key})
	f.expectEqual("error of a signed read", err, model.ErrNoSuchBucket)

	getError := func(_ any, err error) error { return err }
	for operationName, err := range map[string]error{
		"HeadObject":          getError(b.HeadObject(request, &s3.HeadObjectInput{Bucket: bucket, Key: key})),
		"GetObjectAttributes": getError(b.GetObjectAttributes(request, &s3.GetObjectAttributesInput{Bucket: bucket, Key: key})),
		"GetObjectTagging":    getError(b.GetObjectTagging(request, testBucket, *key, "")),
		"ListObjects":         getError(b.ListObjects(request, &s3.ListObjectsInput{Bucket: bucket, MaxKeys: limit})),
		"ListUploads":         getError(b.ListMultipartUploads(request, &s3.ListMultipartUploadsInput{Bucket: bucket, MaxUploads: limit})),
		"ListParts":           getError(b.ListParts(request, &s3.ListPartsInput{Bucket: bucket, Key: key, UploadId: &uploadID, MaxParts: limit})),
		"GetBucketPolicy":     getError(b.GetBucketPolicy(request, testBucket)),
		"GetBucketCors":       getError(b.GetBucketCors(request, testBucket)),
	} {
		if s3Error, isS3Error := errors.AsType[s3err.S3Error](err); !isS3Error || s3Error.BaseError().Code != "NoSuchBucket" {
			t.Errorf("operation=%s err=%v, expected NoSuchBucket", operationName, err)
		}
	}
}
