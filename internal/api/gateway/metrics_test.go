package gateway

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func (fixture *fixture) countFailedRequests() (failedCount float64) {
	families, err := fixture.registry.Gather()
	if err != nil {
		fixture.t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "coralreel_http_failed_requests_total" {
				failedCount += metric.GetCounter().GetValue()
			}
		}
	}
	return failedCount
}

func TestOnlyFailuresOfTheClusterAreCounted(t *testing.T) {
	for name, testCase := range map[string]struct {
		err           error
		failedIndex   int
		expectedCount float64
	}{
		"refused":             {wire.ErrOverloaded, 0, 1},
		"aborted":             {wire.ErrStalled, 1, 1},
		"client disconnected": {context.Canceled, 0, 0},
		"deleted":             {videoid.ErrDeleted, 0, 0},
		"deleted while read":  {videoid.ErrDeleted, 1, 0},
	} {
		fixture := startFixture(t, Options{})
		path, _ := fixture.addVideo(3 * videoid.ChunkBytes)
		fixture.backend.onReadChunk.Store(new(func(_ context.Context, index int) error {
			if index == testCase.failedIndex {
				return testCase.err
			}
			return nil
		}))
		response := fixture.startRequest(http.MethodGet, path, nil)
		_, _ = io.Copy(io.Discard, response.Body) // An aborted read ends with an error.
		response.Body.Close()
		if actualCount := fixture.countFailedRequests(); actualCount != testCase.expectedCount {
			t.Errorf("%s: actualCount=%v expectedCount=%v", name, actualCount, testCase.expectedCount)
		}
	}
}
