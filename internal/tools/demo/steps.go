package demo

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	libraryVideoCount = 40
	lateVideoCount    = 10
	// The first video is small, so that a 2-core machine can serve it at the peak rate.
	viralVideoBytes = 32 << 10

	viralDuration           = 10 * time.Second
	peakReadsPerSecond      = 2000
	maxOutstandingReadCount = 1024

	coolingTimeout = 2 * time.Minute
	// Released replicas stay on disk for a moment, for reads in progress.
	spaceReturnPeriod = 3 * time.Second
)

func (r *runner) uploadLibrary(ctx context.Context) error {
	if err := r.uploadVideos(ctx, r.clients, libraryVideoCount); err != nil {
		return err
	}
	newest, err := r.fetchPlacement(ctx, r.videos[len(r.videos)-1])
	if err != nil {
		return err
	}
	r.printResult("the newest is %s", newest)
	latencies, err := r.readVideos(ctx, r.clients, r.videos)
	if err == nil {
		r.printResult("read each once: first 256 KiB in %s", formatLatencies(latencies))
	}
	return err
}

func (r *runner) waitForDemotions(ctx context.Context) error {
	r.printResult("nobody watches, and heat.half_life is %s instead of hours", halfLife)
	startTime := time.Now()
	var last placement
	for _, cooling := range r.videos {
		var err error
		if last, err = r.waitForTier(ctx, cooling, "cold", coolingTimeout-time.Since(startTime)); err != nil {
			return err
		}
	}
	r.printResult("after %.1f s the policy has demoted all %d; the newest is %s", time.Since(startTime).Seconds(), len(r.videos), last)
	if !wait.Sleep(ctx, spaceReturnPeriod) {
		return ctx.Err()
	}
	allocatedBytes, err := r.measureAllocatedBytes()
	if err != nil {
		return err
	}
	r.printResult("%.2f bytes on disk per uploaded byte, with indexes and logs",
		float64(allocatedBytes-r.emptyClusterBytes)/float64(sumSizeBytes(r.videos)))
	// The rotation sends each read to another region than before, where no cache holds the video.
	offset := len(r.clients)/len(r.state.Regions) - 1
	latencies, err := r.readVideos(ctx, slices.Concat(r.clients[offset:], r.clients[:offset]), r.videos[1:])
	if err == nil {
		r.printResult("read %d of them again: first 256 KiB in %s", len(latencies), formatLatencies(latencies))
	}
	return err
}

func (r *runner) runViralRamp(ctx context.Context) error {
	viral := r.videos[0]
	rebuildsBefore, err := r.sumMetric(ctx, "coralreel_rebuilds_total")
	if err != nil {
		return err
	}
	latencies, err := r.readAtRisingRate(ctx, viral)
	if err != nil {
		return err
	}
	viralPlacement, err := r.fetchPlacement(ctx, viral)
	if err != nil {
		return err
	}
	rebuildsAfter, err := r.sumMetric(ctx, "coralreel_rebuilds_total")
	if err != nil {
		return err
	}
	r.printResult("%d reads of %s through all %d nodes, from 0 to %d a second in %s: %s",
		len(latencies), formatBytes(viral.sizeBytes), len(r.clients), peakReadsPerSecond, viralDuration, formatLatencies(latencies))
	r.printResult("%.0f rebuilds from fragments in %d regions; the video is now %s", rebuildsAfter-rebuildsBefore, len(r.state.Regions),
		viralPlacement)
	return nil
}

// readAtRisingRate is open loop: each latency counts from the time at which the read was due.
func (r *runner) readAtRisingRate(ctx context.Context, viral video) ([]time.Duration, error) {
	latencies := make([]time.Duration, int(peakReadsPerSecond*viralDuration.Seconds()/2))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxOutstandingReadCount)
	startTime := time.Now()
	for index := range latencies {
		// At a linearly rising rate, the count of reads grows with the square of the time.
		dueTime := startTime.Add(time.Duration(float64(viralDuration) * math.Sqrt(float64(index)/float64(len(latencies)))))
		if !wait.Sleep(groupContext, time.Until(dueTime)) {
			break
		}
		group.Go(func() (err error) {
			latencies[index], err = viral.readAndCompare(groupContext, r.clients[index%len(r.clients)], dueTime)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.readCount += len(latencies)
	r.readBytes += int64(len(latencies)) * viral.sizeBytes
	return latencies, ctx.Err()
}

func (r *runner) wipeMachines(ctx context.Context) error {
	if err := r.uploadVideos(ctx, r.clients, lateVideoCount); err != nil {
		return err
	}
	// The worst case for the newest video: of its six replicas, only one region's remain.
	newest, err := r.fetchPlacement(ctx, r.videos[len(r.videos)-1])
	if err != nil {
		return err
	}
	lostRegion := r.state.Regions[len(r.state.Regions)-1]
	lostNodes := newest.selectHolders(r.state.Regions[0], 2)
	if len(lostNodes) < 2 {
		return fmt.Errorf("the newest video has %d holders in %s, expected at least 2", len(lostNodes), r.state.Regions[0])
	}
	if err := r.cluster.Wipe(ctx, lostRegion, lostNodes[0], lostNodes[1]); err != nil {
		return err
	}
	r.printResult("killed the region %s and the machines %s and %s, and deleted their disks", lostRegion, lostNodes[0], lostNodes[1])
	return r.verifyRemainingNodes(ctx, lostRegion, lostNodes)
}

// verifyRemainingNodes restarts the remaining nodes, so that no read comes from a cache, and reads every video.
func (r *runner) verifyRemainingNodes(ctx context.Context, lostRegion string, lostNodes []string) error {
	var names []string
	var remainingClients []*client.Client
	for index, node := range r.state.Nodes {
		if node.Region != lostRegion && !slices.Contains(lostNodes, node.Name) {
			names, remainingClients = append(names, node.Name), append(remainingClients, r.clients[index])
		}
	}
	if err := r.cluster.Restart(ctx, names...); err != nil {
		return err
	}
	r.printResult("killed and restarted the other %d nodes, to empty their caches", len(names))
	latencies, err := r.readVideos(ctx, remainingClients, r.videos)
	if err != nil {
		return err
	}
	r.printResult("all %d videos read back exactly: first 256 KiB in %s", len(r.videos), formatLatencies(latencies))
	if err := r.uploadVideos(ctx, remainingClients, lateVideoCount); err != nil {
		return err
	}
	_, err = r.readVideos(ctx, remainingClients, r.videos[len(r.videos)-lateVideoCount:])
	return err
}
