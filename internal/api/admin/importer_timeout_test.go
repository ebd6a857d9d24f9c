package admin

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// delayingTransport answers each request after the delay of its method.
type delayingTransport map[string]time.Duration

func (delays delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !wait.Sleep(request.Context(), delays[request.Method]) {
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestImportWaitsOnlyWhileItsNodeAnswers(t *testing.T) {
	defer func(original http.RoundTripper) { http.DefaultClient.Transport = original }(http.DefaultClient.Transport)
	for probeDelay, expectedDuration := range map[time.Duration]time.Duration{time.Second: 10 * time.Minute, time.Hour: importTimeout} {
		synctest.Test(t, func(t *testing.T) {
			http.DefaultClient.Transport = delayingTransport{http.MethodGet: probeDelay, http.MethodPut: 10 * time.Minute}
			id, content := videotest.GenerateVideo(1, 0, 1000)
			startedAt := time.Now()
			err := (&Client{endpoint: "http://127.0.0.1"}).putVideo(t.Context(), id, bytes.NewReader(content))
			if (err == nil) != (probeDelay < importTimeout) || time.Since(startedAt) != expectedDuration {
				t.Errorf("probeDelay=%v: err=%v duration=%v expectedDuration=%v", probeDelay, err, time.Since(startedAt), expectedDuration)
			}
		})
	}
}
