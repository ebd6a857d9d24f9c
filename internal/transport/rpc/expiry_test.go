package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/coralreel/coralreel/internal/testutil/testsupport"
)

// The replacement never calls the idle caller, as that of a node of another cell does not.
func TestIdleCallerLeavesAFormerProcess(t *testing.T) {
	for name, revealReplacement := range map[string]func(t *testing.T, former *Transport){
		"refusal": func(t *testing.T, former *Transport) { expectCalls(t, former, ErrSuperseded) },
		"fence":   func(_ *testing.T, former *Transport) { former.SetFenced(true) },
		"pause": func(_ *testing.T, former *Transport) {
			former.expiry.recordMonitorRun(former.readClock() - 2*maxMonitorGap)
			former.expiry.recordMonitorRun(former.readClock())
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _, former, _ := startCaller(t, Options{})
			idleCaller := cluster.startTransport("other", Options{})
			callClient := func() Response { return Call(t.Context(), idleCaller, Request{Peer: "client", Timeout: testTimeout}) }
			testsupport.RequireSuccess(t, callClient().Err)
			expectCalls(t, cluster.startTransport("client", Options{GetEpoch: func() uint64 { return 2 }}), nil)
			revealReplacement(t, former)
			testsupport.WaitUntil(t, testTimeout, "the caller reaches the replacement", func() bool {
				response := callClient()
				if response.Err == nil && response.Epoch != 2 {
					t.Fatal("the former process has answered")
				}
				return response.Err == nil
			})
		})
	}
}

func TestLastingRefusalsExpireConnectionsAtGrowingIntervals(t *testing.T) {
	var expiry inboundExpiry
	var expirySeconds []int
	for second := 1; second <= 300; second++ {
		now := time.Duration(second) * time.Second
		expiry.recordMonitorRun(now)
		if second <= 100 || second == 200 {
			expiry.recordSupersession(now)
		}
		if expiry.hasExpired(now-1, now) {
			expirySeconds = append(expirySeconds, second)
		}
	}
	if expected := []int{1, 11, 21, 41, 81, 200}; !slices.Equal(expirySeconds, expected) {
		t.Errorf("expirySeconds=%v expected=%v", expirySeconds, expected)
	}
}
