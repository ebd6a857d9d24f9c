package fetch

import (
	"errors"
	"runtime/debug"

	"github.com/coralreel/coralreel/internal/datapath/localstore"
)

// ErrPanicked is the answer of a fetch whose code has panicked.
var ErrPanicked = errors.New("the fetch has panicked")

// runRecovering runs step, and logs its panic.
func (fetcher *Fetcher) runRecovering(step func()) (hasPanicked bool) {
	defer func() {
		if cause := recover(); cause != nil {
			hasPanicked = true
			go fetcher.options.Logger.Error("fetch panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	step()
	return false
}

// runStep runs all code that uses the machine on its loop. After a panic it runs no further step, and the answer is
// ErrPanicked.
func (fetch *Fetch) runStep(step func()) (isAnswerDue bool) {
	if !fetch.hasPanicked {
		fetch.hasPanicked = fetch.fetcher.runRecovering(step)
	}
	if fetch.hasPanicked && !fetch.isVerifying {
		fetch.abortMachine()
	}
	return fetch.machine.state == stateDone && !fetch.isTicketQueued
}

// abortMachine returns what the fetch shares with others, without relying on the machine's state. The machine's buffers
// are left to the garbage collector, because the step may have released some of them. It is idempotent.
func (fetch *Fetch) abortMachine() {
	fetch.loop.StopTimer(&fetch.timer)
	fetch.AbandonCalls()
	fetch.cancelAbandonedCalls()
	fetch.ReleaseBytes(ErrPanicked)
	fetch.machine.state = stateDone
	answer := &fetch.machine.answer
	answer.Span = localstore.Span{}
	answer.IsRebuilt = false
	answer.Err = ErrPanicked
}
