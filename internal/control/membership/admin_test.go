package membership

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

func TestOnlyAnUnansweredChangeHasAnUnknownOutcome(t *testing.T) {
	agent := openAgent(t, membershiptest.CreateMap(t, 5))
	const refusedText, unknownText = "nothing has changed", "outcome is unknown"
	for _, testCase := range []struct {
		callErr         error
		expectedText    string
		expectedLatency time.Duration
	}{
		{rpc.ErrRefused, refusedText, 0},
		{rpc.ErrSuperseded, refusedText, 0},
		{rpc.ErrFenced, refusedText, 0},
		{&rpc.RemoteError{Message: rpc.ErrFenced.Error()}, refusedText, 0},
		{&rpc.RemoteError{Message: "encode reply"}, unknownText, commitPeriod},
		{rpc.ErrTimeout, unknownText, commitPeriod},
		{rpc.ErrPeerDown, unknownText, commitPeriod},
	} {
		agent.caller.Store(new(Transport(functionCaller(func(request rpc.Request) rpc.Response {
			if request.Method == protocol.MethodChange {
				return rpc.Response{Err: testCase.callErr}
			}
			return rpc.Response{Body: []byte("{}")}
		}))))
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			_, err := agent.submitChange(t.Context(), protocol.ChangeRequest{Grow: true, Apply: true})
			if latency := time.Since(startedAt); !errors.Is(err, testCase.callErr) || !strings.Contains(err.Error(), testCase.expectedText) || latency != testCase.expectedLatency {
				t.Errorf("%+v: latency=%v err=%v", testCase, latency, err)
			}
		})
	}
}
