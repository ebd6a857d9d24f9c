package rpc

import (
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestConcurrentYieldsLoseNoWakeUp(t *testing.T) {
	var yielder pollYielder
	var goroutines sync.WaitGroup
	for range 8 {
		goroutines.Go(func() {
			for range 200 {
				if err := yielder.yield(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	goroutines.Wait()
	testsupport.RequireSuccess(t, yielder.close())
	testsupport.RequireSuccess(t, yielder.close())
}
