package rpc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

func TestSilentCutEscalatesAndHeals(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	var recoveryCount atomic.Int32
	client := cluster.startTransport("client", Options{OnRecovery: func(string) { recoveryCount.Add(1) }})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	link.setCut(true)
	if err := callServer(client, nil).Err; !errors.Is(err, ErrPeerDown) {
		t.Fatalf("err=%v, expected ErrPeerDown", err)
	}
	for _, state := range []health.State{health.Suspect, health.Unresponsive, health.Down} {
		if countHealthChanges(t, client, state) == 0 {
			t.Errorf("the peer was never %v", state)
		}
	}
	if responses := sendAsynchronously(client, Request{Peer: "server", Timeout: testTimeout}); len(responses) != 1 {
		t.Error("a call to a peer that is down did not fail at once")
	}
	recoveryCount.Store(0)
	link.setCut(false)
	waitForHealth(t, client, health.Responsive)
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.WaitUntil(t, testTimeout, "OnRecovery runs", func() bool { return recoveryCount.Load() > 0 })
}

func TestShortTimeoutsRevealSilentPeer(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	link.setCut(true)
	testsupport.WaitUntil(t, testTimeout, "the server is unresponsive", func() bool {
		Call(t.Context(), client, Request{Peer: "server", Timeout: time.Millisecond})
		return client.GetHealth("server") >= health.Unresponsive
	})
}

func TestRequestsOfPeerDeferItsPingForLimitedTime(t *testing.T) {
	const dueAt = time.Second
	known := newTestCluster(t).startTransport("client", Options{}).getPeer("server")
	known.mutex.Lock()
	defer known.mutex.Unlock()
	open := newOutbound(known, ClassInteractive, 0)
	open.calls.addCall(call{dueAt: dueAt, timer: health.StartCallTimer(time.Minute, 0, 0)})
	for _, testCase := range []struct {
		calledAt    instant
		expectsPing bool
	}{{0, true}, {dueAt + 100*time.Millisecond, false}, {dueAt + time.Second, true}} {
		known.calledAt.Store(int64(testCase.calledAt))
		state := inspection{now: max(dueAt+100*time.Millisecond, testCase.calledAt), nextCheckAt: never}
		if pingAt := open.expireCallsLocked(&state); (pingAt <= state.now) != testCase.expectsPing {
			t.Errorf("%+v: pingAt=%v now=%v", testCase, pingAt, state.now)
		}
	}
}

func TestPersistentPeerIsReconnectedAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{})
	var recoveryCount atomic.Int32
	client := cluster.startTransport("client", Options{OnRecovery: func(string) { recoveryCount.Add(1) }})
	client.KeepConnected([]string{"server"})
	testsupport.WaitUntil(t, testTimeout, "the connection opens without a call", func() bool { return readMetric(t, server.metrics.connections) == 1 })
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.RequireSuccess(t, server.Close())
	waitForHealth(t, client, health.Down)
	recoveryCount.Store(0)
	cluster.startTransport("server", Options{})
	testsupport.WaitUntil(t, testTimeout, "OnRecovery runs", func() bool { return recoveryCount.Load() > 0 })
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
}

func TestInboundConnectionTriggersProbe(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server, client := cluster.startTransport("server", Options{}), cluster.startTransport("client", Options{})
	known := client.getPeer("server")
	known.mutex.Lock()
	known.nextProbeAt = time.Hour
	known.markDownLocked(errResponseTimeout, nil)
	known.mutex.Unlock()
	server.KeepConnected([]string{"client"})
	waitForHealth(t, client, health.Responsive)
}

// makeIdle moves the last use of the connections to the server into the past, and sweeps.
func makeIdle(client *Transport) {
	known := client.findPeer("server")
	known.mutex.Lock()
	for _, open := range known.connections {
		if open != nil {
			open.usedAt -= idleTimeout
		}
	}
	known.mutex.Unlock()
	sweepPeers(client.listPeers())
}

func TestIdleConnectionsCloseUnlessPersistentAndRestartIsStillNoticed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{})
	var recoveryCount atomic.Int32
	client := cluster.startTransport("client", Options{OnRecovery: func(string) { recoveryCount.Add(1) }})
	client.KeepConnected([]string{"server"})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Class: ClassBulk, Timeout: testTimeout}).Err)
	makeIdle(client)
	testsupport.WaitUntil(t, testTimeout, "only the persistent connection is open", func() bool { return readMetric(t, server.metrics.connections) == 1 })
	client.KeepConnected(nil)
	makeIdle(client)
	testsupport.WaitUntil(t, testTimeout, "no connection is open", func() bool { return readMetric(t, server.metrics.connections) == 0 })
	testsupport.RequireSuccess(t, server.Close())
	cluster.startTransport("server", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.WaitUntil(t, testTimeout, "OnRecovery runs", func() bool { return recoveryCount.Load() > 0 })
	if downCount := countHealthChanges(t, client, health.Down); downCount != 0 {
		t.Errorf("downCount=%v, expected 0", downCount)
	}
}

func TestKeepAliveFindsSilentPersistentPeerWithoutCalls(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	client.KeepConnected([]string{"server"})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	link.setCut(true)
	known := client.findPeer("server")
	testsupport.WaitUntil(t, testTimeout, "the server is unresponsive", func() bool {
		known.mutex.Lock()
		defer known.mutex.Unlock()
		if open := known.connections[ClassInteractive]; open != nil {
			open.lastReceivedAt = -keepAliveInterval
		}
		return known.getHealth() >= health.Unresponsive
	})
}

func TestCrossRegionHandshakeIsNoResponseTimeout(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.insertLink("server", 40*time.Millisecond)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	if roundTrip := client.GetRoundTrip("server"); roundTrip < 80*time.Millisecond {
		t.Errorf("roundTrip=%v is below the link's", roundTrip)
	}
}

func TestOwnPauseIsNoResponseTimeout(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	link.setCut(true)
	// The callback of a timeout runs on the monitor, so blocking it pauses the monitor.
	resumed := make(chan struct{})
	client.Send(Request{Peer: "server", Timeout: time.Millisecond}, func(Response) {
		time.Sleep(health.DownTimeout + 200*time.Millisecond)
		close(resumed)
	})
	<-resumed
	if err := Call(t.Context(), client, Request{Peer: "server", Timeout: 20 * time.Millisecond}).Err; !errors.Is(err, ErrTimeout) {
		t.Errorf("err=%v health=%v, expected ErrTimeout", err, client.GetHealth("server"))
	}
}

func TestUnreadAnswerIsNoResponseTimeout(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	client := cluster.startTransport("client", Options{})
	// The callback of a response runs on the connection's loop, so blocking it starves that loop.
	results := make(chan (<-chan Response))
	client.Send(Request{Peer: "server", Timeout: testTimeout}, func(Response) {
		responses := sendAsynchronously(client, Request{Peer: "server", Timeout: testTimeout})
		time.Sleep(health.DownTimeout + 500*time.Millisecond)
		results <- responses
	})
	testsupport.RequireSuccess(t, (<-<-results).Err)
}

func TestProbesOfPeerOutsideCellAreSpreadInLargeRegion(t *testing.T) {
	t.Parallel()
	const peerCount, probeCount = 800, 50
	client := newTestCluster(t).startTransport("client", Options{})
	for index := range peerCount {
		client.getPeer(fmt.Sprint("node-", index))
	}
	for _, isPersistent := range []bool{false, true} {
		known, probeTimes := client.getPeer("node-0"), map[instant]bool{}
		known.mutex.Lock()
		known.isPersistent = isPersistent
		for range probeCount {
			known.startProbeLocked(0)
			probeTimes[known.nextProbeAt] = true
		}
		known.isPersistent = false
		known.mutex.Unlock()
		if isSpread := len(probeTimes) > 1; isSpread == isPersistent {
			t.Errorf("isPersistent=%v: distinctProbeTimeCount=%d", isPersistent, len(probeTimes))
		}
	}
}
