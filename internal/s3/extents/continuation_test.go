package extents

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// overloadedNode refuses the start of each view, as a node behind a full link does.
type overloadedNode struct {
	mockNode
	isOverloaded atomic.Bool
}

func (n *overloadedNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if !n.isOverloaded.Load() || request.Header[httputil.ContinuesViewField] != nil {
		return n.mockNode.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Retry-After", "1")
	recorder.WriteHeader(http.StatusServiceUnavailable)
	return recorder.Result(), nil
}

func TestOverloadRefusesOnlyTheFirstExtent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &overloadedNode{mockNode: mockNode{T: t, contents: map[string][]byte{}}}
		storeClient, err := client.New(client.Options{Endpoints: []string{"http://node.invalid"}, Transport: node})
		testsupport.RequireSuccess(t, err)
		store, err := NewStore(Options{Client: storeClient})
		testsupport.RequireSuccess(t, err)
		defer store.Close()
		var extents []model.Extent
		var expected []byte
		for _, chunkCount := range []int{8, 8, 1} {
			extent := node.addExtent(chunkCount * videoid.ChunkBytes)
			extents, expected = append(extents, extent), append(expected, node.contents[extent.VideoID]...)
		}
		reader, err := store.OpenRange(extents, 0, int64(len(expected)))
		testsupport.RequireSuccess(t, err)
		defer reader.Close()
		node.isOverloaded.Store(true)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("actualBytes=%d expectedBytes=%d err=%v", len(actual), len(expected), err)
		}
		if _, err := store.OpenRange(extents, 0, 1); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a new view got err=%v", err)
		}
	})
}
