//go:build external

package e2e

import (
	"fmt"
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

// storageUsage divides the allocated bytes of all volumes by the kind of file.
type storageUsage struct {
	segmentBytes, checkpointBytes, otherBytes int64
	// pendingCount is the number of segments whose volume has no checkpoint yet.
	pendingCount int
}

// measureStorageUsage omits the directories, which take a page on ext4 and none on tmpfs.
func measureStorageUsage(c cluster) (usage storageUsage) {
	allocatedBytes := c.getAllocatedBytesByPath()
	for path, fileBytes := range allocatedBytes {
		info, err := os.Stat(path)
		switch directory, name := filepath.Split(path); {
		case err == nil && info.IsDir():
		case filepath.Ext(name) == ".segment":
			if _, exists := allocatedBytes[directory+"CHECKPOINT"]; !exists && fileBytes > 0 {
				usage.pendingCount++
			}
			usage.segmentBytes += fileBytes
		case name == "CHECKPOINT" || filepath.Base(directory) == "index":
			usage.checkpointBytes += fileBytes
		case name == "STATE" || filepath.Base(directory) == "map": // They grow to 3 pages at times that differ between runs.
			usage.otherBytes += max(fileBytes, 12<<10)
		default:
			usage.otherBytes += fileBytes
		}
	}
	return usage
}

// checkColdStorageRatio needs an empty cluster, because it counts the indexes and every other file. Those take a few pages
// per volume, which is nothing in a library, so they also have their own limits after the first checkpoints. It returns the videos.
func checkColdStorageRatio(c cluster) []video {
	const videoCount, sizeBytes, minRatio, maxRatio, maxEmptyNodeBytes = 24, 8_300_000, 1.8, 1.903, 96 << 10
	// This limit includes the empty cluster. Each region also keeps a head of one chunk.
	const maxTotalRatio = 1.83 + 3.0*chunkBytes/sizeBytes
	// A node's checkpoints take 36 KiB, and its other files 116 KiB, with the two reserve files of its map. One more page on each node exceeds either limit.
	const maxCheckpointBytes, maxOtherBytes = 38 << 10, 118 << 10
	// A volume that is never idle writes its checkpoint after up to 4 minutes.
	const checkpointTimeout = 5 * time.Minute
	c.waitForRepair()
	nodeCount := int64(len(c.getNodes()))
	nodeBytes := c.getAllocatedBytes() / nodeCount
	c.expect(nodeBytes <= maxEmptyNodeBytes, "an empty node has nodeBytes=%d, expected at most %d", nodeBytes, maxEmptyNodeBytes)
	videos := c.demoteVideos(c.uploadVideos(videoCount, sizeBytes))
	c.waitForRepair()
	var totalRatio float64
	c.waitUntil(func() error {
		totalRatio = float64(c.getAllocatedBytes()) / (videoCount * sizeBytes)
		return checkCondition(totalRatio <= maxTotalRatio, "totalRatio=%.4f, expected at most %.4f", totalRatio, maxTotalRatio)
	})
	var description string
	c.waitWithTimeout(checkpointTimeout, func() error {
		usage := measureStorageUsage(c)
		if usage.pendingCount > 0 {
			return fmt.Errorf("pendingCount=%d segments lack a checkpoint", usage.pendingCount)
		}
		ratio := float64(usage.segmentBytes) / (videoCount * sizeBytes)
		checkpointBytes, otherBytes := usage.checkpointBytes/nodeCount, usage.otherBytes/nodeCount
		description = fmt.Sprintf("ratio=%.4f, and per node checkpointBytes=%d otherBytes=%d", ratio, checkpointBytes, otherBytes)
		return checkCondition(ratio >= minRatio && ratio <= maxRatio && checkpointBytes <= maxCheckpointBytes && otherBytes <= maxOtherBytes,
			"%s, expected a ratio from %.1f to %.3f, and at most %d and %d", description, minRatio, maxRatio, maxCheckpointBytes, maxOtherBytes)
	})
	c.Logf("allocated bytes: totalRatio=%.4f %s; per empty node: %d", totalRatio, description, nodeBytes)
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
