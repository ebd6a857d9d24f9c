//go:build external

package deploy

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/secrets"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestRotationUnderLoad follows the rotation runbooks on a cluster whose public listeners have a supplied
// certificate, and whose admin listeners have one under the cluster's CA.
func TestRotationUnderLoad(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true, SuppliesCertificate: true, Settings: []string{"cache.memory_bytes = 0"}})
	idleNode := cluster.Nodes[len(cluster.Nodes)-1] // It takes no requests, so it can restart without a load balancer.
	load := startLoad(t, cluster, getNodeURLs(cluster.Nodes[:len(cluster.Nodes)-1])...)
	runStep := func(step string) {
		cluster.Run("secrets", step)
		for _, process := range cluster.GetProcesses() {
			process.Reload()
		}
		// The restart opens new connections to every peer, which established ones would hide.
		idleNode.Kill()
		cluster.Start(idleNode)
		cluster.WaitUntilHealthy()
	}

	oldAdminToken, oldUploadToken := cluster.GetToken("admin"), cluster.GetToken("upload")
	expectOldTokens := func(adminStatus, uploadStatus int) {
		for _, node := range cluster.Nodes {
			cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.AdminURL + "/v1/discovery", Token: oldAdminToken}, adminStatus)
			cluster.Send(testcluster.Request{Method: http.MethodPost, URL: node.URL + "/v1/upload-urls", Token: oldUploadToken}, uploadStatus)
		}
	}
	runStep("add-tokens")
	expectOldTokens(http.StatusOK, http.StatusCreated)
	load.setUploadToken(cluster.GetToken("upload"))
	runStep("retire-tokens")
	expectOldTokens(http.StatusUnauthorized, http.StatusUnauthorized)

	expectedCertificate := cluster.PrivateCA.IssueServerCertificate()
	runStep("renew")
	connection, err := tls.Dial("tcp", cluster.Nodes[0].Address, cluster.PrivateCA.NewTLSConfig())
	testcluster.Require(t, err)
	if !connection.ConnectionState().PeerCertificates[0].Equal(expectedCertificate) {
		t.Error("the public listener serves the previous certificate")
	}
	testcluster.Require(t, connection.Close())

	oldCredentials, err := secrets.LoadCredentials(filepath.Join(idleNode.ConfigDirectory, "credentials"))
	testcluster.Require(t, err)
	runStep("add-ca")
	restartControllers(cluster)
	runStep("switch-ca")
	testcluster.Require(t, tryHandshake(cluster.Nodes[0].RPCAddress, oldCredentials))
	runStep("retire-ca")
	restartControllers(cluster)
	for _, process := range cluster.GetProcesses() {
		expectRejection(t, process.RPCAddress, oldCredentials)
	}
	// Only a reloaded certificate verifies under the new CA.
	cluster.Client.CloseIdleConnections()
	expectOldTokens(http.StatusUnauthorized, http.StatusUnauthorized)
	cluster.Run("cluster", "pause-demotion", "--yes")
	load.finish()
	checkCommandsOverTLS(t, cluster)
}

func restartControllers(cluster *testcluster.Cluster) {
	for _, controller := range cluster.Controllers {
		cluster.Stop(controller)
		cluster.Start(controller)
		cluster.WaitUntilHealthy()
	}
}

func checkCommandsOverTLS(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.Require(t, os.WriteFile(filepath.Join(cluster.Directory, "clip"), []byte("content"), 0o600))
	id := cluster.Run("upload", "clip")
	if content := cluster.Run("download", id); content != "content" || !strings.Contains(cluster.Run("list"), id) {
		t.Errorf("id=%s is not listed, or has content=%q", id, content)
	}
	if _, err := cluster.TryRun("status", "--ca-file", "clip"); err == nil || !strings.Contains(err.Error(), "no PEM certificate") {
		t.Errorf("with a malformed --ca-file: err=%v", err)
	}
	untrusting := cluster.NewCommand("status")
	untrusting.Env = append(untrusting.Env, "CORALREEL_CA_FILE=")
	if output, err := untrusting.CombinedOutput(); err == nil || !strings.Contains(string(output), "pass --ca-file") {
		t.Errorf("without CORALREEL_CA_FILE: err=%v output=%s", err, output)
	}
}
