package rpc

import (
	"context"
	"sync"
	"testing"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

const replacementBody = "replacement"

// startReplacement serves with the credentials of original, at the returned route.
func startReplacement(t *testing.T, original *Transport) Route {
	replacement, err := NewTransport(Options{
		Credentials: original.options.Credentials, Resolve: original.options.Resolve,
		Handler: func(context.Context, Incoming) ([]byte, error) { return []byte(replacementBody), nil },
	})
	testsupport.RequireSuccess(t, err)
	listener := listenOnLoopback(t)
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- replacement.Serve(listener) }()
	t.Cleanup(func() {
		testsupport.RequireSuccess(t, replacement.Close())
		testsupport.RequireSuccess(t, <-serveErrors)
	})
	return Route{Address: listener.Addr().String()}
}

func expectNextAnswerFromReplacement(t *testing.T, client *Transport, class Class) {
	t.Helper()
	var response Response
	testsupport.WaitUntil(t, testTimeout, "a call succeeds", func() bool {
		response = Call(t.Context(), client, Request{Peer: "server", Class: class, Timeout: testTimeout})
		return response.Err == nil
	})
	if string(response.Body) != replacementBody {
		t.Errorf("class=%d: the process at the former address has answered", class)
	}
}

func TestMovedPeerIsNotCalledAtItsFormerAddress(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	newRoute := startReplacement(t, cluster.startTransport("server", Options{}))
	client := cluster.startTransport("client", Options{})
	for class := range Class(classCount) {
		testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Class: class, Timeout: testTimeout}).Err)
	}
	client.DisconnectMovedPeers()
	if countHealthChanges(t, client, health.Down) != 0 {
		t.Fatal("a peer with an unchanged address was disconnected")
	}

	cluster.routes.Store("server", newRoute)
	client.DisconnectMovedPeers()
	for class := range Class(classCount) {
		expectNextAnswerFromReplacement(t, client, class)
	}
}

func TestMoveDuringHandshakeDiscardsTheConnection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	client := cluster.startTransport("client", Options{})
	newRoutes := make(chan Route, 1)
	// The server reads its format version at the start of a handshake.
	moveServer := sync.OnceValue(func() clustermap.FormatVersion {
		cluster.routes.Store("server", <-newRoutes)
		client.DisconnectMovedPeers()
		return clustermap.NewestFormatVersion
	})
	newRoutes <- startReplacement(t, cluster.startTransport("server", Options{GetFormatVersion: moveServer}))
	expectNextAnswerFromReplacement(t, client, ClassInteractive)
}
