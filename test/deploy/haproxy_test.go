//go:build external

package deploy

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// haproxySocketPath is the shipped address of HAProxy behind nginx.
const haproxySocketPath = "/run/haproxy/coralreel.sock"

func (site proxySite) writeHAProxyConfiguration(replacements ...string) (path string) {
	// The shipped limit needs more files than a user may open, and a change of the user would clear the parent-death signal.
	path = site.adaptConfiguration("deploy/haproxy/haproxy.cfg", append(replacements,
		"abns@${.FILE}", "abns@"+site.allocateAddress(), "maxconn 104000", "maxconn 450",
		"maxconn 100000", "maxconn 400", "no strict-limits", "zero-warning",
		"user haproxy\n    group haproxy", "nbthread 2")...)
	if site.writeRoutes != nil {
		site.writeRoutes(path)
	}
	return path
}

func (site proxySite) startHAProxy(replacements ...string) (address string) {
	address = site.allocateAddress()
	path := site.writeHAProxyConfiguration(append(replacements, "bind :443", "bind "+address)...)
	return site.startProxy(exec.Command("haproxy", "-db", "-f", path), address)
}

// allocateSocketPath avoids TempDir, whose name can exceed the 107 bytes of a socket's path.
func (site proxySite) allocateSocketPath() string {
	directory, err := os.MkdirTemp("", "socket") //nolint:usetesting // See above.
	testcluster.Require(site.t, err)
	site.t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return filepath.Join(directory, "haproxy")
}

// listSocketReplacements returns the edit that the configuration's comment describes for nginx.
func listSocketReplacements(socketPath string) []string {
	return []string{"bind :443", "#", "# bind " + haproxySocketPath, "bind " + socketPath}
}

func (site proxySite) startHAProxyBehindNginx(replacements ...string) (socketPath string) {
	return site.startHAProxyAtSocket(site.allocateSocketPath(), replacements...)
}

func (site proxySite) startHAProxyAtSocket(socketPath string, replacements ...string) string {
	path := site.writeHAProxyConfiguration(append(replacements, listSocketReplacements(socketPath)...)...)
	return site.startProxy(exec.Command("haproxy", "-db", "-f", path), socketPath)
}

func startHAProxy(t *testing.T, cluster *testcluster.Cluster) string {
	return "https://" + newProxySite(t, cluster).startHAProxy(
		"/etc/haproxy/videos.pem", cluster.PrivateCA.ServerPath, "/etc/haproxy/coralreel-ca.crt", cluster.GetCAPath())
}

// TestRollingRestartFailsNoRequest follows the upgrade runbook. The caches are off, so every read needs peers.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true, Settings: []string{"cache.memory_bytes = 0"}})
	load := startLoad(t, cluster, startHAProxy(t, cluster))
	restartControllers(cluster)
	for _, node := range cluster.Nodes {
		testcluster.WaitUntil(t, node.Name+" is safe to stop", func() error {
			_, err := cluster.TryRun("status", "--node", node.Name)
			return err
		})
		cluster.Stop(node)
		cluster.Start(node)
	}
	load.finish()
}

func TestHAProxyStreamsAndFailsOver(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true})
	checkStreamsAndFailover(t, cluster, startHAProxy(t, cluster))
}

func checkStreamsAndFailover(t *testing.T, cluster *testcluster.Cluster, proxyURL string) {
	video := checkUploadIsStreamed(t, cluster, proxyURL)
	checkExtensions(t, cluster, proxyURL, video)
	checkRanges(t, cluster, proxyURL, video)

	checkReads := func() {
		for range 4 {
			testcluster.Require(t, cluster.CheckVideo(proxyURL, video))
		}
	}
	cluster.Nodes[0].Kill()
	checkReads()
	cluster.Nodes[1].SendSignal(syscall.SIGSTOP)
	checkReads()
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	testcluster.WaitUntil(t, "another region serves", func() error { return cluster.CheckVideo(proxyURL, video) })
	checkReads()
}

// A label of over 63 characters fails without a query.
func TestHAProxyStartsWithAnUnresolvableNode(t *testing.T) {
	t.Parallel()
	site := newNamingSite(t, "none", "")
	site.nodeAddresses["east-0"] = strings.Repeat("a", 64) + ".invalid:7000"
	waitUntilAvoided(t, http.MethodGet, site.startPlainHAProxy("no strict-limits", "")+mockVideoPath+"?", "east-0")
}
