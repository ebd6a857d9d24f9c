package deploy

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// setExpiry signs the certificate baseName.crt of a process again, with another expiry.
func setExpiry(t *testing.T, cluster *testcluster.Cluster, process *testcluster.Process, baseName string, expiresAt time.Time) {
	ca, err := tls.LoadX509KeyPair(cluster.GetCAPath(), filepath.Join(filepath.Dir(cluster.GetCAPath()), "ca.key"))
	testcluster.Require(t, err)
	basePath := filepath.Join(process.ConfigDirectory, "credentials", baseName)
	pair, err := tls.LoadX509KeyPair(basePath+".crt", basePath+".key")
	testcluster.Require(t, err)
	pair.Leaf.NotAfter = expiresAt
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, ca.Leaf, pair.Leaf.PublicKey, ca.PrivateKey)
	testcluster.Require(t, err)
	testcluster.Require(t, os.WriteFile(basePath+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

func TestCertificateExpiry(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true})
	node, controller := cluster.Nodes[4], cluster.Controllers[0]
	waitForText := func(getText func() string, expectedTexts ...string) {
		t.Helper()
		testcluster.WaitUntil(t, "the expected text appears", func() error {
			actual := getText()
			for _, expected := range expectedTexts {
				if !strings.Contains(actual, expected) {
					return fmt.Errorf("expected=%q actual=%s", expected, actual)
				}
			}
			return nil
		})
	}
	getStatus := func() string {
		_, err := cluster.TryRun("status", "--node", node.Name)
		return fmt.Sprintf("%s\nerr=%v", cluster.Run("status"), err)
	}

	expiresAt := time.Now().Add(20 * 24 * time.Hour)
	for _, process := range []*testcluster.Process{node, controller} {
		setExpiry(t, cluster, process, "process", expiresAt)
		process.Reload()
	}
	waitForText(getStatus, "HEALTHY", "expire soon on "+node.Name+", "+controller.Name, "secrets renew", "err=<nil>")
	waitForText(func() string {
		return string(cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.AdminURL + "/metrics"}, http.StatusOK).Content)
	}, fmt.Sprintf(`coralreel_certificate_expiry_timestamp_seconds{use="process"} %g`, float64(expiresAt.Unix())),
		`{use="ca"}`, `{use="http"}`, `{use="admin"}`)

	for _, baseName := range []string{"listener", "process"} {
		setExpiry(t, cluster, node, baseName, time.Now().Add(-time.Minute))
		offset := len(node.ReadLog())
		node.SendSignal(syscall.SIGHUP)
		waitForText(func() string { return node.ReadLog()[offset:] }, "reload failed", baseName+".crt", "expired")
		cluster.Client.CloseIdleConnections()
		cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.URL + "/healthz"}, http.StatusOK)
		waitForText(getStatus, "DEGRADED", baseName+".crt", "not safe to stop: it could not serve after a restart")
	}

	cluster.Run("secrets", "renew")
	node.Reload()
	waitForText(getStatus, "HEALTHY", "expire soon on "+controller.Name+":", "err=<nil>")
}
