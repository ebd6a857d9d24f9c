//go:build external

package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestPublicURLsRunbook gives a running cluster public URLs. The PrivateCA stands for one that browsers trust.
func TestPublicURLsRunbook(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true, Settings: []string{`http.drain_period = "0s"`}})
	video := cluster.Upload(testcluster.GenerateContent(100_000))
	topologyPath := filepath.Join(cluster.Directory, "topology.toml")
	publicTable := fmt.Sprintf("[public]\nurl = 'https://localhost:{port}'\ncertificate_file = %q\nkey_file = %[1]q\n", cluster.PrivateCA.ServerPath)
	testcluster.Require(t, os.WriteFile(topologyPath, []byte(readManifestFile(t, topologyPath)+publicTable), 0o600))
	cluster.Run("secrets", "enable-tls", "topology.toml")
	cluster.Stop(cluster.Nodes...)
	cluster.Start(cluster.Nodes...)
	cluster.WaitUntilHealthy()
	cluster.Run("cluster", "set-urls", "topology.toml", "--yes")

	node := cluster.Nodes[0]
	publicURL := strings.Replace(node.URL, "127.0.0.1", "localhost", 1)
	testcluster.WaitUntil(t, "the map has the public URL", func() error {
		var discovery struct{ Nodes []struct{ URL string } }
		if err := cluster.CallAdmin(http.MethodGet, "/v1/discovery", &discovery); err != nil || discovery.Nodes[0].URL != publicURL {
			return fmt.Errorf("discovery=%v err=%w", discovery, err)
		}
		return nil
	})
	fetchCertificate := func(baseURL string, configuration *tls.Config) *x509.Certificate {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: configuration, DisableKeepAlives: true}}
		response, err := client.Head(baseURL + "/v1/videos/" + video.ID)
		testcluster.Require(t, err)
		testcluster.Require(t, response.Body.Close())
		return response.TLS.PeerCertificates[0]
	}
	fetchCertificate(publicURL, cluster.PrivateCA.NewTLSConfig())
	testcluster.Require(t, cluster.CheckVideo(publicURL, video))

	metrics := cluster.Send(testcluster.Request{Method: http.MethodGet, URL: node.AdminURL + "/metrics"}, http.StatusOK).Content
	if series := `coralreel_certificate_expiry_timestamp_seconds{use="public"}`; !strings.Contains(string(metrics), series) {
		t.Errorf("the alert's series=%s is absent", series)
	}

	t.Log("A client that dials the node's address keeps the cluster's CA, also in its form for browsers")
	browserRoots := x509.NewCertPool()
	browserRoots.AppendCertsFromPEM([]byte(cluster.Run("secrets", "browser-ca")))
	fetchCertificate(node.URL, &tls.Config{RootCAs: browserRoots})

	t.Log("A renewal needs no signal")
	renewed := cluster.PrivateCA.IssueServerCertificate()
	testcluster.WaitUntil(t, "the node presents the renewed certificate", func() error {
		if actual := fetchCertificate(publicURL, cluster.PrivateCA.NewTLSConfig()); !actual.Equal(renewed) {
			return fmt.Errorf("serialNumber=%s, expected %s", actual.SerialNumber, renewed.SerialNumber)
		}
		return nil
	})
}
