package protocol

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/s3/extents"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// startPausedDownload returns once the gateway counts the download of the object "clip" as stalled.
func startPausedDownload(t *testing.T) (f *fixture, body io.Reader, content string) {
	t.Parallel()
	f, content = startGateway(t, 3*time.Second), generateContent(24<<20) // It exceeds the socket buffers.
	policy := `{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::videos/*"}]}`
	_, err := f.names.Submit(t.Context(), model.Request{
		CreateBucket: &model.CreateBucket{Name: testBucket, Settings: model.BucketSettings{Policy: []byte(policy)}},
	})
	f.requireSuccess(err)
	f.putObject(newPut("clip", content))
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, "GET /videos/clip HTTP/1.1\r\nHost: gateway\r\n\r\n")
	f.requireSuccess(err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.requireSuccess(err)
	t.Cleanup(func() { _ = response.Body.Close() })
	testsupport.WaitUntil(t, time.Minute, "the download is stalled", func() bool { return f.server.backend.stalled.CountEntries() == 1 })
	return f, response.Body, content
}

func expectTruncation(t *testing.T, body io.Reader) {
	if byteCount, err := io.Copy(io.Discard, body); err == nil {
		t.Errorf("the evicted download was complete: byteCount=%d", byteCount)
	}
}

func TestPausedDownloadResumes(t *testing.T) {
	f, body, content := startPausedDownload(t)
	actual, err := io.ReadAll(body)
	f.requireSuccess(err)
	f.expectEqual("content", string(actual), content)
	f.expectEqual("stalledCount", f.server.backend.stalled.CountEntries(), 0)
}

func TestNewConnectionReplacesPausedDownload(t *testing.T) {
	f, body, _ := startPausedDownload(t)
	// A queued Acquire gets each unit that an idle connection releases, so only the download's remains.
	f.requireSuccess(f.server.connections.Acquire(t.Context(), int64(f.server.backend.MaxConnections-1)))
	f.expectReply(f.sendRequest(http.MethodOptions, HealthPath, ""), http.StatusOK, "")
	expectTruncation(t, body)
}

func TestNewDownloadReplacesPausedDownload(t *testing.T) {
	f, body, content := startPausedDownload(t)
	inline := []model.Extent{{Inline: make([]byte, videoid.ChunkBytes+1), SizeBytes: videoid.ChunkBytes + 1}}
	for {
		reader, err := f.extents.OpenRange(inline, 0, inline[0].SizeBytes)
		if errors.Is(err, extents.ErrBusy) {
			break
		}
		f.requireSuccess(err)
		t.Cleanup(func() { _ = reader.Close() })
	}
	f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
	expectTruncation(t, body)
}

func TestShutdownDoesNotWaitForPausedDownload(t *testing.T) {
	f, body, _ := startPausedDownload(t)
	f.requireSuccess(f.server.Shutdown(time.Minute))
	expectTruncation(t, body)
}
