package read

import (
	"context"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func issueID(key byte, chunkCount int) videoid.ID {
	return videotest.NewSigner().Issue(videoid.Fields{Key: [videoid.KeyBytes]byte{key}, SizeBytes: int64(chunkCount) * videoid.ChunkBytes})
}

// finishWithIndexes finishes a flight with chunks that each hold their own index.
func finishWithIndexes(table *flightTable, started *flight) {
	var span localstore.Span
	for index := started.chunkRange.First; index < started.chunkRange.GetEnd(); index++ {
		span.Chunks = append(span.Chunks, []byte{byte(index)})
	}
	table.finishFlight(started, span, nil, true)
}

func TestOverlappingRangesLoadEachChunkOnce(t *testing.T) {
	const chunkCount = 40
	rapid.Check(t, func(t *rapid.T) {
		table, id := newFlightTable(), issueID(1, chunkCount)
		var mutex sync.Mutex
		var loadCounts [chunkCount]int
		var readers sync.WaitGroup
		for range rapid.IntRange(1, 20).Draw(t, "readerCount") {
			first := rapid.IntRange(0, chunkCount-1).Draw(t, "first")
			chunkRange := wire.ChunkRange{ID: id, First: first, Count: rapid.IntRange(1, min(wire.MaxRangeChunks, chunkCount-first)).Draw(t, "count")}
			readers.Go(func() {
				span, err := table.collectRange(context.Background(), chunkRange, func(started *flight) {
					mutex.Lock()
					for index := started.chunkRange.First; index < started.chunkRange.GetEnd(); index++ {
						loadCounts[index]++
					}
					mutex.Unlock()
					finishWithIndexes(table, started)
				})
				if err != nil || len(span.Chunks) != chunkRange.Count {
					t.Errorf("chunkCount=%d expectedCount=%d err=%v", len(span.Chunks), chunkRange.Count, err)
				}
				for position, chunk := range span.Chunks {
					if int(chunk[0]) != first+position {
						t.Errorf("actualIndex=%d expectedIndex=%d", chunk[0], first+position)
					}
				}
			})
		}
		readers.Wait()
		for index, loadCount := range loadCounts {
			if loadCount > 1 {
				t.Fatalf("chunkIndex=%d loadCount=%d", index, loadCount)
			}
		}
	})
}

func TestRetentionIsBoundedInBytesAndTime(t *testing.T) {
	table := newFlightTable()
	for key := range byte(100) {
		started, _ := table.joinFlight(wire.ChunkRange{ID: issueID(key, 16), Count: 16})
		finishWithIndexes(table, started)
	}
	if table.retainedBytes != retentionBudgetBytes || table.findFlight(issueID(0, 16), 0) != nil || table.findFlight(issueID(99, 16), 0) == nil {
		t.Fatalf("retainedBytes=%d, or the wrong flights were evicted", table.retainedBytes)
	}
	table.expire(time.Now().Add(retentionPeriod))
	if table.retainedBytes != 0 || len(table.flights) != 0 {
		t.Fatalf("after expiry: retainedBytes=%d videoCount=%d", table.retainedBytes, len(table.flights))
	}
}

func TestFanOutTreeBoundsChildCountAndDepth(t *testing.T) {
	table, chunkRange := newFanOutTable(), wire.ChunkRange{ID: issueID(1, 16), Count: 16}
	childCounts, depths := map[clustermap.NodeIndex]int{}, map[clustermap.NodeIndex]int{clustermap.NoNode: 0}
	for gateway := range clustermap.NodeIndex(800) {
		parent := table.addMember(chunkRange, gateway, time.Now())
		parentDepth, isEarlier := depths[parent]
		childCounts[parent]++
		if depths[gateway] = parentDepth + 1; !isEarlier || childCounts[parent] > maxChildCount || depths[gateway] > 6 {
			t.Fatalf("gateway=%d parent=%d childCount=%d depth=%d", gateway, parent, childCounts[parent], depths[gateway])
		}
	}
	if parent := table.addMember(chunkRange, 0, time.Now()); parent != clustermap.NoNode {
		t.Fatalf("a gateway that asks again was sent to its own descendant: parent=%d", parent)
	}
}
