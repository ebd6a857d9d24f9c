package protocol

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index"
	"github.com/coralreel/coralreel/internal/s3/settings"
	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

const (
	testBucket      = "videos"
	rootSecret      = "secret-of-the-root-key"
	testReadURLKey  = "key-of-private-urls"
	testExtentBytes = 2 << 20
)

// fixture is a gateway with a SQLite index, over a mock of a cluster.
type fixture struct {
	*testing.T
	cluster  *clienttest.Cluster
	names    *index.Index
	extents  *extents.Store
	registry *prometheus.Registry
	server   *Server
	address  string
	root     *s3.Client
}

// startFixture marks the test as parallel, and creates testBucket.
func startFixture(t *testing.T, edits ...func(*Options)) *fixture {
	t.Parallel()
	f := startGateway(t, defaultIdleTimeout, edits...)
	_, err := f.root.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(testBucket)})
	f.requireSuccess(err)
	return f
}

func startGateway(t *testing.T, idleTimeout time.Duration, edits ...func(*Options)) *fixture {
	f := &fixture{T: t, cluster: clienttest.Start(t, 2), registry: prometheus.NewRegistry()}
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	storeClient, err := client.New(client.Options{Endpoints: f.cluster.Endpoints, Token: clienttest.Token, MaxAttempts: 3})
	f.requireSuccess(err)
	t.Cleanup(storeClient.Close)
	options := index.Options{
		Database:  filepath.Join(t.TempDir(), "index.db"),
		NamesKey:  make([]byte, 32),
		Store:     index.ClientStore{Client: storeClient},
		IsGateway: true,
		Logger:    logger,
	}
	f.requireSuccess(index.Initialize(t.Context(), options))
	f.names, err = index.Open(t.Context(), options)
	f.requireSuccess(err)
	t.Cleanup(func() { f.requireSuccess(f.names.Close()) })
	extentStore, err := extents.NewStore(extents.Options{
		Client: storeClient, ExtentBytes: testExtentBytes, CacheBytes: 64 << 20, SpoolBytes: 8 << 20,
		Logger: logger, Registerer: f.registry,
	})
	f.requireSuccess(err)
	t.Cleanup(extentStore.Close)
	f.extents = extentStore
	serverOptions := Options{
		Index:          f.names,
		Extents:        extentStore,
		RootAccessKey:  "root",
		RootSecret:     rootSecret,
		MinPartBytes:   settings.AmazonMinPartBytes,
		MaxConnections: 1000,
		GetReadURLKey:  func() string { return testReadURLKey },
		Logger:         logger,
		Registerer:     f.registry,
	}
	for _, editOptions := range edits {
		editOptions(&serverOptions)
	}
	server, err := NewServer(serverOptions)
	f.requireSuccess(err)
	server.idleTimeout = idleTimeout
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.requireSuccess(err)
	f.address = listener.Addr().String()
	f.server = server
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = listener.Close()
		_ = server.Shutdown(10 * time.Second)
	})
	f.root = f.newClient("root", rootSecret)
	return f
}

// newClient loads no shared configuration, so it contacts no metadata service, and no address but the gateway's.
func (f *fixture) newClient(accessKey, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint:     new("http://" + f.address),
		UsePathStyle:     true,
		Region:           Region,
		Credentials:      credentials.NewStaticCredentialsProvider(accessKey, secret, ""),
		RetryMaxAttempts: 1,
	})
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// expectCode expects success for an empty expectedCode.
func (f *fixture) expectCode(err error, expectedCode string) {
	f.Helper()
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	if expectedCode == "" && err != nil || expectedCode != "" && (!isAPIError || apiError.ErrorCode() != expectedCode) {
		f.Errorf("err=%v expectedCode=%q", err, expectedCode)
	}
}

func (f *fixture) expectEqual(name string, actual, expected any) {
	f.Helper()
	if !reflect.DeepEqual(actual, expected) {
		f.Errorf("%s: actual=%.200q expected=%.200q", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func generateContent(sizeBytes int) string {
	_, content := videotest.GenerateVideo(uint64(sizeBytes), 0, sizeBytes+1)
	return string(content[:sizeBytes])
}

func newPut(key, content string) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: new(testBucket), Key: &key, Body: strings.NewReader(content)}
}

func (f *fixture) putObject(input *s3.PutObjectInput) (etag string) {
	f.Helper()
	output, err := f.root.PutObject(f.Context(), input)
	f.requireSuccess(err)
	return *output.ETag
}

// readObject also verifies the object's checksum, as the SDK does by default.
func (f *fixture) readObject(reader *s3.Client, input s3.GetObjectInput) (string, error) {
	input.Bucket = new(testBucket)
	input.ChecksumMode = types.ChecksumModeEnabled
	output, err := reader.GetObject(f.Context(), &input)
	if err != nil {
		return "", err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	return string(content), err
}

func (f *fixture) expectContent(input s3.GetObjectInput, expected string) {
	f.Helper()
	actual, err := f.readObject(f.root, input)
	f.requireSuccess(err)
	f.expectEqual(fmt.Sprintf("content of key=%q range=%q", *input.Key, aws.ToString(input.Range)), actual, expected)
}

func (f *fixture) listExtentIDs() []string {
	return slices.DeleteFunc(f.cluster.ListIDs(), func(id string) bool {
		video, _ := client.ParseID(id)
		return video.ContentType != videoid.ContentTypeS3Extent
	})
}

func (f *fixture) expectNothingStored() {
	f.Helper()
	usage, err := f.names.GetUsage(f.Context(), testBucket)
	f.requireSuccess(err)
	f.expectEqual("usage", usage, index.Usage{})
	f.expectEqual("extentCount", len(f.listExtentIDs()), 0)
}

func (f *fixture) putPolicy(statement string) error {
	policy := `{"Version": "2012-10-17", "Statement": [` + statement + `]}`
	_, err := f.root.PutBucketPolicy(f.Context(), &s3.PutBucketPolicyInput{Bucket: new(testBucket), Policy: &policy})
	return err
}

// allowAnonymousAccess lets a test write its requests by hand.
func (f *fixture) allowAnonymousAccess() {
	f.requireSuccess(f.putPolicy(
		`{"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": ["arn:aws:s3:::videos", "arn:aws:s3:::videos/*"]}`))
}

type reply struct {
	status int
	header http.Header
	body   string
}

// sendRequest sends an unsigned request, and follows no redirect. Each field is "Name: value".
func (f *fixture) sendRequest(method, target, body string, fields ...string) reply {
	f.Helper()
	request, err := http.NewRequest(method, "http://"+f.address+target, strings.NewReader(body))
	f.requireSuccess(err)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		request.Header.Add(name, value)
	}
	return f.readReply((&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request))
}

func (f *fixture) readReply(response *http.Response, err error) reply {
	f.Helper()
	f.requireSuccess(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.requireSuccess(err)
	return reply{response.StatusCode, response.Header, string(body)}
}

func (f *fixture) expectReply(actual reply, expectedStatus int, expectedText string, expectedFields ...string) {
	f.Helper()
	if actual.status != expectedStatus || !strings.Contains(actual.body, expectedText) {
		f.Errorf("status=%d body=%.300q, expectedStatus=%d expectedText=%.100q", actual.status, actual.body, expectedStatus, expectedText)
	}
	for _, field := range expectedFields {
		name, expected, _ := strings.Cut(field, ": ")
		f.expectEqual(name, actual.header.Get(name), expected)
	}
}

func TestMain(m *testing.M) {
	if err := os.Setenv("AWS_EC2_METADATA_DISABLED", "true"); err != nil {
		panic(err)
	}
	m.Run()
}
