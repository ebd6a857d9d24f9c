package gateway

import (
	"net/http"
	"strings"
	"testing"
)

func TestPartDeclaredByAnUnknownFieldIsRefused(t *testing.T) {
	fixture := startFixture(t, Options{})
	for expectedStatus, names := range map[int][]string{
		http.StatusBadRequest: {
			"X-Video-Part-Number", "X-Acme-Part-No", "X-Chunk-Id", "X-Chunk-Sequence-Number", "X-Slice-Index", "piece_idx", "X-Num-Blocks", "X-Part", "chunk.index",
		},
		http.StatusCreated: {"X-Device-Part-Number", "X-Camera-Part-No", "X-Partner-Id", "X-Segment-Number", "X-Request-Id", "X-Retry-Count"},
	} {
		for _, name := range names {
			expectStatus(t, fixture.sendRequest("POST", videosPath, strings.NewReader("abc"), uploadAuthorization, name+": 2"), expectedStatus)
			expectStatus(t, fixture.sendRequest("POST", videosPath+"?"+name+"=2", strings.NewReader("abc"), uploadAuthorization), expectedStatus)
		}
	}
}
