package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/clienttest"
)

func TestUploadStoresExactBytes(t *testing.T) {
	cluster := clienttest.Start(t, 2)
	c := newTestClient(t, cluster.Endpoints, Options{})
	for _, sizeBytes := range []int{1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 8 * chunkBytes} {
		content := generateContent(sizeBytes)
		afterPrefix := bytes.NewReader(append([]byte("prefix"), content...))
		_, _ = afterPrefix.Seek(6, io.SeekStart)
		for index, body := range []io.Reader{bytes.NewReader(content), afterPrefix, iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(content)))} {
			video, err := c.Upload(t.Context(), body, UploadOptions{ContentType: "video/webm"})
			if err != nil || !bytes.Equal(cluster.GetContent(video.ID), content) || video.SizeBytes != int64(sizeBytes) || video.ContentType != "video/webm" {
				t.Errorf("sizeBytes=%d bodyIndex=%d: video=%+v err=%v", sizeBytes, index, video, err)
			}
		}
	}
}

func abortAfterPrefix(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.CopyN(io.Discard, request.Body, chunkBytes)
	panic(http.ErrAbortHandler)
}

func corruptUpload(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	if content, err := io.ReadAll(request.Body); err == nil {
		content[len(content)/2] ^= 1
		request.Body = io.NopCloser(bytes.NewReader(content))
		next.ServeHTTP(writer, request)
	}
}

func TestSeekableUploadFailsOver(t *testing.T) {
	for name, fault := range map[string]clienttest.Fault{
		"aborted at once":   abortConnection,
		"aborted in body":   abortAfterPrefix,
		"refused":           respondWithStatus(http.StatusServiceUnavailable),
		"stalled":           stallResponse,
		"corrupted":         corruptUpload,
		"truncated answer":  truncateBody(10),
		"answer without ID": respondWithStatus(http.StatusCreated),
	} {
		t.Run(name, func(t *testing.T) {
			// Not parallel: under -race, the page faults of concurrent subtests exceed StallTimeout.
			cluster, content := clienttest.Start(t, 3), generateContent(20*chunkBytes+1)
			requestCount := injectFault(cluster, isVideoRequest, 1, fault)
			video, err := newTestClient(t, cluster.Endpoints, Options{StallTimeout: time.Second}).Upload(t.Context(), bytes.NewReader(content), UploadOptions{})
			if err != nil || !bytes.Equal(cluster.GetContent(video.ID), content) || requestCount.Load() < 2 {
				t.Errorf("requestCount=%d err=%v", requestCount.Load(), err)
			}
		})
	}
}

func TestUploadRejectsAnIDForOtherBytes(t *testing.T) {
	cluster := clienttest.Start(t, 2)
	injectFault(cluster, isVideoRequest, math.MaxInt64, corruptUpload)
	_, err := newTestClient(t, cluster.Endpoints, Options{MaxAttempts: 2}).Upload(t.Context(), strings.NewReader("video"), UploadOptions{})
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("err=%v, expected ErrCorrupt", err)
	}
}

func TestStreamIsRetriedOnlyBeforeItsFirstByte(t *testing.T) {
	cluster, content := clienttest.Start(t, 2), generateContent(20*chunkBytes)
	transport := newTransport(nil)
	transport.ExpectContinueTimeout = time.Hour
	defer transport.CloseIdleConnections()
	c := newTestClient(t, cluster.Endpoints, Options{Transport: transport})

	requestCount := injectFault(cluster, isVideoRequest, 1, abortAfterPrefix)
	_, err := c.Upload(t.Context(), streamOnly{bytes.NewReader(content)}, UploadOptions{})
	if !errors.Is(err, ErrUnavailable) || requestCount.Load() != 1 || len(cluster.ListIDs()) != 0 {
		t.Errorf("failure in the body: requestCount=%d err=%v", requestCount.Load(), err)
	}
	injectFault(cluster, isVideoRequest, 1, respondWithStatus(http.StatusServiceUnavailable))
	video, err := c.Upload(t.Context(), streamOnly{bytes.NewReader(content)}, UploadOptions{})
	if err != nil || !bytes.Equal(cluster.GetContent(video.ID), content) {
		t.Errorf("refusal before the body: err=%v", err)
	}
}

// resizedFile reports a size that differs from its content's.
type resizedFile struct {
	*bytes.Reader
	sizeError int64
}

func (file resizedFile) Seek(offset int64, whence int) (int64, error) {
	position, err := file.Reader.Seek(offset, whence)
	if whence == io.SeekEnd {
		position += file.sizeError
	}
	return position, err
}

func TestSourceFailurePublishesNothing(t *testing.T) {
	content := generateContent(2*chunkBytes + 100)
	for expectedMessage, body := range map[string]io.Reader{
		"body is empty":        strings.NewReader(""),
		"unexpected EOF":       io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF)),
		"input/output error":   io.MultiReader(bytes.NewReader(content[:chunkBytes]), iotest.ErrReader(errors.New("input/output error"))),
		"expectedBytes=524389": resizedFile{bytes.NewReader(content), 1},
		"expectedBytes=524387": resizedFile{bytes.NewReader(content), -1},
		"expectedBytes=524288": resizedFile{bytes.NewReader(content), -100},
	} {
		cluster := clienttest.Start(t, 2)
		requestCount := injectFault(cluster, isVideoRequest, 0, nil)
		_, err := newTestClient(t, cluster.Endpoints, Options{}).Upload(t.Context(), body, UploadOptions{})
		if err == nil || !strings.Contains(err.Error(), expectedMessage) || requestCount.Load() > 1 || len(cluster.ListIDs()) > 0 {
			t.Errorf("err=%v, expected %q; requestCount=%d storedCount=%d", err, expectedMessage, requestCount.Load(), len(cluster.ListIDs()))
		}
	}
}

func TestRefusedUploadsAreNotRetried(t *testing.T) {
	cluster := clienttest.Start(t, 2)
	for token, expectedErr := range map[string]error{"wrong": ErrUnauthorized, clienttest.Token: ErrTooLarge} {
		requestCount := injectFault(cluster, isVideoRequest, 0, nil)
		body := bytes.NewReader(make([]byte, clienttest.MaxUploadBytes+1))
		_, err := newTestClient(t, cluster.Endpoints, Options{Token: token}).Upload(t.Context(), body, UploadOptions{})
		if !errors.Is(err, expectedErr) || requestCount.Load() != 1 {
			t.Errorf("err=%v, expected %v; requestCount=%d", err, expectedErr, requestCount.Load())
		}
	}
}

func TestCancellationEndsAnUploadWithABlockedSource(t *testing.T) {
	cluster := clienttest.Start(t, 1)
	pipeReader, pipeWriter := io.Pipe()
	defer pipeWriter.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = pipeWriter.Write([]byte("prefix"))
		cancel()
	}()
	if _, err := newTestClient(t, cluster.Endpoints, Options{}).Upload(ctx, pipeReader, UploadOptions{}); !errors.Is(err, context.Canceled) {
		t.Errorf("err=%v, expected context.Canceled", err)
	}
}

func BenchmarkUpload(b *testing.B) {
	cluster, content := clienttest.Start(b, 1), generateContent(8_300_000)
	response := []byte(`{"id":"` + cluster.AddVideo(content, "") + `"}`)
	cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, request.Body, make([]byte, chunkBytes))
		_, _ = writer.Write(response)
	})
	c := newTestClient(b, cluster.Endpoints, Options{})
	b.SetBytes(int64(len(content)))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Upload(b.Context(), bytes.NewReader(content), UploadOptions{}); err != nil {
			b.Fatal(err)
		}
	}
}
