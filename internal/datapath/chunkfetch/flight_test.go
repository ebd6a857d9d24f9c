package chunkfetch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

func issueID(key byte, chunkCount int) videoid.ID {
	return videotest.NewSigner().Issue(videoid.Fields{Key: [videoid.KeyBytes]byte{key}, SizeBytes: int64(chunkCount) * videoid.ChunkBytes})
}

// buildAnswer returns chunks that each hold their own index, until their buffers are freed.
func buildAnswer(chunkRange wire.ChunkRange) (answer Answer) {
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		owner := new(buffer.Pool).Get(1)
		owner.Bytes()[0] = byte(index)
		answer.Span.Chunks, answer.Span.Owners = append(answer.Span.Chunks, owner.Bytes()), append(answer.Span.Owners, owner)
	}
	return answer
}

// collectRange joins or leads the flights of chunkRange, and counts the fetches of each chunk.
func collectRange(table *Table, chunkRange wire.ChunkRange, fetchCounts []atomic.Int32) (span localstore.Span, err error) {
	for first, end := chunkRange.First, chunkRange.GetEnd(); first < end && err == nil; first = chunkRange.First + len(span.Chunks) {
		flight, isLeader := table.Join(wire.ChunkRange{ID: chunkRange.ID, First: first, Count: end - first})
		if isLeader {
			for index := flight.Range.First; index < flight.Range.GetEnd(); index++ {
				fetchCounts[index].Add(1)
			}
			flight.Finish(buildAnswer(flight.Range), false)
		}
		if err = flight.Wait(context.Background()); err == nil {
			flight.AppendChunks(&span, first, end)
		}
		flight.Leave()
	}
	return span, err
}

func TestOverlappingRangesFetchEachChunkOnce(t *testing.T) {
	const chunkCount = 40
	rapid.Check(t, func(t *rapid.T) {
		table, fetchCounts := &Table{RetentionBudgetBytes: chunkCount * videoid.ChunkBytes}, make([]atomic.Int32, chunkCount)
		var readers sync.WaitGroup
		for range rapid.IntRange(1, 20).Draw(t, "readerCount") {
			first := rapid.IntRange(0, chunkCount-1).Draw(t, "first")
			count := rapid.IntRange(1, min(wire.MaxRangeChunks, chunkCount-first)).Draw(t, "count")
			readers.Go(func() {
				chunkRange := wire.ChunkRange{ID: issueID(1, chunkCount), First: first, Count: count}
				span, err := collectRange(table, chunkRange, fetchCounts)
				if expected := buildAnswer(chunkRange).Span.Chunks; err != nil || !slices.EqualFunc(span.Chunks, expected, bytes.Equal) {
					t.Errorf("actual=%v expected=%v err=%v", span.Chunks, expected, err)
				}
			})
		}
		readers.Wait()
		for index := range fetchCounts {
			if fetchCount := fetchCounts[index].Load(); fetchCount > 1 {
				t.Fatalf("chunkIndex=%d fetchCount=%d", index, fetchCount)
			}
		}
	})
}

func TestRetentionIsBoundedAndKeepsUnreadChunks(t *testing.T) {
	const flightCount, budgetBytes = 20, 8 * 4 * videoid.ChunkBytes
	keptCount := 0
	table := Table{RetentionBudgetBytes: budgetBytes, KeepUnread: func(unread wire.ChunkRange, span localstore.Span) {
		if keptCount++; unread.First != 3 || unread.Count != 1 || len(span.Chunks) != 1 || span.Chunks[0][0] != 3 {
			t.Errorf("unread=%d+%d chunks=%v, expected chunk 3", unread.First, unread.Count, span.Chunks)
		}
	}}
	for key := range byte(flightCount) {
		flight, _ := table.Join(wire.ChunkRange{ID: issueID(key, 4), Count: 4})
		flight.Finish(buildAnswer(flight.Range), false)
		flight.AppendChunks(&localstore.Span{}, 0, 3+int(key%2))
		flight.Leave()
	}
	if table.retainedBytes != budgetBytes || table.Contains(issueID(0, 4), 0) || !table.Contains(issueID(flightCount-1, 4), 0) {
		t.Fatalf("retainedBytes=%d, or the wrong flights were evicted", table.retainedBytes)
	}
	table.Expire(time.Now())
	if table.retainedBytes != 0 || len(table.flights) != 0 || keptCount != flightCount/2 {
		t.Fatalf("after expiry: retainedBytes=%d videoCount=%d keptCount=%d", table.retainedBytes, len(table.flights), keptCount)
	}
}

func TestChunkIsFreedWithItsLastReference(t *testing.T) {
	table, chunkRange := Table{RetentionBudgetBytes: 1 << 30}, wire.ChunkRange{ID: issueID(1, 1), Count: 1}
	flight, _ := table.Join(chunkRange)
	flight.Finish(buildAnswer(chunkRange), false)
	chunk, owner := flight.GetChunk(0)
	for index, release := range []func(){table.Clear, flight.Leave, owner.Release} {
		if release(); (chunk[0] != 0) != (index == 2) {
			t.Errorf("after releaseCount=%d: chunk=%v", index+1, chunk)
		}
	}
}

func TestCanceledLeaderAbandonsItsFlight(t *testing.T) {
	table, chunkRange := Table{RetentionBudgetBytes: 1 << 30}, wire.ChunkRange{ID: issueID(1, 1), Count: 1}
	led, _ := table.Join(chunkRange)
	joined, _ := table.Join(chunkRange)
	led.Finish(Answer{Err: context.Canceled}, true)
	if _, isLeader := table.Join(chunkRange); !isLeader || !errors.Is(joined.Wait(t.Context()), ErrAbandoned) {
		t.Errorf("isLeader=%t err=%v", isLeader, joined.Err)
	}
}

func TestFlightThatSpansAPurgeIsNeitherJoinedNorRetained(t *testing.T) {
	table, chunkRange := Table{RetentionBudgetBytes: 1 << 30}, wire.ChunkRange{ID: issueID(1, 1), Count: 1}
	for name, purge := range map[string]func(){"Clear": table.Clear, "RemoveVideo": func() { table.RemoveVideo(chunkRange.ID) }} {
		running, _ := table.Join(chunkRange)
		purge()
		isJoinable := table.Contains(chunkRange.ID, 0)
		running.Finish(buildAnswer(chunkRange), false)
		if err := running.Wait(t.Context()); err != nil || len(running.Span.Chunks) != 1 || isJoinable || table.retainedBytes != 0 {
			t.Errorf("%s: err=%v isJoinable=%t retainedBytes=%d", name, err, isJoinable, table.retainedBytes)
		}
	}
}
