package protocol

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func (f *fixture) getSharedBytes() float64 {
	return f.getGauge("coralreel_s3_video_cache_shared_bytes")
}

func (f *fixture) getGauge(name string) float64 {
	families, err := f.registry.Gather()
	f.requireSuccess(err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

// startPausedDownload returns a connection whose send buffer references pages of the cache. It repeats the download,
// because sendfile needs chunks that are popular and have not expired.
func (f *fixture) startPausedDownload(content string) (connection net.Conn) {
	testsupport.WaitUntil(f, 2*time.Minute, "a paused download keeps a reservation", func() bool {
		for range 8 {
			f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
		}
		var err error
		connection, err = net.Dial("tcp", f.address)
		f.requireSuccess(err)
		_, err = io.WriteString(connection, "GET /videos/clip HTTP/1.1\r\nHost: a\r\n\r\n")
		f.requireSuccess(err)
		time.Sleep(5 * pageReleasePeriod / 2)
		isReserved := f.getSharedBytes() > 0
		if !isReserved {
			f.requireSuccess(connection.Close())
		}
		return isReserved
	})
	return connection
}

func TestPagesAreReservedUntilTheyLeaveTheSendBuffer(t *testing.T) {
	t.Parallel()
	for name, shouldResume := range map[string]bool{"resumed": true, "closed": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.allowAnonymousAccess()
			content := generateContent(2 << 20)
			f.putObject(newPut("clip", content))
			connection := f.startPausedDownload(content)
			defer connection.Close()
			if shouldResume {
				f.expectReply(f.readReply(http.ReadResponse(bufio.NewReader(connection), nil)), http.StatusOK, content)
			} else {
				f.requireSuccess(connection.Close())
			}
			testsupport.WaitUntil(t, time.Minute, "no page is reserved", func() bool { return f.getSharedBytes() == 0 })
		})
	}
}

func TestPausedDownloadUnpinsItsChunk(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	content := generateContent(7 << 20) // This exceeds the send buffer.
	f.putObject(newPut("clip", content))
	connection := f.startPausedDownload(content)
	defer connection.Close()
	f.extents.Close() // Only pinned chunks remain.
	testsupport.WaitUntil(t, time.Minute, "no chunk is pinned", func() bool {
		return f.getGauge("coralreel_s3_video_cache_bytes") == 0
	})
	f.expectReply(f.readReply(http.ReadResponse(bufio.NewReader(connection), nil)), http.StatusOK, content)
}

func TestEvictionDiscardsTheSendBuffer(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireSuccess(t, err)
	defer receiver.Close()
	var stalled httputil.StalledList
	sender, err := timeoutListener{listener, 100 * time.Millisecond, &stalled}.Accept()
	testsupport.RequireSuccess(t, err)
	writeErrors := make(chan error, 1)
	go func() {
		_, err := sender.Write(make([]byte, 64<<20))
		writeErrors <- err
	}()
	testsupport.WaitUntil(t, time.Minute, "the write is evicted", stalled.EvictOldest)
	writeErr := <-writeErrors
	_, readErr := io.Copy(io.Discard, receiver)
	if !errors.Is(writeErr, net.ErrClosed) || !errors.Is(readErr, syscall.ECONNRESET) {
		t.Errorf("writeErr=%v readErr=%v", writeErr, readErr)
	}
}
