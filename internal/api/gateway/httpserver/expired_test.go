package httpserver

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestFloodedLoopReadsNoRequestOfAClientThatHasLeft(t *testing.T) {
	t.Parallel()
	const clientCount = 3 * minFloodCount
	blocked, unblocked := make(chan struct{}), make(chan struct{})
	server := New(Options{
		ReadPrefix: testPrefix, HealthPath: testHealthPath, MaxConnections: 2 * clientCount, Logger: slog.New(slog.DiscardHandler),
		ServeReadOnLoop: func(_ *eventloop.Loop, request *ReadRequest, writer *ResponseWriter) ReadOutcome {
			if string(request.Name) == "block" {
				close(blocked)
				<-unblocked
			}
			writer.WriteStatus(http.StatusNoContent)
			writer.EndHeader()
			return ReadAnswered
		},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	go func() { _ = server.Serve(listener) }()
	defer func() { testsupport.RequireSuccess(t, server.Shutdown(t.Context())) }()
	sendRequest := func(client net.Conn, name string) {
		_, err := io.WriteString(client, "GET "+testPrefix+name+" HTTP/1.1\r\nHost: node\r\n\r\n")
		testsupport.RequireSuccess(t, err)
	}
	isAnswered := func(client net.Conn) bool {
		response, err := http.ReadResponse(bufio.NewReader(client), nil)
		return err == nil && response.Body.Close() == nil
	}
	var clients [clientCount + 1]net.Conn
	for index := range clients {
		clients[index], err = net.Dial("tcp", listener.Addr().String())
		testsupport.RequireSuccess(t, err)
		defer clients[index].Close()
		if sendRequest(clients[index], "first"); !isAnswered(clients[index]) {
			t.Fatalf("index=%d got no first response", index)
		}
	}
	sendRequest(clients[clientCount], "block")
	<-blocked
	for index, client := range clients[:clientCount] {
		if sendRequest(client, "late"); index%2 == 0 {
			testsupport.RequireSuccess(t, client.(*net.TCPConn).CloseWrite())
		}
	}
	time.Sleep(minAbandonedQueueTime)
	close(unblocked)
	var droppedCounts [2]int
	for index, client := range clients[:clientCount] {
		if !isAnswered(client) {
			droppedCounts[index%2]++
		}
	}
	if droppedCounts[0] < minFloodCount/4 || droppedCounts[1] > 0 {
		t.Errorf("droppedCounts=%v of the closed and of the open clients, expected only closed ones", droppedCounts)
	}
}
