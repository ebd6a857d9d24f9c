package loadgen

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

const (
	batchTimeout      = time.Minute
	maxRetryCount     = 8
	maxShedRetryCount = 32
	progressInterval  = 5 * time.Second
	tierPollInterval  = time.Second

	// A verification repeats its failed reads with fewer in flight.
	retryConcurrencyDivisor = 32
	minRetryConcurrency     = 12
)

// Batch runs closed-loop jobs over a whole library.
type Batch struct {
	Target      Target
	Library     *Library
	Concurrency int // videos in flight; positive
	Logger      *slog.Logger
}

// UploadVideos uploads every video of the library and fills in its ID.
func (batch Batch) UploadVideos(ctx context.Context) error {
	c, err := newClient(batch.Target, batch.Library)
	if err != nil {
		return err
	}
	defer c.closeConnections()
	return batch.forEachVideo(ctx, "upload", batch.Library.Videos, func(ctx context.Context, video *Video) error {
		return retryTransient(ctx, func() (err error) {
			video.ID, err = c.transferVideo(ctx, video, true)
			return err
		})
	})
}

// DemoteVideos makes the reserve and cold videos cold through the admin API.
func (batch Batch) DemoteVideos(ctx context.Context) error {
	admin := newAdminClient(batch.Target)
	defer admin.httpClient.CloseIdleConnections()
	return batch.forEachVideo(ctx, "demote", batch.getColdVideos(), func(ctx context.Context, video *Video) error {
		return retryTransient(ctx, func() error { return admin.demoteVideo(ctx, video) })
	})
}

// WaitUntilCold waits until the policy has demoted every reserve and cold video, or ctx ends.
func (batch Batch) WaitUntilCold(ctx context.Context) error {
	admin := newAdminClient(batch.Target)
	defer admin.httpClient.CloseIdleConnections()
	return batch.forEachVideo(ctx, "wait until cold", batch.getColdVideos(), func(ctx context.Context, video *Video) error {
		for {
			var current placement
			err := retryTransient(ctx, func() (err error) {
				current, err = admin.getPlacement(ctx, video)
				return err
			})
			if err != nil || current.Tier == "cold" {
				return err
			}
			if !wait.Sleep(ctx, tierPollInterval) {
				return fmt.Errorf("video=%s has tier=%s: %w", video.ID.GetLabel(), current.Tier, ctx.Err())
			}
		}
	})
}

func (batch Batch) getColdVideos() []Video {
	return batch.Library.Videos[len(batch.Library.getSection(sectionHot)):]
}

// Verification is the outcome of reading a library back.
type Verification struct {
	VideoCount    int               `json:"videos"`
	VerifiedCount int               `json:"verified_videos"`
	VerifiedBytes int64             `json:"verified_bytes"`
	Failures      map[string]uint64 `json:"failures"` // videos by cause
	FirstFailure  string            `json:"first_failure,omitempty"`
}

// VerifyVideos reads one shard of the library and compares every byte. It continues after a failure.
// Overload and connection errors are retried in a second, slower pass, because a slow node would shed
// them for as long as the first lasts. Wrong bytes and 404 are not retried.
func (batch Batch) VerifyVideos(ctx context.Context, shard Shard) (Verification, error) {
	c, err := newClient(batch.Target, batch.Library)
	if err != nil {
		return Verification{}, err
	}
	defer c.closeConnections()
	videoCount := len(batch.Library.Videos)
	videos := batch.Library.Videos[videoCount*shard.Index/shard.Count : videoCount*(shard.Index+1)/shard.Count]
	var mutex sync.Mutex
	verification := Verification{VideoCount: len(videos), Failures: map[string]uint64{}}
	recordOutcome := func(ctx context.Context, video *Video, err error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			verification.VerifiedCount++
			verification.VerifiedBytes += c.content.GetSizeBytes(video.Index)
			return nil
		}
		if len(verification.Failures) == 0 {
			verification.FirstFailure = fmt.Sprintf("video=%s: %v", video.ID.GetLabel(), err)
		}
		verification.Failures[getFailureCause(err)]++
		return ctx.Err()
	}
	var deferredVideos []Video
	err = batch.forEachVideo(ctx, "verify", videos, func(ctx context.Context, video *Video) error {
		_, err := c.transferVideo(ctx, video, false)
		if !isTransient(err) {
			return recordOutcome(ctx, video, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		deferredVideos = append(deferredVideos, *video)
		return ctx.Err()
	})
	if err != nil || len(deferredVideos) == 0 {
		return verification, err
	}
	batch.Concurrency = max(batch.Concurrency/retryConcurrencyDivisor, min(batch.Concurrency, minRetryConcurrency))
	err = batch.forEachVideo(ctx, "verify again", deferredVideos, func(ctx context.Context, video *Video) error {
		return recordOutcome(ctx, video, retryTransient(ctx, func() error {
			_, err := c.transferVideo(ctx, video, false)
			return err
		}))
	})
	return verification, err
}

// transferVideo uploads or reads a whole video and waits for the outcome.
func (c *client) transferVideo(ctx context.Context, video *Video, isUpload bool) (videoid.ID, error) {
	type outcome struct {
		id  videoid.ID
		err error
	}
	outcomes := make(chan outcome, 1)
	request := &operation{
		client: c, region: c.regions[video.Index%uint64(len(c.regions))], video: new(*video), isUpload: isUpload,
		canHedge: !isUpload, // a hedged upload would leave a duplicate outside the library
		deadline: time.Now().Add(batchTimeout),
		onDone:   func(id videoid.ID, err error) { outcomes <- outcome{id, err} },
	}
	go request.execute()
	select {
	case result := <-outcomes:
		return result.id, result.err
	case <-ctx.Done():
		return videoid.ID{}, ctx.Err()
	}
}

// forEachVideo runs action concurrently, logs progress, and stops at the first error.
func (batch Batch) forEachVideo(ctx context.Context, jobName string, videos []Video, action func(context.Context, *Video) error) error {
	var startedCount, doneCount atomic.Int64
	startTime := time.Now()
	logProgress := func() {
		batch.Logger.Info(jobName, "done", doneCount.Load(), "videos", len(videos),
			"per_second", int(float64(doneCount.Load())/time.Since(startTime).Seconds()))
	}
	group, groupContext := errgroup.WithContext(ctx)
	for range min(batch.Concurrency, len(videos)) {
		group.Go(func() error {
			for position := startedCount.Add(1) - 1; position < int64(len(videos)); position = startedCount.Add(1) - 1 {
				if err := action(groupContext, &videos[position]); err != nil {
					return fmt.Errorf("%s: %w", jobName, err)
				}
				doneCount.Add(1)
			}
			return nil
		})
	}
	var progress sync.WaitGroup
	progress.Go(func() {
		for wait.Sleep(groupContext, progressInterval) { // Wait cancels groupContext
			logProgress()
		}
	})
	err := group.Wait()
	progress.Wait()
	logProgress()
	return err
}

func isTransient(err error) bool {
	status := getStatus(err)
	return isConnectionError(err) || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

// retryTransient repeats action after a connection error, a 503 or a 504, with jittered exponential backoff. A node
// that sheds load is making progress, perhaps for other instances, so it gets more attempts.
func retryTransient(ctx context.Context, action func() error) error {
	for retryCount := 0; ; retryCount++ {
		err := action()
		if !isTransient(err) || retryCount == maxShedRetryCount ||
			retryCount >= maxRetryCount && !strings.Contains(err.Error(), httputil.OverloadDetailPrefix) {
			return err
		}
		if !wait.Sleep(ctx, drawRetryDelay(min(retryCount, maxRetryCount-1))) {
			return errors.Join(err, ctx.Err())
		}
	}
}
