package extents

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const (
	coldPartBytes = 2 << 20
	coldPartCount = 20
	roundTrip     = 80 * time.Millisecond
)

// coldNode answers each read of a video after a round trip between regions.
type coldNode struct{ mockNode }

func (n *coldNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/manifest") {
		time.Sleep(roundTrip)
	}
	return n.mockNode.RoundTrip(request)
}

// runWithColdObject passes a Reader of an object in coldPartCount parts, and expects its Close to release everything.
func runWithColdObject(t *testing.T, runTest func(t *testing.T, node *coldNode, reader *Reader, content []byte)) {
	synctest.Test(t, func(t *testing.T) {
		node := &coldNode{mockNode{T: t, contents: map[string][]byte{}}}
		storeClient, err := client.New(client.Options{Endpoints: []string{"http://node.invalid"}, Transport: node})
		testsupport.RequireSuccess(t, err)
		node.store, err = NewStore(Options{Client: storeClient})
		testsupport.RequireSuccess(t, err)
		defer node.store.Close()
		var parts []model.Extent
		var content []byte
		for range coldPartCount {
			part := node.addExtent(coldPartBytes)
			parts, content = append(parts, part), append(content, node.contents[part.VideoID]...)
		}
		reader, err := node.store.OpenRange(parts, 0, int64(len(content)))
		testsupport.RequireSuccess(t, err)
		runTest(t, node, reader, content)
		testsupport.RequireSuccess(t, reader.Close())
		if !node.store.extraExtents.TryAcquire(maxExtraExtentCount) {
			t.Error("Close kept units of extraExtents")
		}
	})
}

func TestColdPartsAreReadConcurrently(t *testing.T) {
	runWithColdObject(t, func(t *testing.T, _ *coldNode, reader *Reader, content []byte) {
		const maxDuration = 5 * roundTrip
		startedAt := time.Now()
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) || time.Since(startedAt) > maxDuration {
			t.Errorf("actualBytes=%d duration=%s maxDuration=%s err=%v", len(actual), time.Since(startedAt), maxDuration, err)
		}
	})
}

func TestPlayerAtItsBitrateOpensOnePartAhead(t *testing.T) {
	runWithColdObject(t, func(t *testing.T, node *coldNode, reader *Reader, _ []byte) {
		const watchedCount, stepsPerPart = 5, 8
		for range watchedCount * stepsPerPart {
			_, err := io.CopyN(io.Discard, reader, coldPartBytes/stepsPerPart)
			testsupport.RequireSuccess(t, err)
			time.Sleep(roundTrip)
		}
		if readCount := node.readCount.Load(); readCount != watchedCount+1 {
			t.Errorf("readCount=%d expectedCount=%d", readCount, watchedCount+1)
		}
	})
}

func TestAbandonedReaderReleasesItsOpenedParts(t *testing.T) {
	runWithColdObject(t, func(t *testing.T, _ *coldNode, reader *Reader, _ []byte) {
		_, err := io.CopyN(io.Discard, reader, 6*coldPartBytes)
		testsupport.RequireSuccess(t, err)
		if openedCount := len(reader.readAhead.opened); openedCount < 2 {
			t.Errorf("openedCount=%d, expected at least 2", openedCount)
		}
	})
}

func TestReaderContinuesWithoutExtraExtents(t *testing.T) {
	runWithColdObject(t, func(t *testing.T, node *coldNode, reader *Reader, content []byte) {
		testsupport.RequireSuccess(t, node.store.extraExtents.Acquire(t.Context(), maxExtraExtentCount))
		defer node.store.extraExtents.Release(maxExtraExtentCount)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content) {
			t.Errorf("actualBytes=%d err=%v", len(actual), err)
		}
	})
}
