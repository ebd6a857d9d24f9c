package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startedAt := time.Now()
		if !Sleep(ctx, time.Second) || Sleep(ctx, time.Hour) || time.Since(startedAt) != time.Minute {
			t.Errorf("elapsed=%v: expected one complete sleep, and one that ends with the context", time.Since(startedAt))
		}
	})
}

func TestTriggerMergesRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trigger := NewTrigger()
		checkWaitTime := func(expected time.Duration) {
			t.Helper()
			startedAt := time.Now()
			if !trigger.Wait(t.Context(), time.Second) || time.Since(startedAt) != expected {
				t.Errorf("waitTime=%v expected=%v", time.Since(startedAt), expected)
			}
		}
		trigger.Fire()
		trigger.Fire()
		checkWaitTime(0)
		checkWaitTime(time.Second)
		trigger.Fire()
		trigger.Clear()
		checkWaitTime(time.Second)
	})
}
