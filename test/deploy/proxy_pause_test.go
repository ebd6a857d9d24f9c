//go:build external && linux

package deploy

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const inNamespaceVariable = "TEST_IN_NETWORK_NAMESPACE"

// A proxy closes a paused player's socket in a reload, or after its last response, while the end of the video is in the
// send buffer. The test runs in a private network namespace, which has its own TCP settings.
func TestClosedSocketOutlastsAPause(t *testing.T) {
	t.Parallel()
	if os.Getenv(inNamespaceVariable) == "" {
		command := exec.Command("unshare", "--map-root-user", "--net", os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), inNamespaceVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("err=%v output:\n%s", err, output)
		}
		return
	}
	enableLoopback(t)
	settings, err := os.ReadFile(testcluster.GetSourcePath("deploy/sysctl/60-coralreel-proxy.conf"))
	testcluster.Require(t, err)
	for _, setting := range regexp.MustCompile(`(?m)^(net\.\S+) = (.*)$`).FindAllStringSubmatch(string(settings), -1) {
		testcluster.Require(t, os.WriteFile("/proc/sys/"+strings.ReplaceAll(setting[1], ".", "/"), []byte(setting[2]), 0))
	}
	// The kernel would reset the socket once the interval of its probes has reached this limit. Before Linux 6.15 it is fixed.
	maxProbeInterval := time.Second
	if os.WriteFile("/proc/sys/net/ipv4/tcp_rto_max_ms", []byte("1000"), 0) != nil {
		maxProbeInterval = 2 * time.Minute
	}

	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testcluster.Require(t, err)
	player, err := net.Dial("tcp", listener.Addr().String())
	testcluster.Require(t, err)
	proxy, err := listener.AcceptTCP()
	testcluster.Require(t, err)
	testcluster.Require(t, proxy.SetWriteBuffer(1<<20))
	sentBytes, err := proxy.Write(make([]byte, 300_000))
	testcluster.Require(t, errors.Join(err, proxy.Close()))
	time.Sleep(5 * maxProbeInterval)
	if receivedBytes, err := io.Copy(io.Discard, player); err != nil || receivedBytes != int64(sentBytes) {
		t.Errorf("receivedBytes=%d sentBytes=%d err=%v", receivedBytes, sentBytes, err)
	}
}

func enableLoopback(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	testcluster.Require(t, err)
	request, err := unix.NewIfreq("lo")
	testcluster.Require(t, err)
	request.SetUint16(unix.IFF_UP)
	testcluster.Require(t, errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request), unix.Close(socket)))
}
