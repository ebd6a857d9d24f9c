package httpserver

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/coralreel/coralreel/internal/platform/eventloop"
	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// Each response is the name in its request, which also selects the outcome.
func TestOutcomesOnALoopKeepTheOrderAndCorkNothing(t *testing.T) {
	respond := func(_ context.Context, request *ReadRequest, writer *ResponseWriter) error {
		writer.connection.socket.canCork = true
		writer.WriteStatus(http.StatusOK)
		writer.WriteField("Content-Length", strconv.Itoa(len(request.Name)))
		writer.EndHeader()
		_, err := writer.WriteChunk(cache.Chunk{Data: request.Name}, 0, len(request.Name))
		if err != nil || writer.connection.socket.isCorked {
			t.Errorf("name=%s err=%v isCorked=%t", request.Name, err, writer.connection.socket.isCorked)
		}
		return nil
	}
	server := New(Options{
		ReadPrefix: testPrefix, HealthPath: testHealthPath, MaxConnections: 1, Logger: slog.New(slog.DiscardHandler),
		ServeRead: respond,
		ServeReadOnLoop: func(loop *eventloop.Loop, request *ReadRequest, writer *ResponseWriter) ReadOutcome {
			answer := func() { _ = respond(t.Context(), request, writer) }
			switch string(request.Name) {
			case "answer":
				answer()
				return ReadAnswered
			case "suspend":
				loop.Post(eventloop.TaskFunc(func(loop *eventloop.Loop) { writer.ResumeRead(loop, answer) }))
				return ReadSuspended
			case "panic":
				panic("injected")
			}
			return ReadDeclined
		},
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireSuccess(t, err)
	go func() { _ = server.Serve(listener) }()
	defer func() { testsupport.RequireSuccess(t, server.Shutdown(t.Context())) }()
	client, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireSuccess(t, err)
	defer client.Close()

	names := []string{"answer", "answer", "suspend", "suspend", "decline", "suspend", "answer"}
	var requests []byte
	for _, name := range append(names, "panic") {
		requests = append(requests, "GET "+testPrefix+name+" HTTP/1.1\r\nHost: node\r\n\r\n"...)
	}
	_, err = client.Write(requests)
	testsupport.RequireSuccess(t, err)
	reader := bufio.NewReader(client)
	for _, name := range names {
		response, err := http.ReadResponse(reader, nil)
		testsupport.RequireSuccess(t, err)
		if body, err := io.ReadAll(response.Body); string(body) != name {
			t.Fatalf("body=%q expectedBody=%q err=%v", body, name, err)
		}
	}
	if rest, _ := io.ReadAll(reader); len(rest) > 0 {
		t.Errorf("rest=%q after a panic", rest)
	}
}
