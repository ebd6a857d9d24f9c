//go:build external

// This test needs chromium and node on PATH, and `npm ci` in testdata/tus.
package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coralreel/coralreel/internal/testutil/browsertest"
)

func uploadWithNode(c cluster, path, endpoint string) (id string) {
	command := exec.CommandContext(c.Context(), "node", "testdata/tus/main.js", path, endpoint)
	command.Stderr = c.Output()
	output, err := command.Output()
	c.requireSuccess(err)
	return strings.TrimSpace(string(output))
}

// uploadWithChromium uploads from a page of another origin than the endpoint's.
func uploadWithChromium(c cluster, path, endpoint string) (id string) {
	files := http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir("testdata/tus")))
	files.HandleFunc("/clip", func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, path) })
	site := httptest.NewServer(files)
	c.Cleanup(site.Close)
	browser := browsertest.Start(c.T, 3*time.Minute)
	browser.RunActions(chromedp.Navigate(site.URL))
	return browser.EvaluateText(fmt.Sprintf(`import("/node_modules/tus-js-client/dist/tus.min.js").then(async () =>
		(await import("/upload.js")).uploadFile(tus, new Blob([await (await fetch("/clip")).arrayBuffer()]), %q))`, endpoint))
}

// With -resumable-runs, the clip has its full size, and the test prints the bytes sent per byte.
func TestTusClients(t *testing.T) {
	c := startCluster(t, 3, 3)
	sizeBytes := clipBytes / 10
	if *resumableRunCount > 0 {
		sizeBytes = clipBytes
	}
	path, content := filepath.Join(t.TempDir(), "clip"), generateContent(sizeBytes)
	c.requireSuccess(os.WriteFile(path, content, 0o600))
	for range max(1, *resumableRunCount) {
		for name, upload := range map[string]func(c cluster, path, endpoint string) string{"Node.js": uploadWithNode, "Chromium": uploadWithChromium} {
			c.runStep(name, func(c cluster) {
				signedPath, keeper := c.createResumableURL("--region", "east")
				restartErrors := make(chan error, 1)
				link := c.startLink("east-0", &droppingLink{dropBytes: int64(sizeBytes / 6), onDrop: func(dropNumber int64) {
					if dropNumber == 3 {
						_, killErr := c.tryCommand("dev", "kill", keeper)
						go func() {
							_, err := c.tryCommand("dev", "restart", keeper)
							restartErrors <- errors.Join(killErr, err)
						}()
					}
				}})
				uploaded := video{upload(c, path, link.url+signedPath), content}
				c.expect(link.sentBytes.Load() >= int64(sizeBytes), "sentBytes=%d, expected the whole clip", link.sentBytes.Load())
				c.requireSuccess(<-restartErrors)
				c.Logf("sent per byte: %.3f", float64(link.sentBytes.Load())/float64(sizeBytes))
				c.waitUntil(func() error { return readVideo(c.getNode("west-0"), uploaded) })
				contentType := c.expectStatus(http.StatusOK, http.MethodHead, uploaded.getURL(c.getNode("west-0")), nil).header.Get("Content-Type")
				c.expect(contentType == "video/mp4", "contentType=%q, expected the filetype of the metadata", contentType)
			})
		}
	}
}
