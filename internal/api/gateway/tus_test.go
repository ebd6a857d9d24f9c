package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/resumable"
	"github.com/coralreel/coralreel/internal/api/resumable/resumabletest"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const (
	tusVersionField = "Tus-Resumable: 1.0.0"
	tusContentField = "Content-Type: application/offset+octet-stream"
)

// tusFixture has one node, which keeps every upload. It is also that node's router and cluster.
type tusFixture struct {
	*fixture
	*resumable.Service
	resumable.Cluster // Only UploadRecorded is called.
	keys              atomic.Pointer[[][]byte]
	isUnreachable     atomic.Bool
}

func startTusFixture(t *testing.T) *tusFixture {
	started := &tusFixture{}
	started.keys.Store(&[][]byte{[]byte("current")})
	started.Service = resumable.Start(resumable.Options{
		Cluster: started, Disks: resumabletest.NewDisk(), ChooseMediaType: ChooseMediaType, Lifetime: time.Hour, MaxBytes: 1 << 30, MaxCount: 100,
	})
	t.Cleanup(started.Close)
	started.fixture = startFixture(t, Options{Uploads: started, MaxUploadBytes: 1000, GetUploadURLKeys: func() [][]byte { return *started.keys.Load() }})
	return started
}

func (*tusFixture) CheckEnabled() error { return nil }

func (*tusFixture) CheckCallbacks() error { return nil }

func (*tusFixture) SelectNode(region string, _ bool) (string, bool) { return "east.0", region == "" }

func (fixture *tusFixture) SendStep(_ context.Context, node string, request *wire.ResumableRequest) (*wire.ResumableResponse, error) {
	if fixture.isUnreachable.Load() || node != "east.0" {
		return nil, errors.New("peer is down")
	}
	return fixture.ServeStep(request), nil
}

func (fixture *tusFixture) UploadRecorded(ctx context.Context, body io.Reader, mediaType videoid.MediaType, recordID func(videoid.ID) error) (videoid.ID, error) {
	id, err := fixture.backend.Upload(ctx, body, mediaType)
	return id, errors.Join(err, recordID(id))
}

func (fixture *tusFixture) create(fields ...string) reply {
	return fixture.sendRequest("POST", "/v1/uploads", nil, append(fields, tusVersionField, uploadAuthorization)...)
}

func (fixture *tusFixture) patch(path string, offset int, body io.Reader, fields ...string) reply {
	return fixture.sendRequest("PATCH", path, body, append(fields, tusVersionField, tusContentField, fmt.Sprint("Upload-Offset: ", offset))...)
}

func TestTusUpload(t *testing.T) {
	fixture := startTusFixture(t)
	expectStatus(t, fixture.sendRequest("OPTIONS", "/v1/uploads", nil), 204, "Tus-Version: 1.0.0", "Tus-Extension: creation,termination,expiration", "Tus-Max-Size: 1000")
	const metadata = "Upload-Metadata: filetype dmlkZW8vd2VibQ==,is_private"
	path := fixture.create("Upload-Length: 10", metadata).Header.Get("Location")
	expectStatus(t, fixture.patch(path, 0, strings.NewReader("012")), 204, "Upload-Offset: 3", tusVersionField)

	broken := fixture.dialRaw(formatRequest("PATCH", path, tusVersionField, tusContentField, "Upload-Offset: 3", "Content-Length: 7") + "345")
	if err := broken.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	expectProblem(t, broken.readReply("PATCH"), 400, "truncated", "Upload-Offset: 6")
	inspected := fixture.sendRequest("HEAD", path, nil, tusVersionField)
	expectStatus(t, inspected, 200, "Upload-Offset: 6", "Upload-Length: 10", metadata, "Cache-Control: no-store")
	if _, err := http.ParseTime(inspected.Header.Get("Upload-Expires")); err != nil || !inspected.Close {
		t.Errorf("err=%v isClosed=%t", err, inspected.Close)
	}

	expectProblem(t, fixture.patch(path, 3, strings.NewReader("3")), 409, "Upload-Offset", tusVersionField)
	expectProblem(t, fixture.patch(path, 6, strings.NewReader("6789x")), 413, "Upload-Length")
	expectProblem(t, fixture.patch(path, 6, io.MultiReader(strings.NewReader("6789x"))), 413, "Upload-Length")
	expectProblem(t, fixture.patch(path, 6, strings.NewReader("6"), "Content-Encoding: gzip"), 415, "gzip")
	expectProblem(t, fixture.patch(path, 6, strings.NewReader("6"), "Upload-Checksum: sha1 AAAA"), 400, "Upload-Checksum")
	expectProblem(t, fixture.patch(path, -1, nil), 400, "Upload-Offset")
	expectProblem(t, fixture.sendRequest("PATCH", path, nil, tusVersionField, "Upload-Offset: 6"), 415, "application/offset+octet-stream")
	expectProblem(t, fixture.sendRequest("POST", path, nil, tusVersionField), 405, "PATCH")
	expectProblem(t, fixture.sendRequest("DELETE", path, nil), 412, "Tus-Resumable", "Tus-Version: 1.0.0")
	fixture.isUnreachable.Store(true)
	expectStatus(t, fixture.sendRequest("HEAD", path, nil, tusVersionField), 423, "Retry-After: 1")
	expectProblem(t, fixture.patch(path, 6, nil), 503, "peer is down")
	fixture.isUnreachable.Store(false)

	id := fixture.sendRequest("POST", path, strings.NewReader("6789"), tusVersionField, tusContentField, "Upload-Offset: 6",
		"X-HTTP-Method-Override: PATCH").Header.Get("Coralreel-Video-Id")
	if read := fixture.sendRequest("GET", videoPathPrefix+id, nil); !bytes.Equal(read.body, []byte("0123456789")) || read.Header.Get("Content-Type") != "video/webm" {
		t.Fatalf("body=%q header=%v", read.body, read.Header)
	}
	idField := "Coralreel-Video-Id: " + id
	expectStatus(t, fixture.patch(path, 10, nil), 204, idField)
	expectStatus(t, fixture.patch(path, 9, strings.NewReader("9")), 204, idField, "Upload-Offset: 10")
	expectStatus(t, fixture.patch(path, 6, strings.NewReader("6789")), 409, idField)
	expectStatus(t, fixture.sendRequest("HEAD", path, nil, tusVersionField), 200, idField, "Upload-Offset: 10")
	if !fixture.server.patchBudget.TryAcquire(maxQueuedPatchBytes) || fixture.backend.getVideoCount() != 1 {
		t.Errorf("videoCount=%d, or the budget of pieces has leaked", fixture.backend.getVideoCount())
	}
}

func TestTusCreationIsValidated(t *testing.T) {
	fixture := startTusFixture(t)
	for _, testCase := range []struct {
		fields         []string
		expectedStatus int
		expectedCause  string
	}{
		{nil, 400, "Upload-Length"},
		{[]string{"Upload-Length: 0"}, 400, "empty"},
		{[]string{"Upload-Length: 1", "Upload-Length: 2"}, 400, "Upload-Length"},
		{[]string{"Upload-Length: 1001"}, 413, "maxBytes=1000"},
		{[]string{"Upload-Defer-Length: 1"}, 400, "Upload-Defer-Length"},
		{[]string{"Upload-Length: 1", "Upload-Concat: partial"}, 400, "Upload-Concat"},
		{[]string{"Upload-Length: 1", "Upload-Metadata: a ?"}, 400, "Base64"},
		{[]string{"Upload-Length: 1", "Upload-Metadata: a,a"}, 400, "distinct"},
		{[]string{"Upload-Length: 1", "Upload-Metadata: caf\xe9 YQ=="}, 400, "UTF-8"},
		{[]string{"Upload-Length: 1", "Upload-Metadata: " + strings.Repeat("a", maxMetadataBytes+1)}, 400, "too long"},
		{[]string{"Upload-Length: 1", "Upload-Metadata: type YXBwbGljYXRpb24vdm5kLmNvcmFscmVlbC5zMy1leHRlbnQ="}, 400, "S3"},
	} {
		expectProblem(t, fixture.create(testCase.fields...), testCase.expectedStatus, testCase.expectedCause)
	}
	expectProblem(t, fixture.sendRequest("POST", "/v1/uploads", nil, tusVersionField, "Upload-Length: 1"), 401, "token")
	expectProblem(t, fixture.sendRequest("POST", "/v1/uploads", strings.NewReader("a"), tusVersionField, uploadAuthorization, "Upload-Length: 1"), 400, "no body")
}

func TestSignedURLCreatesOneUpload(t *testing.T) {
	fixture := startTusFixture(t)
	sign := func(body string) reply {
		return fixture.sendRequest("POST", "/v1/upload-urls", strings.NewReader(body), uploadAuthorization)
	}
	getURL := func(body string) string {
		var created struct{ URL string }
		if err := json.Unmarshal(sign(body).body, &created); err != nil {
			t.Fatal(err)
		}
		return created.URL
	}
	create := func(url string, sizeBytes int) reply {
		return fixture.sendRequest("POST", url, nil, tusVersionField, fmt.Sprint("Upload-Length: ", sizeBytes))
	}
	expectProblem(t, sign(`{"reference":"a"}`), 400, "resumable")
	expectProblem(t, sign(`{"resumable":true,"region":"north"}`), 400, "north")
	expectProblem(t, sign(`{"resumable":true,"reference":"`+strings.Repeat("a", maxReferenceBytes+1)+`"}`), 400, "too long")
	url, plainURL := getURL(`{"resumable":true,"max_bytes":10,"reference":"a&b"}`), getURL("")
	for _, name := range []string{"expires", "max_bytes", "node", "key", "reference"} {
		expectProblem(t, create(strings.Replace(url, name+"=", name+"=1", 1), 1), 401, "wrong signature")
	}
	expectProblem(t, create(strings.Replace(plainURL, videosPath, "/v1/uploads", 1), 1), 401, "resumable")
	expectProblem(t, fixture.sendRequest("POST", strings.Replace(url, "/v1/uploads", videosPath, 1), strings.NewReader("a")), 401, "wrong signature")
	expired := resumableGrant{uploadAddress{"east.0", resumable.NewKey()}, "", 10, time.Now().Unix() - 1}
	expectProblem(t, create(expired.signURL([]byte("current")), 1), 401, "expired")
	expectProblem(t, create(url, 11), 413, "maxBytes=10")

	path := create(url, 10).Header.Get("Location")
	fixture.keys.Store(&[][]byte{[]byte("next"), []byte("current")})
	expectStatus(t, create(url, 10), 201, "Location: "+path)
	expectStatus(t, fixture.sendRequest("POST", plainURL, strings.NewReader("a")), 201)
	expectProblem(t, create(url, 9), 409, "no second one")
	fixture.keys.Store(&[][]byte{[]byte("next")})
	expectProblem(t, create(url, 10), 401, "wrong signature")
	expectStatus(t, fixture.patch(path, 0, strings.NewReader("a")), 204)
}

// The signature follows the formula of release 0.6.0, and was computed with OpenSSL.
func TestSignatureOfPlainURLsIsStable(t *testing.T) {
	const expectedURL = "/v1/videos?expires=2000000000&max_bytes=100&signature=XBTTnO4coPLEQikVZQSKYsiNDm2nS_nbUvFfhJVVe68"
	if url := SignUploadURL([]byte("key"), time.Unix(2_000_000_000, 0), 100); url != expectedURL {
		t.Errorf("url=%s", url)
	}
}

func FuzzUploadMetadata(f *testing.F) {
	f.Add("filetype dmlkZW8vd2VibQ==,is_private")
	f.Fuzz(func(t *testing.T, text string) {
		contentType, err := parseUploadMetadata(text)
		if mediaType := videoid.FindMediaType(contentType); contentType != "" && (err != nil || mediaType == videoid.MediaTypeUnknown || mediaType.IsS3()) {
			t.Errorf("contentType=%q err=%v", contentType, err)
		}
	})
}
