//go:build external

package deploy

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// nginxMainConfiguration stands for the distribution's nginx.conf, with every path in the test's directory.
const nginxMainConfiguration = `daemon off;
pid nginx.pid;
error_log stderr warn;
%s
http {
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    access_log off;
    include %s;
}
`

func (site proxySite) startNginx(replacements ...string) (address string) {
	address = site.allocateAddress()
	includePath := site.adaptConfiguration("deploy/nginx/coralreel.conf", append(replacements, "listen 443", "listen "+address,
		"127.0.0.1:6999", site.allocateAddress(), "/var/cache/nginx/coralreel", filepath.Join(site.directory, "cache"))...)
	manual, err := os.ReadFile(testcluster.GetSourcePath("docs/cdn.md"))
	testcluster.Require(site.t, err)
	connectionLimits := regexp.MustCompile("(?s)```nginx(.*?)```").FindSubmatch(manual)[1]
	path := filepath.Join(site.directory, "nginx.conf")
	testcluster.Require(site.t, os.WriteFile(path, fmt.Appendf(nil, nginxMainConfiguration, connectionLimits, includePath), 0o600))
	site.runNginxDropIn()
	command := exec.Command("nginx", "-p", site.directory, "-c", path)
	if !site.hasNginxMaster {
		command.Args = append(command.Args, "-g", "master_process off;")
	}
	return site.startProxy(command, address)
}

func startNginx(t *testing.T, cluster *testcluster.Cluster) string {
	return "https://" + newProxySite(t, cluster).startNginx(
		"/etc/nginx/videos.pem", cluster.PrivateCA.ServerPath, "/etc/nginx/coralreel-ca.crt", cluster.GetCAPath())
}

func TestNginxCachesVideosButNoErrors(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true, Settings: []string{"cache.memory_bytes = 0"}})
	proxyURL := startNginx(t, cluster)
	expectRead := func(id, byteRange string, expectedStatus int, expectedCacheStatus string) {
		t.Helper()
		request := testcluster.Request{Method: http.MethodGet, URL: proxyURL + "/v1/videos/" + id, Header: http.Header{"Range": {"bytes=" + byteRange}}}
		if actual := cluster.Send(request, expectedStatus).Header.Get("X-Cache-Status"); actual != expectedCacheStatus {
			t.Errorf("range=%s status=%d: actualCacheStatus=%q expectedCacheStatus=%q", byteRange, expectedStatus, actual, expectedCacheStatus)
		}
	}
	cached := checkUploadIsStreamed(t, cluster, proxyURL)
	expectRead(cached.ID, "0-1", http.StatusPartialContent, "MISS")
	expectRead(cached.ID, "3000000-3000001", http.StatusPartialContent, "MISS")
	expectRead(cached.ID, "0-", http.StatusPartialContent, "MISS")
	expectRead(cached.ID+"?bypass=1", "100-200", http.StatusPartialContent, "HIT")
	checkExtensions(t, cluster, proxyURL, cached)
	checkExtensions(t, cluster, proxyURL, cluster.Upload([]byte("not cached")))
	checkRanges(t, cluster, proxyURL, cluster.Upload(cached.Content))
	checkRanges(t, cluster, proxyURL, cached)

	deleted := cluster.Upload([]byte("deleted"))
	cluster.Run("delete", deleted.ID, "--endpoint", proxyURL)
	for range 2 {
		expectRead(strings.Repeat("A", len(deleted.ID)), "0-", http.StatusNotFound, "MISS")
		expectRead(deleted.ID, "0-", http.StatusGone, "MISS")
	}

	// Only an upstream node without a replica stays up, so nginx fails over to it, and it must answer 503.
	uncached := cluster.Upload([]byte("uncached"))
	placement, err := cluster.FetchPlacement(uncached)
	testcluster.Require(t, err)
	survivorIndex := slices.IndexFunc(cluster.Nodes, func(node *testcluster.Process) bool {
		return !slices.Contains(placement.Replicas, struct{ Node string }{node.Name})
	})
	killed := slices.Delete(slices.Clone(cluster.Nodes), survivorIndex, survivorIndex+1)
	for _, node := range killed {
		node.Kill()
	}
	for range 2 {
		expectRead(uncached.ID, "0-", http.StatusServiceUnavailable, "MISS")
	}
	testcluster.Require(t, cluster.CheckVideo(proxyURL, cached))
	cluster.Start(killed...)
	cluster.WaitUntilHealthy()
	expectRead(uncached.ID, "0-", http.StatusPartialContent, "MISS")
	expectRead(uncached.ID, "0-", http.StatusPartialContent, "HIT")

	// A takedown reaches the cache only through a purge, which covers every URL. checkRanges has cached the manifest.
	for _, suffix := range []string{"/manifest", "%2Fmanifest?a"} {
		expectRead(cached.ID+suffix, "3000000-", http.StatusOK, "HIT")
	}
	for _, extension := range []string{".mp4", ".Other"} {
		expectRead(cached.ID+extension, "0-", http.StatusPartialContent, "HIT")
	}
	cluster.Run("delete", cached.ID)
	expectRead(cached.ID, "3000000-", http.StatusPartialContent, "HIT")
	testcluster.Require(t, exec.Command(testcluster.GetSourcePath("deploy/nginx/purge.sh"), cached.ID, filepath.Join(cluster.Directory, "cache")).Run())
	for _, byteRange := range []string{"0-", "3000000-", "-1"} {
		expectRead(cached.ID, byteRange, http.StatusGone, "MISS")
		expectRead(cached.ID+".mp4", byteRange, http.StatusGone, "MISS")
		expectRead(cached.ID+"/manifest", byteRange, http.StatusGone, "MISS")
	}
	testcluster.Require(t, filepath.WalkDir(filepath.Join(cluster.Directory, "cache"), func(path string, entry fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); err == nil && !entry.IsDir() && bytes.Contains(content, []byte(cached.ID)) {
			return fmt.Errorf("path=%q still has a part of the purged video", path)
		}
		return err
	}))
}
