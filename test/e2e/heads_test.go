package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
)

func TestHeadsFollowTheirSettings(t *testing.T) {
	const headBytes = 1 << 20
	c := startCluster(t, 4, 4, "cache.memory_bytes=0")
	// Each step reads a video of its own, of which no resolver has retained anything.
	videos := c.demoteVideos(c.uploadVideos(2, 3_000_000))
	checkPrefetch := func(subject video, sizeBytes int) {
		request := fmt.Appendf(nil, `{"ids": [%q]}`, subject.id)
		playURLs := c.expectStatus(http.StatusOK, http.MethodPost, c.getNode("east-0").URL+"/v1/play-urls", request).body
		c.expect(bytes.Contains(playURLs, fmt.Appendf(nil, `"prefetch_bytes":%d`, sizeBytes)), "sizeBytes=%d playURLs=%s", sizeBytes, playURLs)
		for _, name := range []string{"east-0", "central-1", "west-2"} {
			url, header := subject.getURL(c.getNode(name)), fmt.Sprintf("bytes=0-%d", sizeBytes-1)
			body := c.expectStatus(http.StatusPartialContent, http.MethodGet, url, nil, "Range", header).body
			c.expect(bytes.Equal(body, subject.content[:sizeBytes]), "node=%s sent wrong bytes", name)
		}
		c.expect(c.sumMetric("coralreel_head_reads_total") > 0, "no read has asked a head")
	}
	checkPrefetch(videos[0], 256<<10)
	// A change of one key must keep the cluster's value of the other.
	c.changeSettings("Confirmed by 15 of 15", "set", "stripe.head_regions=1")
	c.changeSettings("Confirmed by 15 of 15", "set", "stripe.head_bytes=1MiB")
	c.waitUntil(func() error {
		rewrittenCount, groupCount := c.sumMetric("coralreel_backfilled_heads_total"), c.sumMetric("coralreel_head_backfill_groups")
		return checkCondition(rewrittenCount == 2 && groupCount == 0, "rewrittenCount=%v groupCount=%v", rewrittenCount, groupCount)
	})
	checkPrefetch(videos[1], headBytes)
}
