//go:build external

package deploy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// responseTimeout only ends a test that would hang. The longest timeout under test is 10 s.
const responseTimeout = time.Minute

// sendRaw opens a connection that ends with the test, and writes text to it.
func sendRaw(t *testing.T, address, text string) *net.TCPConn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	testcluster.Require(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	testcluster.Require(t, connection.SetDeadline(time.Now().Add(responseTimeout)))
	_, err = io.WriteString(connection, text)
	testcluster.Require(t, err)
	return connection.(*net.TCPConn)
}

// expectRefusal reads a response, and then the end of the connection.
func expectRefusal(t *testing.T, connection net.Conn, expectedStatus int, expectedText string) {
	t.Helper()
	reader := bufio.NewReader(connection)
	response, err := http.ReadResponse(reader, nil)
	testcluster.Require(t, err)
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
		t.Errorf("status=%d body=%.300s expectedStatus=%d expectedText=%q", response.StatusCode, body, expectedStatus, expectedText)
	}
	expectClosed(t, reader)
}

func expectClosed(t *testing.T, reader io.Reader) {
	t.Helper()
	if _, err := io.Copy(io.Discard, reader); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection is still open after timeout=%v", responseTimeout)
	}
}

// openAcceptedConnection returns a connection that counts toward http.max_connections. It has sent nextInput after one request.
func openAcceptedConnection(t *testing.T, address, nextInput string) (connection net.Conn) {
	t.Helper()
	testcluster.WaitUntil(t, "the node accepts a connection", func() error {
		connection = sendRaw(t, address, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"+nextInput)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testcluster.Require(t, err)
		if response.StatusCode != http.StatusOK || response.Close {
			return errors.Join(fmt.Errorf("status=%d", response.StatusCode), connection.Close())
		}
		return nil
	})
	return connection
}

func formatUploadHeader(token, framingField string) string {
	return fmt.Sprintf("POST /v1/videos HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n", token, framingField)
}

// exceedUploadLimit starts more stalled uploads than maxUploadCount, and returns once the node has refused one.
// An upload sent before that could count toward the limit instead of a stalled one, and end below it.
func exceedUploadLimit(t *testing.T, address, token string) {
	t.Helper()
	const stalledCount = 600
	responses := make(chan string, stalledCount)
	for range stalledCount {
		connection := sendRaw(t, address, formatUploadHeader(token, "Content-Length: 1000000")+strings.Repeat("a", 1000))
		go func() {
			response, _ := io.ReadAll(connection) // It ends at responseTimeout, or with the test.
			responses <- string(response)
		}()
	}
	for range stalledCount {
		if strings.Contains(<-responses, "maxUploadCount=512") {
			return
		}
	}
	t.Fatalf("none of stalledCount=%d uploads was refused for maxUploadCount", stalledCount)
}

func TestLimitsRefuseClearly(t *testing.T) {
	const maxConnections, maxUploadCount, maxPeakMiB = 700, 512, 200
	cluster := testcluster.Deploy(t, testcluster.Options{Settings: []string{
		fmt.Sprintf("http.max_connections = %d", maxConnections), `upload.max_bytes = "1MiB"`,
	}})
	video, node, token := cluster.Upload([]byte("content")), cluster.Nodes[1], cluster.GetToken("upload")
	initialPeakMiB, initialLiveMiB := node.ReadPeakMemoryMiB(), node.MeasureLiveMemoryMiB()

	silent := sendRaw(t, node.Address, "")
	slowHeader := sendRaw(t, node.Address, "GET /v1/videos/")
	silentPeer := sendRaw(t, node.RPCAddress, "")
	slowAdminHeader := sendRaw(t, node.AdminAddress, "GET /metr")
	slowAdminBody := sendRaw(t, node.AdminAddress, "POST /v1/cluster/changes HTTP/1.1\r\nHost: node\r\nContent-Length: 10\r\n\r\n")
	slowMetricsBody := sendRaw(t, node.AdminAddress, "GET /metrics HTTP/1.1\r\nHost: node\r\nContent-Length: 10\r\n\r\n")

	largeHeader := "GET /healthz HTTP/1.1\r\nHost: node\r\nCookie: " + strings.Repeat("a", 64<<10)
	expectRefusal(t, sendRaw(t, node.Address, largeHeader), http.StatusRequestHeaderFieldsTooLarge, "16384")
	expectRefusal(t, sendRaw(t, node.AdminAddress, largeHeader), http.StatusRequestHeaderFieldsTooLarge, "Too Large")
	expectRefusal(t, sendRaw(t, node.Address, formatUploadHeader(token, "Content-Length: 1000000000000")), http.StatusRequestEntityTooLarge, "upload.max_bytes")
	largeBody := formatUploadHeader(token, "Transfer-Encoding: chunked") + "ffffffff\r\n" + strings.Repeat("a", 1<<20+8192)
	expectRefusal(t, sendRaw(t, node.Address, largeBody), http.StatusRequestEntityTooLarge, "upload.max_bytes")

	expectRefusal(t, slowHeader, http.StatusRequestTimeout, "timeout")
	expectRefusal(t, slowAdminBody, http.StatusUnauthorized, "TOKEN")
	for _, connection := range []net.Conn{silent, silentPeer, slowAdminHeader, slowMetricsBody} {
		expectClosed(t, connection)
	}

	// Earlier connections count until the node has closed them, and would then free room for a refused one.
	cluster.Client.CloseIdleConnections()
	var idle, held []net.Conn
	for range maxConnections {
		idle = append(idle, openAcceptedConnection(t, node.Address, ""))
	}
	for range maxConnections { // Each replaces an idle one.
		held = append(held, openAcceptedConnection(t, node.Address, "GET /"))
	}
	for range 2 * maxConnections {
		refused := sendRaw(t, node.Address, "GET /v1/videos/ HTTP/1.1\r\nHost: node\r\n\r\n")
		expectRefusal(t, refused, http.StatusServiceUnavailable, "http.max_connections")
		testcluster.Require(t, refused.Close())
	}
	for index, connection := range held {
		expectClosed(t, idle[index])
		testcluster.Require(t, connection.Close())
	}
	testcluster.WaitUntil(t, "the node serves again", func() error { return cluster.CheckVideo(node.URL, video) })

	if peakMiB := node.ReadPeakMemoryMiB(); peakMiB > maxPeakMiB {
		t.Errorf("before the uploads: peakMiB=%d maxPeakMiB=%d", peakMiB, maxPeakMiB)
	}

	exceedUploadLimit(t, node.Address, token)
	stalledMiB := computeStalledMiB(maxConnections, maxUploadCount)
	expectLiveMemory(t, node, initialLiveMiB, stalledMiB)
	testcluster.WaitUntil(t, "stalled uploads cause a refusal", func() error {
		if _, err := cluster.TryUpload(node.URL, token, []byte("content")); err == nil || !strings.Contains(err.Error(), "maxUploadCount=512") {
			return errors.Join(errors.New("the upload was not refused for its count"), err)
		}
		return nil
	})
	testcluster.Require(t, cluster.CheckVideo(node.URL, video))
	// No transfer was in progress, so there was little garbage.
	if peakMiB := node.ReadPeakMemoryMiB(); peakMiB > initialPeakMiB+stalledMiB {
		t.Errorf("peakMiB=%d exceeds initialPeakMiB=%d plus stalledMiB=%d", peakMiB, initialPeakMiB, stalledMiB)
	}
}
