package membership

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

func TestRecoveredDiskIsNotReportedAsFull(t *testing.T) {
	agent := openAgent(t, membershiptest.CreateMap(t, 5))
	synctest.Test(t, func(t *testing.T) {
		recoveredAt, reportCount := time.Now().Add(protocol.FreeSpaceInterval*3/2), 0
		agent.canStore = func() bool { return time.Now().After(recoveredAt) }
		agent.measureFreeBytes = func() int64 { return map[bool]int64{true: 1 << 40}[agent.canStore()] }
		ctx, cancel := context.WithTimeout(t.Context(), 4*protocol.FreeSpaceInterval)
		defer cancel()
		agent.Run(ctx, functionCaller(func(request rpc.Request) rpc.Response {
			var heartbeat protocol.Heartbeat
			if json.Unmarshal(request.Body, &heartbeat) == nil && !heartbeat.CannotStore && heartbeat.FreeBytes != nil {
				if reportCount++; *heartbeat.FreeBytes == 0 {
					t.Error("freeBytes=0 after the recovery")
				}
			}
			return rpc.Response{Err: rpc.ErrPeerDown}
		}))
		if reportCount == 0 {
			t.Error("no heartbeat has the free space")
		}
	})
}
