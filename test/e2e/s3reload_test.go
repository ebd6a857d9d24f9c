package e2e

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestS3GatewayReloadsItsSecrets(t *testing.T) {
	c := startS3Cluster(t)
	process := c.getState().S3.Gateways[0]
	gateway := c.newS3Client(0)
	bucket := new("videos")
	_, err := gateway.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	c.requireSuccess(err)
	replaceSecret := func(fileName string, content []byte) (previousContent []byte) {
		path := filepath.Join(filepath.Dir(process.ConfigFile), fileName)
		previousContent, err := os.ReadFile(path)
		c.requireSuccess(err)
		c.requireSuccess(os.Remove(path))
		c.requireSuccess(os.WriteFile(path, content, 0o600))
		c.requireSuccess(syscall.Kill(process.PID, syscall.SIGHUP))
		return previousContent
	}
	newSecret := strings.Repeat("n", 52)
	newGateway := s3.New(s3.Options{
		BaseEndpoint: &process.URL, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(c.getState().S3.AccessKey, newSecret, ""),
	})
	putWithNewSecret := func() error {
		input := &s3.PutObjectInput{Bucket: bucket, Key: new("clip"), Body: bytes.NewReader(make([]byte, 9000))}
		_, err := newGateway.PutObject(t.Context(), input)
		return err
	}

	replaceSecret("root.secret", []byte(newSecret))
	c.waitUntil(putWithNewSecret)
	_, err = gateway.ListBuckets(t.Context(), nil)
	c.expect(err != nil && strings.Contains(err.Error(), "SignatureDoesNotMatch"), "with the previous secret, err=%v", err)

	validTokens := replaceSecret("gateway.tokens", []byte(newSecret))
	c.waitUntil(func() error { return checkCondition(putWithNewSecret() != nil, "the previous token is still in use") })
	replaceSecret("gateway.tokens", validTokens)
	c.waitUntil(putWithNewSecret)

	c.runStep("the command read-url prints a private URL", checkReadURLCommand)
}

func checkReadURLCommand(c cluster) {
	content := testcluster.GenerateContent(9000)
	path := filepath.Join(c.TempDir(), "clip")
	c.requireSuccess(os.WriteFile(path, content, 0o600))
	var id string
	c.waitUntil(func() (err error) {
		id, err = c.tryCommand("upload", path)
		return err
	})
	id = strings.TrimSpace(id)
	privatePath := strings.TrimSpace(c.runCommand("read-url", "--expires-in", "1h", id))
	c.expect(!strings.Contains(privatePath, id), "path=%s reveals the ID", privatePath)
	c.waitUntil(func() error {
		response, err := http.Get(c.getNode("west-0").URL + privatePath)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		actual, err := io.ReadAll(response.Body)
		return checkCondition(bytes.Equal(actual, content), "status=%d err=%v", response.StatusCode, err)
	})
	_, err := c.tryCommand("read-url", "--expires-in", "169h", id)
	c.expect(err != nil, "a lifetime above a week is accepted")
}
