package chunkfetch

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/workers"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func issueID(key byte, chunkCount int) videoid.ID {
	return videotest.NewSigner().Issue(videoid.Fields{Key: [videoid.KeyBytes]byte{key}, SizeBytes: int64(chunkCount) * videoid.ChunkBytes})
}

// newTestTable leaves no idle goroutine behind.
func newTestTable(retentionBudgetBytes int64) *Table {
	var pool workers.Pool
	pool.Close()
	return NewTable(&pool, retentionBudgetBytes)
}

// fetchIndexes returns chunks that each hold their own index.
func fetchIndexes(_ context.Context, chunkRange wire.ChunkRange) (span localstore.Span, err error) {
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		span.Chunks = append(span.Chunks, []byte{byte(index)})
	}
	return span, nil
}

func TestOverlappingRangesLoadEachChunkOnce(t *testing.T) {
	const chunkCount = 40
	rapid.Check(t, func(t *rapid.T) {
		table, id := newTestTable(chunkCount*videoid.ChunkBytes), issueID(1, chunkCount)
		var loadCounts [chunkCount]atomic.Int32
		var readers sync.WaitGroup
		for range rapid.IntRange(1, 20).Draw(t, "readerCount") {
			first := rapid.IntRange(0, chunkCount-1).Draw(t, "first")
			chunkRange := wire.ChunkRange{ID: id, First: first, Count: rapid.IntRange(1, min(wire.MaxRangeChunks, chunkCount-first)).Draw(t, "count")}
			readers.Go(func() {
				span, err := table.Collect(context.Background(), chunkRange, func(ctx context.Context, loaded wire.ChunkRange) (localstore.Span, error) {
					for index := loaded.First; index < loaded.GetEnd(); index++ {
						loadCounts[index].Add(1)
					}
					return fetchIndexes(ctx, loaded)
				})
				if expected, _ := fetchIndexes(context.Background(), chunkRange); err != nil || !reflect.DeepEqual(span, expected) {
					t.Errorf("actual=%v expected=%v err=%v", span, expected, err)
				}
			})
		}
		readers.Wait()
		for index := range loadCounts {
			if loadCount := loadCounts[index].Load(); loadCount > 1 {
				t.Fatalf("chunkIndex=%d loadCount=%d", index, loadCount)
			}
		}
	})
}

func TestRetentionIsBoundedInBytesAndTime(t *testing.T) {
	const budgetBytes = 8 * wire.MaxRangeChunks * videoid.ChunkBytes
	table := newTestTable(budgetBytes)
	for key := range byte(100) {
		_, err := table.Collect(t.Context(), wire.ChunkRange{ID: issueID(key, 16), Count: 16}, fetchIndexes)
		testsupport.RequireSuccess(t, err)
	}
	if table.retainedBytes != budgetBytes || table.Find(issueID(0, 16), 0) != nil || table.Find(issueID(99, 16), 0) == nil {
		t.Fatalf("retainedBytes=%d, or the wrong flights were evicted", table.retainedBytes)
	}
	table.Expire(time.Now())
	if table.retainedBytes != 0 || len(table.flights) != 0 {
		t.Fatalf("after expiry: retainedBytes=%d videoCount=%d", table.retainedBytes, len(table.flights))
	}
}

func TestLastReferenceCancelsTheFetchAndReleasesItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, chunkRange := newTestTable(1<<30), wire.ChunkRange{ID: issueID(1, 1), Count: 1}
		var releaseCounts [2]int
		var flights [2]*Flight
		for index := range flights {
			flights[index] = table.Start(chunkRange, func(ctx context.Context, _ wire.ChunkRange) (localstore.Span, error) {
				<-ctx.Done()
				return localstore.Span{}, ctx.Err()
			}, func() { releaseCounts[index]++ })
		}
		flights[0].Leave()
		if synctest.Wait(); flights[1].isFinished || releaseCounts != [2]int{0, 1} {
			t.Fatalf("with one reference left: isFinished=%t releaseCounts=%v", flights[1].isFinished, releaseCounts)
		}
		flights[1].Leave()
		if _, err := flights[1].Wait(t.Context()); !errors.Is(err, context.Canceled) || releaseCounts != [2]int{1, 1} || len(table.flights) != 0 {
			t.Errorf("err=%v releaseCounts=%v videoCount=%d", err, releaseCounts, len(table.flights))
		}
	})
}

func TestFlightThatSpansClearIsNeitherJoinedNorRetained(t *testing.T) {
	table, chunkRange, finish := newTestTable(1<<30), wire.ChunkRange{ID: issueID(1, 1), Count: 1}, make(chan struct{})
	running := table.Start(chunkRange, func(ctx context.Context, chunkRange wire.ChunkRange) (localstore.Span, error) {
		<-finish
		return fetchIndexes(ctx, chunkRange)
	}, nil)
	defer running.Leave()
	table.Clear()
	isJoinable := table.Find(chunkRange.ID, 0) != nil
	close(finish)
	if span, err := running.Wait(t.Context()); err != nil || len(span.Chunks) != 1 || isJoinable || table.retainedBytes != 0 {
		t.Errorf("err=%v chunkCount=%d isJoinable=%t retainedBytes=%d", err, len(span.Chunks), isJoinable, table.retainedBytes)
	}
}
