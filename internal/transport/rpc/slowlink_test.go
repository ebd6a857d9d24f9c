package rpc

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestPartOfARecordCountsAsProgress(t *testing.T) {
	t.Parallel()
	// TLS uses records of 16 KiB after the first 128 KiB. One of them takes twice the timeout.
	const timeout, quickBytes, partBytes, partCount = 2 * time.Second, 200_000, 400, 70
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	back, err := new(net.Dialer).DialContext(context.Background(), "tcp", cluster.getAddress("server"))
	testsupport.RequireSuccess(t, err)
	defer back.Close()
	listener := listenOnLoopback(t)
	defer listener.Close()
	cluster.routes.Store("server", Route{Address: listener.Addr().String(), IsCrossRegion: true})
	request := Request{Peer: "server", Timeout: timeout, Body: make([]byte, 2*quickBytes)}
	responses := sendAsynchronously(cluster.startTransport("client", Options{}), request)
	front, err := listener.Accept()
	testsupport.RequireSuccess(t, err)
	defer front.Close()
	// A failed copy shows in the response.
	go func() { _, _ = io.Copy(back, front) }()
	go func() {
		_, _ = io.CopyN(front, back, quickBytes)
		for range partCount {
			time.Sleep(timeout / 20)
			_, _ = io.CopyN(front, back, partBytes)
		}
		_, _ = io.Copy(front, back)
	}()
	testsupport.RequireSuccess(t, receiveWithinTimeout(t, responses).Err)
}
