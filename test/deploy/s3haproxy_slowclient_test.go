//go:build external && linux

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func getAcknowledgedBytes(t *testing.T, connection *net.TCPConn) uint64 {
	socket, err := connection.SyscallConn()
	testcluster.Require(t, err)
	var info *unix.TCPInfo
	testcluster.Require(t, errors.Join(socket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}), err))
	return info.Bytes_acked
}

// A gateway closes a download of which its peer has acknowledged no byte for 30 s.
func TestS3HAProxyShowsTheProgressOfASlowDownload(t *testing.T) {
	t.Parallel()
	if !enterNamespace(t) {
		return
	}
	const bytesPerTimeout = 30 * 8000 // A viewer at 64 kbit/s.
	enableLoopback(t)
	applyKernelSettings(t, "deploy/sysctl/60-coralreel-s3-proxy.conf")
	downloads := make(chan *net.TCPConn, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/_health" {
			return
		}
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer connection.Close()
		downloads <- connection.(*net.TCPConn)
		_, err = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 1000000000\r\n\r\n")
		for chunk := make([]byte, 256<<10); err == nil; {
			_, err = connection.Write(chunk)
		}
	}))
	t.Cleanup(gateway.Close)
	site := proxySite{t: t, allocateAddress: func() string { return "127.0.0.1:8000" }} // The namespace has no other program.
	gatewayAddress := gateway.Listener.Addr().String()
	proxyURL := startPlainS3HAProxy(site, gatewayAddress, gatewayAddress, "inspect-delay 4s", "inspect-delay 1h", "timeout connect 700ms", "timeout connect 1h")

	viewer, err := net.Dial("tcp", strings.TrimPrefix(proxyURL, "http://"))
	testcluster.Require(t, err)
	defer viewer.Close()
	testcluster.Require(t, errors.Join(viewer.(*net.TCPConn).SetReadBuffer(32<<10), viewer.SetDeadline(time.Now().Add(5*time.Minute))))
	_, err = io.WriteString(viewer, "GET /videos/clip HTTP/1.1\r\nHost: s3\r\n\r\n")
	testcluster.Require(t, err)
	// A fast start lets the kernel enlarge HAProxy's buffers.
	_, err = io.CopyN(io.Discard, viewer, 32<<20)
	testcluster.Require(t, err)
	download := <-downloads
	for round := range 30 {
		previousBytes := getAcknowledgedBytes(t, download)
		_, err := io.CopyN(io.Discard, viewer, bytesPerTimeout)
		testcluster.Require(t, err)
		testcluster.WaitUntil(t, "the gateway sees progress", func() error {
			if getAcknowledgedBytes(t, download) == previousBytes {
				return fmt.Errorf("round=%d acknowledgedBytes=%d", round, previousBytes)
			}
			return nil
		})
		time.Sleep(50 * time.Millisecond) // The buffers fill again.
	}
}
