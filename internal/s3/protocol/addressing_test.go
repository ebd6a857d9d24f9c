package protocol

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestVirtualHostedAddresses(t *testing.T) {
	const testDomain = "s3.invalid"
	f := startFixture(t, func(options *Options) { options.Domain = testDomain })
	// No name is resolved: every connection goes to the gateway.
	transport := &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		f.expectEqual("address", address, testBucket+"."+testDomain+":7480")
		return net.Dial("tcp", f.address)
	}}
	defer transport.CloseIdleConnections()
	hosted := s3.New(f.root.Options(), func(options *s3.Options) {
		options.BaseEndpoint = new("http://" + testDomain + ":7480")
		options.UsePathStyle = false
		options.HTTPClient = &http.Client{Transport: transport}
	})
	keys := []string{"100%25 a+b", "_health", "_read/clip", "videos/clip"}
	for _, key := range keys {
		_, err := hosted.PutObject(t.Context(), newPut(key, key))
		f.requireSuccess(err)
		input := s3.GetObjectInput{Bucket: new(testBucket), Key: &key}
		f.expectContent(input, key)
		presigned, err := s3.NewPresignClient(hosted).PresignGetObject(t.Context(), &input)
		f.requireSuccess(err)
		f.expectReply(f.readReply((&http.Client{Transport: transport}).Get(presigned.URL)), http.StatusOK, key)
		unsignedURL, _, _ := strings.Cut(presigned.URL, "?")
		f.expectReply(f.readReply((&http.Client{Transport: transport}).Get(unsignedURL)), http.StatusForbidden, "")
	}
	listing, err := hosted.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(testBucket)})
	f.requireSuccess(err)
	f.expectEqual("keyCount", len(listing.Contents), len(keys))
	_, err = hosted.GetBucketLifecycleConfiguration(t.Context(),
		&s3.GetBucketLifecycleConfigurationInput{Bucket: new(testBucket)})
	f.expectCode(err, "NoSuchLifecycleConfiguration")

	const statement = `{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/v*"}`
	f.requireSuccess(f.putPolicy(statement))
	policy, err := hosted.GetBucketPolicy(t.Context(), &s3.GetBucketPolicyInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	f.expectEqual("the policy has its statement", strings.Contains(*policy.Policy, statement), true)
}

func TestHostEndsWithTheDomain(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.Domain = "s3.invalid" })
	// No name is resolved: every connection goes to the gateway.
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", f.address)
	}}
	defer transport.CloseIdleConnections()
	for _, bucketName := range []string{"videos.s3.invalid", "videos.s3.invalidated"} {
		_, err := f.root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucketName})
		f.requireSuccess(err)
		for _, port := range []string{"", ":7480", ".:7480"} {
			origin := "http://" + bucketName + ".s3.invalid" + port
			sendSigned := func(method, target, body string) reply {
				request, err := http.NewRequest(method, origin+target, strings.NewReader(body))
				f.requireSuccess(err)
				f.signRequest(request, "UNSIGNED-PAYLOAD")
				return f.readReply(transport.RoundTrip(request))
			}
			upload, err := f.root.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucketName, Key: new("clip")})
			f.requireSuccess(err)
			target := "/clip?uploadId=" + *upload.UploadId
			etag := sendSigned(http.MethodPut, target+"&partNumber=1", "part").header.Get("ETag")
			f.expectReply(sendSigned(http.MethodPost, target, formatCompletion(etag)), http.StatusOK, "<Location>"+origin+"/clip<")
			f.expectReply(sendSigned(http.MethodPut, "/clip", "new"), http.StatusOK, "")
		}
	}
	f.expectNothingStored()
}
