package rpc

import (
	"fmt"
	"time"

	"github.com/coralreel/coralreel/internal/platform/buffer"
	"github.com/coralreel/coralreel/internal/platform/eventloop"
)

// maxHandlerCount bounds the requests that a process handles at once.
const maxHandlerCount = 1 << 15

var errOverloaded = fmt.Errorf("peer is overloaded: maxHandlerCount=%d", maxHandlerCount)

// runningHandler is one request from its arrival until its response.
type runningHandler struct {
	Cancellation
	source    *inbound
	request   message
	startedAt instant

	isListed, isFinished bool // guarded by source.handlerMutex
}

func (source *inbound) startHandler(loop *eventloop.Loop, request message, now instant) {
	transport := source.transport
	if transport.handlerCount.Add(1) > maxHandlerCount || !transport.addActivity() {
		transport.handlerCount.Add(-1)
		request.releaseBudget()
		source.sendError(loop, request.callID, errOverloaded)
		return
	}
	handler := &runningHandler{source: source, request: request, startedAt: now}
	source.peer.recordCall(handler.startedAt)
	if handler.isAdmitted() {
		handler.dispatchRequest(loop)
	} else {
		transport.workers.Go(handler.dispatchAfterAdmission)
	}
	// Most requests are answered by now. The connection's next frame, which may cancel this one, is read only afterwards.
	source.handlerMutex.Lock()
	defer source.handlerMutex.Unlock()
	if !handler.isFinished {
		handler.isListed = true
		source.handlers[request.callID] = handler
	}
}

// dispatchRequest never blocks. loop is the caller's, or nil.
func (handler *runningHandler) dispatchRequest(loop *eventloop.Loop) {
	switch transport := handler.source.transport; {
	case transport.options.Dispatcher == nil || len(handler.request.body) > eventloop.MaxInlineBytes:
		transport.workers.Go(handler.runHandler)
	case loop == nil:
		handler.source.session.socket.GetLoop().Post(handler)
	default:
		handler.RunOnLoop(loop)
	}
}

func (handler *runningHandler) dispatchAfterAdmission() {
	if err := handler.waitForAdmission(); err != nil {
		handler.SendResponse(nil, nil, err)
		return
	}
	handler.dispatchRequest(nil)
}

func (handler *runningHandler) getIncoming() Incoming {
	request := &handler.request
	return Incoming{
		Peer: handler.source.peer.name, Method: request.method, Class: request.class, Epoch: request.epoch,
		Body: request.body, Owner: request.owner, Cancellation: &handler.Cancellation,
	}
}

// RunOnLoop offers the request to the Dispatcher.
func (handler *runningHandler) RunOnLoop(loop *eventloop.Loop) {
	transport := handler.source.transport
	if !transport.options.Dispatcher(loop, handler.getIncoming(), handler) {
		transport.workers.Go(handler.runHandler)
	}
}

// SendResponse implements Responder.
func (handler *runningHandler) SendResponse(loop *eventloop.Loop, message any, err error) {
	response := handler.source.transport.buffers.getVector()
	if err == nil {
		EncodeMessage(response, message)
		if payloads, hasPayloads := message.(interface{ Release() }); hasPayloads {
			payloads.Release()
		}
	}
	handler.finishRequest(loop, response, err)
}

func (handler *runningHandler) runHandler() {
	transport, incoming := handler.source.transport, handler.getIncoming()
	incoming.Response = transport.buffers.getVector()
	body, err := transport.options.Handler(transport.handlerContext, incoming)
	incoming.Response.AppendPayload(body, nil)
	handler.finishRequest(nil, incoming.Response, err)
}

// finishRequest takes over response. loop is the caller's, or nil.
func (handler *runningHandler) finishRequest(loop *eventloop.Loop, response *buffer.Vector, err error) {
	source, request, transport := handler.source, &handler.request, handler.source.transport
	defer transport.activities.Done()
	defer transport.handlerCount.Add(-1)
	request.releaseBudget()
	source.handlerMutex.Lock()
	handler.isFinished = true
	if handler.isListed {
		delete(source.handlers, request.callID)
	}
	source.handlerMutex.Unlock()
	if response.GetSizeBytes() > MaxMessageBytes {
		err = fmt.Errorf("response is too large: bodyBytes=%d maxMessageBytes=%d", response.GetSizeBytes(), MaxMessageBytes)
	}
	// At shutdown the caller sees a broken connection, not the handler's reaction.
	isAwaited := !handler.IsCanceled() && transport.networkContext.Err() == nil
	if isAwaited && err == nil {
		err = source.sendResponse(loop, frameResponse, request.callID, response)
	} else {
		transport.buffers.putVector(response)
	}
	if isAwaited && err != nil {
		source.sendError(loop, request.callID, err)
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

func (source *inbound) sendResponse(loop *eventloop.Loop, kind frameType, callID uint64, body *buffer.Vector) error {
	err := source.enqueueMessage(header{frameType: kind, callID: callID, epoch: source.transport.options.GetEpoch()}, body)
	source.scheduleFlush(loop)
	return err
}

func (source *inbound) sendError(loop *eventloop.Loop, callID uint64, cause error) {
	body, text := source.transport.buffers.getVector(), cause.Error()
	body.Fields = append(body.Fields, text[:min(len(text), maxSmallBytes)]...)
	if err := source.sendResponse(loop, frameError, callID, body); err != nil {
		_ = source.close(err) // the caller does not read its responses
	}
}
