package eventloop

// MaxBatchLength is small enough that a batch's state is still in the processor's cache at its last response.
const MaxBatchLength = 32

// BatchHandler is the optional interface of a SocketClient's handler.
type BatchHandler interface {
	// PrepareBatch gets the handlers of the loop's next ready clients, of which the receiver is the first.
	// HandleSocket runs for each of them later, and must not depend on this call.
	PrepareBatch(handlers []SocketHandler)
}

// prepareClients offers the oldest ready clients to a BatchHandler, unless newer ones will overtake them.
func (loop *Loop) prepareClients() {
	if !loop.hasReadyClients() || loop.now-loop.poller.clients.getFirst().readySince > LateQueueTime {
		return
	}
	handlers := loop.poller.batch[:0]
	for _, client := range loop.poller.clients.getPrefix(MaxBatchLength) {
		if client.socket.GetLoop() == loop {
			handlers = append(handlers, client.socket.handler)
		}
	}
	if len(handlers) > 1 {
		if first, isBatchHandler := handlers[0].(BatchHandler); isBatchHandler {
			first.PrepareBatch(handlers)
		}
	}
	clear(handlers)
}
