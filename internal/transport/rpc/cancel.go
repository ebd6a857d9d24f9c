package rpc

import (
	"context"
	"sync"
)

// methodCancel is the method of a request that cancels the call with the same call ID. It has no
// response. A peer that lacks cancellation answers with an error, which the caller ignores.
const methodCancel = 255

// CancelTable connects the handlers that watch for cancellation to their callers. The zero value is
// ready, and is safe for concurrent use.
type CancelTable struct {
	mutex    sync.Mutex
	watchers map[uint64]context.CancelFunc
}

// Cancel ends the context of the call's handler, if it is watching.
func (table *CancelTable) Cancel(callID uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if cancel := table.watchers[callID]; cancel != nil {
		cancel()
	}
}

// Cancellation identifies one call in a CancelTable.
type Cancellation struct {
	Table  *CancelTable
	CallID uint64
}

// WatchCancel returns a context that also ends if the caller cancels the call from now on. The handler
// must call stop before it returns.
func (call Cancellation) WatchCancel(ctx context.Context) (watched context.Context, stop func()) {
	watched, cancel := context.WithCancel(ctx)
	table := call.Table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.watchers == nil {
		table.watchers = map[uint64]context.CancelFunc{}
	}
	table.watchers[call.CallID] = cancel
	return watched, func() {
		cancel()
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.watchers, call.CallID)
	}
}

// cancelCall ends a call that is still outstanding, and tells the server to drop its work and its response.
func (target *outbound) cancelCall(callID uint64) {
	target.peer.mutex.Lock()
	canceled, isOutstanding := target.calls[callID]
	if isOutstanding {
		delete(target.calls, callID)
		target.dropMessage(callID)
		target.enqueueControl(header{frameType: frameRequest, method: methodCancel, callID: callID})
	}
	target.peer.mutex.Unlock()
	if isOutstanding {
		target.flush()
		canceled.done(Response{Err: context.Canceled})
	}
}
