package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/devcluster"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

const (
	// sliceBytes is the range that a CDN requests, and the longest prefetch.
	sliceBytes       = 1 << 20
	minPrefetchBytes = 200_000
	// prefetchesPerView is the ratio of a feed.
	prefetchesPerView = 10
	// retentionTime outlasts the time for which a resolver keeps what it has read.
	retentionTime = 6 * time.Second
)

// feedReader reads video through the nodes of one region, and returns the bytes that it has taken.
type feedReader func(urls []string, content *loadgen.Content, video loadgen.Video) (result viewResult, takenBytes int64)

// readSlices requests consecutive ranges from start up to end, each through any of urls.
func readSlices(urls []string, content *loadgen.Content, video loadgen.Video, start, end int64) (first viewResult, takenBytes int64) {
	end = min(end, video.ID.GetSizeBytes())
	for offset := start; offset < end; offset += sliceBytes {
		result := readRange(urls[rand.N(len(urls))], content, video, offset, min(offset+sliceBytes, end))
		if result.err != nil {
			return result, offset - start
		}
		if offset == start {
			first = result
		}
	}
	return first, end - start
}

func newSliceReader(start int64, getEnd func() int64) feedReader {
	return func(urls []string, content *loadgen.Content, video loadgen.Video) (viewResult, int64) {
		return readSlices(urls, content, video, start, getEnd())
	}
}

func readFirstChunk(urls []string, content *loadgen.Content, video loadgen.Video) (viewResult, int64) {
	return readSlices(urls, content, video, 0, videoid.ChunkBytes)
}

func readView(urls []string, content *loadgen.Content, video loadgen.Video) (viewResult, int64) {
	return readSlices(urls, content, video, 0, video.ID.GetSizeBytes())
}

// readCappedFeed is one request of a feed whose prefetches have 256 KiB.
func readCappedFeed(urls []string, content *loadgen.Content, video loadgen.Video) (viewResult, int64) {
	if rand.N(prefetchesPerView+1) == 0 {
		return readView(urls, content, video)
	}
	return readFirstChunk(urls, content, video)
}

// readCost is what a run of reads has cost.
type readCost struct {
	interval
	takenBytes    float64
	readDurations []float64 // In ascending order, in milliseconds.
}

// measureReads starts reads at the given rate for duration. It takes every video once per region before it repeats one,
// and leaves out the nodes of skippedNames. evictsPages keeps the page cache from serving those repetitions.
func (c *cluster) measureReads(
	ctx context.Context, readsPerSecond float64, duration time.Duration, evictsPages bool, read feedReader, skippedNames ...string,
) (cost readCost, err error) {
	nodes, err := c.listNodes()
	if err != nil {
		return cost, err
	}
	var regions []string
	regionURLs := map[string][]string{}
	for _, node := range nodes {
		if !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
		if !slices.Contains(skippedNames, node.Name) {
			regionURLs[node.Region] = append(regionURLs[node.Region], node.URL)
		}
	}
	defer func(previous float64) { c.viewsPerSecond = previous }(c.viewsPerSecond)
	c.viewsPerSecond = readsPerSecond
	var readCount, takenBytes atomic.Int64
	var results []viewResult
	wait.Sleep(ctx, retentionTime)
	cost.interval, err = c.measureInterval(ctx, func() (err error) {
		readCtx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		if evictsPages {
			go wait.RunOnTicks(readCtx, evictionPeriod, c.disks.evictSegments)
		}
		results, err = c.sendViews(readCtx, func(_ string, content *loadgen.Content, video loadgen.Video) viewResult {
			cycle := uint64(readCount.Add(1)-1) / uint64(len(c.library.Videos))
			startedAt := time.Now()
			result, sizeBytes := read(regionURLs[regions[(video.ID.GetHash()>>8+cycle)%uint64(len(regions))]], content, video)
			takenBytes.Add(sizeBytes)
			result.duration = time.Since(startedAt)
			return result
		})
		wait.Sleep(ctx, time.Second) // Read-ahead ends meanwhile.
		return err
	})
	cost.views, cost.takenBytes = results, float64(takenBytes.Load())
	for _, result := range results {
		cost.readDurations = append(cost.readDurations, 1000*result.duration.Seconds())
	}
	slices.Sort(cost.readDurations)
	return cost, err
}

// measureFeed reads each kind of request alone, at a rate that leaves the disks idle, and combines their disk times.
func measureFeed(ctx context.Context, c *cluster) (rows table, err error) {
	if err := c.runCLI(ctx, "cluster", "set", "cache.memory_bytes=0", "--yes"); err != nil {
		return nil, err
	}
	idle, err := c.measureIdleCluster(ctx)
	if err != nil {
		return nil, err
	}
	rows.addRow("per read", "taken MB; seeks; disk MB; disk ms; cross-region MB; CPU ms; first chunk p50 ms; whole read p50 ms")
	var diskMilliseconds []float64
	for _, kind := range []struct {
		name      string
		rateScale float64
		read      feedReader
	}{
		{"prefetch of 256 KiB", 2, readFirstChunk},
		{"prefetch of up to 1 MiB", 1, newSliceReader(0, func() int64 { return minPrefetchBytes + rand.Int64N(sliceBytes-minPrefetchBytes) })},
		{"view", 0.75, readView},
		{"view after 256 KiB", 0.75, newSliceReader(videoid.ChunkBytes, func() int64 { return 1 << 40 })},
	} {
		cost, err := c.measureReads(ctx, kind.rateScale*c.viewsPerSecond, 2*probeInterval, false, kind.read)
		if err != nil {
			return rows, fmt.Errorf("%s: %w", kind.name, err)
		}
		readCount := float64(len(cost.views))
		getPerRead := func(getValue func(diskUsage) float64) float64 {
			return (cost.sumUsage(getValue) - idle.sumUsage(getValue)*cost.seconds/idle.seconds) / readCount
		}
		diskMilliseconds = append(diskMilliseconds, 1000*getPerRead(getReadSeconds))
		rows.addRow(kind.name, "%.2f; %.2f; %.2f; %.1f; %.2f; %.1f; %.0f; %.0f", cost.takenBytes/readCount/1e6, getPerRead(getReadSeeks),
			getPerRead(getReadBytes)/1e6, 1000*getPerRead(getReadSeconds), cost.getIncrease("cross_region_sent_bytes_total")/readCount/1e6,
			1000*(cost.getIncrease("process_cpu_seconds_total")-idle.getIncrease("process_cpu_seconds_total")*cost.seconds/idle.seconds)/readCount,
			getQuantile(listFirstChunkMilliseconds(cost.views), 0.5), getQuantile(cost.readDurations, 0.5))
	}
	rows.addRow("disk ms per view: capped feed; feed", "%.0f; %.0f",
		prefetchesPerView*diskMilliseconds[0]+diskMilliseconds[2], prefetchesPerView*diskMilliseconds[1]+diskMilliseconds[2])
	var videoBytes float64
	for _, video := range c.library.Videos {
		videoBytes += float64(video.ID.GetSizeBytes())
	}
	storedBytes, err := c.disks.sumSegmentBytes()
	rows.addRow("mean video MB; stored bytes per byte", "%.2f; %.3f", videoBytes/float64(len(c.library.Videos))/1e6, storedBytes/videoBytes)
	return rows, err
}

// measureStarts sends the capped feed at -views views a second, first to a healthy cluster and then with a node paused.
func measureStarts(ctx context.Context, c *cluster) (rows table, err error) {
	nodes, err := c.listNodes("east")
	if err = errors.Join(err, c.runCLI(ctx, "cluster", "set", "cache.memory_bytes=0", "--yes")); err != nil {
		return nil, err
	}
	readsPerSecond := c.viewsPerSecond * (prefetchesPerView + 1)
	cost, err := c.measureReads(ctx, readsPerSecond, c.duration, true, readCappedFeed)
	if cost.addResourceRows(&rows); err != nil {
		return rows, err
	}
	c.faultCount++
	paused := nodes[c.faultCount%len(nodes)]
	router, err := fetchRouter(paused.URL, nodes)
	if err != nil {
		return rows, err
	}
	var pausedAt atomic.Int64
	var pausedResults resultList
	faults := make(chan error, 1)
	go func() {
		wait.Sleep(ctx, retentionTime+time.Second)
		pausedAt.Store(time.Now().UnixNano())
		err := c.runDev(ctx, "pause", paused.Name)
		wait.Sleep(ctx, c.duration)
		faults <- errors.Join(err, c.runDev(context.WithoutCancel(ctx), "resume", paused.Name))
	}()
	cost, err = c.measureReads(ctx, readsPerSecond, c.duration, true, func(urls []string, content *loadgen.Content, video loadgen.Video) (viewResult, int64) {
		result, takenBytes := readCappedFeed(urls, content, video)
		isInRegion := slices.ContainsFunc(nodes, func(node devcluster.NodeState) bool { return node.URL == urls[0] })
		if endpoints := router.FindEndpoints(video.ID); isInRegion && pausedAt.Load() != 0 && nodes[endpoints[0]].Name == paused.Name {
			pausedResults.addResult(result)
		}
		return result, takenBytes
	}, paused.Name)
	rows.addRow("with "+paused.Name+" paused", "all reads, and then those of its region whose head it has")
	addViewRows(&rows, cost.views)
	addViewRows(&rows, pausedResults.results)
	return rows, errors.Join(err, <-faults)
}
