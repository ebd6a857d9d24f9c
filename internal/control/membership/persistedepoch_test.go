package membership

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/coralreel/coralreel/internal/control/membership/membershiptest"
	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/testutil/testsupport"
	"github.com/coralreel/coralreel/internal/transport/rpc"
)

func TestHeartbeatReportsOnlyAMapThatTheNodesOwnDisksHave(t *testing.T) {
	bootstrap := membershiptest.CreateMap(t, 5)
	next := membershiptest.AdvanceMap(bootstrap)
	for name, testCase := range map[string]struct {
		directories   []string
		origin        clustermap.DiskOrigin
		expectedEpoch clustermap.Epoch
	}{
		"persisted":             {nil, clustermap.OriginFirst, next.Epoch},
		"unwritable directory":  {[]string{filepath.Join(t.TempDir(), "absent", "maps")}, clustermap.OriginFirst, bootstrap.Epoch},
		"uncommitted new disks": {nil, clustermap.OriginReplacement, 0},
	} {
		agent, err := Open(Options{
			NodeName: "east-0", BootstrapMapPath: membershiptest.WriteMap(t, bootstrap),
			ListDirectories: func() []string { return testCase.directories },
			GetIdentity: func(*clustermap.Map) (clustermap.DiskIdentity, *clustermap.IdentityProposal) {
				return clustermap.DiskIdentity{Origin: testCase.origin}, nil
			},
		})
		testsupport.RequireSuccess(t, err)
		testsupport.RequireSuccess(t, agent.store.Install(next))
		var heartbeat protocol.Heartbeat
		agent.sendHeartbeat(t.Context(), functionCaller(func(request rpc.Request) rpc.Response {
			testsupport.RequireSuccess(t, json.Unmarshal(request.Body, &heartbeat))
			return rpc.Response{Err: rpc.ErrPeerDown}
		}), nil)
		if heartbeat.Epoch != next.Epoch || heartbeat.PersistedEpoch != testCase.expectedEpoch {
			t.Errorf("%s: heartbeat=%+v, expected persistedEpoch=%d", name, heartbeat, testCase.expectedEpoch)
		}
	}
}
