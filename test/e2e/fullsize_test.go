//go:build external

package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
)

// It runs without concurrent clusters for the same reason as TestCrossRegionTraffic.
func TestThirtyNodes(t *testing.T) {
	c := startExclusiveCluster(t, 10, 9, "cache.memory_bytes=0")
	var realSizeVideos []video
	c.runStep("storage of cold real-size videos", func(c cluster) { realSizeVideos = checkColdStorageRatio(c) })
	c.runStep("ffmpeg decodes and seeks in every tier", checkPlayback)
	c.runStep("cross-region traffic", checkCrossRegionTraffic)
	c.runStep("slow clients", checkSlowClients)
	c.runStep("region plus two machines wiped", func(c cluster) { checkRegionLosses(c, append(c.uploadBothTiers(), realSizeVideos...)) })
}

// checkColdStorageRatio needs an empty cluster, because one of its limits counts the indexes and every other file. The
// other counts only segments: the rest takes a few pages per volume, which is nothing in a library. It returns the videos.
func checkColdStorageRatio(c cluster) []video {
	const videoCount, sizeBytes, maxRatio, maxEmptyNodeBytes = 24, 8_300_000, 1.859, 80 << 10
	// This limit includes the empty cluster. 24 of the 27 holders also keep a start shard, which is one of the 15 parts of a chunk.
	const maxTotalRatio = 1.83 + 24.0/15*chunkBytes/sizeBytes
	c.waitForRepair()
	emptyBytes := c.getAllocatedBytes()
	nodeBytes := emptyBytes / int64(len(c.getNodes()))
	c.expect(nodeBytes <= maxEmptyNodeBytes, "an empty node has nodeBytes=%d, expected at most %d", nodeBytes, maxEmptyNodeBytes)
	videos := c.demoteVideos(c.uploadVideos(videoCount, sizeBytes))
	c.waitForRepair()
	const minRatio, maxOtherGrowthBytes = 1.8, 2000 << 10
	var ratio, totalRatio float64
	c.waitUntil(func() error {
		segmentBytes, totalBytes := c.getAllocatedBytesWithSuffix(".segment"), c.getAllocatedBytes()
		ratio, totalRatio = float64(segmentBytes)/(videoCount*sizeBytes), float64(totalBytes)/(videoCount*sizeBytes)
		if otherGrowthBytes := totalBytes - segmentBytes - emptyBytes; ratio < minRatio || otherGrowthBytes > maxOtherGrowthBytes {
			return checkCondition(false, "ratio=%.4f otherGrowthBytes=%d, expected at least %.1f and at most %d", ratio, otherGrowthBytes, minRatio, maxOtherGrowthBytes)
		}
		return checkCondition(ratio <= maxRatio && totalRatio <= maxTotalRatio,
			"allocated bytes per uploaded byte: ratio=%.4f totalRatio=%.4f, expected at most %.4f and %.4f", ratio, totalRatio, maxRatio, maxTotalRatio)
	})
	c.Logf("allocated bytes per uploaded byte: ratio=%.4f totalRatio=%.4f; per empty node: %d", ratio, totalRatio, nodeBytes)
	return videos
}

func runFFmpeg(c cluster, arguments ...string) string {
	c.Helper()
	output, err := exec.Command("ffmpeg", append([]string{"-nostdin", "-v", "error", "-xerror"}, arguments...)...).CombinedOutput()
	if err != nil {
		c.Fatalf("ffmpeg %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

// checkPlayback uses an MP4 whose index is at its end, so that even a plain decode needs ranges.
func checkPlayback(c cluster) {
	path := filepath.Join(c.TempDir(), "clip.mp4")
	runFFmpeg(c, "-f", "lavfi", "-i", "testsrc2=duration=10:size=640x360:rate=25", "-c:v", "mpeg4", "-b:v", "2M", path)
	content, err := os.ReadFile(path)
	c.requireSuccess(err)
	clip, err := c.tryUpload(c.getNodes()[0], content)
	c.requireSuccess(err)
	compareFrames := func(expectedTier, node string) {
		url := clip.getURL(c.getNode(node))
		c.expect(c.expectStatus(http.StatusOK, http.MethodHead, url, nil).header.Get("Content-Type") == "video/mp4", "the media type was not detected")
		for _, position := range []string{"7", "0"} {
			if expectedTier == status.TierCold {
				c.demoteVideos([]video{clip})
			}
			c.expect(c.getPlacement(clip).Tier == expectedTier, "the video is not %s", expectedTier)
			expected := runFFmpeg(c, "-ss", position, "-i", path, "-f", "framemd5", "-")
			c.expect(runFFmpeg(c, "-ss", position, "-i", url, "-f", "framemd5", "-") == expected, "tier=%s position=%s: the frames differ from the file's", expectedTier, position)
		}
	}
	compareFrames(status.TierHot, "east-3")
	compareFrames(status.TierCold, "central-3")
	c.promoteVideo(clip, "west")
	compareFrames(status.TierPromoted, "west-3")
}

// checkSlowClients stalls 100 readers of 60 MB, which would need 6 GB if each were buffered.
func checkSlowClients(c cluster) {
	const readerCount, maxResidentBytes = 100, 600 << 20
	node := c.getNode("east-4")
	large := c.uploadVideos(1, 60_000_000, node.Name)[0]
	bodies := make([]io.ReadCloser, readerCount)
	c.forEach(readerCount, func(index int) error {
		received, err := httpClient.Get(large.getURL(node))
		if err != nil {
			return err
		}
		bodies[index] = received.Body
		c.Cleanup(func() { _ = received.Body.Close() })
		return checkCondition(received.StatusCode == http.StatusOK, "status=%d", received.StatusCode)
	})
	time.Sleep(3 * time.Second)
	residentBytes := c.sumMetric("process_resident_memory_bytes", node.Name)
	c.Logf("resident memory with %d stalled readers: %.0f MiB", readerCount, residentBytes/(1<<20))
	c.expect(residentBytes < maxResidentBytes, "expected under %d MiB", maxResidentBytes>>20)
	resumed, err := io.ReadAll(bodies[0])
	c.expect(err == nil && string(resumed) == string(large.content), "a stalled read did not resume: err=%v", err)
}

// TestProbesOfDeadRegionSendFewBytes bounds what the survivors send while they have no work.
func TestProbesOfDeadRegionSendFewBytes(t *testing.T) {
	const window, maxBytesPerPeerSecond = 10 * time.Second, 1500 // A ClientHello every 600 ms alone is 2500.
	c := startCluster(t, 4, 4)
	c.runDev("kill", "west")
	time.Sleep(5 * time.Second)
	startedAt := time.Now()
	rate := c.measureMetric(crossRegionMetric, func() { time.Sleep(window) }) / time.Since(startedAt).Seconds() / (8 * 4)
	t.Logf("bytes per second, survivor and dead peer: %.0f", rate)
	c.expect(rate < maxBytesPerPeerSecond, "expected under %d", maxBytesPerPeerSecond)
	c.runDev("restart", "west")
	c.waitForLayout(c.uploadMixed(), status.TierHot, [3]int{2, 2, 2})
}
