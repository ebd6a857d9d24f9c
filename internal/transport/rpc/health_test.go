package rpc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestClassifySilence(t *testing.T) {
	const millisecond = time.Millisecond
	for _, testCase := range []struct {
		silence, roundTrip time.Duration
		expectedHealth     Health
		expectedInterval   time.Duration
	}{
		{-430 * millisecond, 0, HealthResponsive, maxSilenceStep},
		{9 * millisecond, 0, HealthResponsive, millisecond},
		{10 * millisecond, 0, HealthSuspect, maxSilenceStep},
		{89 * millisecond, 80 * millisecond, HealthResponsive, millisecond},
		{279 * millisecond, 80 * millisecond, HealthSuspect, millisecond},
		{280 * millisecond, 80 * millisecond, HealthUnresponsive, maxSilenceStep},
		{400 * millisecond, 400 * millisecond, HealthResponsive, 10 * millisecond},
		{3 * time.Second, time.Minute, HealthDown, 0},
	} {
		health, interval := classifySilence(testCase.silence, testCase.roundTrip)
		if health != testCase.expectedHealth || interval != testCase.expectedInterval {
			t.Errorf("%+v: health=%v interval=%v", testCase, health, interval)
		}
	}
}

func TestPingsBackOffDuringLongCall(t *testing.T) {
	const roundTrip = time.Millisecond
	if firstPingAt := getPingDeadline(time.Second, 0, roundTrip); firstPingAt != time.Second+roundTrip+minPingMargin {
		t.Errorf("firstPingAt=%v, expected it after the delay, the round trip and the margin", firstPingAt)
	}
	pingCount := 0
	for heardAt := instant(0); heardAt < 10*time.Second; pingCount++ {
		heardAt = getPingDeadline(0, heardAt, roundTrip) + roundTrip
	}
	if pingCount < 20 || pingCount > 26 {
		t.Errorf("pingCount=%d in 10 s, expected 20 to 26", pingCount)
	}
}

func TestRoundTripStaysNearMinimum(t *testing.T) {
	estimate := updateRoundTrip(updateRoundTrip(0, time.Second), 80*time.Millisecond)
	if afterOutlier := updateRoundTrip(estimate, time.Minute); estimate != 80*time.Millisecond || afterOutlier != 85*time.Millisecond {
		t.Errorf("estimate=%v afterOutlier=%v", estimate, afterOutlier)
	}
}

func TestCongestionFollowsManyLatePongsButNotOne(t *testing.T) {
	congestion := updateCongestion(0, time.Hour)
	if congestionFactor*congestion > unresponsiveSilence {
		t.Errorf("after one late pong: congestion=%v", congestion)
	}
	for range 50 {
		congestion = updateCongestion(congestion, 500*time.Millisecond)
	}
	if health, _ := classifySilence(time.Second-congestionFactor*congestion, 0); health != HealthResponsive {
		t.Errorf("with every pong 500 ms late, 1 s of silence gives health=%v", health)
	}
}

func TestDelaysShareTicks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := instant(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "now"))
		delay := time.Duration(rapid.Int64Range(int64(time.Millisecond), int64(2*maxDelay)).Draw(t, "delay"))
		tick := getTick(delay)
		if deadline := getFlushDeadline(now, tick); deadline <= now || deadline > now+delay || deadline%tick != 0 || maxDelay%tick != 0 || 2*tick <= min(delay, maxDelay) {
			t.Fatalf("tick=%v deadline=%v", tick, deadline)
		}
	})
}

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
	for _, health := range []Health{HealthSuspect, HealthUnresponsive, HealthDown} {
		if countHealthChanges(t, client, health) == 0 {
			t.Errorf("the peer was never %v", health)
		}
	}
	if responses := sendAsynchronously(client, Request{Peer: "server", Timeout: testTimeout}); len(responses) != 1 {
		t.Error("a call to a peer that is down did not fail at once")
	}
	recoveryCount.Store(0)
	link.setCut(false)
	waitForHealth(t, client, HealthResponsive)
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
		return client.GetHealth("server") >= HealthUnresponsive
	})
}

func TestKeptPeerIsReconnectedAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{})
	var recoveryCount atomic.Int32
	client := cluster.startTransport("client", Options{OnRecovery: func(string) { recoveryCount.Add(1) }})
	client.KeepConnected([]string{"server"})
	testsupport.WaitUntil(t, testTimeout, "the connection opens without a call", func() bool { return readMetric(t, server.metrics.connections) == 1 })
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.RequireSuccess(t, server.Close())
	waitForHealth(t, client, HealthDown)
	recoveryCount.Store(0)
	cluster.startTransport("server", Options{})
	testsupport.WaitUntil(t, testTimeout, "OnRecovery runs", func() bool { return recoveryCount.Load() > 0 })
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
}

func TestInboundConnectionTriggersProbe(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server, client := cluster.startTransport("server", Options{}), cluster.startTransport("client", Options{})
	known := client.addPeer("server")
	known.mutex.Lock()
	known.nextProbeAt = time.Hour
	known.markDownLocked(errSilent, nil)
	known.mutex.Unlock()
	server.KeepConnected([]string{"client"})
	waitForHealth(t, client, HealthResponsive)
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
	known.checkHealth(true)
}

func TestIdleConnectionsCloseUnlessKeptAndRestartIsStillNoticed(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{})
	var recoveryCount atomic.Int32
	client := cluster.startTransport("client", Options{OnRecovery: func(string) { recoveryCount.Add(1) }})
	client.KeepConnected([]string{"server"})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Class: ClassBulk, Timeout: testTimeout}).Err)
	makeIdle(client)
	testsupport.WaitUntil(t, testTimeout, "only the kept connection is open", func() bool { return readMetric(t, server.metrics.connections) == 1 })
	client.KeepConnected(nil)
	makeIdle(client)
	testsupport.WaitUntil(t, testTimeout, "no connection is open", func() bool { return readMetric(t, server.metrics.connections) == 0 })
	testsupport.RequireSuccess(t, server.Close())
	cluster.startTransport("server", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	testsupport.WaitUntil(t, testTimeout, "OnRecovery runs", func() bool { return recoveryCount.Load() > 0 })
	if downCount := countHealthChanges(t, client, HealthDown); downCount != 0 {
		t.Errorf("downCount=%v, expected 0", downCount)
	}
}

func TestKeepAliveFindsSilentKeptPeerWithoutCalls(t *testing.T) {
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
			open.heardAt = -keepAliveInterval
		}
		return known.getHealth() >= HealthUnresponsive
	})
}

func TestCrossRegionHandshakeIsNotSilence(t *testing.T) {
	if health, _ := classifySilence(4*100*time.Millisecond-getHandshakeAllowance(0, true), 0); health != HealthResponsive {
		t.Errorf("health=%v after two round trips of 200 ms", health)
	}
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.insertLink("server", 40*time.Millisecond)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	if roundTrip := client.GetRoundTrip("server"); roundTrip < 80*time.Millisecond {
		t.Errorf("roundTrip=%v is below the link's", roundTrip)
	}
}

func TestOwnPauseIsNotSilence(t *testing.T) {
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
		time.Sleep(downSilence + 200*time.Millisecond)
		close(resumed)
	})
	<-resumed
	if err := Call(t.Context(), client, Request{Peer: "server", Timeout: 20 * time.Millisecond}).Err; !errors.Is(err, ErrTimeout) {
		t.Errorf("err=%v health=%v, expected ErrTimeout", err, client.GetHealth("server"))
	}
}

func TestUnreadAnswerIsNotSilence(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	client := cluster.startTransport("client", Options{})
	// The callback of a response runs on the reading goroutine, so blocking it starves that goroutine.
	results := make(chan (<-chan Response))
	client.Send(Request{Peer: "server", Timeout: testTimeout}, func(Response) {
		responses := sendAsynchronously(client, Request{Peer: "server", Timeout: testTimeout})
		time.Sleep(downSilence + 500*time.Millisecond)
		results <- responses
	})
	testsupport.RequireSuccess(t, (<-<-results).Err)
}

func TestProbesOfPeerOutsideCellAreSpreadInLargeRegion(t *testing.T) {
	t.Parallel()
	const peerCount, probeCount = 800, 50
	client := newTestCluster(t).startTransport("client", Options{})
	for index := range peerCount {
		client.addPeer(fmt.Sprint("node-", index))
	}
	for _, isKept := range []bool{false, true} {
		known, probeTimes := client.addPeer("node-0"), map[instant]bool{}
		known.mutex.Lock()
		known.isKept = isKept
		for range probeCount {
			known.startProbeLocked(0)
			probeTimes[known.nextProbeAt] = true
		}
		known.isKept = false
		known.mutex.Unlock()
		if isSpread := len(probeTimes) > 1; isSpread == isKept {
			t.Errorf("isKept=%v: distinctProbeTimeCount=%d", isKept, len(probeTimes))
		}
	}
}
