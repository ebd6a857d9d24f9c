//go:build external

package deploy

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// The other regions dial the node at its external address, whose forwarder then leads to a port without a listener.
func TestNodeThatOtherRegionsCannotDialServesReadsAndFailsRegionsCheck(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{Settings: []string{`http.drain_period = "0s"`}})
	node := cluster.Nodes[1]
	var target atomic.Pointer[string]
	target.Store(&node.RPCAddress)
	change := fmt.Sprintf(`{"apply":true,"set_addresses":[{"name":%[1]q,"machine":%[1]q,"address":%q,"external_address":%q,"url":%q,"admin_url":%q}]}`,
		node.Name, node.RPCAddress, startForwarder(t, &target), node.URL, node.AdminURL)
	testcluster.WaitUntil(t, "the node has the forwarder as its external address", func() error {
		_, err := cluster.TrySend(testcluster.Request{
			Method: http.MethodPost, URL: node.AdminURL + "/v1/cluster/changes", Token: cluster.GetToken("admin"), Body: []byte(change),
		}, http.StatusOK)
		return err
	})
	waitForRegionsCheck := func(expectedStatus int, expectedText string) {
		t.Helper()
		testcluster.WaitUntil(t, fmt.Sprintf("/healthz/regions has status=%d", expectedStatus), func() error {
			response, err := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: node.URL + "/healthz/regions"}, expectedStatus)
			if err == nil && !strings.Contains(string(response.Content), expectedText) {
				return fmt.Errorf("content=%q expectedText=%q", response.Content, expectedText)
			}
			return err
		})
	}
	cluster.WaitUntilHealthy()
	waitForRegionsCheck(http.StatusOK, "")

	cluster.Stop(node)
	target.Store(new(cluster.AllocateAddress()))
	cluster.Start(node)
	waitForRegionsCheck(http.StatusServiceUnavailable, "the other regions refuse this node")
	testcluster.WaitUntil(t, "the refused node serves the video", func() error { return cluster.CheckVideo(node.URL, video) })

	deletion := testcluster.Request{Method: http.MethodDelete, URL: cluster.Nodes[3].URL + "/v1/videos/" + video.ID, Token: cluster.GetToken("admin")}
	read := testcluster.Request{Method: http.MethodGet, URL: node.URL + "/v1/videos/" + video.ID}
	testcluster.WaitUntil(t, "another region deletes the video", func() error {
		_, err := cluster.TrySend(deletion, http.StatusNoContent)
		return err
	})
	testcluster.WaitUntil(t, "the refused node knows of the deletion", func() error {
		_, err := cluster.TrySend(read, http.StatusGone)
		return err
	})

	target.Store(&node.RPCAddress)
	waitForRegionsCheck(http.StatusOK, "")
}
