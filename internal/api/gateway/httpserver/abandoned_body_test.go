package httpserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestRequestWithBodyEndsAfterDisconnect(t *testing.T) {
	causes := make(chan error, 1)
	server := New(Options{
		ReadPrefix: testPrefix, HealthPath: testHealthPath, MaxConnections: 1, OnRefusal: func(int, *http.Request) {}, Logger: slog.New(slog.DiscardHandler),
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), 30*time.Second)
			defer cancel()
			<-ctx.Done()
			causes <- context.Cause(ctx)
		}),
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Shutdown(t.Context()) }()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, err = io.WriteString(client, "POST /v1/videos HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\na")
	if err = errors.Join(err, client.Close()); err != nil {
		t.Fatal(err)
	}
	if cause := <-causes; !errors.Is(cause, errInputEnded) {
		t.Errorf("cause=%v, expected errInputEnded", cause)
	}
}
