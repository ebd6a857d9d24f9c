package workers

import (
	"testing"
	"testing/synctest"
)

// The bubble fails if Close leaves a goroutine behind.
func TestBlockedTasksRunTogetherAndTheirGoroutinesAreReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		defer pool.Close()
		for _, round := range []struct{ taskCount, expectedIdleCount int }{{3, 3}, {2, 3}, {2 * maxIdleCount, maxIdleCount}} {
			started, release := make(chan struct{}), make(chan struct{})
			for range round.taskCount {
				pool.Go(func() { started <- struct{}{}; <-release })
			}
			for range round.taskCount {
				<-started
			}
			close(release)
			if synctest.Wait(); len(pool.idle) != round.expectedIdleCount {
				t.Errorf("%+v: idleCount=%d", round, len(pool.idle))
			}
		}
	})
}
