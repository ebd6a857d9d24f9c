package gateway

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/workclass"
)

func TestBatchReadHasItsClassAndAddsNoHeat(t *testing.T) {
	fixture := startFixture(t, Options{})
	var batchCount atomic.Int64
	fixture.backend.onReadChunk.Store(new(func(ctx context.Context, _ int) error {
		if workclass.HasClass(ctx, workclass.Batch) {
			batchCount.Add(1)
		}
		return nil
	}))
	// A miss and a hit, through both parsers. The last video has a viewer.
	for index, request := range [][2]string{{"", "Priority: u=7"}, {"?a=b", "priority: i, u=7"}, {"", "Priority: u=6"}} {
		path, content := fixture.addVideo(100 + index)
		for range 2 {
			if actual := fixture.sendRequest("GET", path+request[0], nil, request[1]); !bytes.Equal(actual.body, content) {
				t.Errorf("status=%d body=%q", actual.StatusCode, actual.body)
			}
		}
	}
	fixture.sendRequest("GET", healthPath, nil) // It ends after the reads of its connection are counted.
	if recordCount := fixture.backend.recordCount.Load(); recordCount != 2 || batchCount.Load() != 2 {
		t.Errorf("recordCount=%d batchCount=%d, expected 2 of each", recordCount, batchCount.Load())
	}
}
