package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

// The source ends only after the node has received its first bytes.
func TestSlowSourceIsSentBeforeItFillsAChunk(t *testing.T) {
	source, sourceWriter := io.Pipe()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.ReadFull(request.Body, make([]byte, 100)); err == nil {
			sourceWriter.Close()
			writer.WriteHeader(http.StatusTeapot)
		}
	}))
	defer server.Close()
	go func() { _, _ = sourceWriter.Write(make([]byte, 100)) }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := newTestClient(t, []string{server.URL}, Options{}).Upload(ctx, source, UploadOptions{}); ctx.Err() != nil {
		t.Errorf("the node received no bytes: err=%v", err)
	}
}

// slowBody reads about 400 KB/s.
type slowBody struct{ io.ReadCloser }

func (body slowBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.ReadCloser.Read(buffer[:min(len(buffer), 16<<10)])
	time.Sleep(time.Duration(byteCount) * time.Second / 400e3)
	return byteCount, err
}

// The socket accepts the whole body at once, and takes twice StallTimeout to drain.
func TestDrainingSocketIsNotAStall(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("getSendIdleTime needs Linux")
	}
	cluster := clienttest.Start(t, 1)
	cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		request.Body = slowBody{request.Body}
		next.ServeHTTP(writer, request)
	})
	c := newTestClient(t, cluster.Endpoints, Options{StallTimeout: 1500 * time.Millisecond, MaxAttempts: 1})
	if _, err := c.Upload(t.Context(), bytes.NewReader(generateContent(1200e3)), UploadOptions{}); err != nil {
		t.Error(err)
	}
}
