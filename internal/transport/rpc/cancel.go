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
	endContext context.CancelFunc
}

// Cancel ends the context of WatchCancel, even if that is called later.
func (cancellation *Cancellation) Cancel() {
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	if cancellation.isCanceled.Store(true); cancellation.endContext != nil {
		cancellation.endContext()
	}
}

// IsCanceled reports whether Cancel has been called.
func (cancellation *Cancellation) IsCanceled() bool { return cancellation.isCanceled.Load() }

// WatchCancel returns a context that also ends with the call. A handler calls it at most once, and calls stop before it returns.
func (cancellation *Cancellation) WatchCancel(ctx context.Context) (watched context.Context, stop func()) {
	watched, cancel := context.WithCancel(ctx)
	cancellation.mutex.Lock()
	defer cancellation.mutex.Unlock()
	if cancellation.endContext = cancel; cancellation.IsCanceled() {
		cancel()
	}
	return watched, cancel
}

// cancelCall ends a call that is still outstanding, and tells the server to drop its work and its response.
func (target *outbound) cancelCall(callID uint64) {
	target.peer.mutex.Lock()
	canceled, isOutstanding := target.calls[callID]
	if isOutstanding {
		target.abandonCallLocked(callID)
	}
	target.peer.mutex.Unlock()
	if isOutstanding {
		target.flush()
		canceled.done(Response{Err: context.Canceled})
	}
}

// abandonCallLocked removes a call on both sides. The caller must flush the connection.
func (target *outbound) abandonCallLocked(callID uint64) {
	delete(target.calls, callID)
	target.dropMessage(callID)
	target.enqueueCancel(callID)
}

func (target *outbound) enqueueCancel(callID uint64) {
	target.enqueueControl(header{frameType: frameRequest, method: methodCancel, callID: callID})
}
