//go:build external

package deploy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// proxySite is the environment of a proxy.
type proxySite struct {
	t               *testing.T
	nodeAddresses   map[string]string // by name
	allocateAddress func() string
	// writeRoutes runs `coralreel routes` on HAProxy's configuration. If it is nil, that has the shipped servers.
	writeRoutes func(path string)
	// stallMonitor is set by runWithStallMonitor.
	stallMonitor *stallMonitor
}

func newProxySite(t *testing.T, cluster *testcluster.Cluster) proxySite {
	site := proxySite{t: t, nodeAddresses: map[string]string{}, allocateAddress: cluster.AllocateAddress}
	for _, node := range cluster.Nodes {
		site.nodeAddresses[node.Name] = node.Address
	}
	return site
}

// adaptConfiguration writes a file of deploy/ to a new directory, with the addresses of the
// running nodes and with each old string of replacements changed to the new one that follows it.
func (site proxySite) adaptConfiguration(sourcePath string, replacements ...string) string {
	t := site.t
	source, err := os.ReadFile(testcluster.GetSourcePath(sourcePath))
	testcluster.Require(t, err)
	for index := 0; index < len(replacements); index += 2 {
		if !strings.Contains(string(source), replacements[index]) {
			t.Fatalf("%s does not contain %q", sourcePath, replacements[index])
		}
	}
	for name, address := range site.nodeAddresses {
		replacements = append(replacements, name+".example.com:7000", address)
	}
	adapted := strings.NewReplacer(replacements...).Replace(string(source))
	if strings.HasPrefix(sourcePath, "deploy/haproxy/") {
		adapted += site.formatControlSockets()
	}
	if strings.Contains(adapted, "example.com") {
		t.Fatalf("%s names a host that is not a node of the test", sourcePath)
	}
	path := filepath.Join(t.TempDir(), filepath.Base(sourcePath))
	testcluster.Require(t, os.WriteFile(path, []byte(adapted), 0o600))
	return path
}

// startPlainProxies returns the URLs of an HAProxy, and of an nginx in front of another one, by name.
func (site proxySite) startPlainProxies(haproxyReplacements ...string) map[string]string {
	return map[string]string{"haproxy": site.startPlainHAProxy(haproxyReplacements...), "nginx": site.startPlainNginx(haproxyReplacements...)}
}

// runForEachProxy runs test in parallel, for tests whose nodes must serve only one proxy.
func runForEachProxy(t *testing.T, test func(t *testing.T, startProxy func(proxySite, ...string) (url string))) {
	for name, startProxy := range map[string]func(proxySite, ...string) string{"haproxy": proxySite.startPlainHAProxy, "nginx": proxySite.startPlainNginx} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startProxy)
		})
	}
}

func (site proxySite) startPlainHAProxy(replacements ...string) (url string) {
	return "http://" + site.startHAProxy(slices.Concat(replacements, []string{" ssl crt", " #", "default-server ssl", "#"})...)
}

// startPlainNginx applies haproxyReplacements to the HAProxy behind nginx. That starts last, so a test's first request follows its start at once.
func (site proxySite) startPlainNginx(haproxyReplacements ...string) (url string) {
	socketPath := site.allocateSocketPath()
	address := site.startNginx(socketPath, " ssl http2", "", " ssl_certificate", " #")
	site.startHAProxyAtSocket(socketPath, slices.Concat(haproxyReplacements, []string{"default-server ssl", "#"})...)
	return "http://" + address
}

// startProxy runs command until the test ends, and returns address, which is HOST:PORT or the path of a socket, once it listens.
func (site proxySite) startProxy(command *exec.Cmd, address string) string {
	t := site.t
	logPath := filepath.Join(t.TempDir(), "proxy.log")
	if site.stallMonitor != nil { // As in raisePriority. Without root, nice only prints a warning.
		command = exec.Command("nice", append([]string{"-n", "-20"}, command.Args...)...)
	}
	testcluster.StartCommand(t, command, logPath)
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait() // It may report the signal.
		if log, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("log of %s:\n%s", command, log)
		}
	})
	testcluster.WaitUntil(t, command.Path+" listens", func() error {
		network := "tcp"
		if filepath.IsAbs(address) {
			network = "unix"
		}
		connection, err := net.Dial(network, address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return address
}

// checkUploadIsStreamed sends the second half of a chunked upload only after the first has reached the disks.
func checkUploadIsStreamed(t *testing.T, cluster *testcluster.Cluster, proxyURL string) testcluster.Video {
	const halfBytes = 3 << 20
	content := testcluster.GenerateContent(2*halfBytes + 1000)
	bodyReader, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	request, err := http.NewRequest(http.MethodPost, proxyURL+"/v1/videos", bodyReader)
	testcluster.Require(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.GetToken("upload"))
	outcomes := make(chan string, 1)
	go func() {
		response, err := cluster.Client.Do(request)
		if err != nil {
			outcomes <- err.Error()
			return
		}
		defer response.Body.Close()
		outcomes <- cmp.Or(response.Header.Get("Location"), response.Status)
	}()
	if _, err := bodyWriter.Write(content[:halfBytes]); err != nil {
		t.Fatalf("the upload ended early: outcome=%q", <-outcomes)
	}
	testcluster.WaitUntil(t, "the nodes store the unfinished upload", func() error {
		if stagedBytes := sumBlobBytes(cluster); stagedBytes < halfBytes {
			return fmt.Errorf("stagedBytes=%d", stagedBytes)
		}
		return nil
	})
	_, err = bodyWriter.Write(content[halfBytes:])
	testcluster.Require(t, errors.Join(err, bodyWriter.Close()))
	id, isCreated := strings.CutPrefix(<-outcomes, "/v1/videos/")
	if !isCreated {
		t.Fatalf("the upload failed: outcome=%q", id)
	}
	return testcluster.Video{ID: id, Content: content}
}

func sumBlobBytes(cluster *testcluster.Cluster) (totalBytes int64) {
	_ = filepath.Walk(filepath.Join(cluster.Directory, "data"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && strings.HasSuffix(path, ".blob") {
			totalBytes += info.Size()
		}
		return nil
	})
	return totalBytes
}

// checkExtensions reads the whole video under several extensions.
func checkExtensions(t *testing.T, cluster *testcluster.Cluster, proxyURL string, video testcluster.Video) {
	for _, extension := range []string{".mp4", ".Other.1"} {
		testcluster.Require(t, cluster.CheckVideo(proxyURL, testcluster.Video{ID: video.ID + extension, Content: video.Content}))
	}
}

// checkRanges sends the requests of players through a proxy. The video has more than 2 MiB.
func checkRanges(t *testing.T, cluster *testcluster.Cluster, proxyURL string, video testcluster.Video) {
	read := func(expectedStatus int, header http.Header) testcluster.Response {
		t.Helper()
		return cluster.Send(testcluster.Request{Method: http.MethodGet, URL: proxyURL + "/v1/videos/" + video.ID, Header: header}, expectedStatus)
	}
	sizeBytes := len(video.Content)
	for specifier, bounds := range map[string][2]int{
		"0-1": {0, 2}, "1048570-1048590": {1048570, 1048591}, "2000000-": {2000000, sizeBytes}, "-500": {sizeBytes - 500, sizeBytes},
	} {
		response := read(http.StatusPartialContent, http.Header{"Range": {"bytes=" + specifier}})
		actualRange, expectedRange := response.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1]-1, sizeBytes)
		if actualRange != expectedRange || !bytes.Equal(response.Content, video.Content[bounds[0]:bounds[1]]) {
			t.Errorf("range=%s: wrong content, or actualRange=%q expectedRange=%q", specifier, actualRange, expectedRange)
		}
	}
	header := read(http.StatusOK, nil).Header
	if !strings.Contains(header.Get("Cache-Control"), "immutable") || header.Get("Access-Control-Allow-Origin") != "*" || header.Get("Accept-Ranges") != "bytes" {
		t.Errorf("header=%v", header)
	}
	read(http.StatusNotModified, http.Header{"If-None-Match": header["Etag"]})
	read(http.StatusPartialContent, http.Header{"Range": {"bytes=5-9"}, "If-Range": header["Etag"]})
	if response := read(http.StatusOK, http.Header{"Range": {"bytes=2000000-"}, "If-Range": {`"other"`}}); !bytes.Equal(response.Content, video.Content) {
		t.Errorf("a failed If-Range returned sizeBytes=%d", len(response.Content))
	}
	read(http.StatusRequestedRangeNotSatisfiable, http.Header{"Range": {"bytes=99000000-"}})
	if output := cluster.Run("download", video.ID, "--endpoint", proxyURL); output != strings.TrimSpace(string(video.Content)) {
		t.Errorf("the verifying client got sizeBytes=%d", len(output))
	}
}
