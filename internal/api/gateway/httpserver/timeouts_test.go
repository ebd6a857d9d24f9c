package httpserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// startPipe returns the client's end of a connection to a server that answers every read with 204.
// The caller runs in a synctest bubble.
func startPipe(t *testing.T) net.Conn {
	server := New(Options{
		ReadPrefix: testPrefix, HealthPath: testHealthPath, MaxConnections: 1, OnRefusal: func(int, *http.Request) {}, Logger: slog.New(slog.DiscardHandler),
		ServeRead: func(_ context.Context, _ *ReadRequest, writer *ResponseWriter) error {
			writer.WriteStatus(204)
			writer.EndHeader()
			return nil
		},
	})
	client, accepted := net.Pipe()
	server.startConnection(accepted)
	t.Cleanup(func() {
		client.Close()
		if err := server.Shutdown(context.Background()); err != nil {
			t.Error(err)
		}
	})
	return client
}

func TestTrickledHeaderGets408(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startPipe(t)
		go func() {
			for _, character := range commonRequests[0] {
				if _, err := io.WriteString(client, string(character)); err != nil {
					return
				}
				time.Sleep(time.Second)
			}
		}()
		response, _ := io.ReadAll(client)
		if !strings.HasPrefix(string(response), "HTTP/1.1 408") || !strings.Contains(string(response), "timeout=10s") {
			t.Errorf("response=%q", response)
		}
		time.Sleep(2 * time.Second) // The writer sees the closed connection.
	})
}

func TestBusyConnectionOutlivesIdleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startPipe(t)
		for _, delay := range []time.Duration{0, 5 * time.Second, 110 * time.Second, 110 * time.Second} {
			time.Sleep(delay)
			if _, err := io.WriteString(client, commonRequests[0]); err != nil {
				t.Fatalf("delay=%s: %v", delay, err)
			}
			if _, err := client.Read(make([]byte, 1024)); err != nil {
				t.Fatalf("delay=%s: %v", delay, err)
			}
		}
		time.Sleep(121 * time.Second)
		if _, err := io.WriteString(client, commonRequests[0]); err == nil {
			t.Error("an idle connection is still open")
		}
	})
}

func TestRefusalOfAConnectionFollowsItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, accepted := net.Pipe()
		defer client.Close()
		New(Options{OnRefusal: func(int, *http.Request) {}}).startConnection(accepted)
		startedAt := time.Now()
		time.AfterFunc(time.Second, func() { _, _ = io.WriteString(client, commonRequests[0]) })
		response := make([]byte, 1024)
		_, _ = client.Read(response)
		if !strings.HasPrefix(string(response), "HTTP/1.1 503") || time.Since(startedAt) != time.Second {
			t.Errorf("elapsed=%v response=%.20q", time.Since(startedAt), response)
		}
	})
}
