//go:build external

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/api/status"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
)

const (
	requestsInFlight = 128
	uploadsPerRead   = 4
	// Each backlog also has realSizeCount videos of realSizeBytes, and one coordinator in realSizeInterval also demotes large videos.
	realSizeCount    = 4
	realSizeInterval = 8
	realSizeBytes    = 8_300_000
	// coordinatorOffset is below the round trip of 80 ms, which every step of a demotion waits for.
	coordinatorOffset = 25 * time.Millisecond
)

// The steps at which a demotion can end.
const stepNotStarted, stepEncoded, stepCommitted, stepReleased = "not started", "encoded", "committed", "released"

// TestRegionWipedDuringBulkDemotion releases a backlog of due videos while uploads and reads continue, and
// then loses a region and two machines at once. The policy's batches are too few to occupy every step at
// that moment, so each node also coordinates forced demotions without a gap, which run the same steps.
func TestRegionWipedDuringBulkDemotion(t *testing.T) {
	c := startExclusiveCluster(t, 10, 9, "heat.half_life=1s", "cache.memory_bytes=0")
	totals := map[string]int{}
	var interrupted []video
	var readCount, unavailableReadCount, uploadCount, unknownOutcomeCount int64
	for _, targets := range [][]string{
		{"west", "east-3", "east-7"}, {"central", "east-1", "west-2"}, {"west", "central-4", "central-5"}, {"central", "west-0", "west-1"},
	} {
		load := killDuringBulkDemotion(c, targets)
		readCount, unavailableReadCount = readCount+load.readCount.Load(), unavailableReadCount+load.unavailableReadCount.Load()
		uploadCount, unknownOutcomeCount = uploadCount+int64(len(load.videos)), unknownOutcomeCount+load.unknownOutcomeCount.Load()
		c.runDev("wipe", targets...)
		verifyAndFetchPlacements(c, interrupted) // The previous wipe interrupted these, so they now depend on repair.
		counts := map[string]int{}
		for index, placement := range verifyAndFetchPlacements(c, load.videos) {
			target, step := load.videos[index], getLastStep(placement)
			if load.isRead[target.id] { // The policy may keep its replicas, which would look like an interrupted release.
				continue
			}
			counts[step]++
			totals[step]++
			if step == stepEncoded || step == stepCommitted {
				interrupted = append(interrupted, target)
			}
		}
		t.Logf("wiped %v with videoCount=%d; those never read: %v", targets, len(load.videos), counts)
		c.runDev("restart", targets...)
		restartedAt := time.Now()
		c.waitUntil(c.checkRepaired)
		t.Logf("the repair took %v", time.Since(restartedAt).Round(time.Second))
		c.waitUntil(func() error { return checkCondition(c.getStatus().HotVideos == 0, "the bulk demotion has not ended") })
	}
	c.expect(slices.ContainsFunc(interrupted, func(target video) bool { return len(target.content) > smallBytes }),
		"no wipe interrupted the demotion of a real-size video")
	c.expect(unavailableReadCount*1000 < readCount, "unavailableReadCount=%d, expected under 0.1%% of readCount=%d", unavailableReadCount, readCount)
	c.expect(unknownOutcomeCount*100 < uploadCount, "unknownOutcomeCount=%d, expected under 1%% of uploadCount=%d", unknownOutcomeCount, uploadCount)
	c.expect(len(totals) == 4, "totals=%v, expected a wipe at each of the four steps", totals)
}

// killDuringBulkDemotion kills the nodes of targets, and returns the load once it has stopped.
func killDuringBulkDemotion(c cluster, targets []string) *demotionLoad {
	const metric, backlogCount, measuredDuration = "coralreel_demotions_total", 8000, 3 * time.Second
	c.waitForControllers()
	c.changeCluster(nil, "pause-demotion")
	victims := c.getNodes(targets...)
	load := startDemotionLoad(c, victims)
	defer load.stop()
	c.forEach(realSizeCount, func(int) error {
		return retryUnavailable(func() error {
			_, err := load.uploadVideo(realSizeBytes)
			return err
		})
	})
	c.waitUntil(func() error { return checkCondition(load.countVideos() > backlogCount, "the backlog is incomplete") })
	firstCount := c.sumMetric(metric)
	c.changeCluster(nil, "resume-demotion")
	c.waitUntil(func() error {
		return checkCondition(c.sumMetric(metric) > firstCount+backlogCount/2, "the bulk demotion has not started")
	})
	startedAt := time.Now()
	demotionCount := c.measureMetric(metric, func() {
		for index, node := range c.getNodes() {
			load.startWorker(func() error { return load.uploadAndDemote(node, smallBytes) })
			if index%realSizeInterval == 0 {
				load.startWorker(func() error { return load.uploadAndDemote(node, multiRangeBytes) })
			}
			time.Sleep(coordinatorOffset)
		}
		time.Sleep(measuredDuration - time.Since(startedAt))
	})
	rate := demotionCount / time.Since(startedAt).Seconds()
	load.areVictimsKilled.Store(true)
	c.signalNodes(victims, syscall.SIGKILL)
	load.stop()
	c.Logf("%.0f demotions/s before the kill; readVideoCount=%d unavailableReadCount=%d", rate, len(load.isRead), load.unavailableReadCount.Load())
	return load
}

// demotionLoad uploads and reads through nodes that survive. Any failure but 503, or 504 for an upload, fails the test.
type demotionLoad struct {
	cluster  cluster
	gateways []devcluster.NodeState
	ctx      context.Context
	cancel   func()
	workers  sync.WaitGroup

	areVictimsKilled                atomic.Bool
	readCount, unavailableReadCount atomic.Int64
	unknownOutcomeCount             atomic.Int64 // Uploads that got 504 before the kill.

	videosMutex sync.Mutex
	videos      []video         // Acknowledged.
	isRead      map[string]bool // By ID.
}

func startDemotionLoad(c cluster, victims []devcluster.NodeState) *demotionLoad {
	load := &demotionLoad{cluster: c, gateways: slices.DeleteFunc(c.getNodes(), func(node devcluster.NodeState) bool { return slices.Contains(victims, node) })}
	load.isRead = map[string]bool{}
	load.ctx, load.cancel = context.WithCancel(c.Context())
	for range requestsInFlight {
		load.startWorker(load.uploadAndRead)
	}
	return load
}

// startWorker repeats action until the load stops.
func (load *demotionLoad) startWorker(action func() error) {
	load.workers.Go(func() {
		for load.ctx.Err() == nil {
			if err := action(); err != nil && !isRetryable(err) {
				load.cluster.Error(err)
				return
			}
		}
	})
}

// stop lets the requests in flight finish.
func (load *demotionLoad) stop() {
	load.cancel()
	load.workers.Wait()
}

func (load *demotionLoad) countVideos() int {
	load.videosMutex.Lock()
	defer load.videosMutex.Unlock()
	return len(load.videos)
}

func (load *demotionLoad) selectVideoToRead() video {
	load.videosMutex.Lock()
	defer load.videosMutex.Unlock()
	selected := load.videos[rand.IntN(len(load.videos))]
	load.isRead[selected.id] = true
	return selected
}

func (load *demotionLoad) selectGateway() devcluster.NodeState {
	return load.gateways[rand.IntN(len(load.gateways))]
}

func (load *demotionLoad) uploadVideo(sizeBytes int) (video, error) {
	added, err := load.cluster.tryUpload(load.selectGateway(), generateContent(sizeBytes))
	if errors.Is(err, errOutcomeUnknown) && !load.areVictimsKilled.Load() {
		load.unknownOutcomeCount.Add(1)
	}
	if err == nil {
		load.videosMutex.Lock()
		defer load.videosMutex.Unlock()
		load.videos = append(load.videos, added)
	}
	return added, err
}

// uploadAndRead counts the reads that get 503. Every video is read again after the wipe.
func (load *demotionLoad) uploadAndRead() error {
	if _, err := load.uploadVideo(smallBytes); err != nil || rand.IntN(uploadsPerRead) > 0 {
		return err
	}
	err := readVideo(load.selectGateway(), load.selectVideoToRead())
	load.readCount.Add(1)
	if errors.Is(err, errUnavailable) {
		load.unavailableReadCount.Add(1)
	}
	return err
}

func (load *demotionLoad) uploadAndDemote(coordinator devcluster.NodeState, sizeBytes int) error {
	added, err := load.uploadVideo(sizeBytes)
	if err != nil {
		return err
	}
	_, err = load.cluster.tryRequest(http.StatusOK, http.MethodPost, coordinator.AdminURL+"/v1/videos/"+added.id+"/demote", nil)
	if load.areVictimsKilled.Load() && !slices.Contains(load.gateways, coordinator) {
		return nil
	}
	return err
}

// verifyAndFetchPlacements reads every video, and returns what its reachable holders had before that.
func verifyAndFetchPlacements(c cluster, videos []video) []status.Placement {
	placements, nodes := make([]status.Placement, len(videos)), c.getNodes()
	var requests errgroup.Group
	requests.SetLimit(requestsInFlight)
	for index, target := range videos {
		requests.Go(func() error {
			node := nodes[index%len(nodes)]
			received, err := c.tryRequest(http.StatusOK, http.MethodGet, node.AdminURL+"/v1/videos/"+target.id+"/placement", nil)
			return errors.Join(err, json.Unmarshal(received.body, &placements[index]), readVideo(node, target))
		})
	}
	c.requireSuccess(requests.Wait())
	return placements
}

func getLastStep(placement status.Placement) string {
	switch {
	case placement.Tier == status.TierCold:
		return stepReleased
	case placement.Tier == status.TierPromoted:
		return stepCommitted
	case len(placement.Fragments) > 0:
		return stepEncoded
	default:
		return stepNotStarted
	}
}
