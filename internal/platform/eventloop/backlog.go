package eventloop

import "time"

const (
	// LateQueueTime is the wait from which a client misses its latency limit in any order.
	LateQueueTime = 30 * time.Millisecond
	// maxClientsPerTurn bounds the wait of a peer's ping behind a backlog of clients to a few milliseconds.
	maxClientsPerTurn = 256
	// maxClientsPerLateTurn applies while a client is late, so that no new one waits in the kernel behind late ones.
	maxClientsPerLateTurn = 32
	// One client in clientsPerLateClient is the oldest, so none waits more than that many times as long as in arrival order.
	clientsPerLateClient = 8
)

func (loop *Loop) hasReadyClients() bool { return loop.poller != nil && !loop.poller.clients.isEmpty() }

// CountReadyClients returns the number of clients that wait behind the current event.
func (loop *Loop) CountReadyClients() int {
	if loop.poller == nil {
		return 0
	}
	return loop.poller.clients.getLength()
}

func (loop *Loop) handleClients() {
	turnReadySince := loop.readySince
	for servedCount := 0; ; servedCount++ {
		if servedCount%MaxBatchLength == 0 {
			loop.prepareClients()
		}
		client, exists := loop.takeReadyClient(servedCount)
		if !exists {
			break
		}
		client.socket.queuedOn.CompareAndSwap(loop, nil)
		loop.readySince = client.readySince
		loop.runTask((*socketEvent)(client.socket))
	}
	loop.readySince = turnReadySince
}

// takeReadyClient returns the client that follows servedCount others in this turn. While the oldest is late anyway,
// most are the newest: in arrival order, a backlog would make every client late. A time limit on overtaking would
// restore that order in any backlog that is long enough.
func (loop *Loop) takeReadyClient(servedCount int) (client readyClient, exists bool) {
	clients := &loop.poller.clients
	if clients.isEmpty() || servedCount >= maxClientsPerTurn {
		return readyClient{}, false
	}
	switch {
	case loop.now-clients.getFirst().readySince <= LateQueueTime:
		return clients.popFirst(), true
	case servedCount >= maxClientsPerLateTurn:
		return readyClient{}, false
	case servedCount%clientsPerLateClient == 0:
		return clients.popFirst(), true
	}
	return clients.popLast(), true
}
