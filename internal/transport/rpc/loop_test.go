package rpc

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestCallsOfOneTurnShareAWriteInEachDirection(t *testing.T) {
	const callCount = 20
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{Dispatcher: func(loop *eventloop.Loop, request Incoming, responder Responder) bool {
		if request.Method == 1 {
			responder.SendResponse(loop, msgp.Raw("dispatched"), nil)
		}
		return request.Method == 1
	}})
	client := cluster.startTransport("client", Options{})
	if response := callServer(client, []byte("handled")); string(response.Body) != "handled" {
		t.Fatalf("response=%+v", response)
	}
	server, loop := client.findPeer("server"), client.loops.SelectLoop()
	server.mutex.Lock()
	socket := server.connections[ClassInteractive].session.socket
	server.mutex.Unlock()
	var calls sync.WaitGroup
	calls.Add(callCount)
	readNumbers := map[int]bool{}
	loop.Post(eventloop.TaskFunc(func(*eventloop.Loop) {
		for range callCount {
			server.Send(Request{Method: 1, Timeout: testTimeout, HandlerTime: testTimeout, Loop: loop}, func(response Response) {
				defer calls.Done()
				readNumbers[socket.inputCount] = true
				if string(response.Body) != "dispatched" || response.Loop != loop {
					t.Errorf("response=%+v", response)
				}
			})
		}
	}))
	calls.Wait()
	// The flushes of the first call and of its pings may still be running, and each can split the turn's requests.
	if len(readNumbers) > 4 {
		t.Errorf("readCount=%d for callCount=%d", len(readNumbers), callCount)
	}
}

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	const connectionCount = 100
	cluster := newTestCluster(t)
	server, client := cluster.startTransport("server", Options{}), cluster.startTransport("client", Options{})
	initialCount := runtime.NumGoroutine()
	for range connectionCount {
		established, _, err := client.getPeer("server").dial(context.Background(), Route{Address: cluster.getAddress("server")})
		testsupport.RequireSuccess(t, err)
		t.Cleanup(func() { _ = established.socket.Close() })
	}
	testsupport.WaitUntil(t, testTimeout, fmt.Sprintf("the goroutines are near initialCount=%d", initialCount), func() bool {
		return readMetric(t, server.metrics.connections) == connectionCount && runtime.NumGoroutine() < initialCount+10
	})
}
