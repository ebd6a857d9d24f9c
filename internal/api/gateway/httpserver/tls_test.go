package httpserver

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/storage/cache"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// pausableSender is a client that accepts everything, or nothing.
type pausableSender struct{ isPaused bool }

func (sender *pausableSender) send(text []byte, _ cache.Chunk, _, _ int) (textBytes, chunkBytes int, err error) {
	if sender.isPaused {
		return 0, 0, ErrStalled
	}
	return len(text), 0, nil
}

func (*pausableSender) waitWritable() error { return nil }

func TestBacklogsOfPausedClientsShareABudget(t *testing.T) {
	const clientCount = 2 * batchBudgetBytes / maxBatchBytes
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "127.0.0.1"
	server := New(Options{TLSConfig: certificateSource.TLS, Timeouts: Timeouts{Stall: time.Hour}})
	server.options.TLSConfig.SessionTicketsDisabled = true
	client, chunk := &pausableSender{isPaused: true}, cache.Chunk{Data: make([]byte, maxBatchBytes)}
	senders, backlogBytes := make([]*tlsSender, clientCount), 0
	for index := range senders {
		clientEnd, serverEnd := net.Pipe()
		go func() { _ = tls.Client(clientEnd, clientConfig).Handshake() }()
		sender := newTLSSender(server, recordConn{Conn: serverEnd, input: serverEnd, output: blockingSender{serverEnd, time.Minute}, beforeRead: func() {}})
		testsupport.RequireSuccess(t, sender.stream.Handshake())
		sender.records.output, sender.bytesSinceStall = client, batchGrowthDivisor*maxBatchBytes
		if _, _, err := sender.send(nil, chunk, 0, maxBatchBytes); !errors.Is(err, ErrStalled) {
			t.Fatalf("err=%v", err)
		}
		senders[index], backlogBytes = sender, backlogBytes+len(sender.records.backlog)
	}
	if maxBytes := (batchBudgetBytes/recordBytes + clientCount) * (recordBytes + maxRecordOverheadBytes); backlogBytes > maxBytes {
		t.Errorf("backlogBytes=%d maxBytes=%d", backlogBytes, maxBytes)
	}
	client.isPaused = false
	for _, sender := range senders {
		testsupport.RequireSuccess(t, sender.waitWritable())
	}
	if !server.batchBudget.TryAcquire(batchBudgetBytes) {
		t.Error("the clients have resumed, but still hold a part of the budget")
	}
}
