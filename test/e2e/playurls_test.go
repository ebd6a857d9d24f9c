package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

// getPlayURLs asks node for the URLs of videos in the region east.
func (c cluster) getPlayURLs(node devcluster.NodeState, videos ...video) (urls [][]string) {
	c.Helper()
	var ids []string
	for _, listed := range videos {
		ids = append(ids, listed.id)
	}
	body, _ := json.Marshal(map[string]any{"ids": ids, "region": "east"})
	var result struct{ Videos []struct{ URLs []string } }
	c.requireSuccess(json.Unmarshal(c.expectStatus(http.StatusOK, http.MethodPost, node.URL+"/v1/play-urls", body).body, &result))
	for _, entry := range result.Videos {
		urls = append(urls, entry.URLs)
	}
	return urls
}

// waitForPlayURLs waits until every other node gives a URL of target for some video, or until none does.
func (c cluster) waitForPlayURLs(videos []video, target devcluster.NodeState, isExpected bool) {
	for _, node := range slices.DeleteFunc(c.getNodes(), func(node devcluster.NodeState) bool { return node.Name == target.Name }) {
		c.waitUntil(func() error {
			urls := slices.Concat(c.getPlayURLs(node, videos...)...)
			isListed := slices.ContainsFunc(urls, func(url string) bool { return strings.HasPrefix(url, target.URL+"/") })
			return checkCondition(isListed == isExpected && len(urls) == 3*len(videos), "node=%s target=%s urls=%q", node.Name, target.Name, urls)
		})
	}
}

func TestReadsAreSteeredToHolders(t *testing.T) {
	c := startCluster(t, 4, 3)
	videos := c.uploadVideos(8, multiChunkBytes, "east")
	c.runStep("every URL serves its video", func(c cluster) {
		for index, urls := range c.getPlayURLs(c.getNode("west-0"), videos...) {
			for _, url := range urls {
				c.waitUntil(func() error {
					received, err := c.tryRequest(http.StatusOK, http.MethodGet, url, nil, "Authorization", "")
					c.expect(err != nil || bytes.Equal(received.body, videos[index].content), "url=%s has other bytes", url)
					return err
				})
			}
		}
	})
	c.runStep("the command prints one line per video", func(c cluster) {
		foreign := videoid.NewSigner([]byte("other cluster")).Issue(videoid.Fields{SizeBytes: 1}).String()
		output, err := c.tryCommand("play-urls", "--region", "west", "--expires-in", "1h", videos[0].id, foreign, videos[1].id)
		lines := strings.Split(output, "\n")
		c.expect(err != nil && strings.Contains(err.Error(), "video 2 of 3") && len(lines) == 4 && lines[1] == "", "output=%q err=%v", output, err)
		c.expect(strings.Count(lines[0], "/v1/private/") == 3 && strings.Count(lines[2], "/v1/private/") == 3, "output=%q", output)
		_, err = c.tryCommand("play-urls", "--expires-in", "0s", videos[0].id)
		c.expect(err != nil && strings.Contains(err.Error(), "from 1s to 7d"), "err=%v", err)
	})
	c.runStep("a failed node is avoided until it returns", func(c cluster) {
		nodes := c.getNodes("east")
		urls := c.getPlayURLs(nodes[0], videos[0])[0]
		holder := nodes[max(0, slices.IndexFunc(nodes, func(node devcluster.NodeState) bool { return urls[0] == videos[0].getURL(node) }))]
		for _, actions := range [][2]string{{"pause", "resume"}, {"kill", "restart"}} {
			c.runDev(actions[0], holder.Name)
			c.waitForPlayURLs(videos, holder, false)
			c.runDev(actions[1], holder.Name)
			c.waitForPlayURLs(videos, holder, true)
		}
	})
	c.runStep("a viral video is spread", func(c cluster) {
		bestURLs := map[string]bool{}
		c.waitUntil(func() error {
			for _, urls := range c.getPlayURLs(c.getNode("east-3"), slices.Repeat(videos[:1], 50)...) {
				bestURLs[urls[0]] = true
				_, _ = sendRequest(http.MethodGet, urls[0], nil)
			}
			return checkCondition(len(bestURLs) >= 4, "bestURLs=%v", bestURLs)
		})
	})
	c.runStep("an uncached read is redirected", func(c cluster) {
		c.changeCluster(nil, "set", "http.redirect_reads=true")
		c.waitUntil(func() error {
			c.verifyVideos(c.uploadVideos(4, multiChunkBytes), "east")
			return checkCondition(c.sumMetric("coralreel_http_redirects_total", "east") > 0, "no read was redirected")
		})
	})
}
