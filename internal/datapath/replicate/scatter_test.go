package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

// overloadedPeer refuses every request before recoversAt.
type overloadedPeer struct {
	testPeer
	recoversAt time.Time
}

func (holder overloadedPeer) Send(request rpc.Request, done func(rpc.Response)) (cancel func()) {
	if time.Now().Before(holder.recoversAt) {
		done(rpc.Response{Err: rpc.ErrQueueFull})
		return func() {}
	}
	return holder.testPeer.Send(request, done)
}

func TestEncoderRepeatsRefusedFragmentOnlyIfStripeNeedsIt(t *testing.T) {
	testCases := map[string]struct {
		assumed, expectedStored            clustermap.SlotSet
		overloadDuration, expectedDuration time.Duration
	}{
		"needed":     {0b1111_1101_0000, 0b1111, slowDelay, slowDelay},
		"not needed": {0b1111_1111_0000, 0b1011, slowDelay, 0},
		"timeout":    {0b1111_1101_0000, 0b1011, time.Hour, stepTimeout + overloadRetryDelay},
	}
	for name, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			replicator, environment := newTestReplicator(t, 1000)
			startedAt := time.Now()
			environment.slowSlots, environment.slowPeer = 0b0100, overloadedPeer{recoversAt: startedAt.Add(testCase.overloadDuration)}
			encoding := requestEncoding(t, replicator, environment.id, testCase.assumed)
			if duration := time.Since(startedAt); encoding.Stored != testCase.expectedStored || duration != testCase.expectedDuration {
				t.Errorf("%s: stored=%04b duration=%v", name, encoding.Stored, duration)
			}
		})
	}
}
