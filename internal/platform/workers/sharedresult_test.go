package workers

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedResultCoalescesWithoutServingOlderState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collectionCount := 0
		cache := NewSharedResult(func(ctx context.Context) (current int) {
			collectionCount++
			current = collectionCount
			if time.Sleep(time.Second); ctx.Err() != nil {
				t.Error("a caller canceled the shared collection")
			}
			return current
		})
		checkCollection := func(ctx context.Context, maxAge time.Duration, expectedCollection int) {
			if current, err := cache.GetStartedWithin(ctx, maxAge); err != nil || current != expectedCollection {
				t.Errorf("maxAge=%v: collection=%d expectedCollection=%d err=%v", maxAge, current, expectedCollection, err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		callers.Go(func() { checkCollection(ctx, 0, 1) })
		time.Sleep(time.Millisecond)
		cancel()
		if _, err := cache.GetStartedWithin(ctx, 0); err == nil {
			t.Error("a canceled caller waited for the collection")
		}
		for range 50 {
			callers.Go(func() { checkCollection(t.Context(), 0, 2) })
		}
		callers.Wait()
		checkCollection(t.Context(), 10*time.Second, 2)
		time.Sleep(10 * time.Second)
		checkCollection(t.Context(), 10*time.Second, 3)
	})
}

func TestSharedResultIsReusedAfterSlowComputation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		computationCount := 0
		shared := NewSharedResult(func(context.Context) int {
			time.Sleep(2 * time.Second)
			computationCount++
			return computationCount
		})
		for _, expectedCount := range []int{1, 1, 2} {
			if count, err := shared.GetEndedWithin(t.Context(), time.Second); err != nil || count != expectedCount {
				t.Errorf("count=%d expectedCount=%d err=%v", count, expectedCount, err)
			}
			time.Sleep(600 * time.Millisecond)
		}
	})
}
