package gateway

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

const (
	uploadAuthorization = "Authorization: Bearer upload-token"
	adminAuthorization  = "Authorization: Bearer admin-token"
	// testTimeout only keeps a failing test from hanging.
	testTimeout = time.Minute
)

var errUnavailable = errors.New("holders are unreachable")

// memoryBackend keeps videos in a map, below a real cache.
type memoryBackend struct {
	chunks *cache.Cache
	// onReadChunk, if set, runs before each read of a stream and can fail it.
	onReadChunk atomic.Pointer[func(ctx context.Context, index int) error]
	// onUpload, if set, runs after the body of an upload and can fail it.
	onUpload atomic.Pointer[func(ctx context.Context) error]

	isUnavailable, isRestUnreachable, isDraining                        atomic.Bool
	openStreamCount, suspendCount, fetchCount, recordCount, servedBytes atomic.Int64
	// heldStreamCount sums the streams that were open at each call of AdmitRange.
	heldStreamCount atomic.Int64

	hotIDs sync.Map

	mutex  sync.Mutex
	videos map[videoid.ID][]byte // nil if deleted
}

func (backend *memoryBackend) getVideo(id videoid.ID) ([]byte, error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	content, isKnown := backend.videos[id]
	if !isKnown || backend.isUnavailable.Load() {
		return nil, errUnavailable
	}
	if content == nil {
		return nil, fmt.Errorf("read video: %w", videoid.ErrDeleted)
	}
	return content, nil
}

func (backend *memoryBackend) setVideo(id videoid.ID, content []byte) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	backend.videos[id] = content
}

func (backend *memoryBackend) getVideoCount() int {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	return len(backend.videos)
}

func (backend *memoryBackend) GetCachedChunk(id videoid.ID, index int) (cache.Chunk, bool) {
	return backend.chunks.Get(id, index)
}

func (backend *memoryBackend) OpenStream(id videoid.ID, lastChunk int, _ bool) Stream {
	backend.openStreamCount.Add(1)
	return &memoryStream{backend, id, 0, lastChunk}
}

func (backend *memoryBackend) AdmitRange(context.Context, videoid.ID, int, int) error {
	backend.heldStreamCount.Add(backend.openStreamCount.Load())
	if backend.isRestUnreachable.Load() {
		return errUnavailable
	}
	return nil
}

func (backend *memoryBackend) IsHotVideo(_ context.Context, id videoid.ID, _, _ int) bool {
	_, isHot := backend.hotIDs.Load(id)
	return isHot
}

func (backend *memoryBackend) GetManifestForStartedView(ctx context.Context, id videoid.ID) (videoid.Manifest, error) {
	return backend.GetManifest(ctx, id)
}

func (backend *memoryBackend) GetManifest(_ context.Context, id videoid.ID) (videoid.Manifest, error) {
	content, err := backend.getVideo(id)
	manifest, _ := videoid.ComputeManifest(content)
	return manifest, err
}

func (backend *memoryBackend) CheckVideo(_ context.Context, id videoid.ID) error {
	_, err := backend.getVideo(id)
	return err
}

func (backend *memoryBackend) RecordRead(_ videoid.ID, start, end int64) {
	backend.servedBytes.Add(end - start)
	backend.recordCount.Add(1)
}

func (backend *memoryBackend) Upload(ctx context.Context, body io.Reader, mediaType videoid.MediaType) (videoid.ID, error) {
	if backend.isUnavailable.Load() {
		return videoid.ID{}, errUnavailable
	}
	content, err := io.ReadAll(body)
	if err != nil {
		return videoid.ID{}, fmt.Errorf("read body: %w", err)
	}
	if hook := backend.onUpload.Load(); hook != nil {
		if err := (*hook)(ctx); err != nil {
			return videoid.ID{}, err
		}
	}
	fields := videoid.Fields{SizeBytes: int64(len(content)), MediaType: mediaType, CreatedAt: time.Now()}
	_, fields.RootDigest = videoid.ComputeManifest(content)
	copy(fields.Key[:], fields.RootDigest[:])
	id := videotest.NewSigner().Issue(fields)
	backend.setVideo(id, content)
	return id, nil
}

func (backend *memoryBackend) Delete(_ context.Context, id videoid.ID) error {
	if backend.isUnavailable.Load() {
		return errUnavailable
	}
	backend.setVideo(id, nil)
	backend.chunks.Remove(id)
	return nil
}

func (backend *memoryBackend) CheckHealth() error {
	if backend.isDraining.Load() {
		return errors.New("the node is draining")
	}
	return nil
}

type memoryStream struct {
	backend              *memoryBackend
	id                   videoid.ID
	nextChunk, lastChunk int
}

func (stream *memoryStream) ReadChunk(ctx context.Context, index int) (cache.Chunk, error) {
	if index < stream.nextChunk || index > stream.lastChunk {
		return cache.Chunk{}, fmt.Errorf("index=%d nextChunk=%d lastChunk=%d", index, stream.nextChunk, stream.lastChunk)
	}
	if stream.backend.isRestUnreachable.Load() && index < stream.lastChunk {
		return cache.Chunk{}, errUnavailable
	}
	stream.nextChunk = index
	stream.backend.fetchCount.Add(1)
	content, err := stream.backend.getVideo(stream.id)
	if hook := stream.backend.onReadChunk.Load(); hook != nil && err == nil {
		err = (*hook)(ctx, index)
	}
	if err != nil {
		return cache.Chunk{}, err
	}
	data := content[index*videoid.ChunkBytes:][:stream.id.GetChunkBytes(index)]
	stream.backend.chunks.Add(stream.id, index, data, 1)
	if chunk, ok := stream.backend.chunks.Get(stream.id, index); ok {
		return chunk, nil
	}
	return cache.Chunk{Data: data}, nil
}

func (stream *memoryStream) Suspend() { stream.backend.suspendCount.Add(1) }
func (stream *memoryStream) Close()   { stream.backend.openStreamCount.Add(-1) }

// fixture is a running Server. Its cleanup fails the test if a stream or a chunk has leaked.
type fixture struct {
	t        *testing.T
	backend  *memoryBackend
	server   *Server
	registry *prometheus.Registry
	address  string
	baseURL  string
	client   *http.Client
}

func startFixture(t *testing.T, options Options) *fixture {
	t.Helper()
	chunks, err := cache.New(64 << 20)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	started := &fixture{
		t: t, backend: &memoryBackend{chunks: chunks, videos: map[videoid.ID][]byte{}}, registry: prometheus.NewRegistry(),
		address: listener.Addr().String(), baseURL: "http://" + listener.Addr().String(),
		client: &http.Client{Transport: &http.Transport{}, Timeout: testTimeout},
	}
	options.Backend, options.Signer, options.Registerer = started.backend, videotest.NewSigner(), started.registry
	options.IsAdminToken = func(token string) bool { return token == "admin-token" }
	options.IsUploadToken = func(token string) bool { return token == "upload-token" || token == "admin-token" }
	options.Logger = cmp.Or(options.Logger, slog.New(slog.NewTextHandler(t.Output(), nil)))
	started.server = NewServer(options)
	serveErr := make(chan error)
	go func() { serveErr <- started.server.Serve(listener) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = started.server.Shutdown(ctx) // aborts open connections
		if err := <-serveErr; err != nil {
			t.Errorf("Serve: %v", err)
		}
		if chunks.Clear(); chunks.GetUsedBytes() != 0 || started.backend.openStreamCount.Load() != 0 {
			t.Errorf("pinnedBytes=%d openStreamCount=%d", chunks.GetUsedBytes(), started.backend.openStreamCount.Load())
		}
		chunks.Close()
	})
	return started
}

// runWithAndWithoutTLS covers both senders of the connection layer.
func runWithAndWithoutTLS(t *testing.T, options Options, test func(t *testing.T, fixture *fixture)) {
	t.Run("TCP", func(t *testing.T) { test(t, startFixture(t, options)) })
	t.Run("TLS", func(t *testing.T) { test(t, startTLSFixture(t, options)) })
}

func startTLSFixture(t *testing.T, options Options) *fixture {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	options.TLSConfig = certificateSource.TLS
	started := startFixture(t, options)
	started.baseURL, started.client.Transport = "https://"+started.address, certificateSource.Client().Transport
	return started
}

func (fixture *fixture) addVideo(sizeBytes int) (path string, content []byte) {
	id, content := videotest.GenerateVideo(uint64(sizeBytes), 0, sizeBytes)
	fixture.backend.setVideo(id, content)
	return videoPathPrefix + id.String(), content
}

type reply struct {
	*http.Response
	body []byte
}

// startRequest returns a response with an unread body. Each field is "Name: value".
func (fixture *fixture) startRequest(method, path string, body io.Reader, fields ...string) *http.Response {
	fixture.t.Helper()
	request, err := http.NewRequest(method, fixture.baseURL+path, body)
	if err != nil {
		fixture.t.Fatal(err)
	}
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		request.Header.Add(name, value)
	}
	response, err := fixture.client.Do(request)
	if err != nil {
		fixture.t.Fatal(err)
	}
	return response
}

func (fixture *fixture) sendRequest(method, path string, body io.Reader, fields ...string) reply {
	fixture.t.Helper()
	return readBody(fixture.t, fixture.startRequest(method, path, body, fields...))
}

func readBody(t *testing.T, response *http.Response) reply {
	t.Helper()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return reply{response, body}
}

// rawClient sends literal text over plain TCP.
type rawClient struct {
	*net.TCPConn
	t      *testing.T
	reader *bufio.Reader
}

func (fixture *fixture) dialRaw(text string) *rawClient {
	fixture.t.Helper()
	connection, err := net.Dial("tcp", fixture.address)
	if err != nil {
		fixture.t.Fatal(err)
	}
	fixture.t.Cleanup(func() { connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testTimeout))
	client := &rawClient{connection.(*net.TCPConn), fixture.t, bufio.NewReader(connection)}
	client.sendText(text)
	return client
}

func formatRequest(method, path string, fields ...string) string {
	return strings.Join(append([]string{method + " " + path + " HTTP/1.1", "Host: test"}, fields...), "\r\n") + "\r\n\r\n"
}

func (client *rawClient) sendText(text string) {
	client.t.Helper()
	if _, err := io.WriteString(client, text); err != nil {
		client.t.Fatal(err)
	}
}

func (client *rawClient) readReply(method string) reply {
	client.t.Helper()
	response, err := http.ReadResponse(client.reader, &http.Request{Method: method})
	if err != nil {
		client.t.Fatal(err)
	}
	return readBody(client.t, response)
}

func (client *rawClient) expectEOF() {
	client.t.Helper()
	if remainder, err := io.ReadAll(client.reader); err != nil || len(remainder) > 0 {
		client.t.Fatalf("expected EOF: remainder=%.200q err=%v", remainder, err)
	}
}

func expectStatus(t *testing.T, actual reply, expectedStatus int, expectedFields ...string) {
	t.Helper()
	if actual.StatusCode != expectedStatus {
		t.Fatalf("actualStatus=%d expectedStatus=%d body=%.200q", actual.StatusCode, expectedStatus, actual.body)
	}
	for _, field := range append(expectedFields, "Access-Control-Allow-Origin: *", "Cross-Origin-Resource-Policy: cross-origin") {
		if name, expected, _ := strings.Cut(field, ": "); actual.Header.Get(name) != expected {
			t.Errorf("field=%s actual=%q expected=%q", name, actual.Header.Get(name), expected)
		}
	}
}

func expectProblem(t *testing.T, actual reply, expectedStatus int, expectedCause string, expectedFields ...string) {
	t.Helper()
	expectStatus(t, actual, expectedStatus, append(expectedFields, "Content-Type: "+httputil.ProblemContentType, "Cache-Control: no-store", "ETag: ")...)
	var details httputil.Problem
	if err := json.Unmarshal(actual.body, &details); err != nil || details.Status != expectedStatus || !strings.Contains(details.Detail, expectedCause) {
		t.Errorf("body=%q expectedCause=%q err=%v", actual.body, expectedCause, err)
	}
}
