package e2e

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

func TestTenThousandDeletesAreUndoneAfterLossOfRegionAndTwoMachines(t *testing.T) {
	c := startExclusiveCluster(t, 4, 3, "delete.retention=1h", "repair.delay=5s")
	startedAt := time.Now()
	videos, blocked := make([]video, 10_000), c.uploadVideos(1, 100)
	c.spreadRequests(len(videos), c.getNodes(), func(index int, node devcluster.NodeState) (err error) {
		videos[index], err = c.tryUpload(node, generateContent(100))
		return err
	})
	c.spreadRequests(len(videos), c.getNodes(), func(index int, node devcluster.NodeState) error {
		_, err := c.tryRequest(http.StatusNoContent, http.MethodDelete, videos[index].getURL(node), nil)
		return err
	})
	c.deleteVideos(blocked, "west")
	t.Logf("the deletes ended after %v", time.Since(startedAt).Round(time.Second))
	c.requireSuccess(retryUnavailable(func() error {
		_, err := c.tryRequest(http.StatusNoContent, http.MethodPut, blocked[0].getURL(c.getNode("west-0"))+"/block", nil)
		return err
	}))
	c.runDev("wipe", "west", "east-0", "central-0")
	c.runDev("restart", "east-0", "central-0")
	lostAt := time.Now()
	for batch := range slices.Chunk(slices.Concat(videos, blocked), 1000) {
		c.waitUntil(func() error { return c.tryRestoreVideos(batch, "east-1") })
	}
	t.Logf("the restores ended %v after the loss", time.Since(lostAt).Round(time.Millisecond))
	time.Sleep(deleteTimeout)
	nodes := c.getNodes("east", "central")
	c.spreadRequests(len(videos), nodes, func(index int, node devcluster.NodeState) error { return readVideo(node, videos[index]) })
	c.spreadRequests(len(nodes), nodes, func(_ int, node devcluster.NodeState) error {
		_, err := c.tryRequest(http.StatusUnavailableForLegalReasons, http.MethodGet, blocked[0].getURL(node), nil)
		return err
	})
}

// spreadRequests is forEach with its concurrency for each of nodes. It repeats a request that gets 503.
func (c cluster) spreadRequests(count int, nodes []devcluster.NodeState, send func(index int, node devcluster.NodeState) error) {
	c.Helper()
	var requests errgroup.Group
	requests.SetLimit(concurrency * len(nodes))
	for index := range count {
		requests.Go(func() error { return retryUnavailable(func() error { return send(index, nodes[index%len(nodes)]) }) })
	}
	c.requireSuccess(requests.Wait())
}

// tryRestoreVideos fails the test for any status of a video other than 204 and 503.
func (c cluster) tryRestoreVideos(videos []video, target string) error {
	body, err := json.Marshal(map[string]any{"ids": listIDs(videos)})
	c.requireSuccess(err)
	received, err := c.tryRequest(http.StatusOK, http.MethodPost, c.getNode(target).URL+"/v1/restores", body)
	if err != nil {
		return err
	}
	var result struct {
		Videos []struct {
			Status int
			Error  string
		}
	}
	c.requireSuccess(json.Unmarshal(received.body, &result))
	c.expect(len(result.Videos) == len(videos), "entryCount=%d videoCount=%d", len(result.Videos), len(videos))
	for _, entry := range result.Videos {
		c.expect(entry.Status == http.StatusNoContent || entry.Status == http.StatusServiceUnavailable, "status=%d: %s", entry.Status, entry.Error)
		if entry.Status != http.StatusNoContent {
			err = checkCondition(false, "restore: %s", entry.Error)
		}
	}
	return err
}
