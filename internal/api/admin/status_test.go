package admin

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestStatusCacheCoalescesWithoutServingOlderState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collectionCount := 0
		cache := newStatusCache(func(ctx context.Context) (current Status) {
			collectionCount++
			current.Videos = collectionCount
			if time.Sleep(time.Second); ctx.Err() != nil {
				t.Error("a caller canceled the shared collection")
			}
			return current
		})
		checkCollection := func(ctx context.Context, maxAge time.Duration, expectedCollection int) {
			if current, err := cache.getStatus(ctx, maxAge); err != nil || current.Videos != expectedCollection {
				t.Errorf("maxAge=%v: collection=%d expectedCollection=%d err=%v", maxAge, current.Videos, expectedCollection, err)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		callers.Go(func() { checkCollection(ctx, 0, 1) })
		time.Sleep(time.Millisecond)
		cancel()
		if _, err := cache.getStatus(ctx, 0); err == nil {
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
