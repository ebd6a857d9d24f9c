package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
)

// maxConsecutiveFailures ends a run against a dead cluster or a full disk, before it has failed for
// every video of a large library.
const maxConsecutiveFailures = 256

// Options control an export or an import. The callbacks are never called concurrently.
type Options struct {
	Directory string
	// Part selects the videos and the tombstones of this run.
	Part        videoid.Part
	Concurrency int
	// OnProgress receives the size of each finished video.
	OnProgress func(sizeBytes int64)
	// OnFailure receives the cause for each failed video. The others continue.
	OnFailure func(err error)
}

// Summary counts the videos of one run.
type Summary struct {
	Copied      int64 `json:"copied"`
	CopiedBytes int64 `json:"copied_bytes"`
	// Present videos were at the destination already.
	Present      int64 `json:"present"`
	PresentBytes int64 `json:"present_bytes"`
	// Deleted videos are deleted in the cluster or in the export, and are left out.
	Deleted int64 `json:"deleted"`
	// Retained videos are deleted too, but the export keeps their files for a restore. An import skips them.
	Retained int64 `json:"retained"`
	Failed   int64 `json:"failed"`
	// Tombstones counts the deletions that the destination has from the source after the run.
	Tombstones int64 `json:"tombstones"`
	// Blocks counts those of a complete export, or those that an import has written.
	Blocks int64 `json:"blocks"`
	// S3Time is Manifest.S3Time, after a successful run.
	S3Time time.Time `json:"s3_time,omitzero"`
}

// copyFunction brings one video to the destination. isNew is false if it was there already.
type copyFunction func(ctx context.Context, id videoid.ID) (isNew bool, err error)

// fatalError is a failure that would repeat for every video.
type fatalError struct{ error }

// isolatedError is a failure that says nothing about the next file, and must not block it on every run.
type isolatedError struct{ error }

func isIsolated(err error) bool {
	_, isMarked := errors.AsType[isolatedError](err)
	return isMarked || errors.Is(err, videoid.ErrDigestMismatch)
}

// failureCountError is the result of a run that reached the end of its list, but failed for some files.
type failureCountError int64

func (count failureCountError) Error() string {
	return fmt.Sprintf("failed videos: %d; the same command retries only those", int64(count))
}

// hasStoppedEarly reports whether err ended a run before the end of its list.
func hasStoppedEarly(err error) bool {
	_, hasReachedEnd := errors.AsType[failureCountError](err)
	return err != nil && !hasReachedEnd
}

// batch copies videos in parallel, and counts the outcomes.
type batch struct {
	Options
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers errgroup.Group

	mutex               sync.Mutex
	summary             Summary
	consecutiveFailures int
}

func newBatch(ctx context.Context, options Options) *batch {
	created := &batch{Options: options}
	created.ctx, created.cancel = context.WithCancelCause(ctx)
	created.workers.SetLimit(options.Concurrency)
	return created
}

// copyAll applies copyVideo to ids in parallel.
func copyAll(ctx context.Context, options Options, ids iter.Seq2[videoid.ID, error], copyVideo copyFunction) (Summary, error) {
	batch := newBatch(ctx, options)
	for id, err := range ids {
		if err == nil {
			err = batch.startCopy(id, copyVideo)
		}
		if err = batch.skipStrayFile(err); err != nil {
			return batch.waitForSummary(err)
		}
	}
	return batch.waitForSummary(nil)
}

// skipStrayFile counts listErr as one failure and returns nil, unless it has ended the list.
func (batch *batch) skipStrayFile(listErr error) error {
	if !isIsolated(listErr) {
		return listErr
	}
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.summary.Failed++
	batch.OnFailure(listErr)
	return nil
}

// startCopy waits for a free worker. It returns an error once the batch has ended.
func (batch *batch) startCopy(id videoid.ID, copyVideo copyFunction) error {
	batch.workers.Go(func() error {
		isNew, err := copyVideo(batch.ctx, id)
		batch.recordOutcome(id, isNew, err)
		return nil
	})
	return context.Cause(batch.ctx)
}

func (batch *batch) recordOutcome(id videoid.ID, isNew bool, err error) {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	switch {
	case errors.Is(err, errFileRetained):
		batch.summary.Retained++
		return // The manifest's size leaves it out, and so does the progress.
	case errors.Is(err, client.ErrDeleted):
		batch.summary.Deleted++
	case err != nil:
		batch.recordFailure(id, err)
		return
	case isNew:
		batch.summary.Copied++
		batch.summary.CopiedBytes += id.GetSizeBytes()
	default:
		batch.summary.Present++
		batch.summary.PresentBytes += id.GetSizeBytes()
	}
	batch.consecutiveFailures = 0
	batch.OnProgress(id.GetSizeBytes())
}

func (batch *batch) recordFailure(id videoid.ID, cause error) {
	if batch.ctx.Err() != nil {
		return
	}
	batch.summary.Failed++
	// The error of a file operation names the path, which holds the whole ID.
	err := fmt.Errorf("video %s: %s", id.GetLabel(), strings.ReplaceAll(cause.Error(), id.String(), id.GetLabel()+"..."))
	if _, isFatal := errors.AsType[fatalError](cause); isFatal {
		batch.cancel(err)
		return
	}
	batch.OnFailure(err)
	if isIsolated(cause) {
		return
	}
	if batch.consecutiveFailures++; batch.consecutiveFailures == maxConsecutiveFailures {
		batch.cancel(fmt.Errorf("stopped after %d consecutive failures", maxConsecutiveFailures))
	}
}

// waitForSummary waits for the started copies. listErr is why no more were started, if any.
func (batch *batch) waitForSummary(listErr error) (Summary, error) {
	_ = batch.workers.Wait() // The workers report through recordOutcome.
	defer batch.cancel(nil)
	switch {
	case batch.ctx.Err() != nil:
		return batch.summary, context.Cause(batch.ctx)
	case listErr != nil:
		return batch.summary, listErr
	case batch.summary.Failed > 0:
		return batch.summary, failureCountError(batch.summary.Failed)
	}
	return batch.summary, nil
}
