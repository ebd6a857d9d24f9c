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
