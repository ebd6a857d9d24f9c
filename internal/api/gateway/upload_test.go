package gateway

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/gateway/httpserver"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
)

const mp4Prefix = "\x00\x00\x00\x20ftypisom"

func formatDigest(content string) string {
	digest := sha256.Sum256([]byte(content))
	return "sha-256=:" + base64.StdEncoding.EncodeToString(digest[:]) + ":"
}

// newChunkedBody hides the length of content from the client.
func newChunkedBody(content string) io.Reader { return io.MultiReader(strings.NewReader(content)) }

func TestUploadAndPlay(t *testing.T) {
	_, random := videotest.GenerateVideo(1, 0, 700_000)
	content := mp4Prefix + string(random)
	runWithAndWithoutTLS(t, Options{MaxUploadBytes: int64(len(content))}, func(t *testing.T, fixture *fixture) {
		for _, body := range []io.Reader{strings.NewReader(content), newChunkedBody(content)} {
			created := fixture.sendRequest("POST", videosPath, body, uploadAuthorization, "Content-Digest: md5=:AA==:, "+formatDigest(content))
			var result struct {
				ID        string `json:"id"`
				SizeBytes int    `json:"size_bytes"`
			}
			if err := json.Unmarshal(created.body, &result); err != nil || result.SizeBytes != len(content) || created.Close {
				t.Fatalf("body=%q close=%t err=%v", created.body, created.Close, err)
			}
			expectStatus(t, created, http.StatusCreated, "Location: "+videoPathPrefix+result.ID, "Content-Type: application/json")
			probe := fixture.sendRequest("GET", videoPathPrefix+result.ID, nil, "Range: bytes=0-1")
			expectStatus(t, probe, 206, "Content-Type: video/mp4", "Content-Length: 2", fmt.Sprint("Content-Range: bytes 0-1/", len(content)))
			if string(fixture.sendRequest("GET", videoPathPrefix+result.ID, nil).body) != content {
				t.Error("wrong bytes")
			}
		}
	})
}

func TestUploadIsRefusedBeforeItsBody(t *testing.T) {
	fixture := startFixture(t, Options{MaxUploadBytes: 100})
	for _, testCase := range []struct {
		fields, cause string
		status        int
	}{
		{"Content-Length: 10", "missing token", 401},
		{"Content-Length: 10\r\nAuthorization: Bearer other", "wrong token", 401},
		{"Content-Length: 101\r\n" + uploadAuthorization, "maxBytes=100", 413},
		{"Content-Length: 10\r\nContent-Type: Multipart/Form-Data; boundary=a\r\n" + uploadAuthorization, "--data-binary", 415},
		{"Content-Length: 10\r\nContent-Encoding: gzip\r\n" + uploadAuthorization, "gzip", 415},
		{"Content-Length: 10\r\nContent-Digest: sha-256=:AA==:\r\n" + uploadAuthorization, "malformed", 400},
		{"Content-Length: 10\r\nContent-Digest: md5=:AA==:\r\n" + uploadAuthorization, "no supported algorithm", 400},
	} {
		client := fixture.dialRaw(formatRequest("POST", videosPath, "Expect: 100-continue", testCase.fields))
		expectProblem(t, client.readReply("POST"), testCase.status, testCase.cause)
		client.expectEOF()
	}
	client := fixture.dialRaw(formatRequest("POST", videosPath, "Expect: 100-Continue", "Content-Length: 3", uploadAuthorization))
	if status := client.readReply("POST").StatusCode; status != http.StatusContinue {
		t.Fatalf("status=%d", status)
	}
	client.sendText("abc")
	expectStatus(t, client.readReply("POST"), http.StatusCreated)
}

func TestIncompleteUploadPublishesNothing(t *testing.T) {
	fixture := startFixture(t, Options{MaxUploadBytes: 30_000})
	const chunked, trailer = "Transfer-Encoding: chunked", "\r\nTrailer: Content-Digest"
	data := strings.Repeat("a", 20_000)
	chunk := fmt.Sprintf("%x\r\n%s\r\n", len(data), data)
	sha512Digest := sha512.Sum512([]byte("other"))
	for _, testCase := range []struct {
		fields, body, cause string
		status              int
	}{
		{"Content-Length: 0", "", "empty", 400},
		{"Accept: */*", "", "empty", 400},
		{chunked, "0\r\n\r\n", "empty", 400},
		{"Content-Length: 10", "abc", "truncated", 400},
		{"Content-Length: 20001", data, "truncated", 400},
		{chunked, chunk, "truncated", 400},
		{chunked, chunk[:10_000], "truncated", 400},
		{chunked, chunk + "0\r\n", "truncated", 400},
		{chunked, chunk + "zz\r\n", "malformed", 400},
		{chunked, chunk + chunk + "0\r\n\r\n", "maxBytes=30000", 413},
		{"Content-Length: 20000\r\nContent-Digest: " + formatDigest("other"), data, "mismatch", 400},
		{"Content-Length: 3\r\nContent-Digest: sha-512=:" + base64.StdEncoding.EncodeToString(sha512Digest[:]) + ":", "abc", "mismatch", 400},
		{chunked + trailer, chunk + "0\r\nContent-Digest: " + formatDigest("other") + "\r\n\r\n", "mismatch", 400},
	} {
		client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, testCase.fields) + testCase.body)
		_ = client.CloseWrite()
		expectProblem(t, client.readReply("POST"), testCase.status, testCase.cause)
	}
	if videoCount := fixture.backend.getVideoCount(); videoCount != 0 {
		t.Errorf("videoCount=%d", videoCount)
	}
	retry := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, chunked+trailer) +
		chunk + "0\r\nContent-Digest: " + formatDigest(data) + "\r\n\r\n")
	expectStatus(t, retry.readReply("POST"), http.StatusCreated)
}

func TestStalledUploadTimesOut(t *testing.T) {
	fixture := startFixture(t, Options{Timeouts: httpserver.Timeouts{Transfer: 50 * time.Millisecond}})
	client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 10") + "abc")
	expectProblem(t, client.readReply("POST"), http.StatusRequestTimeout, "timeout")
	client.expectEOF()
}

// The client sends its whole body before it reads, and that body looks like requests.
func TestEarlyRefusalReachesClientAndEndsConnection(t *testing.T) {
	fixture := startFixture(t, Options{})
	fixture.backend.isUnavailable.Store(true)
	body := strings.Repeat(formatRequest("GET", "/healthz"), 200_000)
	client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, fmt.Sprint("Content-Length: ", len(body))) + body)
	expectProblem(t, client.readReply("POST"), http.StatusServiceUnavailable, errUnavailable.Error(), "Retry-After: 1")
	client.expectEOF()
}

func TestMediaType(t *testing.T) {
	fixture := startFixture(t, Options{})
	for _, testCase := range []struct{ declaredType, content, expectedType string }{
		{" Video/WebM ; codecs=vp9", mp4Prefix, "video/webm"},
		{"application/x-www-form-urlencoded", mp4Prefix, "video/mp4"},
		{"video/unregistered", "\x00\x00\x00\x14ftypqt  ", "video/quicktime"},
		{"", "\x00\x00\x00\x14ftypM4A ", "audio/mp4"},
		{"", "\x00\x00\x00\x14ftypheic", "image/heic"},
		{"", "\x1a\x45\xdf\xa3\x42\x82\x84webm", "video/webm"},
		{"", "\x1a\x45\xdf\xa3\x42\x82\x88matroska", "video/x-matroska"},
		{"", "\x00\x00\x00\x18stypmsdh\x00\x00\x00\x00msdhmsix", "video/iso.segment"},
		{"", "\x00\x00\x01\x28moof\x00\x00\x00\x10mfhd", "video/iso.segment"},
		{"", "<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<MPD " + strings.Repeat("a=\"b\" ", 100), "application/dash+xml"},
		{"", "\uFEFF<?xml version=\"1.0\"?>\r\n<!-- a-b > c -->\r\n<MPD>", "application/dash+xml"},
		{"", "<?xml version=\"1.0\"?><!-- a --><html><!-- b --><MPD>", "application/octet-stream"},
		{"", strings.Repeat("\x47"+strings.Repeat("\x00", 187), 3), "video/mp2t"},
		{"", strings.Repeat("\x00\x00\x00\x00\x47"+strings.Repeat("\x00", 187), 3), "video/mp2t"},
		{"", "\x00\x00\x00\x08wide\x00\x10\x00\x00mdat", "video/quicktime"},
		{"", "ID3\x03\x00\x00\x00\x00\x00\x20", "audio/mpeg"},
		{"", "\xff\xfb\x90\x64", "audio/mpeg"},
		{"", "#EXTM3U\r\n#EXT-X-VERSION:3\r\n", "application/vnd.apple.mpegurl"},
		{"", "\xef\xbb\xbfWEBVTT\r\n", "text/vtt"},
		{"", "\x89PNG\r\n\x1a\n", "image/png"},
		{"application/x-mpegURL", "#EXTM3U", "application/x-mpegurl"},
		{"application/dash+xml", "<MPD/>", "application/dash+xml"},
		{"application/xml", "<?xml version='1.0'?><a/>", "application/octet-stream"},
		{"text/javascript", "alert(1)", "application/octet-stream"},
		{"text/html", "<html><script>", "application/octet-stream"},
		{"image/svg+xml", "<", "application/octet-stream"},
	} {
		created := fixture.sendRequest("POST", videosPath, strings.NewReader(testCase.content), uploadAuthorization, "Content-Type: "+testCase.declaredType)
		served := fixture.sendRequest("HEAD", created.Header.Get("Location"), nil)
		expectStatus(t, served, http.StatusOK, "Content-Type: "+testCase.expectedType)
		if policy := served.Header.Get("Content-Security-Policy"); (policy == "sandbox") != strings.HasSuffix(testCase.expectedType, "+xml") {
			t.Errorf("contentType=%s has policy=%q, expected a sandbox for XML alone", testCase.expectedType, policy)
		}
	}
}

func TestUploadURL(t *testing.T) {
	key, future := []byte("upload URL key"), time.Now().Add(time.Hour)
	fixture := startFixture(t, Options{GetUploadURLKeys: func() [][]byte { return [][]byte{key} }, MaxUploadBytes: 100})
	issueURL := func(parameters string, fields ...string) reply {
		return fixture.sendRequest("POST", "/v1/upload-urls", strings.NewReader(parameters), fields...)
	}
	upload := func(url string, sizeBytes int) reply {
		return fixture.sendRequest("POST", url, bytes.NewReader(make([]byte, sizeBytes)))
	}
	expectProblem(t, issueURL(""), 401, "missing token", "WWW-Authenticate: Bearer")
	expectProblem(t, issueURL(`{"expires":1}`, uploadAuthorization), 400, `unknown field "expires"`)
	expectProblem(t, issueURL(`{"expires_in_seconds":0}`, uploadAuthorization), 400, "expires_in_seconds=0")
	expectProblem(t, issueURL(`{"max_bytes":101}`, uploadAuthorization), 400, "max_bytes=101")
	expectStatus(t, issueURL("", uploadAuthorization), 201)
	expectStatus(t, issueURL("\xef\xbb\xbf{}\r\n", uploadAuthorization), 201)
	var issued struct{ URL string }
	if err := json.Unmarshal(issueURL(`{"max_bytes":10}`, uploadAuthorization).body, &issued); err != nil {
		t.Fatal(err)
	}
	expectStatus(t, upload(issued.URL, 10), 201)
	expectProblem(t, upload(issued.URL, 11), 413, "maxBytes=10")
	expectProblem(t, upload(strings.Replace(issued.URL, "max_bytes=10", "max_bytes=11", 1), 11), 401, "wrong signature")
	expectProblem(t, upload(strings.Replace(issued.URL, "expires=", "expires=1", 1), 1), 401, "wrong signature")
	expectProblem(t, upload(SignUploadURL([]byte("other"), future, 10), 1), 401, "wrong signature")
	expectProblem(t, upload(SignUploadURL(key, time.Now().Add(-time.Minute), 10), 1), 401, "expired")
	expectProblem(t, upload(SignUploadURL(key, future, 1000), 101), 413, "maxBytes=100")
	withoutKey := startFixture(t, Options{})
	expectProblem(t, withoutKey.sendRequest("POST", SignUploadURL(nil, future, 10), strings.NewReader("a")), 401, "wrong signature")
}
