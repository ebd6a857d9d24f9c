package httpserver

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The loop is blocked while the clients act, so one poll finds them all.
func TestBatchLosesNoRequestAndNoDisconnection(t *testing.T) {
	const clientCount = 2 * eventloop.MaxBatchLength
	loops, err := eventloop.NewGroup(eventloop.Options{MaxLoopCount: 1, HasSockets: true})
	testsupport.RequireSuccess(t, err)
	defer loops.Close()
	server := New(Options{
		ReadPrefix: testPrefix, HealthPath: testHealthPath, MaxConnections: clientCount, Loops: loops,
		Logger: slog.New(slog.DiscardHandler), Timeouts: Timeouts{Header: time.Hour, Idle: time.Hour},
		ServeReadOnLoop: func(_ *eventloop.Loop, request *ReadRequest, writer *ResponseWriter) ReadOutcome {
			writer.WriteStatus(http.StatusOK)
			writer.WriteField("Content-Length", strconv.Itoa(len(request.Name)))
			writer.EndHeader()
			writer.WriteText(request.Name)
			return ReadAnswered
		},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	go func() { _ = server.Serve(listener) }()
	defer func() { testsupport.RequireSuccess(t, server.Shutdown(t.Context())) }()

	var clients [clientCount]*net.TCPConn
	sendRequest := func(index int) {
		_, err := io.WriteString(clients[index], "GET "+testPrefix+strconv.Itoa(index)+" HTTP/1.1\r\nHost: node\r\n\r\n")
		testsupport.RequireSuccess(t, err)
	}
	requireResponse := func(index int) {
		response, err := http.ReadResponse(bufio.NewReader(clients[index]), nil)
		testsupport.RequireSuccess(t, err)
		if body, err := io.ReadAll(response.Body); string(body) != strconv.Itoa(index) {
			t.Fatalf("index=%d body=%q err=%v", index, body, err)
		}
	}
	for index := range clients {
		clients[index], err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		testsupport.RequireSuccess(t, err)
		defer clients[index].Close()
		sendRequest(index)
		requireResponse(index)
	}

	barrier := make(chan struct{})
	loops.SelectLoop().Post(eventloop.TaskFunc(func(*eventloop.Loop) {
		barrier <- struct{}{}
		<-barrier
	}))
	<-barrier
	for index, client := range clients {
		switch index % 4 {
		case 1:
			testsupport.RequireSuccess(t, client.SetLinger(0))
			testsupport.RequireSuccess(t, client.Close())
		case 3:
			testsupport.RequireSuccess(t, client.Close())
		default:
			sendRequest(index)
		}
	}
	close(barrier)
	for index := 0; index < clientCount; index += 2 {
		requireResponse(index)
	}
	testsupport.WaitUntil(t, time.Minute, "closed connections are removed", func() bool {
		return server.GetConnectionCount() == clientCount/2
	})
}
