//go:build external

package deploy

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// runNginxDropIn runs the commands that systemd runs before it starts nginx.
func (site proxySite) runNginxDropIn() {
	dropIn, err := os.ReadFile(site.adaptConfiguration("deploy/nginx/coralreel-cache.conf",
		"/var/cache/nginx/coralreel", filepath.Join(site.directory, "cache")))
	testcluster.Require(site.t, err)
	for line := range strings.Lines(string(dropIn)) {
		if commandLine, isCommand := strings.CutPrefix(line, "ExecStartPre="); isCommand {
			arguments := strings.Fields(commandLine)
			testcluster.Require(site.t, exec.Command(arguments[0], arguments[1:]...).Run())
		}
	}
}

func TestNginxServesNoTruncatedCacheFileAfterPowerLoss(t *testing.T) {
	t.Parallel()
	content := testcluster.GenerateContent(1 << 20)
	serveVideo := func(_ string, writer http.ResponseWriter, request *http.Request) {
		serveMockVideo(writer, request, bytes.NewReader(content))
	}
	checkRead := func(site proxySite) {
		response, err := fetchTarget(t, site.startPlainNginx(os.DevNull), mockVideoPath, http.Header{"Connection": {"close"}})
		if err != nil || !bytes.Equal(response.Content, content) {
			t.Fatalf("receivedBytes=%d expectedBytes=%d err=%v", len(response.Content), len(content), err)
		}
	}
	crashedSite, rebootedSite := newMockSite(t, serveVideo), newMockSite(t, serveVideo)
	checkRead(crashedSite)
	cacheDirectory := filepath.Join(crashedSite.directory, "cache")
	testcluster.WaitUntil(t, "the cache file is complete", func() error {
		paths, _ := filepath.Glob(filepath.Join(cacheDirectory, "?", "??", strings.Repeat("?", 32)))
		if len(paths) != 1 {
			return fmt.Errorf("paths=%q", paths)
		}
		return os.Truncate(paths[0], int64(len(content)/2))
	})
	testcluster.Require(t, os.CopyFS(filepath.Join(rebootedSite.directory, "cache"), os.DirFS(cacheDirectory)))
	checkRead(rebootedSite)
}
