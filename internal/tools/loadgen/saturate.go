package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	// The load of RunOverload, as shares of the capacity.
	normalLoadShare, peakLoadShare = 0.6, 2.5
	// retryDelay is the Retry-After of a node's 503.
	retryDelay = time.Second
)

// Saturation sends more whole-video transfers than the links between regions carry, and records how each ends.
type Saturation struct {
	Target  Target
	Library *Library
	Timeout time.Duration // of one transfer with its retries
	Window  time.Duration // of the report
	// MaxRetryCount is how often a transfer that is refused before its first byte is repeated.
	MaxRetryCount int
}

// Overload is a load of 60% of CapacityBytesPerSecond, then 250%, then 60% again.
type Overload struct {
	CapacityBytesPerSecond float64 // the goodput at which the links are full
	Before, Peak, After    time.Duration
}

// getLoadShare returns 0 after the last phase.
func (overload Overload) getLoadShare(elapsed time.Duration) float64 {
	switch {
	case elapsed >= overload.Before+overload.Peak+overload.After:
		return 0
	case elapsed >= overload.Before && elapsed < overload.Before+overload.Peak:
		return peakLoadShare
	default:
		return normalLoadShare
	}
}

// RunOverload starts cold downloads in an open loop. A truncated download resumes with Range until Timeout.
// Each start follows the previous one by that video's size at the offered rate, so every window has its nominal load.
func (saturation Saturation) RunOverload(ctx context.Context, overload Overload) (*SaturationResult, error) {
	return saturation.runTransfers(ctx, true, func(run *saturationRun) {
		var transfers sync.WaitGroup
		defer transfers.Wait()
		for ordinal, offset := 0, time.Duration(0); overload.getLoadShare(offset) > 0; ordinal++ {
			video, startTime := run.getColdVideo(ordinal), run.recorder.startTime.Add(offset)
			if !wait.Sleep(ctx, time.Until(startTime)) {
				return
			}
			transfers.Go(func() { _ = run.executeTransfer(ctx, video, startTime, run.downloadVideo, true) }) // It records its error.
			bytesPerSecond := overload.getLoadShare(offset) * overload.CapacityBytesPerSecond
			offset += time.Duration(float64(run.content.GetSizeBytes(video.Index)) / bytesPerSecond * float64(time.Second))
		}
	})
}

// RunDownloads makes transferCount cold downloads, concurrency at a time, and resumes none.
func (saturation Saturation) RunDownloads(ctx context.Context, transferCount, concurrency int) (*SaturationResult, error) {
	return saturation.runTransfers(ctx, true, func(run *saturationRun) {
		run.runClosedLoop(ctx, transferCount, concurrency, run.getColdVideo, run.downloadVideo)
	})
}

// RunUploads makes transferCount uploads, concurrency at a time.
func (saturation Saturation) RunUploads(ctx context.Context, transferCount, concurrency int) (*SaturationResult, error) {
	getVideo := func(ordinal int) *Video { return &Video{Index: sectionUpload | uint64(ordinal)} }
	return saturation.runTransfers(ctx, false, func(run *saturationRun) {
		run.runClosedLoop(ctx, transferCount, concurrency, getVideo, run.uploadVideo)
	})
}

// saturationRun is the state of one run.
type saturationRun struct {
	Saturation
	content    *Content
	nodes      []Node // of the clients' regions
	coldVideos []Video
	transport  *http.Transport
	recorder   *saturationRecorder
}

func (saturation Saturation) runTransfers(ctx context.Context, needsColdVideos bool, generateLoad func(*saturationRun)) (*SaturationResult, error) {
	regions, err := saturation.Target.getClientRegions()
	if err != nil {
		return nil, err
	}
	run := &saturationRun{
		Saturation: saturation,
		content:    NewContent(saturation.Library.Seed, saturation.Library.Size),
		nodes:      slices.DeleteFunc(slices.Clone(saturation.Target.Nodes), func(node Node) bool { return !slices.Contains(regions, node.Region) }),
		coldVideos: saturation.Library.getSection(sectionCold),
		transport:  &http.Transport{DisableCompression: true, ExpectContinueTimeout: saturation.Timeout},
		recorder:   &saturationRecorder{startTime: time.Now(), window: saturation.Window},
	}
	defer run.transport.CloseIdleConnections()
	if needsColdVideos && len(run.coldVideos) == 0 {
		return nil, errors.New("the library has no cold videos: run 'coralreel bench prepare --size real'")
	}
	generateLoad(run)
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("saturate: %w", err)
	}
	return run.recorder.buildResult(), nil
}

// getColdVideo cycles through the cold videos, which keeps the reads of each one as far apart as possible.
func (run *saturationRun) getColdVideo(ordinal int) *Video {
	return &run.coldVideos[ordinal%len(run.coldVideos)]
}

func (run *saturationRun) runClosedLoop(ctx context.Context, transferCount, concurrency int, getVideo func(ordinal int) *Video, sendAttempt attemptFunction) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	for range min(concurrency, transferCount) {
		workers.Go(func() {
			for ordinal := int(startedCount.Add(1)) - 1; ordinal < transferCount && ctx.Err() == nil; ordinal = int(startedCount.Add(1)) - 1 {
				if run.executeTransfer(ctx, getVideo(ordinal), time.Now(), sendAttempt, false) != nil {
					wait.Sleep(ctx, retryDelay)
				}
			}
		})
	}
}

// executeTransfer sends each attempt to a random node, and records the transfer.
func (run *saturationRun) executeTransfer(ctx context.Context, video *Video, startTime time.Time, sendAttempt attemptFunction, shouldResume bool) error {
	ctx, cancel := context.WithTimeout(ctx, run.Timeout)
	defer cancel()
	transfer := &videoTransfer{video: video, sizeBytes: run.content.GetSizeBytes(video.Index), startTime: startTime, bytesByWindow: map[int]int64{}}
	for retryCount := 0; ; retryCount++ {
		err := sendAttempt(ctx, run.nodes[rand.IntN(len(run.nodes))].URL, transfer)
		isTruncated, isRefused := errors.Is(err, errTruncated), errors.Is(err, errRefused)
		transfer.wasTruncated = transfer.wasTruncated || isTruncated
		shouldRetry := isRefused && retryCount < run.MaxRetryCount || shouldResume && transfer.wasTruncated && (isTruncated || isRefused)
		if !shouldRetry || ctx.Err() != nil || isRefused && !wait.Sleep(ctx, retryDelay) {
			run.recorder.recordTransfer(transfer, err)
			return err
		}
	}
}
