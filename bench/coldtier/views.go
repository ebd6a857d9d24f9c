package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/tools/loadgen"
)

var (
	errRefused    = errors.New("status=503")
	errWrongBytes = errors.New("wrong bytes")
)

var viewClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

type viewResult struct {
	firstChunkLatency, duration time.Duration
	err                         error
}

// viewer reads video from the node with the given URL.
type viewer func(url string, content *loadgen.Content, video loadgen.Video) viewResult

// readRange requests the bytes from start up to end, and compares them with content.
func readRange(url string, content *loadgen.Content, video loadgen.Video, start, end int64) viewResult {
	return readRangeWithHeader(url, http.Header{}, content, video, start, end)
}

// readRangeWithHeader takes ownership of header.
func readRangeWithHeader(url string, header http.Header, content *loadgen.Content, video loadgen.Video, start, end int64) (result viewResult) {
	request, err := http.NewRequest(http.MethodGet, url+"/v1/videos/"+video.ID.String(), nil)
	if err != nil {
		return viewResult{err: err}
	}
	request.Header = header
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
	startedAt := time.Now()
	response, err := viewClient.Do(request)
	if err != nil {
		return viewResult{err: err}
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusServiceUnavailable {
		return viewResult{err: errRefused}
	} else if response.StatusCode != http.StatusPartialContent {
		return viewResult{err: fmt.Errorf("status=%d", response.StatusCode)}
	}
	actual, expected := make([]byte, videoid.ChunkBytes), make([]byte, videoid.ChunkBytes)
	for offset := start; offset < end; offset += videoid.ChunkBytes {
		sizeBytes := min(videoid.ChunkBytes, end-offset)
		if _, err := io.ReadFull(response.Body, actual[:sizeBytes]); err != nil {
			return viewResult{err: err}
		}
		if offset == start {
			result.firstChunkLatency = time.Since(startedAt)
		}
		if content.Fill(expected[:sizeBytes], video.Index, offset); !bytes.Equal(actual[:sizeBytes], expected[:sizeBytes]) {
			return viewResult{err: fmt.Errorf("%w: videoIndex=%d offset=%d", errWrongBytes, video.Index, offset)}
		}
	}
	return result
}

func (*cluster) readWholeVideo(url string, content *loadgen.Content, video loadgen.Video) viewResult {
	return readRange(url, content, video, 0, video.ID.GetSizeBytes())
}

// sendViews starts views at Poisson arrivals until ctx ends, and waits for them. It takes the videos in a random
// cycle, so that none becomes hot. The viewers are in the regions that never lose all their nodes.
func (c *cluster) sendViews(ctx context.Context, view viewer) (results []viewResult, err error) {
	nodes, err := c.listNodes("east", "central")
	if err != nil {
		return nil, err
	}
	content, order := loadgen.NewContent(c.library.Seed, c.library.Size), rand.Perm(len(c.library.Videos))
	var views sync.WaitGroup
	var mutex sync.Mutex
	for index, dueAt := 0, time.Now(); wait.Sleep(ctx, time.Until(dueAt)) && ctx.Err() == nil; index++ {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() / c.viewsPerSecond * float64(time.Second)))
		views.Go(func() {
			result := view(nodes[rand.N(len(nodes))].URL, content, c.library.Videos[order[index%len(order)]])
			mutex.Lock()
			defer mutex.Unlock()
			results = append(results, result)
		})
	}
	views.Wait()
	if index := slices.IndexFunc(results, func(result viewResult) bool { return result.err != nil && !errors.Is(result.err, errRefused) }); index >= 0 {
		err = fmt.Errorf("a view failed: %w", results[index].err)
	}
	return results, err
}

// listFirstChunkMilliseconds returns those of the successful views, in ascending order.
func listFirstChunkMilliseconds(results []viewResult) (milliseconds []float64) {
	for _, result := range results {
		if result.err == nil {
			milliseconds = append(milliseconds, 1000*result.firstChunkLatency.Seconds())
		}
	}
	slices.Sort(milliseconds)
	return milliseconds
}

func addViewRows(rows *table, results []viewResult) {
	milliseconds := listFirstChunkMilliseconds(results)
	var refusedCount int
	for _, result := range results {
		if errors.Is(result.err, errRefused) {
			refusedCount++
		}
	}
	rows.addRow("views: all; refused; failed", "%d; %d; %d", len(results), refusedCount, len(results)-len(milliseconds)-refusedCount)
	rows.addRow("first chunk: p50; p90; p99 (ms)", "%.0f; %.0f; %.0f", getQuantile(milliseconds, 0.5), getQuantile(milliseconds, 0.9), getQuantile(milliseconds, 0.99))
}

// measureViews is the control of the scenarios that run beside views.
func measureViews(ctx context.Context, c *cluster) (rows table, err error) {
	c.hasViews = true
	measured, err := c.measureInterval(ctx, func() error { wait.Sleep(ctx, c.duration); return ctx.Err() })
	viewCount := float64(len(measured.views))
	rows.addRow("per view: seeks; disk ms", "%.1f; %.0f", measured.sumUsage(getReadSeeks)/viewCount, 1000*measured.sumUsage(getReadSeconds)/viewCount)
	measured.addResourceRows(&rows)
	return rows, err
}
