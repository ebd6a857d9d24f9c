package rpc

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// After a restart of a whole cluster, a gateway's first cache misses call every node of its region.
// See journal/bugs/membership/restart-opens-every-connection.md.
func TestFirstCallsAfterARestartOpenFewConnectionsAtOnce(t *testing.T) {
	t.Parallel()
	const peerCount, maxDialCount = 200, 2 * maxTotalProbeCount
	cluster, listener := newTestCluster(t), listenOnLoopback(t)
	names := cluster.routePeersTo(listener, peerCount)
	// The listener answers no handshake, as an overloaded peer does not, so every accepted connection is a dial in progress.
	exceeded := make(chan error, 1)
	go func() {
		for dialCount := 1; ; dialCount++ {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			defer accepted.Close()
			if dialCount == maxDialCount+1 {
				exceeded <- fmt.Errorf("calls to peerCount=%d have started over maxDialCount=%d handshakes before the first has ended", peerCount, maxDialCount)
			}
		}
	}()
	defer func() { testsupport.RequireSuccess(t, listener.Close()) }()
	client := cluster.startTransport("client", Options{})
	client.Preconnect(names)
	for _, name := range names {
		client.Send(Request{Peer: name, Timeout: testTimeout}, func(Response) {})
	}
	select {
	case err := <-exceeded:
		t.Error(err)
	case <-time.After(handshakeGracePeriod): // Later dials may follow handshakes that were given up.
	}
}

func TestQueuedDialBlamesNoPeerAndDelaysNoneInTheCell(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.startTransport("cell-peer", Options{})
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, client.limitedDials.Acquire(t.Context(), maxLimitedDialCount))
	client.Preconnect([]string{"server", "cell-peer"})
	client.KeepConnected([]string{"cell-peer"})
	responses := sendAsynchronously(client, Request{Peer: "server", Timeout: 2 * testTimeout})
	testsupport.WaitUntil(t, testTimeout, "the peer in the cell is connected", client.GetPeer("cell-peer").IsConnected)
	time.Sleep(3 * health.UnresponsiveTimeout)
	if state := client.GetHealth("server"); state != health.Responsive || len(responses) > 0 {
		t.Fatalf("health=%v responseCount=%d while the dial is queued", state, len(responses))
	}
	client.limitedDials.Release(1)
	testsupport.RequireSuccess(t, receiveWithinTimeout(t, responses).Err)
	testsupport.WaitUntil(t, testTimeout, "the dial has returned its slot", func() bool { return client.limitedDials.TryAcquire(1) })
}

// routePeersTo returns the names of peerCount new peers, which all have the address of listener.
func (cluster *testCluster) routePeersTo(listener net.Listener, peerCount int) []string {
	names := make([]string, peerCount)
	for index := range names {
		names[index] = "peer-" + strconv.Itoa(index)
		// Preconnect skips loopback addresses.
		cluster.routes.Store(names[index], Route{Address: strings.Replace(listener.Addr().String(), "127.0.0.1", "localhost", 1)})
	}
	return names
}

// The kernel accepts the connections to the stalled peers, and no process answers their handshakes.
func TestStalledRackDoesNotBlockTheDialToAWorkingPeer(t *testing.T) {
	t.Parallel()
	cluster, listener := newTestCluster(t), listenOnLoopback(t)
	defer func() { testsupport.RequireSuccess(t, listener.Close()) }()
	stalledNames := cluster.routePeersTo(listener, maxLimitedDialCount+8)
	cluster.startTransport("server", Options{})
	cluster.startTransport("cell-peer", Options{})
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "cell-peer", Timeout: testTimeout}).Err)
	if _, hasTimeout := client.dialDurations.getStallTimeout(); !hasTimeout {
		t.Fatal("hasTimeout=false after a successful dial")
	}
	for range dialSampleCount { // The median must not depend on the load of the test's machine.
		client.dialDurations.addSample(time.Millisecond)
	}
	client.Preconnect(append(stalledNames, "server"))
	for _, name := range stalledNames {
		client.Send(Request{Peer: name, Timeout: testTimeout}, func(Response) {})
	}
	// No handshake with a stalled peer ends within this timeout.
	testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: "server", Timeout: handshakeGracePeriod}).Err)
}

func TestStallTimeoutFollowsTheMajorityOfRecentDials(t *testing.T) {
	var durations dialDurations
	for _, step := range []struct {
		sampleCount               int
		duration, expectedTimeout time.Duration
	}{
		{100, time.Millisecond, health.UnresponsiveTimeout},
		{dialSampleCount / 2, 3 * time.Second, health.UnresponsiveTimeout},
		{1, 3 * time.Second, 12 * time.Second},
		{dialSampleCount/2 + 1, time.Millisecond, health.UnresponsiveTimeout},
	} {
		for range step.sampleCount {
			durations.addSample(step.duration)
		}
		if timeout, _ := durations.getStallTimeout(); timeout != step.expectedTimeout {
			t.Errorf("step=%+v timeout=%v", step, timeout)
		}
	}
}
