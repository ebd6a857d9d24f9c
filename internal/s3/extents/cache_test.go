package extents

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/client"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/s3/index/model"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// mockNode is a transport without sockets, so that tests run on a simulated clock.
type mockNode struct {
	*testing.T
	store     *Store
	contents  map[string][]byte
	readCount atomic.Int64
}

func runWithNode(t *testing.T, cacheBytes int64, runTest func(*mockNode)) {
	synctest.Test(t, func(t *testing.T) {
		node := &mockNode{T: t, contents: map[string][]byte{}}
		storeClient, err := client.New(client.Options{Endpoints: []string{"http://node.invalid"}, Transport: node})
		if err != nil {
			t.Fatal(err)
		}
		node.store, err = NewStore(Options{Client: storeClient, CacheBytes: cacheBytes})
		if err != nil {
			t.Fatal(err)
		}
		defer node.store.Close()
		runTest(node)
	})
}

func (n *mockNode) RoundTrip(request *http.Request) (*http.Response, error) {
	id, isManifest := strings.CutSuffix(strings.TrimPrefix(request.URL.Path, "/v1/videos/"), "/manifest")
	recorder := httptest.NewRecorder()
	switch content := n.contents[id]; {
	case content == nil:
		recorder.WriteHeader(http.StatusGone)
	case isManifest:
		manifest, _ := videoid.ComputeManifest(content)
		recorder.Body.Write(manifest)
	default:
		n.readCount.Add(1)
		http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(content))
	}
	return recorder.Result(), nil
}

func (n *mockNode) addExtent(sizeBytes int) model.Extent {
	id, content := videotest.GenerateVideo(uint64(len(n.contents)), 0, sizeBytes)
	n.contents[id.String()] = content
	return model.Extent{VideoID: id.String(), SizeBytes: int64(sizeBytes)}
}

func (n *mockNode) checkRange(offset, length int64, extents ...model.Extent) {
	var content []byte
	for _, extent := range extents {
		content = append(content, n.contents[extent.VideoID]...)
	}
	reader, err := n.store.OpenRange(extents, offset, length)
	if err != nil {
		n.Fatal(err)
	}
	defer reader.Close()
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, content[offset:][:length]) {
		n.Fatalf("offset=%d length=%d: wrong content, err=%v", offset, length, err)
	}
}

func TestRangesEqualTheContentInEveryStateOfTheCache(t *testing.T) {
	const capacityBytes = 1 << 20
	runWithNode(t, capacityBytes, func(n *mockNode) {
		extents := []model.Extent{n.addExtent(700_000), n.addExtent(5000), n.addExtent(2 * videoid.ChunkBytes)}
		const sizeBytes = 705_000 + 2*videoid.ChunkBytes
		random := rand.New(rand.NewPCG(1, 2))
		peakBytes := int64(0)
		for range 200 {
			offset := random.Int64N(sizeBytes)
			n.checkRange(offset, 1+random.Int64N(sizeBytes-offset), extents...)
			peakBytes = max(peakBytes, n.store.cache.chunks.GetUsedBytes())
			time.Sleep(chunkLifetime / 30)
		}
		n.store.cache.chunks.Clear() // A chunk that was not released would remain.
		if finalBytes := n.store.cache.chunks.GetUsedBytes(); peakBytes == 0 || peakBytes > capacityBytes || finalBytes != 0 {
			n.Errorf("peakBytes=%d finalBytes=%d", peakBytes, finalBytes)
		}
	})
}

func TestSingleDownloadIsNotCached(t *testing.T) {
	runWithNode(t, 64<<20, func(n *mockNode) {
		extent := n.addExtent(1 << 20)
		n.checkRange(0, extent.SizeBytes, extent)
		if usedBytes := n.store.cache.chunks.GetUsedBytes(); usedBytes != 0 {
			n.Errorf("usedBytes=%d", usedBytes)
		}
	})
}

func TestNodeSeesAPopularVideoOncePerLifetime(t *testing.T) {
	runWithNode(t, 64<<20, func(n *mockNode) {
		extent := n.addExtent(9000)
		for range 100 {
			n.checkRange(0, extent.SizeBytes, extent)
			time.Sleep(chunkLifetime/10 + time.Millisecond)
		}
		const expectedCount = 1 + 10 // The first read precedes the admission.
		if readCount := n.readCount.Load(); readCount != expectedCount {
			n.Errorf("readCount=%d expectedCount=%d", readCount, expectedCount)
		}
		delete(n.contents, extent.VideoID)
		// As after a suspension of the machine, no timer has run.
		n.store.cache.clock.GetWallOffset = func() time.Duration { return chunkLifetime }
		if _, err := n.store.OpenRange([]model.Extent{extent}, 0, 1); !errors.Is(err, client.ErrDeleted) {
			n.Errorf("err=%v after the deletion", err)
		}
	})
}

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestWaitingDownloadPinsNoChunk(t *testing.T) {
	for _, isZeroCopy := range []bool{false, true} {
		for blockedIndex := range 4 {
			runWithNode(t, 64<<20, func(n *mockNode) {
				extents := []model.Extent{n.addExtent(2 * videoid.ChunkBytes), n.addExtent(2 * videoid.ChunkBytes)}
				for range 2 {
					n.checkRange(0, 4*videoid.ChunkBytes, extents...)
				}
				reader, err := n.store.OpenRange(extents, 0, 4*videoid.ChunkBytes)
				testsupport.RequireSuccess(n, err)
				defer reader.Close()
				reader.IsZeroCopy = isZeroCopy
				var actual bytes.Buffer
				_, err = reader.WriteTo(writerFunc(func(data []byte) (int, error) {
					if actual.Len() != blockedIndex*videoid.ChunkBytes {
						return actual.Write(data)
					}
					_, isPinned := reader.FindChunk(data)
					if isPinned {
						data = reader.UnpinChunk(len(data))
					}
					synctest.Wait()
					n.store.cache.chunks.Clear()
					pinnedBytes := n.store.cache.chunks.GetUsedBytes()
					// The first chunk of an extent is always copied.
					if pinnedBytes != 0 || isPinned != (isZeroCopy && blockedIndex%2 == 1) {
						n.Errorf("isZeroCopy=%t blockedIndex=%d: isPinned=%t pinnedBytes=%d",
							isZeroCopy, blockedIndex, isPinned, pinnedBytes)
					}
					return actual.Write(data)
				}))
				expected := slices.Concat(n.contents[extents[0].VideoID], n.contents[extents[1].VideoID])
				if err != nil || !bytes.Equal(actual.Bytes(), expected) {
					n.Errorf("wrong content, err=%v", err)
				}
			})
		}
	}
}
