//go:build external

package deploy

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

func TestNoProxyServesAnExpiredPrivateURL(t *testing.T) {
	cluster := testcluster.Deploy(t, testcluster.Options{HasTLS: true})
	proxyURLs := []string{startNginx(t, cluster), startHAProxy(t, cluster)}
	video := cluster.Upload(testcluster.GenerateContent(300_000))
	createURL := func(expiresAt time.Time) string {
		return decodeField(t, cluster.Send(testcluster.Request{
			Method: http.MethodPost, URL: proxyURLs[0] + "/v1/read-urls", Token: cluster.GetToken("upload"),
			Body: fmt.Appendf(nil, `{"id": %q, "expires_at": %q}`, video.ID, expiresAt.Format(time.RFC3339Nano)),
		}, http.StatusCreated), "url")
	}
	readThroughProxies := func(path string, expectedStatuses ...int) error {
		for _, proxyURL := range proxyURLs {
			for _, header := range []http.Header{{}, {"Range": {"bytes=0-"}}, {"Range": {"bytes=0-99"}}} {
				request := testcluster.Request{Method: http.MethodGet, URL: proxyURL + path + ".mp4", Header: header}
				response, err := cluster.TrySend(request, expectedStatuses...)
				if err != nil {
					return err
				}
				if response.Header.Get("ETag") != "" && (len(response.Content) < 100 || !bytes.HasPrefix(video.Content, response.Content)) {
					t.Errorf("proxyURL=%s header=%v: wrong content", proxyURL, header)
				}
			}
		}
		return nil
	}
	lastingPath := createURL(time.Now().Add(time.Hour))
	testcluster.Require(t, readThroughProxies(lastingPath, http.StatusOK, http.StatusPartialContent))

	var expiringPath string
	var expiresAt time.Time
	testcluster.WaitUntil(t, "both proxies have served a URL before its expiry", func() error {
		expiresAt = time.Now().Add(5 * time.Second)
		expiringPath = createURL(expiresAt)
		return readThroughProxies(expiringPath, http.StatusOK, http.StatusPartialContent)
	})
	time.Sleep(time.Until(expiresAt))
	testcluster.Require(t, readThroughProxies(expiringPath, http.StatusUnauthorized))

	cluster.Send(testcluster.Request{
		Method: http.MethodDelete, URL: proxyURLs[0] + "/v1/videos/" + video.ID, Token: cluster.GetToken("delete"),
	}, http.StatusNoContent)
	testcluster.WaitUntil(t, "the deletion ends the other URL", func() error { return readThroughProxies(lastingPath, http.StatusGone) })
}
