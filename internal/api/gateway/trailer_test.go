package gateway

import (
	"net/http"
	"strings"
	"testing"
)

func TestAmbiguousTrailerIsRefused(t *testing.T) {
	fixture := startFixture(t, Options{})
	for trailer, cause := range map[string]string{
		"\n": "CRLF", "A: b\n\r\n": "CRLF", "A: b\r\n\n": "CRLF", "A: b\r\n c: d\r\n\r\n": "invalid trailer", "A: b\rc\r\n\r\n": "invalid trailer",
		strings.Repeat("A: b\r\n", 1000) + "\r\n": "maxBytes=4096",
	} {
		client := fixture.dialRaw(formatRequest("POST", videosPath, uploadAuthorization, "Transfer-Encoding: chunked") +
			"3\r\nabc\r\n0\r\n" + trailer + formatRequest("GET", "/healthz"))
		expectProblem(t, client.readReply("POST"), http.StatusBadRequest, cause)
		client.expectEOF()
	}
	if videoCount := fixture.backend.getVideoCount(); videoCount != 0 {
		t.Errorf("videoCount=%d", videoCount)
	}
}
