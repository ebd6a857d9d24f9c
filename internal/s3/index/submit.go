package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coralreel/coralreel/internal/platform/wait"
	"github.com/coralreel/coralreel/internal/s3/index/evaluator"
	"github.com/coralreel/coralreel/internal/s3/index/format"
	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	// requestLifetime is how long after its submission the writer still evaluates a request.
	requestLifetime = 10 * time.Second
	submitTimeout   = 15 * time.Second
)

// Submit returns once the request's batch is durable in the store, and visible through every gateway.
// A Refusal is definite. After ErrUnavailable, the request may still take effect.
//
// Unless the error is ErrInvalidRequest, the index owns the request's videos: the caller must neither
// delete them nor submit them again.
func (x *Index) Submit(ctx context.Context, request model.Request) (model.Result, error) {
	if err := model.ValidateRequest(request); err != nil {
		return model.Result{}, err
	}
	submit := x.submitOnce
	if request.DeleteObjects != nil {
		submit = x.submitDeletions
	}
	result, err := submit(ctx, request)
	if _, isRefusal := errors.AsType[model.Refusal](err); err != nil && !isRefusal {
		return result, err
	}
	if delay := x.getAcknowledgementDelay(request); delay > 0 && !wait.Sleep(ctx, delay) {
		return model.Result{}, wrapUnavailable(ctx.Err())
	}
	return result, err
}

// submitOnce returns when this gateway has seen the request's batch, which the other gateways may not have.
func (x *Index) submitOnce(ctx context.Context, request model.Request) (model.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	if err := x.CheckHealth(ctx); err != nil {
		// No writer will see these videos. fsck finds those whose deletion fails.
		if !x.IsCollectionPaused() {
			_, _ = x.deleteVideos(ctx, evaluator.ListNewVideoIDs(request))
		}
		return model.Result{}, err
	}
	answer, err := x.awaitResponse(ctx, encryptSecrets(request, x.key))
	if err != nil {
		return model.Result{}, wrapUnavailable(err)
	}
	if answer.Refusal != "" {
		return model.Result{}, answer.Refusal
	}
	return answer.Result, nil
}

func (x *Index) awaitResponse(ctx context.Context, request model.Request) (format.Response, error) {
	submitted := format.Submission{ID: rand.Uint64(), Deadline: time.Now().Add(requestLifetime), Request: request}
	responses := make(chan format.Response, 1)
	x.mutex.Lock()
	x.waiters[submitted.ID] = responses
	submitted.ServerID = x.head.serverID
	x.mutex.Unlock()
	defer func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		delete(x.waiters, submitted.ID)
	}()
	x.queue.pushBack(format.EncodeValue(&submitted))
	x.writerTrigger.Fire()
	select {
	case answer := <-responses:
		if answer.Refusal == model.ErrDeadlinePassed || answer.Refusal == model.ErrServerChanged {
			return format.Response{}, errors.New(string(answer.Refusal))
		}
		return answer, nil
	case <-x.closed:
		return format.Response{}, errors.New("the index is closed")
	case <-ctx.Done():
		return format.Response{}, fmt.Errorf("wait for the writer to journal the request: %w", ctx.Err())
	}
}

func (x *Index) getAcknowledgementDelay(request model.Request) time.Duration {
	if x.gatewayLock != nil {
		return 0 // The only cache is this one, and the poll that delivered the response has updated it.
	}
	var reads evaluator.ReadSet
	reads.AddRequest(request, x.validation.Load().findBucketID)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return time.Until(x.cache.getAcknowledgementTime(reads.RowKeys))
}
