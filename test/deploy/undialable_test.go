//go:build external

package deploy

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// The other regions dial the node at its external address, whose forwarder then leads to a port without a listener.
func TestNodeThatOtherRegionsCannotDialRemainsAGateway(t *testing.T) {
	t.Parallel()
	cluster, video := deployWithCachedVideo(t, testcluster.Options{Settings: []string{`http.drain_period = "0s"`}})
	node := cluster.Nodes[1]
	var target atomic.Pointer[string]
	target.Store(&node.RPCAddress)
	setAddresses(t, cluster, node, node.RPCAddress, startForwarder(t, &target))
	waitForIdentities(t, cluster)

	cluster.Stop(node)
	target.Store(new(cluster.AllocateAddress()))
	cluster.Start(node)
	testcluster.WaitUntil(t, "the node serves the video, accepts an upload and passes its check", func() error {
		_, uploadErr := cluster.TryUpload(node.URL, cluster.GetToken("admin"), video.Content)
		_, checkErr := cluster.TrySend(testcluster.Request{Method: http.MethodGet, URL: node.URL + "/healthz/regions"}, http.StatusOK)
		return errors.Join(cluster.CheckVideo(node.URL, video), uploadErr, checkErr)
	})

	deletion := testcluster.Request{Method: http.MethodDelete, URL: cluster.Nodes[3].URL + "/v1/videos/" + video.ID, Token: cluster.GetToken("admin")}
	read := testcluster.Request{Method: http.MethodGet, URL: node.URL + "/v1/videos/" + video.ID}
	testcluster.WaitUntil(t, "another region deletes the video", func() error {
		_, err := cluster.TrySend(deletion, http.StatusNoContent)
		return err
	})
	testcluster.WaitUntil(t, "the node knows of the deletion", func() error {
		_, err := cluster.TrySend(read, http.StatusGone)
		return err
	})
}
