package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3200 * time.Millisecond
		parent, cancel := context.WithCancel(t.Context())
		shared, contexts := NewSharedTimeout(parent, timeout), map[context.Context]bool{}
		for range 1000 {
			ctx := shared.GetContext()
			contexts[ctx] = true
			if deadline, _ := ctx.Deadline(); time.Until(deadline) > timeout || time.Until(deadline) < timeout-100*time.Millisecond {
				t.Fatalf("remainingTime=%v timeout=%v", time.Until(deadline), timeout)
			}
			time.Sleep(7 * time.Millisecond)
		}
		if len(contexts) > 70 {
			t.Errorf("contextCount=%d in 7 s, expected at most one per 100 ms", len(contexts))
		}
		if cancel(); shared.GetContext().Err() == nil {
			t.Error("a context outlived its parent")
		}
	})
}
