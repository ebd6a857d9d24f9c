package gateway

import (
	"net/http"
	"strings"
	"testing"
)

const (
	chunkedField   = "Transfer-Encoding: chunked"
	chunkedContent = "3\r\nabc\r\n0\r\n\r\n"
)

func TestUploadWithoutItsAnnouncedDigestIsRefused(t *testing.T) {
	fixture := startFixture(t, Options{})
	for framing, body := range map[string]string{"Content-Length: 3": "abc", chunkedField: chunkedContent} {
		for _, announcement := range []string{"Trailer: Content-Digest", "trailer: Expires, content-digest", "Trailer: Expires\r\nTrailer: Content-Digest"} {
			client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, framing, announcement) + body)
			expectProblem(t, client.readReply("POST"), http.StatusBadRequest, "trailer did not arrive")
		}
	}
	if videoCount := fixture.backend.getVideoCount(); videoCount != 0 {
		t.Errorf("videoCount=%d", videoCount)
	}
}

func TestChunkedUploadIsComparedWithItsDeclaredSize(t *testing.T) {
	fixture := startFixture(t, Options{})
	for declaration, expectedStatus := range map[string]int{
		"Content-Range: bytes 0-2/3": 201, "Upload-Length: 3": 201,
		"Content-Range: bytes 0-3/4": 400, "Content-Range: bytes 0-1/2": 400, "Upload-Length: 4": 400, "Upload-Length: -1": 400,
	} {
		client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, chunkedField, declaration) + chunkedContent)
		expectStatus(t, client.readReply("POST"), expectedStatus)
	}
}

func TestNumberedPartIsRefusedInAnySpelling(t *testing.T) {
	fixture := startFixture(t, Options{})
	for _, name := range []string{"chunkIndex", "part_number", "X-Chunk-Number", "X-Total-Chunks", "Uploader-Chunks-Total", "X-Bz-Part-Number"} {
		expectProblem(t, fixture.sendRequest("POST", videosPath+"?"+name+"=2", strings.NewReader("abc"), uploadAuthorization), 400, "part number")
		expectProblem(t, fixture.sendRequest("POST", videosPath, strings.NewReader("abc"), uploadAuthorization, name+": 2"), 400, "part number")
	}
	for _, parameter := range []string{"uploadType=resumable", "comp=appendblock"} {
		expectProblem(t, fixture.sendRequest("POST", videosPath+"?"+parameter, strings.NewReader("abc"), uploadAuthorization), 400, parameter)
	}
	for _, field := range []string{"Range: bytes=3-5", "X-Goog-Upload-Offset: 3"} {
		expectProblem(t, fixture.sendRequest("POST", videosPath, strings.NewReader("abc"), uploadAuthorization, field), 400, "partial")
	}
}

func TestOnlyPartOfAFileIsAccepted(t *testing.T) {
	fixture := startFixture(t, Options{})
	for query, expectedStatus := range map[string]int{
		"chunks=1": 201, "chunk=0&chunks=1": 201, "flowChunkNumber=1&flowTotalChunks=1": 201, "dzchunkindex=0&dztotalchunkcount=1": 201,
		"chunk=0": 400, "partNumber=1": 400, "chunk=0&chunks=2": 400, "chunk=2&chunks=1": 400, "chunks=1&chunks=2": 400, "dztotalchunkcount=2": 400,
	} {
		expectStatus(t, fixture.sendRequest("POST", videosPath+"?"+query, strings.NewReader("abc"), uploadAuthorization), expectedStatus)
	}
	for _, field := range []string{"X-Total-Parts: 1", "X-Device-Part-Number: 7"} {
		expectStatus(t, fixture.sendRequest("POST", videosPath, strings.NewReader("abc"), uploadAuthorization, field), 201)
	}
}

func TestQuickTimeWithoutAFileTypeBoxIsDetected(t *testing.T) {
	for prefix, expectedType := range map[string]string{
		"\x00\x00\x00\x14freeqt  \x00\x00\x02\x00": "video/quicktime",
		"\x01\x20\x00\x00mdat\x21\x10\x04\x60":     "video/quicktime",
		"The free clips":                           "application/octet-stream",
	} {
		if actualType := detectMediaType([]byte(prefix)).String(); actualType != expectedType {
			t.Errorf("prefix=%q actualType=%s expectedType=%s", prefix, actualType, expectedType)
		}
	}
}
