package simulation

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/transport/wire"
)

// drainUntilLastAnswer drains the holder of slot 2, and returns once it is about to receive the last answer before its drop.
// That answer waits for hold. Only the guards of localstore follow it.
func (cluster *cluster) drainUntilLastAnswer(hold func()) {
	original, isReached := cluster.getHolder(2), make(chan struct{})
	// The handoff starts after the rounds that follow the new map, whose summaries could be taken for that answer.
	startsAt := time.Now().Add(8 * time.Second)
	var isAcknowledged atomic.Bool
	closeOnce := sync.OnceFunc(func() { close(isReached) })
	cluster.setInterceptor(func(current step) error {
		switch {
		case isRequest(current, wire.PutFragments) && time.Now().Before(startsAt):
			return errInjected
		case isResponse(current, wire.PutFragments, original):
			isAcknowledged.Store(true)
		case isResponse(current, wire.Summarize, original) && isAcknowledged.Swap(false):
			closeOnce()
			hold()
		}
		return nil
	})
	cluster.drainNodes(original)
	<-isReached
}

func TestFragmentSurvivesSlotMovingBackJustBeforeDrop(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		original := cluster.getHolder(2)
		cluster.drainUntilLastAnswer(func() { time.Sleep(4900 * time.Millisecond) })
		cluster.moveSlotBack(2, original)
		time.Sleep(15 * time.Second)
		cluster.finishScenario()
	})
}

func TestHandoffSuspendedJustBeforeDropDropsNothing(t *testing.T) {
	simulateScenario(t, func(cluster *cluster) {
		cluster.createColdVideo()
		original := cluster.getProcess(cluster.getHolder(2))
		cluster.drainUntilLastAnswer(sync.OnceFunc(func() {
			original.suspendedTime.Add(int64(15 * time.Second))
			cluster.wipeNodes(cluster.getHolders(2, 5)...)
			cluster.resetFaultBudget() // With the previous holder's fragment, the stripe keeps the whole promise.
		}))
		time.Sleep(10 * time.Second)
		cluster.finishScenario()
	})
}
