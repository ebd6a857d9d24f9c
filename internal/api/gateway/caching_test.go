package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

// A cache copies the fields of a 304 into its stored response, so every status needs the same directives.
func TestNoCacheableResponsePermitsStaleUse(t *testing.T) {
	const expectedField = "Cache-Control: public, max-age=7, immutable, must-revalidate"
	fixture := startFixture(t, Options{CacheMaxAge: 7 * time.Second})
	path, _ := fixture.addVideo(2 * videoid.ChunkBytes)
	for _, testCase := range []struct {
		method, path   string
		fields         []string
		expectedStatus int
	}{
		{http.MethodGet, path, nil, http.StatusOK},
		{http.MethodHead, path, nil, http.StatusOK},
		{http.MethodGet, path, []string{"Range: bytes=0-9"}, http.StatusPartialContent},
		{http.MethodGet, path, []string{"Range: bytes=0-1,5-9"}, http.StatusPartialContent},
		{http.MethodGet, path, []string{"If-None-Match: *"}, http.StatusNotModified},
		{http.MethodGet, path + manifestSuffix, nil, http.StatusOK},
	} {
		actual := fixture.sendRequest(testCase.method, testCase.path, nil, testCase.fields...)
		expectStatus(t, actual, testCase.expectedStatus, expectedField)
	}
}
