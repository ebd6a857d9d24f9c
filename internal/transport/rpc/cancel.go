package rpc

import (
	"context"
	"sync"
	"sync/atomic"
)

// methodCancel is the method of a request that cancels the call with the same call ID. It has no response.
const methodCancel = 255

// Cancellation tells a handler that nobody waits for its response any more: the caller has canceled the call, the
// call has timed out, or its connection has closed. The zero value is ready, and is safe for concurrent use.
type Cancellation struct {
	isCanceled atomic.Bool
	mutex      sync.Mutex
	onCancel   func()
}

// Cancel runs the callback of SetCallback and ends the context of WatchCancel, even if those are called later.
func (cancellation *Cancellation) Cancel() {
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	wasCanceled := cancellation.isCanceled.Swap(true)
	if !wasCanceled && cancellation.onCancel != nil {
		cancellation.onCancel()
	}
}

// IsCanceled reports whether Cancel has been called.
func (cancellation *Cancellation) IsCanceled() bool { return cancellation.isCanceled.Load() }

// SetCallback makes Cancel run onCancel, which must not block, instead of any earlier callback.
func (cancellation *Cancellation) SetCallback(onCancel func()) {
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	cancellation.onCancel = onCancel
	if cancellation.IsCanceled() {
		onCancel()
	}
}

// WatchCancel returns a context that also ends with the call. A handler calls it at most once, and calls stop before it returns.
func (cancellation *Cancellation) WatchCancel(ctx context.Context) (watched context.Context, stop func()) {
	watched, cancel := context.WithCancel(ctx)
	cancellation.SetCallback(cancel)
	return watched, cancel
}

// cancelCall ends a call that is still outstanding, and tells the server to drop its work and its response.
func (target *outbound) cancelCall(callID uint64) {
	target.peer.mutex.Lock()
	canceled, isOutstanding := target.abandonCallLocked(callID)
	target.peer.mutex.Unlock()
	if isOutstanding {
		target.scheduleFlush(nil)
		canceled.done(Response{Err: context.Canceled})
	}
}

// abandonCallLocked removes a call on both sides. The caller must flush the connection.
func (target *outbound) abandonCallLocked(callID uint64) (abandoned call, wasOutstanding bool) {
	abandoned, wasOutstanding = target.calls.removeCall(callID)
	if wasOutstanding {
		target.dropMessage(callID)
		target.enqueueControl(header{frameType: frameRequest, method: methodCancel, callID: callID})
	}
	return abandoned, wasOutstanding
}
