//go:build external

package deploy

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/admin/admintest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestEveryNodeConfirmsAnUploadOnAFullLink(t *testing.T) {
	options := devcluster.Options{Executable: testcluster.New(t, testcluster.Options{}).NewCommand().Path, RegionRoundTrip: 20 * time.Millisecond}
	cluster := &routedCluster{Cluster: admintest.Start(t, options), t: t}
	cluster.runCommand("dev", "bandwidth", "10Mbit")
	header := http.Header{"Authorization": {"Bearer " + cluster.Token}, httputil.UploadAttemptField: {"key"}}
	content := testcluster.GenerateContent(12 << 20)
	var uploads sync.WaitGroup
	t.Cleanup(uploads.Wait)
	uploads.Go(func() {
		for wait.Sleep(t.Context(), 10*time.Millisecond) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[0].URL+"/v1/videos", bytes.NewReader(content))
			request.Header = header
			if response, err := http.DefaultClient.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}
	})
	for _, node := range cluster.Nodes {
		waitUntilConfirmed(t, node.URL, httputil.UploadHealthPath, header)
	}
}

func TestEveryNodeConfirmsASlowReadOnAFullLink(t *testing.T) {
	options := devcluster.Options{
		Executable: testcluster.New(t, testcluster.Options{}).NewCommand().Path, RegionRoundTrip: 20 * time.Millisecond,
		NodesPerRegion: 4, Settings: []string{"stripe.width=4"},
	}
	cluster := &routedCluster{Cluster: admintest.Start(t, options), t: t}
	testcluster.Require(t, os.WriteFile(filepath.Join(cluster.Options.Directory, "clip"), testcluster.GenerateContent(32<<20), 0o600))
	id := string(bytes.TrimSpace(cluster.runCommand("upload", "clip")))
	cluster.runCommand("demote", id)
	cluster.runCommand("dev", "bandwidth", "1Mbit")
	for offset := 1 << 20; offset < 32<<20; offset += 1 << 20 { // A fifth of these bytes cross regions, in 26 s or more.
		sendRaw(t, strings.TrimPrefix(cluster.Nodes[0].URL, "http://"),
			fmt.Sprintf("GET /v1/videos/%s HTTP/1.1\r\nHost: node\r\nRange: bytes=%d-%d\r\n\r\n", id, offset, offset+1<<20-1))
	}
	for _, node := range cluster.Nodes[:options.NodesPerRegion] {
		waitUntilConfirmed(t, node.URL, httputil.SlowReadsPath, http.Header{})
	}
}

func waitUntilConfirmed(t *testing.T, nodeURL, path string, header http.Header) {
	testcluster.WaitUntil(t, nodeURL+path+" answers 204", func() error {
		response, err := fetchTarget(t, nodeURL, path, header)
		if response.StatusCode != http.StatusNoContent {
			return fmt.Errorf("status=%d", response.StatusCode)
		}
		return err
	})
}
