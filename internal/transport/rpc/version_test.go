package rpc

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// listOldProtocolNames returns what release 0.6.0 offers.
func listOldProtocolNames() []string { return []string{"coralreel-rpc/4"} }

// startUnfinalizedTransport returns a transport whose map has clustermap.MinFormatVersion until finalize is called.
func (cluster *testCluster) startUnfinalizedTransport(name string) (transport *Transport, finalize func()) {
	var version atomic.Uint32
	version.Store(uint32(clustermap.MinFormatVersion))
	transport = cluster.startTransport(name, Options{
		GetFormatVersion: func() clustermap.FormatVersion { return clustermap.FormatVersion(version.Load()) },
	})
	return transport, func() { version.Store(uint32(clustermap.NewestFormatVersion)) }
}

func TestPeerIsConnectedFromItsFirstAnswerUntilItStops(t *testing.T) {
	cluster := newTestCluster(t)
	server, client := cluster.startTransport("server", Options{}), cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.WaitUntil(t, testTimeout, "the peer is connected", client.GetPeer("server").IsConnected)
	testsupport.RequireSuccess(t, server.Close())
	testsupport.WaitUntil(t, testTimeout, "the peer is disconnected", func() bool { return !client.GetPeer("server").IsConnected() })
}

func TestOldClientIsRefusedAfterFinalization(t *testing.T) {
	cluster := newTestCluster(t)
	server, finalize := cluster.startUnfinalizedTransport("server")
	configuration := cluster.startTransport("old", Options{}).options.Credentials.NewClientTLSConfig("server")
	configuration.NextProtos = listOldProtocolNames()
	route, _ := server.options.Resolve("server")
	dialer := tls.Dialer{Config: configuration}
	connected, err := dialer.DialContext(t.Context(), "tcp", route.Address)
	testsupport.RequireSuccess(t, err)
	defer func() { _ = connected.Close() }()
	sendPing := func() error {
		if _, err := connected.Write((&header{frameType: framePing, callID: 1}).appendTo(nil)); err != nil {
			return err
		}
		_, err := io.ReadFull(connected, make([]byte, headerBytes))
		return err
	}
	testsupport.RequireSuccess(t, sendPing())

	finalize()
	if sendPing() == nil {
		t.Error("the open connection of the old release is still answered")
	}
	if _, err := dialer.DialContext(t.Context(), "tcp", route.Address); err == nil {
		t.Error("the old release can still connect")
	}
}

// answerFrames answers every ping, and every request that has no body.
func answerFrames(accepted net.Conn) {
	defer func() { _ = accepted.Close() }()
	var encoded [headerBytes]byte
	for _, err := io.ReadFull(accepted, encoded[:]); err == nil; _, err = io.ReadFull(accepted, encoded[:]) {
		request, _ := parseHeader(&encoded)
		reply := header{frameType: frameResponse, callID: request.callID}
		if request.frameType == framePing {
			reply.frameType, reply.epoch = framePong, 1
		}
		_, _ = accepted.Write(reply.appendTo(nil))
	}
}

func TestOldServerIsDownAfterFinalization(t *testing.T) {
	cluster := newTestCluster(t)
	client, finalize := cluster.startUnfinalizedTransport("client")
	configuration := cluster.startTransport("server", Options{}).options.Credentials.NewServerTLSConfig()
	configuration.NextProtos = listOldProtocolNames()
	listener := tls.NewListener(listenOnLoopback(t), configuration)
	defer func() { _ = listener.Close() }()
	cluster.routes.Store("server", Route{Address: listener.Addr().String()})
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go answerFrames(accepted)
		}
	}()
	testsupport.RequireSuccess(t, callServer(client, nil).Err)

	finalize()
	if err := callServer(client, nil).Err; err == nil || client.GetHealth("server") != health.Down {
		t.Errorf("err=%v health=%v, expected the old release to be down", err, client.GetHealth("server"))
	}
	cluster.startTransport("server", Options{})
	testsupport.WaitUntil(t, testTimeout, "the upgraded process answers", func() bool { return callServer(client, nil).Err == nil })
}
