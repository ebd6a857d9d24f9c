package httpserver

import (
	"cmp"
	"net/http"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/platform/httputil"
	"github.com/coralreel/coralreel/internal/storage/cache"
)

// A client that sends httputil.InterimField gets one interim response if its read waits for longer than it has asked.
// That tells it a node that is rebuilding from one that is stalled. No timer is set for a read that the cache answers.

// interimResponse is constant.
var interimResponse = []byte("HTTP/1.1 102 Processing\r\n\r\n")

// getInterimDelay returns 0 for HTTP/1.0, which has no interim responses.
func getInterimDelay(request *http.Request) (delay time.Duration) {
	if request.ProtoMinor == 0 {
		return 0
	}
	for _, value := range request.Header[httputil.InterimField] {
		delay = cmp.Or(delay, httputil.ParseInterimDelay([]byte(value)))
	}
	return delay
}

// interimTask sends the interim response of a suspended read.
type interimTask connection

func (connection *connection) scheduleInterimOnLoop(loop *eventloop.Loop) {
	if delay := connection.request.InterimDelay; delay > 0 {
		connection.interimTimer.Task = (*interimTask)(connection)
		loop.SetTimer(&connection.interimTimer, loop.GetTime()+delay)
	}
}

// RunOnLoop implements eventloop.Task. Bytes that the client does not accept precede the final response.
func (task *interimTask) RunOnLoop(*eventloop.Loop) {
	task.writer.WriteText(interimResponse)
	_, _ = task.writer.WriteChunk(cache.Chunk{}, 0, 0) // sets writer.err
}

// ScheduleInterim is called once by Options.ServeRead, before it first waits for more than the cache.
func (writer *ResponseWriter) ScheduleInterim() {
	writer.connection.scheduleInterimOffLoop(writer.connection.request.InterimDelay)
}

// scheduleInterimOffLoop follows setKind, whose next call cancels the interim response.
func (connection *connection) scheduleInterimOffLoop(delay time.Duration) {
	if delay <= 0 {
		return
	}
	state := &connection.handler
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.hasWritten {
		state.interimTimer = time.AfterFunc(delay, connection.sendInterimOffLoop)
	}
}

func (state *handlerState) cancelInterimLocked() {
	if state.interimTimer != nil {
		state.interimTimer.Stop()
		state.interimTimer = nil
	}
}

func (connection *connection) sendInterimOffLoop() {
	state := &connection.handler
	if !state.mutex.TryLock() {
		return // The handler is writing its response.
	}
	defer state.mutex.Unlock()
	// Queued bytes could block the send.
	if state.interimTimer != nil && !state.hasWritten && state.earlyBytes == 0 && getQueuedBytes(connection.accepted) == 0 {
		sentBytes, _, _ := connection.writer.sender.send(interimResponse, cache.Chunk{}, 0, 0) // The final response reports a failure.
		if sentBytes > 0 && sentBytes < len(interimResponse) {
			_ = connection.accepted.Close() // The final response cannot follow a partial one.
		}
	}
	state.cancelInterimLocked()
}
