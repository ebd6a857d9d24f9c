//go:build external && linux

package deploy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

const inNamespaceVariable = "TEST_IN_NETWORK_NAMESPACE"

// enterNamespace reports whether the test runs in a private network namespace, which has its own TCP settings.
// Otherwise it runs the test in one.
func enterNamespace(t *testing.T) (isInside bool) {
	if os.Getenv(inNamespaceVariable) != "" {
		return true
	}
	command := exec.Command("unshare", "--map-root-user", "--net", os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), inNamespaceVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("err=%v output:\n%s", err, output)
	}
	return false
}

// applyKernelSettings applies a file of deploy/sysctl to the namespace.
func applyKernelSettings(t *testing.T, sourcePath string) {
	settings, err := os.ReadFile(testcluster.GetSourcePath(sourcePath))
	testcluster.Require(t, err)
	for _, setting := range regexp.MustCompile(`(?m)^(net\.\S+) = (.*)$`).FindAllStringSubmatch(string(settings), -1) {
		testcluster.Require(t, os.WriteFile("/proc/sys/"+strings.ReplaceAll(setting[1], ".", "/"), []byte(setting[2]), 0))
	}
}

// applyProxySettings configures the namespace. With the kernel's defaults, a pause of the result would reset a closed socket.
func applyProxySettings(t *testing.T) (pause time.Duration) {
	enableLoopback(t)
	applyKernelSettings(t, "deploy/sysctl/60-coralreel-proxy.conf")
	// The kernel would reset the socket once the interval of its probes has reached this limit. Before Linux 6.15 it is fixed.
	maxProbeInterval := time.Second
	if os.WriteFile("/proc/sys/net/ipv4/tcp_rto_max_ms", []byte("1000"), 0) != nil {
		maxProbeInterval = 2 * time.Minute
	}
	return 5 * maxProbeInterval
}

// A proxy closes a paused player's socket in a reload, or after its last response, while the end of the video is in the
// send buffer.
func TestClosedSocketOutlastsAPause(t *testing.T) {
	t.Parallel()
	if !enterNamespace(t) {
		return
	}
	pause := applyProxySettings(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testcluster.Require(t, err)
	player, err := net.Dial("tcp", listener.Addr().String())
	testcluster.Require(t, err)
	proxy, err := listener.AcceptTCP()
	testcluster.Require(t, err)
	testcluster.Require(t, proxy.SetWriteBuffer(1<<20))
	sentBytes, err := proxy.Write(make([]byte, 300_000))
	testcluster.Require(t, errors.Join(err, proxy.Close()))
	time.Sleep(pause)
	if receivedBytes, err := io.Copy(io.Discard, player); err != nil || receivedBytes != int64(sentBytes) {
		t.Errorf("receivedBytes=%d sentBytes=%d err=%v", receivedBytes, sentBytes, err)
	}
}

// The small videos fit into the socket buffers, so the old process closes their connections. It keeps that of the large one.
func TestPausedPlayersOutlastAReloadOfTheProxies(t *testing.T) {
	t.Parallel()
	if !enterNamespace(t) {
		return
	}
	pause := applyProxySettings(t)
	content := testcluster.GenerateContent(32 << 20)
	site := proxySite{t: t, nodeAddresses: map[string]string{}}
	port := 8000 // The namespace has no other program.
	site.allocateAddress = func() string { port++; return fmt.Sprint("127.0.0.1:", port) }
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sizeBytes, _ := strconv.Atoi(request.URL.RawQuery) // A health check has no query.
		serveMockVideo(writer, request, bytes.NewReader(content[:sizeBytes]))
	}))
	t.Cleanup(node.Close)
	for _, name := range []string{"east-0", "east-1", "east-2", "central-0"} {
		site.nodeAddresses[name] = node.Listener.Addr().String()
	}
	haproxyAddress, nginxAddress, socketPath := site.allocateAddress(), site.allocateAddress(), site.allocateSocketPath()
	haproxy := site.startReloadableHAProxy(site.writeHAProxyConfiguration("bind :443", "bind "+haproxyAddress, " ssl crt", " #",
		"default-server ssl", "#", "# bind "+haproxySocketPath, "bind "+socketPath), haproxyAddress)
	nginx := site.newNginxCommand(nginxAddress, socketPath, " ssl http2", "", " ssl_certificate", " #")
	nginx.Args = append(nginx.Args, "-g", "user root;") // The namespace has only that user.
	site.startProxy(nginx, nginxAddress)

	responses := map[string]*http.Response{}
	for _, address := range []string{haproxyAddress, nginxAddress} {
		for _, sizeBytes := range []int{300_000, len(content)} {
			for _, closesConnection := range []bool{false, true} {
				request, err := http.NewRequest(http.MethodGet, fmt.Sprint("http://", address, mockVideoPath, "?", sizeBytes), nil)
				testcluster.Require(t, err)
				request.Close = closesConnection
				response, err := new(http.Transport).RoundTrip(request)
				testcluster.Require(t, err)
				defer response.Body.Close()
				responses[fmt.Sprintf("address=%s sizeBytes=%d closesConnection=%t", address, sizeBytes, closesConnection)] = response
			}
		}
	}
	haproxy.reload()
	reloadMaster(t, nginx, syscall.SIGHUP)
	time.Sleep(pause)
	for description, response := range responses {
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK || !bytes.Equal(body, content[:response.ContentLength]) {
			t.Errorf("%s: status=%d receivedBytes=%d err=%v", description, response.StatusCode, len(body), err)
		}
	}
	checkNewReads(t, "http://"+nginxAddress)
}

func enableLoopback(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	testcluster.Require(t, err)
	request, err := unix.NewIfreq("lo")
	testcluster.Require(t, err)
	request.SetUint16(unix.IFF_UP)
	testcluster.Require(t, errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request), unix.Close(socket)))
}
