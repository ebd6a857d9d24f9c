//go:build external

package deploy

import (
	"bytes"
	"fmt"
	"net/http"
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
		testcluster.WaitUntil(t, node.Name+" confirms the upload", func() error {
			response, err := fetchTarget(t, node.URL, httputil.UploadHealthPath, header)
			if response.StatusCode != http.StatusNoContent {
				return fmt.Errorf("status=%d", response.StatusCode)
			}
			return err
		})
	}
}
