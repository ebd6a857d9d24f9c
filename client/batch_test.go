package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func TestOnlyABatchClientMarksItsReads(t *testing.T) {
	id, _ := videotest.GenerateVideo(1, 0, 10)
	for isBatch, expectedPriority := range map[bool]string{true: "u=7", false: ""} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := newSimulatedClient(t, 1, func(_ int, writer http.ResponseWriter, request *http.Request) {
				if priority := request.Header.Get("Priority"); priority != expectedPriority {
					t.Errorf("isBatch=%t priority=%q", isBatch, priority)
				}
				httputil.WriteProblem(writer, http.StatusGone, "deleted")
			})
			c.options.IsBatch = isBatch
			if _, err := c.Open(t.Context(), id.String()); !errors.Is(err, ErrDeleted) {
				t.Errorf("err=%v, expected ErrDeleted", err)
			}
		})
	}
}

func TestOnlyABatchDownloadWaitsForTheEndOfAnOverload(t *testing.T) {
	id, content := videotest.GenerateVideo(1, 0, 10)
	const overloadDuration, maxFailureDuration = 10 * time.Minute, 20 * time.Second
	for name, testCase := range map[string]struct {
		isBatch                  bool
		cause, expectedErr       error
		refusalDuration, timeout time.Duration
		minDuration              time.Duration
	}{
		"overload":         {true, wire.ErrOverloaded, nil, overloadDuration, 24 * time.Hour, overloadDuration},
		"detailed cause":   {true, fmt.Errorf("%w: no core", wire.ErrOverloaded), nil, overloadDuration, 24 * time.Hour, overloadDuration},
		"endless overload": {true, wire.ErrOverloaded, ErrUnavailable, 24 * time.Hour, 24 * time.Hour, batchOverloadTimeout},
		"deadline":         {true, wire.ErrOverloaded, context.DeadlineExceeded, overloadDuration, time.Minute, time.Minute},
		"lost video":       {true, wire.ErrMissing, ErrUnavailable, overloadDuration, 24 * time.Hour, 0},
		"viewer":           {false, wire.ErrOverloaded, ErrUnavailable, overloadDuration, 24 * time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			c, log := newSimulatedClient(t, 3, func(_ int, writer http.ResponseWriter, request *http.Request) {
				if time.Since(startedAt) < testCase.refusalDuration {
					httputil.WriteProblem(writer, http.StatusServiceUnavailable, testCase.cause.Error())
					return
				}
				http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
			})
			c.options.IsBatch = testCase.isBatch
			ctx, cancel := context.WithTimeout(t.Context(), testCase.timeout)
			defer cancel()
			_, err := c.Download(ctx, id.String(), io.Discard)
			duration := time.Since(startedAt)
			if !errors.Is(err, testCase.expectedErr) || duration < testCase.minDuration || duration > testCase.minDuration+maxFailureDuration {
				t.Errorf("%s: err=%v duration=%v", name, err, duration)
			}
			if maxRequestCount := int(duration.Seconds()) + 2*defaultMaxAttempts; len(log.times) > maxRequestCount {
				t.Errorf("%s: requestCount=%d, expected at most %d", name, len(log.times), maxRequestCount)
			}
		})
	}
}
