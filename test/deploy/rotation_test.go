//go:build external

package deploy

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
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
	previousAdminCertificate := fetchCertificate(t, cluster, cluster.Nodes[0].AdminAddress)
	runStep("renew")
	if !fetchCertificate(t, cluster, cluster.Nodes[0].Address).Equal(expectedCertificate) {
		t.Error("the public listener serves the previous certificate")
	}
	renewedPEM, err := os.ReadFile(filepath.Join(cluster.Nodes[0].ConfigDirectory, "credentials", "listener.crt"))
	testcluster.Require(t, err)
	renewedBlock, _ := pem.Decode(renewedPEM)
	if actual := fetchCertificate(t, cluster, cluster.Nodes[0].AdminAddress); actual.Equal(previousAdminCertificate) || !bytes.Equal(actual.Raw, renewedBlock.Bytes) {
		t.Error("the admin listener does not serve the renewed certificate")
	}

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

func TestBothListenersReloadASuppliedCertificate(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true, SuppliesCertificate: true})
	node, path := cluster.Nodes[1], cluster.PrivateCA.ServerPath
	node.Kill()
	node.ExtraArguments = []string{"--set", "admin.tls_certificate_file=" + path, "--set", "admin.tls_key_file=" + path}
	cluster.Start(node)
	cluster.WaitUntilHealthy()
	expectedCertificate := cluster.PrivateCA.IssueServerCertificate()
	node.Reload()
	for _, address := range []string{node.Address, node.AdminAddress} {
		if !fetchCertificate(t, cluster, address).Equal(expectedCertificate) {
			t.Errorf("address=%s serves the previous certificate", address)
		}
	}
}

// fetchCertificate verifies a new connection to address, and returns its certificate.
func fetchCertificate(t *testing.T, cluster *testcluster.Cluster, address string) *x509.Certificate {
	configuration := cluster.PrivateCA.NewTLSConfig()
	certificatesPEM, err := os.ReadFile(cluster.GetCAPath())
	testcluster.Require(t, err)
	configuration.RootCAs = configuration.RootCAs.Clone()
	configuration.RootCAs.AppendCertsFromPEM(certificatesPEM)
	connection, err := tls.Dial("tcp", address, configuration)
	testcluster.Require(t, err)
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0]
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
