package rpc

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

const unfencedMethod = 7

// startCaller returns a server, and a client whose calls of both classes it has answered.
func startCaller(t *testing.T, serverOptions Options) (cluster *testCluster, server, client *Transport, refusalCount *atomic.Int32) {
	t.Parallel()
	cluster, refusalCount = newTestCluster(t), new(atomic.Int32)
	serverOptions.UnfencedMethods = []uint8{unfencedMethod}
	server = cluster.startTransport("server", serverOptions)
	client = cluster.startTransport("client", Options{UnfencedMethods: []uint8{unfencedMethod}, OnRefusal: func(string) { refusalCount.Add(1) }})
	expectCalls(t, client, nil)
	return cluster, server, client, refusalCount
}

// expectCalls requires expectedErr of a call of each class, and the success of unfencedMethod.
func expectCalls(t *testing.T, client *Transport, expectedErr error) {
	t.Helper()
	for class := range Class(classCount) {
		if err := Call(t.Context(), client, Request{Peer: "server", Class: class, Timeout: testTimeout}).Err; !errors.Is(err, expectedErr) {
			t.Fatalf("class=%d err=%v expectedErr=%v", class, err, expectedErr)
		}
	}
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Method: unfencedMethod, Timeout: testTimeout}).Err)
}

func TestMovedCallerIsRefusedWithoutAReplacement(t *testing.T) {
	cluster, server, former, refusalCount := startCaller(t, Options{})
	formerRoute, _ := cluster.resolvePeer("client")
	cluster.startTransport("other", Options{})
	cluster.routes.Store("client", Route{Address: cluster.getAddress("other")})
	server.DisconnectMovedPeers()
	expectCalls(t, former, ErrRefused)
	if refusalCount.Load() != classCount {
		t.Errorf("refusalCount=%d, expected %d", refusalCount.Load(), classCount)
	}
	if err := callServer(former, nil).Err; errors.Is(err, ErrSuperseded) {
		t.Errorf("err=%v, although no process with the caller's name answers", err)
	}

	cluster.routes.Store("client", formerRoute)
	server.DisconnectMovedPeers()
	testsupport.WaitUntil(t, testTimeout, "the caller is admitted after its move back", func() bool { return callServer(former, nil).Err == nil })
}

// Without DisconnectMovedPeers, a new route has the effect of a DNS name that now leads to another machine.
func TestCallerThatWasReplacedUnderItsAddressIsRefused(t *testing.T) {
	cluster, server, former, _ := startCaller(t, Options{})
	callClient := func() Response { return Call(t.Context(), server, Request{Peer: "client", Timeout: testTimeout}) }
	testsupport.RequireSuccess(t, callClient().Err)
	replacement := cluster.startTransport("client", Options{GetEpoch: func() uint64 { return 2 }})
	expectCalls(t, replacement, nil)
	expectCalls(t, former, ErrSuperseded)
	if response := callClient(); response.Err != nil || response.Epoch != 2 {
		t.Errorf("response=%+v, expected one from the replacement", response)
	}
	for transport, expected := range map[*Transport]bool{former: false, replacement: true} {
		if isOwn, err := transport.CheckOwnAddress(t.Context()); err != nil || isOwn != expected {
			t.Errorf("isOwn=%t err=%v, expected %t", isOwn, err, expected)
		}
	}

	testsupport.RequireSuccess(t, replacement.Close())
	time.Sleep(2 * maxRepeatedWait) // The next refusal comes from a new verification.
	expectCalls(t, former, ErrSuperseded)
}

func TestSilentCallerIsVerifiedAgain(t *testing.T) {
	const maxSilence = 50 * time.Millisecond
	cluster, _, former, _ := startCaller(t, Options{MaxCallerSilence: maxSilence})
	cluster.startTransport("client", Options{}) // It never calls the server.
	time.Sleep(2 * maxSilence)
	expectCalls(t, former, ErrRefused)
}

func TestFencedProcessNeitherCallsNorServes(t *testing.T) {
	_, server, client, _ := startCaller(t, Options{})
	client.SetFenced(true)
	expectCalls(t, client, ErrFenced)
	callClient := func() error { return Call(t.Context(), server, Request{Peer: "client", Timeout: testTimeout}).Err }
	if err := callClient(); err == nil || err.Error() != ErrFenced.Error() {
		t.Errorf("err=%v, expected the text of ErrFenced", err)
	}
	client.SetFenced(false)
	expectCalls(t, client, nil)
	testsupport.RequireSuccess(t, callClient())
}

func TestCheckOfOwnAddressFailsIfTheConnectionEndsWithoutAPong(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	client, listener := cluster.startTransport("client", Options{}), listenOnLoopback(t)
	defer func() { _ = listener.Close() }()
	cluster.routes.Store("client", Route{Address: listener.Addr().String()})
	configuration := client.options.Credentials.NewServerTLSConfig()
	configuration.NextProtos = ListProtocolNames(clustermap.NewestFormatVersion)
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			_, _ = tls.Server(accepted, configuration).Handshake(), accepted.Close()
		}
	}()
	if isOwn, err := client.CheckOwnAddress(t.Context()); isOwn || err == nil {
		t.Errorf("isOwn=%t err=%v, expected an error", isOwn, err)
	}
}

func TestRefreshRefusesOnlyAReplacedCaller(t *testing.T) {
	cluster, server, former, _ := startCaller(t, Options{})
	refreshLocation := func() {
		server.RefreshLocation("client")
		peer := server.getPeer("client")
		testsupport.WaitUntil(t, testTimeout, "the dial has ended", func() bool {
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			return !peer.location.isRefreshing
		})
	}
	cluster.routes.Store("client", Route{Address: cluster.getAddress("server")}) // The dial fails on the certificate's name.
	refreshLocation()
	expectCalls(t, former, nil)

	cluster.startTransport("client", Options{}) // It never calls the server.
	refreshLocation()
	expectCalls(t, former, ErrRefused)
}

func TestCallerWithAnIdentityIsAdmittedWithoutADial(t *testing.T) {
	cluster, server, client, _ := startCaller(t, Options{})
	cluster.startTransport("other", Options{})
	cluster.routes.Store("client", Route{Address: cluster.getAddress("other")})
	server.DisconnectMovedPeers()
	expectCalls(t, client, ErrRefused)
	cluster.routes.Store("client", Route{Address: cluster.getAddress("other"), HasIdentity: true})
	expectCalls(t, client, nil)
}
