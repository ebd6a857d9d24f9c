//go:build external

package deploy

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// nginx does not relay interim responses, so the request for it must not reach the node.
func TestRequestForAnInterimResponseIsSafeThroughProxies(t *testing.T) {
	cluster := startRoutedCluster(t)
	baseURLs := map[string]string{"node": cluster.Nodes[0].URL, "haproxy": cluster.proxyURLs["haproxy"], "nginx": cluster.proxyURLs["nginx"]}
	videos := map[string]testcluster.Video{}
	for name := range baseURLs {
		videos[name] = cluster.uploadVideo(10_000)
		cluster.runCommand("demote", videos[name].ID)
	}
	testcluster.Require(t, cluster.Kill(t.Context(), "east-2")) // A rebuild then crosses regions.
	for name, baseURL := range baseURLs {
		var interimCount atomic.Int64
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			interimCount.Add(1)
			return nil
		}})
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/v1/videos/"+videos[name].ID, nil)
		testcluster.Require(t, err)
		request.Header.Set(httputil.InterimField, "processing=1")
		response, err := http.DefaultClient.Do(request)
		testcluster.Require(t, err)
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		t.Logf("entry=%s interimCount=%d", name, interimCount.Load())
		if err != nil || !bytes.Equal(body, videos[name].Content) || name == "nginx" && interimCount.Load() > 0 {
			t.Errorf("entry=%s status=%d bodyBytes=%d interimCount=%d err=%v", name, response.StatusCode, len(body), interimCount.Load(), err)
		}
	}
}
