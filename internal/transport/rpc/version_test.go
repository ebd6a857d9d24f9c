package rpc

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

func TestPeersNegotiateTheirHighestCommonVersion(t *testing.T) {
	for protocolName, expected := range map[string]Version{ProtocolName: CurrentVersion, previousProtocolName: Version1} {
		cluster := newTestCluster(t)
		server, client := cluster.startTransport("server", Options{}), cluster.startTransport("client", Options{})
		cluster.routes.Delete("client")
		client.protocolNames = []string{protocolName}
		testsupport.RequireSuccess(t, callServer(client, nil).Err)
		testsupport.WaitUntil(t, testTimeout, "the version is known", func() bool { return client.GetPeer("server").GetVersion() == expected })
		testsupport.RequireSuccess(t, server.Close())
		testsupport.WaitUntil(t, testTimeout, "the version is unknown", func() bool { return client.GetPeer("server").GetVersion() == 0 })
	}
}

// serveWithoutCancellation behaves as release 0.1.0 does: it passes methodCancel to a handler, which fails.
func serveWithoutCancellation(accepted net.Conn) {
	defer func() { _ = accepted.Close() }()
	var encoded [headerBytes]byte
	for _, err := io.ReadFull(accepted, encoded[:]); err == nil; _, err = io.ReadFull(accepted, encoded[:]) {
		request, _ := parseHeader(&encoded)
		reply := header{frameType: frameError, callID: request.callID}
		if request.frameType == framePing {
			reply.frameType, reply.epoch = framePong, 1
		}
		_, _ = accepted.Write(reply.appendTo(nil))
	}
}

func TestFirstReleaseIsRefusedUntilItIsUpgraded(t *testing.T) {
	cluster := newTestCluster(t)
	server, oldClient := cluster.startTransport("server", Options{}), cluster.startTransport("old", Options{})
	oldClient.protocolNames = []string{previousProtocolName}
	configuration := oldClient.options.Credentials.NewServerTLSConfig()
	configuration.NextProtos = oldClient.protocolNames
	listener := tls.NewListener(listenOnLoopback(t), configuration)
	defer func() { _ = listener.Close() }()
	cluster.routes.Store("old", Route{Address: listener.Addr().String()})
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go serveWithoutCancellation(accepted)
		}
	}()

	testsupport.WaitUntil(t, testTimeout, "the old process is told why it is refused", func() bool {
		err := callServer(oldClient, nil).Err
		return err != nil && err.Error() == errUnsupportedRelease.Error() && server.GetHealth("old") == health.Down
	})
	request := Request{Peer: "old", Timeout: testTimeout}
	if err := Call(t.Context(), server, request).Err; !errors.Is(err, ErrPeerDown) || !strings.Contains(err.Error(), "release 0.1.0") {
		t.Errorf("err=%v, expected ErrPeerDown with the release", err)
	}

	upgraded := cluster.startTransport("old", Options{})
	testsupport.RequireSuccess(t, callServer(upgraded, nil).Err)
	testsupport.WaitUntil(t, testTimeout, "the upgraded process is called", func() bool { return Call(t.Context(), server, request).Err == nil })
}
