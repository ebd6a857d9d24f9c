//go:build external

package deploy

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// TestEnableTLSRunbook starts from a plain HTTP cluster whose topology, like one of release 0.1.0, has no plaintext key.
func TestEnableTLSRunbook(t *testing.T) {
	operator := &operator{t: t, Cluster: testcluster.Deploy(t, testcluster.Options{Settings: []string{`http.drain_period = "0s"`}})}
	operator.videos = append(operator.videos, operator.Upload(testcluster.GenerateContent(3<<20)))
	added := operator.appendNodes("east", 10)
	topologyPath := filepath.Join(operator.Directory, "topology.toml")
	topology, err := os.ReadFile(topologyPath)
	testcluster.Require(t, err)
	testcluster.Require(t, os.WriteFile(topologyPath, bytes.Replace(topology, []byte("plaintext = true"), nil, 1), 0o600))
	operator.Run("cluster", "add", "topology.toml", "--yes")
	operator.installNodes(added)
	operator.expectDiscovery()

	operator.Run("secrets", "enable-tls", "topology.toml")
	stopClient := startClientWithBothSchemes(t, operator.Cluster)
	for _, node := range operator.Nodes {
		testcluster.WaitUntil(t, node.Name+" is safe to stop", func() error {
			_, err := operator.TryRun("status", "--node", node.Name)
			return err
		})
		operator.Stop(node)
		node.URL, node.AdminURL = "https://"+node.Address, "https://"+node.AdminAddress
		operator.Start(node)
		operator.Run("cluster", "set-urls", "topology.toml", node.Name, "--yes")
		operator.expectDiscovery()
	}
	stopClient()
	if output := operator.Run("cluster", "set-urls", "topology.toml"); !strings.Contains(output, "Nothing to change") {
		t.Errorf("output=%q", output)
	}
	operator.checkVideos()
	operator.Run("status", "--endpoint", operator.Nodes[0].Address) // With a CA file, a missing scheme means https.
	checkCommandsOverTLS(t, operator.Cluster)
	checkGoClientOverTLS(t, operator.Cluster, operator.videos[0])
}

// expectDiscovery waits until the first node reports the current URLs of every node.
func (operator *operator) expectDiscovery() {
	testcluster.WaitUntil(operator.t, "discovery has the current URLs", func() error {
		response, err := operator.TrySend(testcluster.Request{
			Method: http.MethodGet, URL: operator.Nodes[0].URL + "/v1/discovery", Token: operator.GetToken("admin"),
		}, http.StatusOK)
		for _, node := range operator.Nodes {
			if expected := fmt.Sprintf(`"url":%q,"admin_url":%q`, node.URL, node.AdminURL); !strings.Contains(string(response.Content), expected) {
				return fmt.Errorf("expected=%s actual=%s err=%v", expected, response.Content, err) //nolint:errorlint // It may be nil.
			}
		}
		return nil
	})
}

// startClientWithBothSchemes uploads and downloads until stop, and accepts no failure.
func startClientWithBothSchemes(t *testing.T, cluster *testcluster.Cluster) (stop func()) {
	var endpoints []string
	for _, node := range cluster.Nodes {
		endpoints = append(endpoints, "http://"+node.Address, "https://"+node.Address)
	}
	videos, content := newGoClient(t, cluster, endpoints...), testcluster.GenerateContent(20_000)
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	calls.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			video, err := videos.Upload(ctx, bytes.NewReader(content), client.UploadOptions{})
			if err == nil {
				_, err = videos.Download(ctx, video.ID, io.Discard)
			}
			if err != nil && ctx.Err() == nil {
				t.Error(err)
				return
			}
		}
	})
	stop = func() { cancel(); calls.Wait() }
	t.Cleanup(stop)
	return stop
}

func newGoClient(t *testing.T, cluster *testcluster.Cluster, endpoints ...string) *client.Client {
	certificatesPEM, err := os.ReadFile(cluster.GetCAPath())
	testcluster.Require(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificatesPEM)
	videos, err := client.New(client.Options{Endpoints: endpoints, RootCAs: roots, Token: cluster.GetToken("upload")})
	testcluster.Require(t, err)
	t.Cleanup(videos.Close)
	return videos
}

func checkGoClientOverTLS(t *testing.T, cluster *testcluster.Cluster, video testcluster.Video) {
	reader, err := newGoClient(t, cluster, cluster.Nodes[1].URL).Open(t.Context(), video.ID)
	testcluster.Require(t, err)
	defer reader.Close()
	if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, video.Content) {
		t.Errorf("sizeBytes=%d err=%v", len(content), err)
	}
}
