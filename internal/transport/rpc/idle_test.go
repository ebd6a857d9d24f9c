package rpc

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

func TestOnlyMostRecentlyUsedOnDemandConnectionsStayOpen(t *testing.T) {
	t.Parallel()
	const keptCount, excessCount = 2, 5
	cluster := newTestCluster(t)
	client := cluster.startTransport("client", Options{})
	var names []string
	for index := range keptCount + excessCount + maxOnDemandCount {
		names = append(names, fmt.Sprintf("server-%d", index))
		cluster.startTransport(names[index], Options{})
	}
	client.KeepConnected(names[:1])
	client.Preconnect(names[1:keptCount])
	// The first server was used idleDuration ago, and each later one a millisecond after the previous.
	listClosedAfter := func(idleDuration time.Duration) []string {
		for _, name := range names {
			testsupport.RequireSuccess(t, Call(t.Context(), client, Request{Peer: name, Timeout: testTimeout}).Err)
		}
		firstUsedAt := client.readClock() - idleDuration
		for index, name := range names {
			known := client.findPeer(name)
			known.mutex.Lock()
			known.connections[ClassInteractive].usedAt = firstUsedAt + time.Duration(index)*time.Millisecond
			known.mutex.Unlock()
		}
		sweepPeers(client.listPeers())
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return client.GetPeer(name).IsConnected() })
	}
	for _, testCase := range []struct {
		idleDuration  time.Duration
		expectedNames []string
	}{
		{time.Second, nil},
		{2 * shortIdleTimeout, names[keptCount : keptCount+excessCount]},
		{2 * idleTimeout, names[keptCount:]},
	} {
		if closedNames := listClosedAfter(testCase.idleDuration); !slices.Equal(closedNames, testCase.expectedNames) {
			t.Errorf("idleDuration=%v: closedNames=%v expectedNames=%v", testCase.idleDuration, closedNames, testCase.expectedNames)
		}
	}
}
