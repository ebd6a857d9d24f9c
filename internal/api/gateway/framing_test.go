package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestPartialOrEncodedUploadIsRefused(t *testing.T) {
	key := []byte("upload URL key")
	fixture := startFixture(t, Options{GetUploadURLKeys: func() [][]byte { return [][]byte{key} }})
	signedURL := SignUploadURL(key, time.Now().Add(time.Hour), 1000)
	for _, testCase := range []struct {
		fields, cause string
		status        int
	}{
		{"Content-Range: bytes 800-802/1000", "Content-Range", 400},
		{"Content-Range: bytes 0-2/1000", "Content-Range", 400},
		{"Content-Range: bytes 0-2/*", "Content-Range", 400},
		{"Content-Range: bytes 0-2/3\r\nContent-Range: bytes 3-5/6", "Content-Range", 400},
		{"X-Content-Range: bytes 3-5/6", "X-Content-Range", 400},
		{"Upload-Complete: ?0", "Upload-Complete", 400},
		{"Upload-Incomplete: ?1", "Upload-Incomplete", 400},
		{"Upload-Complete: ?1\r\nUpload-Offset: 3", "Upload-Offset", 400},
		{"Upload-Length: 1000", "Upload-Length", 400},
		{"Tus-Resumable: 1.0.0\r\nUpload-Length: 1000\r\nContent-Type: application/offset+octet-stream", "Tus-Resumable", 400},
		{"Upload-Defer-Length: 1", "Upload-Defer-Length", 400},
		{"Upload-Concat: partial", "Upload-Concat", 400},
		{"Content-Type: application/partial-upload", "Content-Type", 400},
		{"X-Goog-Upload-Command: upload", "X-Goog-Upload-Command", 400},
		{"X-Upload-Content-Length: 1000", "X-Upload-Content-Length", 400},
		{"x-ms-range: bytes=3-5", "X-Ms-Range", 400},
		{"Content-Encoding: identity\r\nContent-Encoding: gzip", "Content-Encoding", 415},
		{"Content-Encoding: aws-chunked", "Content-Encoding", 415},
		{"x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Content-Sha256", 415},
		{"x-amz-decoded-content-length: 1", "X-Amz-Decoded-Content-Length", 415},
		{"Content-Transfer-Encoding: base64", "Content-Transfer-Encoding", 415},
		{"Content-Type: video/mp4\r\nContent-Type: multipart/form-data", "Content-Type", 415},
	} {
		for _, request := range []string{
			formatRequest("POST", videosPath, uploadAuthorization, "Content-Length: 3", testCase.fields) + "abc",
			formatRequest("POST", signedURL, "Transfer-Encoding: chunked", testCase.fields) + "3\r\nabc\r\n0\r\n\r\n",
		} {
			expectProblem(t, fixture.dialRaw(request).readReply("POST"), testCase.status, testCase.cause)
		}
	}
	expectProblem(t, fixture.sendRequest("POST", signedURL+"&partNumber=2", strings.NewReader("abc")), 400, "partNumber")
	withTrailer := formatRequest("POST", signedURL, "Transfer-Encoding: chunked") + "3\r\nabc\r\n0\r\nUpload-Complete: ?0\r\n\r\n"
	expectProblem(t, fixture.dialRaw(withTrailer).readReply("POST"), 400, "Upload-Complete")
	if videoCount := fixture.backend.getVideoCount(); videoCount != 0 {
		t.Errorf("videoCount=%d", videoCount)
	}
}

func TestUploadDeclaredAsWholeIsAccepted(t *testing.T) {
	fixture := startFixture(t, Options{})
	for _, fields := range []string{
		"Content-Range: bytes 0-2/3",
		"Upload-Complete: ?1\r\nUpload-Draft-Interop-Version: 6\r\nUpload-Length: 3",
		"Upload-Incomplete: ?0\r\nUpload-Draft-Interop-Version: 3",
		"Content-Encoding: Identity\r\nContent-Transfer-Encoding: binary",
		"X-Amz-Content-Sha256: UNSIGNED-PAYLOAD",
		"Content-Length: 3",
	} {
		client := fixture.dialRaw(formatRequest("POST", videosPath+"?name=clip", uploadAuthorization, "Content-Length: 3", fields) + "abc")
		expectStatus(t, client.readReply("POST"), http.StatusCreated)
	}
}

func TestAmbiguousFramingIsRefusedAndEndsConnection(t *testing.T) {
	fixture := startFixture(t, Options{})
	path, _ := fixture.addVideo(10)
	const chunkedBody = "3\r\nabc\r\n0\r\n\r\n"
	// The padding moves the framing fields beyond the input that is buffered when parsing starts.
	for _, padding := range []string{"", strings.Repeat("a", 10_000)} {
		for _, testCase := range []struct{ protocol, fields, cause string }{
			{"HTTP/1.1", "Content-Length: 13\r\nTransfer-Encoding: chunked", "both Content-Length and Transfer-Encoding"},
			{"HTTP/1.1", "transfer-encoding: Chunked\r\ncontent-length: 0", "both Content-Length and Transfer-Encoding"},
			{"HTTP/1.0", "Content-Length: 13\r\nTransfer-Encoding: chunked", "HTTP/1.0 has no Transfer-Encoding"},
			{"HTTP/1.0", "Transfer-Encoding: chunked", "HTTP/1.0 has no Transfer-Encoding"},
			{"HTTP/1.1", "Transfer-Encoding: gzip, chunked", "Transfer-Encoding"},
			{"HTTP/1.1", "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked", "Transfer-Encoding"},
			{"HTTP/1.1", "Transfer-Encoding:", "Transfer-Encoding"},
			{"HTTP/1.1", "Transfer-Encoding:\r\n chunked", "folding"},
			{"HTTP/1.1", "Content-Length: 13\r\nX: a\r\n\tTransfer-Encoding: chunked", "folding"},
			{"HTTP/1.1", "X: a\nTransfer-Encoding: chunked", "CRLF"},
			{"HTTP/1.1", "X: a\rContent-Length: 13", "malformed"},
			{"HTTP/1.1", "Content-Length: +13", "Content-Length"},
			{"HTTP/1.1", "Content-Length: 13, 13", "Content-Length"},
			{"HTTP/1.1", "Content-Length:", "Content-Length"},
		} {
			for _, target := range []string{"POST " + videosPath, "GET " + path} {
				client := fixture.dialRaw(fmt.Sprintf("%s %s\r\nHost: test\r\nConnection: keep-alive\r\n%s\r\nCookie: %s\r\n%s\r\n\r\n%s%s",
					target, testCase.protocol, uploadAuthorization, padding, testCase.fields, chunkedBody, formatRequest("GET", healthPath)))
				expectProblem(t, client.readReply("POST"), http.StatusBadRequest, testCase.cause)
				client.expectEOF()
			}
		}
	}
	if videoCount := fixture.backend.getVideoCount(); videoCount != 1 {
		t.Errorf("videoCount=%d expectedCount=1", videoCount)
	}
	client := fixture.dialRaw("GET " + path + " HTTP/1.1\r\nHost: test\n\n" + formatRequest("GET", healthPath))
	expectStatus(t, client.readReply("GET"), http.StatusOK)
	client.expectEOF()
}

// The framing check must stop at the end of the header, and must not see an earlier request.
func TestBodyThatResemblesFramingFieldsKeepsConnection(t *testing.T) {
	fixture := startFixture(t, Options{})
	const content = "Transfer-Encoding: gzip\n Content-Length: 1\n"
	client := fixture.dialRaw(strings.Repeat(
		formatRequest("POST", videosPath, uploadAuthorization, fmt.Sprint("Content-Length: ", len(content)))+content+
			formatRequest("POST", videosPath, uploadAuthorization, "Transfer-Encoding: chunked")+fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(content), content), 2))
	for range 4 {
		expectStatus(t, client.readReply("POST"), http.StatusCreated)
	}
}
