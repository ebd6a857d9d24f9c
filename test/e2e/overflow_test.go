package e2e

import (
	"errors"
	"testing"
)

func TestDemotionAfterOverflow(t *testing.T) {
	const sizeBytes, maxVideoCount = 600_000, 100
	c := startCluster(t, 3, 3, "storage.fast_limit_bytes=2MiB", "storage.capacity_limit_bytes=8MiB", "heat.half_life=200ms")
	c.runCommand("cluster", "pause-demotion", "--yes")
	var videos []video
	for nodes := c.getNodes(); ; {
		uploaded, err := c.tryUpload(nodes[len(videos)%len(nodes)], generateContent(sizeBytes))
		if errors.Is(err, errUnavailable) {
			break
		}
		c.requireSuccess(err)
		if videos = append(videos, uploaded); len(videos) > maxVideoCount {
			t.Fatal("the cluster acknowledged more than its limits hold")
		}
	}
	c.expect(c.getStatus().CommittedVideos == 0 && len(videos) > 9, "videoCount=%d, expected only hot videos, on both tiers", len(videos))
	c.runCommand("cluster", "resume-demotion", "--yes")
	c.waitForLayout(videos, "cold", [3]int{})
	c.waitUntil(func() error {
		_, err := c.tryUpload(c.getNodes()[0], generateContent(sizeBytes))
		return err
	})
	c.verifyVideos(videos, "west-0")
}
