package rpc

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/health"
)

// callDuringPause holds the link's bytes until a call has failed, and waits for the server's recovery.
func callDuringPause(t *testing.T, client *Transport, link *testLink, body []byte) {
	link.mutex.Lock()
	err := callServer(client, body).Err
	link.mutex.Unlock()
	if !errors.Is(err, ErrPeerDown) {
		t.Fatalf("err=%v, expected ErrPeerDown", err)
	}
	waitForHealth(t, client, health.Responsive)
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
}

func getInteractiveConnection(client *Transport) *outbound {
	known := client.findPeer("server")
	known.mutex.Lock()
	defer known.mutex.Unlock()
	return known.connections[ClassInteractive]
}

func TestPausedPeerRecoversOnItsConnection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	original := getInteractiveConnection(client)
	callDuringPause(t, client, link, nil)
	if getInteractiveConnection(client) != original {
		t.Error("the connection was replaced")
	}
}

func TestPausedPeerRecoversAfterPartOfLargeRequest(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	callDuringPause(t, client, link, make([]byte, 32<<20))
}

func TestSlowHandshakeIsNotCancelled(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	server := cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	callDuringPause(t, cluster.startTransport("client", Options{}), link, nil)
	if failedCount := readMetric(t, server.metrics.failedHandshakes); failedCount != 0 {
		t.Errorf("failedCount=%v, expected 0", failedCount)
	}
}

func TestTimedOutConnectionClosesOnceItsPeerIsUnused(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	link := cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	testsupport.RequireSuccess(t, callServer(client, nil).Err)
	link.setCut(true)
	if err := callServer(client, nil).Err; !errors.Is(err, ErrPeerDown) || getInteractiveConnection(client) == nil {
		t.Fatalf("err=%v, expected ErrPeerDown and a timed-out connection", err)
	}
	known := client.findPeer("server")
	known.neededAt.Add(-int64(unusedPeerTimeout))
	known.checkHealth(true)
	if peerHealth := client.GetHealth("server"); peerHealth != health.Responsive || getInteractiveConnection(client) != nil {
		t.Errorf("health=%v, expected a responsive peer without a connection", peerHealth)
	}
}

func TestProbesAreLimitedWhileManyAreInProgress(t *testing.T) {
	t.Parallel()
	client := newTestCluster(t).startTransport("client", Options{})
	for _, testCase := range []struct {
		totalCount                               int32
		peerCount                                int
		isPersistent, isCrossRegion, expectsSkip bool
	}{
		{maxOverlappingProbeCount - 1, 1, true, true, false},
		{maxOverlappingProbeCount, 1, true, false, true},
		{maxOverlappingProbeCount, 0, true, true, false},
		{maxTotalProbeCount, 0, true, true, true},
		{maxTotalProbeCount, 0, false, false, true},
		{maxTotalProbeCount, 0, true, false, false},
	} {
		client.probeCount.Store(testCase.totalCount)
		probed := &peer{transport: client, probeCount: testCase.peerCount, isPersistent: testCase.isPersistent}
		if isSkipped := probed.exceedsProbeLimitLocked(Route{IsCrossRegion: testCase.isCrossRegion}); isSkipped != testCase.expectsSkip {
			t.Errorf("%+v: isSkipped=%t", testCase, isSkipped)
		}
	}
}

func TestProbesBackOffUntilAnotherPeerReturns(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	first := cluster.startTransport("first", Options{})
	cluster.startTransport("server", Options{})
	client := cluster.startTransport("client", Options{})
	for _, name := range []string{"first", "server"} {
		known := client.getPeer(name)
		known.mutex.Lock()
		known.isPersistent, known.nextProbeAt = true, time.Hour
		known.markDownLocked(errResponseTimeout, nil)
		known.downAt -= longOutage
		for outage, expected := range map[time.Duration]time.Duration{0: 0, 40 * time.Second: 10 * time.Second, time.Hour: 30 * time.Second} {
			if actual := known.getMaxProbeDelayLocked(Route{}, known.downAt+outage); actual != expected {
				t.Errorf("outage=%v actualDelay=%v expectedDelay=%v", outage, actual, expected)
			}
		}
		known.mutex.Unlock()
	}
	first.KeepConnected([]string{"client"})
	waitForHealth(t, client, health.Responsive)
}

func TestPreconnectedPeersConnectWithoutCallsAndStayConnected(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.startTransport("same-machine", Options{})
	cluster.routes.Store("server", Route{Address: strings.Replace(cluster.getAddress("server"), "127.0.0.1", "localhost", 1)})
	client := cluster.startTransport("client", Options{})
	client.Preconnect([]string{"server", "same-machine"})
	testsupport.WaitUntil(t, testTimeout, "the server has answered", func() bool { return client.GetPeer("server").IsConnected() })
	if makeIdle(client); getInteractiveConnection(client) == nil {
		t.Error("the idle connection was closed")
	}
	if other := client.getPeer("same-machine"); other.preconnect(ClassInteractive, true) || other.IsConnected() {
		t.Error("a loopback address was dialed")
	}
}

func TestPersistentPeerInAnotherRegionKeepsBothConnections(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.insertLink("server", 0)
	client := cluster.startTransport("client", Options{})
	client.KeepConnected([]string{"server"})
	testsupport.WaitUntil(t, testTimeout, "both are open", func() bool { return readMetric(t, client.metrics.connections) == 2 })
	if makeIdle(client); client.getPeer("server").preconnect(ClassBulk, false) {
		t.Error("an idle connection was closed")
	}
}

func TestFewPeersOfALostRegionAreProbedAtOnce(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	cluster.startTransport("server", Options{})
	cluster.insertLink("server", 0).setCut(true)
	client := cluster.startTransport("client", Options{})
	for index := range 2 * maxOutageProbeCount {
		known := client.getPeer(strconv.Itoa(index))
		cluster.routes.Store(known.name, Route{Address: cluster.getAddress("server"), IsCrossRegion: true})
		known.mutex.Lock()
		known.isPersistent = true
		known.startProbeLocked(longOutage)
		known.mutex.Unlock()
	}
	if probeCount := client.probeCount.Load(); probeCount != maxOutageProbeCount {
		t.Errorf("probeCount=%d expectedCount=%d", probeCount, maxOutageProbeCount)
	}
}
