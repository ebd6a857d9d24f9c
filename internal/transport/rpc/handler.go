package rpc

import (
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/platform/buffer"
)

// maxHandlerCount bounds the requests that a process handles at once.
const maxHandlerCount = 1 << 15

var errOverloaded = fmt.Errorf("peer is overloaded: maxHandlerCount=%d", maxHandlerCount)

// runningHandler is one request from its arrival until its handler returns.
type runningHandler struct {
	Cancellation
	source    *inbound
	request   message
	startedAt instant
}

func (source *inbound) startHandler(request message) {
	transport := source.transport
	if transport.handlerCount.Add(1) > maxHandlerCount || !transport.addGoroutine() {
		transport.handlerCount.Add(-1)
		request.releaseBudget()
		source.sendError(request.callID, errOverloaded)
		return
	}
	handler := &runningHandler{source: source, request: request, startedAt: transport.readClock()}
	source.peer.calledAt.Store(int64(handler.startedAt))
	source.handlerMutex.Lock()
	source.handlers[request.callID] = handler
	source.handlerMutex.Unlock()
	source.unstartedCount.Add(1)
	transport.workers.Go(handler.run)
}

func (handler *runningHandler) run() {
	source, request, transport := handler.source, &handler.request, handler.source.transport
	defer transport.goroutines.Done()
	defer transport.handlerCount.Add(-1)
	source.unstartedCount.Add(-1)
	response := transport.buffers.getVector()
	body, err := transport.options.Handler(transport.handlerContext, Incoming{
		Peer: source.peer.name, Method: request.method, Class: request.class, Epoch: request.epoch, Body: request.body,
		Owner: request.owner, Response: response, Cancellation: &handler.Cancellation,
	})
	request.releaseBudget()
	response.AppendPayload(body, nil)
	source.handlerMutex.Lock()
	delete(source.handlers, request.callID)
	source.handlerMutex.Unlock()
	if response.GetSizeBytes() > MaxMessageBytes {
		err = fmt.Errorf("response is too large: bodyBytes=%d maxMessageBytes=%d", response.GetSizeBytes(), MaxMessageBytes)
	}
	// At shutdown the caller sees a broken connection, not the handler's reaction.
	isAwaited := !handler.IsCanceled() && transport.networkContext.Err() == nil
	if isAwaited && err == nil {
		err = source.sendResponse(frameResponse, request.callID, response)
	} else {
		transport.buffers.putVector(response)
	}
	if isAwaited && err != nil {
		source.sendError(request.callID, err)
	}
}

// cancelHandler cancels a handler that has been running for at least minDuration, and reports whether there was one.
func (source *inbound) cancelHandler(callID uint64, minDuration time.Duration) bool {
	source.handlerMutex.Lock()
	defer source.handlerMutex.Unlock()
	handler := source.handlers[callID]
	if handler == nil || source.transport.readClock()-handler.startedAt < minDuration {
		return false
	}
	handler.Cancel()
	return true
}

func (source *inbound) cancelHandlers() {
	source.handlerMutex.Lock()
	defer source.handlerMutex.Unlock()
	for _, handler := range source.handlers {
		handler.Cancel()
	}
}

func (source *inbound) sendResponse(kind frameType, callID uint64, body *buffer.Vector) error {
	err := source.enqueueMessage(header{frameType: kind, callID: callID, epoch: source.transport.options.GetEpoch()}, body)
	source.scheduleFlush(source.unstartedCount.Load() > 0)
	return err
}

func (source *inbound) sendError(callID uint64, cause error) {
	body, text := source.transport.buffers.getVector(), cause.Error()
	body.Fields = append(body.Fields, text[:min(len(text), maxSmallBytes)]...)
	if err := source.sendResponse(frameError, callID, body); err != nil {
		_ = source.close(err) // the caller does not read its responses
	}
}
