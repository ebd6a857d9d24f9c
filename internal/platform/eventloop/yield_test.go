package eventloop

import (
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The workers of JobBytes share one yielder. A lost wake-up blocks one of them until the test's timeout.
func TestConcurrentYieldsLoseNoWakeUp(t *testing.T) {
	var shared yielder
	testsupport.RequireSuccess(t, shared.open())
	var goroutines sync.WaitGroup
	for range 8 {
		goroutines.Go(func() {
			for range 200 {
				shared.waitForRuntimePoll()
			}
		})
	}
	goroutines.Wait()
	testsupport.RequireSuccess(t, shared.event.Close())
}
