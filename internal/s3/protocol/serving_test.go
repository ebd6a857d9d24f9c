package protocol

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestStreamedExtentIsRepeatedOnAnotherNode(t *testing.T) {
	f := startFixture(t)
	var abortCount atomic.Int64
	f.cluster.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.ContentLength >= 0 {
			next.ServeHTTP(writer, request)
			return
		}
		// Each stream breaks: near its start, in the middle, or after its end.
		_, _ = io.CopyN(io.Discard, request.Body, 1+abortCount.Add(1)%3*testExtentBytes*2/3)
		panic(http.ErrAbortHandler)
	})
	content := generateContent(2*testExtentBytes + 9000)
	for _, key := range []string{"a", "b", "c"} { // Together they exceed the fixture's SpoolBytes.
		f.putObject(newPut(key, content))
		f.expectContent(s3.GetObjectInput{Key: &key}, content)
	}
	f.expectEqual("abortCount", abortCount.Load(), int64(6))
	f.expectEqual("extentCount", len(f.listExtentIDs()), 9)
}

func TestSlowHeaderTimesOut(t *testing.T) {
	t.Parallel()
	f := startGateway(t, time.Second)
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	defer connection.Close()
	f.requireSuccess(connection.SetDeadline(time.Now().Add(time.Minute)))
	go func() {
		for _, err := io.WriteString(connection, "GET /_health HTTP/1.1\r\nA: "); err == nil; {
			time.Sleep(50 * time.Millisecond)
			_, err = io.WriteString(connection, "a")
		}
	}()
	if _, err := io.ReadAll(connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is open after a minute")
	}
}

func TestUnusedConnectionGetsNoResponse(t *testing.T) {
	t.Parallel()
	f := startGateway(t, 100*time.Millisecond)
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	defer connection.Close()
	response, err := io.ReadAll(connection)
	f.requireSuccess(err)
	f.expectEqual("response", string(response), "")
}

func TestShutdownCompletesAnUpload(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	f.server.StartDrain()
	f.expectReply(f.sendRequest(http.MethodGet, HealthPath, ""), http.StatusServiceUnavailable, "shutting down")
	connection, err := net.Dial("tcp", f.address)
	f.requireSuccess(err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /videos/a HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 9000\r\n\r\n")
	f.requireSuccess(err)
	responses := bufio.NewReader(connection)
	f.expectReply(f.readReply(http.ReadResponse(responses, nil)), http.StatusContinue, "")
	stopped := make(chan error, 1)
	go func() { stopped <- f.server.Shutdown(time.Minute) }()
	for {
		probe, err := net.Dial("tcp", f.address)
		if err != nil {
			break
		}
		f.requireSuccess(probe.Close())
		time.Sleep(time.Millisecond)
	}
	f.expectEqual("results of Shutdown during the upload", len(stopped), 0)
	_, err = io.WriteString(connection, strings.Repeat("a", 9000))
	f.requireSuccess(err)
	f.expectReply(f.readReply(http.ReadResponse(responses, nil)), http.StatusOK, "")
	f.requireSuccess(<-stopped)
}

func TestCachedObjectIsNeverStale(t *testing.T) {
	f := startFixture(t)
	f.allowAnonymousAccess()
	for _, content := range []string{generateContent(9000), generateContent(9001)} {
		f.putObject(newPut("clip", content))
		for range 10 {
			f.expectContent(s3.GetObjectInput{Key: new("clip")}, content)
		}
	}
	f.expectReply(f.sendRequest(http.MethodDelete, "/videos/clip", ""), http.StatusNoContent, "")
	f.expectReply(f.sendRequest(http.MethodGet, "/videos/clip", ""), http.StatusNotFound, "NoSuchKey")
}

// The later reads use sendfile.
func TestRangesOfAPopularObject(t *testing.T) {
	f := startFixture(t)
	content := generateContent(700_000)
	f.putObject(newPut("clip", content))
	for readIndex := range 50 {
		start := readIndex * 5003
		end := len(content) - readIndex*3001
		byteRange := fmt.Sprintf("bytes=%d-%d", start, end-1)
		f.expectContent(s3.GetObjectInput{Key: new("clip"), Range: &byteRange}, content[start:end])
	}
}

func TestShortcutLeavesOtherReadsTheirActions(t *testing.T) {
	f := startFixture(t)
	f.putObject(newPut("clip", "content"))
	targetsByAction := map[string]string{
		"GetObject": "/clip", "GetObjectVersion": "/clip?versionId=null", "GetObjectTagging": "/clip?tagging", "ListBucket": "/",
	}
	const scope = `"Principal": "*", "Resource": ["arn:aws:s3:::videos", "arn:aws:s3:::videos/*"]}`
	for deniedAction := range targetsByAction {
		f.requireSuccess(f.putPolicy(
			`{"Effect": "Allow", "Action": "s3:*", ` + scope + `, {"Effect": "Deny", "Action": "s3:` + deniedAction + `", ` + scope))
		for action, target := range targetsByAction {
			isDenied := action == deniedAction || action == deniedAction+"Version"
			expectedStatus := map[bool]int{true: http.StatusForbidden, false: http.StatusOK}[isDenied]
			actual := f.sendRequest(http.MethodGet, "/videos"+target, "")
			f.expectEqual("status of "+action+" with a Deny of "+deniedAction, actual.status, expectedStatus)
		}
	}
}
