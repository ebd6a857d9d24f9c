//go:build external

package deploy

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// startS3HAProxy runs deploy/haproxy/s3.cfg before a mock of a gateway, and returns its URL. The proxy expects
// hostName, and the mock's certificate has example.com. The second server's name is too long for a DNS query.
func startS3HAProxy(t *testing.T, hostName string, serveRequest http.HandlerFunc) (*testcluster.Cluster, string) {
	cluster := testcluster.New(t, testcluster.Options{HasTLS: true})
	gateway := httptest.NewUnstartedServer(serveRequest)
	gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
	gateway.StartTLS()
	t.Cleanup(gateway.Close)
	caPath := filepath.Join(cluster.Directory, "s3-ca.crt")
	testcluster.Require(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: gateway.Certificate().Raw}), 0o600))
	site, address := newProxySite(t, cluster), cluster.AllocateAddress()
	// A change of the user would clear the parent-death signal.
	// adaptConfiguration refuses "example.com" in lower case, and HAProxy ignores the case.
	path := site.adaptConfiguration("deploy/haproxy/s3.cfg",
		"bind :443", "bind "+address, "abns@${.FILE}", "abns@"+address, "user haproxy\n    group haproxy", "nbthread 2",
		"/etc/haproxy/s3.pem", cluster.PrivateCA.ServerPath, "/etc/haproxy/s3-ca.crt", caPath,
		"verifyhost s3.example.com", "verifyhost "+strings.ToUpper(hostName),
		"s3-0.example.com:7480", gateway.Listener.Addr().String(), "s3-1.example.com", strings.Repeat("a", 64)+".invalid")
	return cluster, "https://" + site.startProxy(exec.Command("haproxy", "-db", "-f", path), address)
}

func fetchThroughS3Proxy(cluster *testcluster.Cluster, proxyURL, expected string) error {
	request, _ := http.NewRequest(http.MethodGet, proxyURL+"/videos/clip", nil) // The URL is valid.
	request.Header.Set("X-Forwarded-For", "192.0.2.7")
	request.Header.Set("X-Forwarded-Proto", "http")
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.PrivateCA.NewTLSConfig(), DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), expected) {
		return fmt.Errorf("status=%d body=%q expected=%q readError=%w", response.StatusCode, body, expected, err)
	}
	return nil
}

func TestS3HAProxyVerifiesTheNameOfAGateway(t *testing.T) {
	cluster, proxyURL := startS3HAProxy(t, "other.invalid", func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("a server with another name received path=%s", request.URL.Path)
	})
	testcluster.Require(t, fetchThroughS3Proxy(cluster, proxyURL, "503 Service Unavailable"))
}

func TestS3HAProxyNamesTheClientWhileTheDatabaseIsSilent(t *testing.T) {
	var timeoutCount atomic.Int32
	cluster, proxyURL := startS3HAProxy(t, "example.com", func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && request.URL.Path == "/_health" {
			<-request.Context().Done()
			timeoutCount.Add(1)
		}
		fmt.Fprint(writer, request.Header.Values("X-Forwarded-For"), request.Header.Values("X-Forwarded-Proto"))
	})
	testcluster.WaitUntil(t, "a read succeeds after four timeouts of the health check", func() error {
		if count := timeoutCount.Load(); count < 4 {
			return fmt.Errorf("timeoutCount=%d", count)
		}
		return fetchThroughS3Proxy(cluster, proxyURL, "[127.0.0.1] [https]")
	})
}

// 2 KiB of metadata have room for 1,024 names of two bytes.
func TestS3HAProxyPassesTheLargestMetadata(t *testing.T) {
	cluster, proxyURL := startS3HAProxy(t, "example.com", func(writer http.ResponseWriter, _ *http.Request) {
		for entryIndex := range 1024 {
			writer.Header().Set(fmt.Sprintf("x-amz-meta-%02s", strconv.FormatInt(int64(entryIndex), 36)), "")
		}
		fmt.Fprint(writer, "content")
	})
	testcluster.WaitUntil(t, "a read succeeds", func() error { return fetchThroughS3Proxy(cluster, proxyURL, "content") })
}

// writePlainS3Configuration adapts deploy/haproxy/s3.cfg to run without TLS.
func writePlainS3Configuration(site proxySite, address, firstGateway, secondGateway string, replacements ...string) (path string) {
	return site.adaptConfiguration("deploy/haproxy/s3.cfg", append(replacements,
		":443 ssl", address+" #", "abns@${.FILE}", "abns@"+address, "user haproxy\n    group haproxy", "nbthread 2",
		"default-server ssl", "#", "verifyhost s3.example.com", "", "s3-0.example.com:7480", firstGateway, "s3-1.example.com:7480", secondGateway)...)
}

func startPlainS3HAProxy(site proxySite, firstGateway, secondGateway string, replacements ...string) (url string) {
	address := site.allocateAddress()
	path := writePlainS3Configuration(site, address, firstGateway, secondGateway, replacements...)
	return "http://" + site.startProxy(exec.Command("haproxy", "-db", "-f", path), address)
}

func startHangingGateways(site proxySite) (nodes *hangingNodes, proxyURL string) {
	nodes = &hangingNodes{t: site.t, path: "/videos/clip"}
	site = site.withMockNodes(nodes.serveRequest)
	return nodes, startPlainS3HAProxy(site, site.nodeAddresses["east-0"], site.nodeAddresses["east-1"])
}

func TestS3HAProxyMovesAReadOffAHungGateway(t *testing.T) {
	t.Parallel()
	runWithStallMonitor(t, moveStallLimit, func(t *testing.T, site proxySite) error {
		nodes, proxyURL := startHangingGateways(site)
		waitUntilAtLeast(t, &nodes.checkCount, 8)
		return checkRequest(t, proxyURL, hungRequest{http.MethodGet, nodes.path, 0, http.StatusOK}, 6*time.Second)
	})
}

func TestS3HAProxyEndsAWriteOnAHungGateway(t *testing.T) {
	t.Parallel()
	nodes, proxyURL := startHangingGateways(newProxySite(t, testcluster.New(t, testcluster.Options{})))
	nodes.checkWriteEnds(proxyURL, http.MethodPut, 8, 6*time.Second)
}

// noS3CheckTimeouts keeps a starved core from failing a health check.
var noS3CheckTimeouts = []string{
	"timeout connect 700ms", "timeout connect 1h", "timeout check 2s", "timeout check 1h",
	"timeout connect 5500ms", "timeout connect 1h", "timeout server 5500ms", "timeout server 1h",
}

// The gateway refuses the checks, so it is marked down during the write.
func TestS3HAProxyKeepsASlowWriteOnAStoppingGateway(t *testing.T) {
	t.Parallel()
	site := newProxySite(t, testcluster.New(t, testcluster.Options{}))
	startGateway := func() string { return startStoppingServer(t, 0).Listener.Addr().String() }
	testcluster.Require(t, checkSlowUpload(t, startPlainS3HAProxy(site, startGateway(), startGateway(), noS3CheckTimeouts...)))
}

// HAProxy derives its connection limit from fileLimit. At that limit, its relay accepts no health check.
func TestS3HAProxyKeepsADownloadAndItsChecksAtItsFileLimit(t *testing.T) {
	t.Parallel()
	const fileLimit = 256
	var checkCount atomic.Int64
	downloadContext, finishDownload := context.WithCancel(t.Context())
	defer finishDownload()
	site := newMockSite(t, func(_ string, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/_health" {
			checkCount.Add(1)
			return
		}
		fmt.Fprint(writer, "first,")
		_ = http.NewResponseController(writer).Flush() // The client reports a failure.
		<-downloadContext.Done()
		fmt.Fprint(writer, "last")
	})
	address := site.allocateAddress()
	path := writePlainS3Configuration(site, address, site.nodeAddresses["east-0"], site.nodeAddresses["east-1"],
		"timeout http-request 10s", "timeout http-request 1h\n    backlog 1024", "timeout connect 700ms", "timeout connect 1h")
	site.startProxy(exec.Command("prlimit", fmt.Sprint("--nofile=", fileLimit), "haproxy", "-db", "-f", path), address)
	var download *http.Response
	testcluster.WaitUntil(t, "a download begins", func() (err error) {
		download, err = http.Get("http://" + address + "/videos/clip")
		if err == nil && download.StatusCode != http.StatusOK {
			return errors.Join(fmt.Errorf("status=%d", download.StatusCode), download.Body.Close())
		}
		return err
	})
	defer download.Body.Close()

	for range fileLimit {
		connection, err := net.Dial("tcp", address)
		testcluster.Require(t, err)
		defer connection.Close()
	}
	// These take at least 7 s, which exceeds two timeouts of a check through the relay.
	waitUntilAtLeast(t, &checkCount, checkCount.Load()+32)
	finishDownload()
	if body, err := io.ReadAll(download.Body); err != nil || string(body) != "first,last" {
		t.Errorf("body=%q err=%v, expected the whole download", body, err)
	}
}
