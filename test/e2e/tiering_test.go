package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/testutil/knownbug"
)

const crossRegionMetric = "coralreel_cross_region_sent_bytes_total"

func TestPolicyMovesVideosBetweenTiers(t *testing.T) {
	c := startCluster(t, 4, 4, "heat.half_life=500ms")
	c.changeCluster(nil, "pause-demotion")
	videos := c.uploadMixed()
	time.Sleep(4 * time.Second)
	c.waitForLayout(videos, status.TierHot, [3]int{2, 2, 2})

	c.runCommand("cluster", "resume-demotion", "--yes")
	c.waitForLayout(videos, status.TierCold, [3]int{})
	demotionCount := c.sumMetric("coralreel_demotions_total")
	c.expect(demotionCount == float64(len(videos)), "demotionCount=%v, expected %d", demotionCount, len(videos))
	c.verifyVideos(videos, "east-0")
	c.expect(c.sumMetric("coralreel_promotions_total") == 0, "a one-time scan promoted a video")

	watched := videos[len(videos)-2:]
	c.runUnderLoad(watched, []string{"west"}, func() {
		c.waitUntil(func() error {
			c.verifyVideos(watched, "west")
			placement := c.getPlacement(watched[0])
			return checkCondition(placement.Tier == status.TierPromoted && countReplicas(placement) == [3]int{0, 0, 2}, "placement=%+v, expected two replicas in west", placement)
		})
	})
	c.waitForLayout(watched, status.TierCold, [3]int{})
	c.verifyVideos(videos, "central-0")
}

// A holder that missed a demotion releases its replica when it returns, which is no second demotion.
func TestDemotionIsCountedOnceWhenHolderReturns(t *testing.T) {
	c := startCluster(t, 4, 4, "heat.half_life=500ms")
	c.changeCluster(nil, "pause-demotion")
	videos := c.uploadVideos(20, smallBytes)
	c.waitForLayout(videos, status.TierHot, [3]int{2, 2, 2})
	holderName := c.getPlacement(videos[0]).Replicas[0].Node
	c.runDev("kill", holderName)
	c.runCommand("cluster", "resume-demotion", "--yes")
	c.waitForLayout(videos, status.TierCold, [3]int{})
	c.runDev("restart", holderName)
	c.waitForRepair()
	c.waitForLayout(videos, status.TierCold, [3]int{})
	c.waitUntil(func() error {
		demotionCount := c.sumMetric("coralreel_demotions_total")
		return checkCondition(demotionCount == float64(len(videos)), "demotionCount=%v, expected %d", demotionCount, len(videos))
	})
}

// The limits describe a cluster without late nodes. Beside other clusters, an upload skips some, and repair sends their replicas again.
func TestCrossRegionTraffic(t *testing.T) { checkCrossRegionTraffic(startExclusiveCluster(t, 4, 4)) }

// checkCrossRegionTraffic moves enough bytes for heartbeats and inventory comparisons to be under 3% of them.
func checkCrossRegionTraffic(c cluster) {
	const videoCount, sizeBytes = 6, 8_300_000
	const totalBytes = videoCount * sizeBytes
	c.waitForRepair()
	var videos []video
	uploadRatio := c.measureMetric(crossRegionMetric, func() {
		videos = c.uploadVideos(videoCount, sizeBytes)
		c.waitForLayout(videos, status.TierHot, [3]int{2, 2, 2})
	}) / totalBytes
	demotionRatio := c.measureMetric(crossRegionMetric, func() { c.demoteVideos(videos) }) / totalBytes
	readRatio := c.measureMetric(crossRegionMetric, func() { c.verifyVideos(videos[2:], "east-0") }) / (totalBytes - 2*sizeBytes)
	c.Logf("cross-region bytes per byte: upload %.4f, demotion %.4f, cold read %.4f", uploadRatio, demotionRatio, readRatio)
	c.expect(uploadRatio < 2.03 && demotionRatio < 0.03 && readRatio < 0.45, "expected at most 2.03, 0.03 and 0.45")

	rangeBytes := c.measureMetric(crossRegionMetric, func() {
		c.expectStatus(http.StatusPartialContent, http.MethodGet, videos[0].getURL(c.getNodes()[0]), nil, "Range", "bytes=4000000-4000999")
	})
	c.expect(rangeBytes < readRatio*sizeBytes/4, "a range of 1000 bytes sent %v bytes across regions", rangeBytes)

	var burstRatio, hedgeRatio float64
	largeRebuildCount := c.measureMetric("coralreel_rebuilds_total", func() {
		hedgeRatio = c.measureMetric("coralreel_extra_shard_bytes_total", func() {
			burstRatio = c.measureMetric(crossRegionMetric, func() { readBurst(c, videos[1], 1) }) / sizeBytes
		}) / sizeBytes
	})
	c.expect(largeRebuildCount == 3, "largeRebuildCount=%v, expected one per region, however many chunks", largeRebuildCount)
	c.Logf("cross-region bytes per byte of a burst through every node: %.4f, with hedges of %.4f", burstRatio, hedgeRatio)
	// See journal/bugs/tests/traffic-test-counted-hedges.md. Only hedges may exceed the limit.
	maxBurstRatio := 3 * readRatio * 1.15
	violation := checkCondition(burstRatio < maxBurstRatio, "burstRatio=%.3f, expected one rebuild per region at %.3f", burstRatio, readRatio)
	c.expect(burstRatio-hedgeRatio < maxBurstRatio, "%v, even without hedgeRatio=%.3f", violation, hedgeRatio)
	c.expect(burstRatio < 3*0.45, "burstRatio=%.3f, expected at most 0.45 per region with any hedges", burstRatio)
	knownbug.ExpectRace(c, violation)
	small := c.demoteVideos(c.uploadVideos(1, smallBytes))[0]
	rebuildCount := c.measureMetric("coralreel_rebuilds_total", func() { readBurst(c, small, 10) })
	c.expect(rebuildCount == 3, "rebuildCount=%v, expected one per region", rebuildCount)
}

// readBurst reads one video through every node at once.
func readBurst(c cluster, target video, readsPerNode int) {
	nodes := c.getNodes()
	failures := make([]error, readsPerNode*len(nodes))
	var reads sync.WaitGroup
	for index := range failures {
		reads.Go(func() { failures[index] = readVideo(nodes[index%len(nodes)], target) })
	}
	reads.Wait()
	if err := errors.Join(failures...); err != nil {
		c.Fatal(fmt.Errorf("burst: %w", err))
	}
}
