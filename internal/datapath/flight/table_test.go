package flight

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/core/videoid"
	"github.com/coralreel/coralreel/internal/core/videoid/videotest"
	"github.com/coralreel/coralreel/internal/datapath/fetch"
	"github.com/coralreel/coralreel/internal/datapath/localstore"
	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/wire"
)

const videoChunkCount = 40

func createGoal(key byte, first, count int) *fetch.Goal {
	fields := videoid.Fields{Key: [videoid.KeyBytes]byte{key}, SizeBytes: videoChunkCount * videoid.ChunkBytes}
	chunkRange := wire.ChunkRange{ID: videotest.NewSigner().Issue(fields), First: first, Count: count}
	return &fetch.Goal{Request: wire.ReadChunksRequest{Range: chunkRange}}
}

// buildAnswer returns chunks that each hold their own index, until their buffers are freed.
func buildAnswer(chunkRange wire.ChunkRange) (answer fetch.Answer) {
	for index := chunkRange.First; index < chunkRange.GetEnd(); index++ {
		owner := new(buffer.Pool).Get(1)
		owner.Bytes()[0] = byte(index)
		answer.Span.Chunks, answer.Span.Owners = append(answer.Span.Chunks, owner.Bytes()), append(answer.Span.Owners, owner)
	}
	return answer
}

type fakeFetch struct {
	loop        *eventloop.Loop
	timer       eventloop.Timer
	receiver    fetch.Receiver
	chunkRange  wire.ChunkRange
	waiterCount int
	isCanceled  bool
}

func (fake *fakeFetch) AddWaiter(wire.Priority, bool) { fake.waiterCount++ }

func (fake *fakeFetch) CancelFetch() {
	fake.isCanceled = true
	fake.loop.SetTimer(&fake.timer, 0)
}

func (fake *fakeFetch) RunOnLoop(loop *eventloop.Loop) {
	answer := fetch.Answer{Err: context.Canceled}
	if !fake.isCanceled {
		answer = buildAnswer(fake.chunkRange)
	}
	fake.receiver.HandleAnswer(loop, &answer)
}

// testTable is a Table whose fetches take latency.
type testTable struct {
	*Table
	latency time.Duration

	recordMutex  sync.Mutex
	fetches      []*fakeFetch
	cachedChunks []byte
}

func newTestTable(t *testing.T, retainedChunkCount int64, latency time.Duration) *testTable {
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 2})
	testsupport.RequireSuccess(t, err)
	t.Cleanup(loops.Close)
	table := &testTable{latency: latency}
	table.Table = NewTable(t.Context(), Options{
		Loops: loops, Fetcher: table, RetentionBudgetBytes: retainedChunkCount * videoid.ChunkBytes,
		AcceptAnswer:    func(wire.ChunkRange, *fetch.Answer) bool { return retainedChunkCount == 0 },
		RemoveFromCache: func(videoid.ID) { table.cachedChunks = nil },
		AddToCache: func(_ wire.ChunkRange, span localstore.Span) {
			time.Sleep(latency)
			table.recordMutex.Lock()
			defer table.recordMutex.Unlock()
			table.cachedChunks = append(table.cachedChunks, slices.Concat(span.Chunks...)...)
		},
	})
	return table
}

func (table *testTable) StartFetch(loop *eventloop.Loop, goal *fetch.Goal, receiver fetch.Receiver) fetch.Handle {
	started := &fakeFetch{loop: loop, receiver: receiver, chunkRange: goal.Request.Range}
	started.timer.Task = started
	loop.SetTimer(&started.timer, loop.GetTime()+table.latency)
	table.recordMutex.Lock()
	defer table.recordMutex.Unlock()
	table.fetches = append(table.fetches, started)
	return started
}

// collectRange waits for each flight of the goal's range.
func (table *testTable) collectRange(ctx context.Context, goal *fetch.Goal) (_ localstore.Span, err error) {
	requested := goal.Request.Range
	waiter := Waiter{End: requested.GetEnd()}
	for len(waiter.Span.Chunks) < requested.Count && err == nil {
		next := *goal
		next.Request.Range.First += len(waiter.Span.Chunks)
		next.Request.Range.Count -= len(waiter.Span.Chunks)
		err = table.AwaitFlight(ctx, &next, &waiter)
	}
	return waiter.Span, err
}

func TestOverlappingRangesFetchEachChunkOnce(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		table := newTestTable(test, videoChunkCount, 0)
		var readers sync.WaitGroup
		for range rapid.IntRange(1, 20).Draw(t, "readerCount") {
			first := rapid.IntRange(0, videoChunkCount-1).Draw(t, "first")
			goal := createGoal(1, first, rapid.IntRange(1, min(wire.MaxRangeChunks, videoChunkCount-first)).Draw(t, "count"))
			readers.Go(func() {
				span, err := table.collectRange(test.Context(), goal)
				if expected := buildAnswer(goal.Request.Range).Span.Chunks; err != nil || !slices.EqualFunc(span.Chunks, expected, bytes.Equal) {
					t.Errorf("actual=%v expected=%v err=%v", span.Chunks, expected, err)
				}
			})
		}
		readers.Wait()
		var fetched []byte
		for _, started := range table.fetches {
			fetched = append(fetched, slices.Concat(buildAnswer(started.chunkRange).Span.Chunks...)...)
		}
		if len(slices.Compact(slices.Sorted(slices.Values(fetched)))) != len(fetched) {
			t.Fatalf("fetched=%v, expected each chunk once", fetched)
		}
	})
}

func TestRetentionIsBoundedAndKeepsUnreadChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flightCount, retainedChunkCount = 20, 8 * 4
		table := newTestTable(t, retainedChunkCount, 0)
		for key := range byte(flightCount) {
			testsupport.RequireSuccess(t, table.AwaitFlight(t.Context(), createGoal(key, 0, 4), &Waiter{End: 3 + int(key%2)}))
		}
		time.Sleep(time.Second)
		hasFlight := func(key byte) bool { return table.HasChunk(createGoal(key, 0, 1).Request.Range.ID, 0) }
		if hasFlight(0) || !hasFlight(flightCount-1) || table.retainedBytes != retainedChunkCount*videoid.ChunkBytes {
			t.Fatalf("retainedBytes=%d, or the wrong flights were evicted", table.retainedBytes)
		}
		table.ExpireFlights(time.Now())
		synctest.Wait()
		if table.retainedBytes != 0 || len(table.flights) != 0 || !bytes.Equal(table.cachedChunks, bytes.Repeat([]byte{3}, flightCount/2)) {
			t.Fatalf("after expiry: retainedBytes=%d videoCount=%d cachedChunks=%v", table.retainedBytes, len(table.flights), table.cachedChunks)
		}
	})
}

func TestChunkIsFreedWithItsLastReference(t *testing.T) {
	for retainedChunkCount := range int64(2) {
		table := newTestTable(t, retainedChunkCount, 0)
		span, err := table.collectRange(t.Context(), createGoal(1, 0, 1))
		testsupport.RequireSuccess(t, err)
		for index, release := range []func(){table.RemoveAllVideos, span.Release} {
			release()
			if (span.Chunks[0][0] != 0) != (index == 1) {
				t.Errorf("after releaseCount=%d: chunk=%v", index+1, span.Chunks[0])
			}
		}
	}
}

func TestFetchIsCanceledWithItsLastWaiter(t *testing.T) {
	for laterTimeout, expectedErr := range map[time.Duration]error{time.Second / 2: context.DeadlineExceeded, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			table := newTestTable(t, 1, time.Second)
			collectWithin := func(timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := table.collectRange(ctx, createGoal(1, 0, 1))
				return err
			}
			go func() { _ = collectWithin(time.Millisecond) }()
			synctest.Wait()
			err := collectWithin(laterTimeout)
			synctest.Wait()
			if shared := table.fetches[0]; !errors.Is(err, expectedErr) || len(table.fetches) != 1 || shared.waiterCount != 1 ||
				shared.isCanceled != (err != nil) || table.HasChunk(shared.chunkRange.ID, 0) != (err == nil) {
				t.Errorf("fetchCount=%d fetch=%+v err=%v", len(table.fetches), shared, err)
			}
		})
	}
}

// A fetch takes the first second, and the move of its unread chunk to the cache the third.
func TestFlightThatSpansAPurgeIsNeitherJoinedNorRetainedNorCached(t *testing.T) {
	goal := createGoal(1, 0, 2)
	id := goal.Request.Range.ID
	for _, purge := range []func(*Table){(*Table).RemoveAllVideos, func(table *Table) { table.RemoveVideo(id) }} {
		for purgeDelay := time.Second / 2; purgeDelay < 3*time.Second; purgeDelay += time.Second {
			synctest.Test(t, func(t *testing.T) {
				table := newTestTable(t, 2, time.Second)
				time.AfterFunc(2*time.Second, func() { table.ExpireFlights(time.Now()) })
				time.AfterFunc(purgeDelay, func() {
					purge(table.Table)
					if table.HasChunk(id, 0) {
						t.Errorf("purgeDelay=%v: the flight can still be joined", purgeDelay)
					}
				})
				testsupport.RequireSuccess(t, table.AwaitFlight(t.Context(), goal, &Waiter{End: 1}))
				isRetained := table.HasChunk(id, 0)
				time.Sleep(time.Minute)
				synctest.Wait()
				if isRetained != (purgeDelay > time.Second) || table.retainedBytes != 0 || len(table.cachedChunks) > 0 {
					t.Errorf("purgeDelay=%v isRetained=%t cachedChunks=%v", purgeDelay, isRetained, table.cachedChunks)
				}
			})
		}
	}
}

func TestCancelReadAheadKeepsFlightsThatAreNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTestTable(t, videoChunkCount, time.Second)
		loop := table.options.Loops.SelectLoop()
		for first := 0; first < 16; first += 4 {
			loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { table.StartReadAhead(loop, createGoal(1, first, 4)) }))
		}
		time.Sleep(time.Millisecond)
		var readers sync.WaitGroup
		readers.Go(func() {
			if _, err := table.collectRange(t.Context(), createGoal(1, 4, 4)); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Millisecond)
		id := createGoal(1, 0, 1).Request.Range.ID
		loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { table.CancelReadAhead(loop, id, 11, 12) }))
		readers.Wait()
		for index, isNeeded := range []bool{false, true, true, false} {
			if table.fetches[index].isCanceled == isNeeded || table.HasChunk(id, 4*index) != isNeeded {
				t.Errorf("firstChunk=%d: isCanceled=%t isNeeded=%t", 4*index, table.fetches[index].isCanceled, isNeeded)
			}
		}
	})
}
