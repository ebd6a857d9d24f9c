package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/internal/archive"
)

func TestListTokenExportsAndChangesNothing(t *testing.T) {
	c := startCluster(t, 3, 3)
	videos := c.uploadVideos(3, smallBytes)
	c.runCommand("delete", videos[2].id)
	token := c.issueToken("backup", "list")
	reloadTokens := func(expectedStatus int) {
		c.signalNodes(c.getNodes(), syscall.SIGHUP)
		for _, node := range c.getNodes() {
			c.waitUntil(func() error {
				_, err := c.tryRequest(expectedStatus, http.MethodGet, node.AdminURL+"/v1/discovery", nil, "Authorization", "Bearer "+token)
				return err
			})
		}
	}
	reloadTokens(http.StatusOK)

	directory := t.TempDir()
	for range 2 { // The second run verifies the cluster's copies.
		c.runCommand("export", directory, "--token", token)
	}
	manifest, err := archive.ReadManifest(directory)
	c.requireSuccess(err)
	c.expect(manifest.IsComplete && manifest.Videos == 2 && manifest.Tombstones > 0, "manifest=%+v", manifest)

	for _, arguments := range [][]string{
		{"delete", videos[0].id}, {"demote", videos[0].id}, {"promote", videos[0].id}, {"import", directory},
		{"upload", archive.GetManifestPath(directory)}, {"read-url", videos[0].id}, {"status"}, {"cluster", "pause-demotion", "--yes"},
	} {
		output, err := c.newCommand(append(arguments, "--token", token)...).CombinedOutput()
		c.expect(err != nil && strings.Contains(string(output), "wrong token"), "command=%s err=%v output=%q", arguments[0], err, output)
	}
	for _, path := range []string{"/debug/pprof/", "/v1/videos/", "/v1/cluster/unknown"} {
		c.expectStatus(http.StatusUnauthorized, http.MethodGet, c.getNode("east-0").AdminURL+path, nil, "Authorization", "Bearer "+token)
	}
	listing := c.runCommand("list", "--token", token)
	c.expect(len(strings.Fields(listing)) == 2 && strings.Contains(listing, videos[0].id), "listing=%q", listing)

	c.requireSuccess(exec.Command(executable, "secrets", "revoke-token", "backup", "--output", filepath.Join(c.directory, "deployment")).Run())
	reloadTokens(http.StatusUnauthorized)
	c.waitUntil(func() error {
		nodeLogs, _ := c.readLogs()
		return checkCondition(countAuditLines(nodeLogs, "msg=list", "outcome=succeeded caller=backup") > 0 &&
			countAuditLines(nodeLogs, "msg=delete", "outcome=refused caller=backup") > 0, "an audit line is missing:\n%s", nodeLogs)
	})
}
